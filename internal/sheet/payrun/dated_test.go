package payrun

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet"
)

func TestARowIsTheSameOnceItsExecutionDateHasCome(t *testing.T) {
	due := time.Date(2031, 3, 31, 0, 0, 0, 0, time.UTC)
	row := &Row{Payment: sheet.Payment{PastRelease: ledger.ReleaseAt(entry.TimeOf(due))}}
	for paidFor, same := range map[*timestamppb.Timestamp]bool{nil: true, timestamppb.New(due): true, timestamppb.New(due.AddDate(0, 1, 0)): false} {
		if difference := otherRelease(row, &api.Entry{ReleaseAt: paidFor}); (difference == "") != same {
			t.Errorf("paid for %v: %q", paidFor, difference)
		}
	}
}
