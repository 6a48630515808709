package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/sheet/payrun"
)

// writeStatuses gives a file the pain.002 of a run, if there is a file. The report has an element for each row.
func (f *resultsFile) writeStatuses(report *iso20022.Report, rows []*payrun.Row) error {
	if f == nil {
		return nil
	}
	report.Created = time.Now()
	for i, row := range rows {
		s := &report.Statuses[i]
		s.Answer = &api.Answer{Id: row.ID, Replayed: row.Status == payrun.Replayed, Reason: row.Reason, Message: row.Message}
		switch {
		case row.Status == payrun.New, row.Status == payrun.Replayed:
			s.Status = iso20022.Settled
		case row.Status == payrun.Unsettled:
			s.Status, s.Answer.Message = iso20022.Pending, "it is not settled; run the file again"
		case row.Rejected():
			s.Status = iso20022.Rejected
		default:
			s.Status = iso20022.Pending
		}
	}
	if f.stream != nil {
		return report.Write(f.stream)
	}
	old, err := os.OpenFile(f.path, os.O_RDONLY|os.O_CREATE, 0o666)
	if err == nil {
		err = errors.Join(f.replace(old, report.Write), old.Close())
	}
	if err != nil {
		return fmt.Errorf("%s can't be written: %w; the same command writes it again, and pays nothing twice", f.path, err)
	}
	return nil
}
