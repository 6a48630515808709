package cli

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/sheet/export"
	"meridian.example/meridian/internal/sheet/payrun"
)

const resultsHeader = "row,reference,status,outcome,id,key,from,to,amount_minor,reason,message\n"

// resultsFile is where --results goes. It keeps its old content until the run has ended.
type resultsFile struct {
	*os.File
	regular bool // and not a terminal or a pipe
}

// openResults opens the file before any money moves, so that a bad path costs nothing. It gives nil if there is no path.
func openResults(path string) (*resultsFile, error) {
	if path == "" {
		return nil, nil
	}
	info, err := os.Stat(path)
	regular, access := err != nil || info.Mode().IsRegular(), os.O_WRONLY
	if regular {
		access = os.O_RDWR | os.O_CREATE
	}
	file, err := os.OpenFile(path, access, 0o666)
	if err != nil {
		return nil, err
	}
	f := &resultsFile{file, regular}
	// Only an earlier results file may be overwritten. Any other file could be the sheet itself, or
	// something else that matters.
	if regular {
		if start, _ := io.ReadAll(io.LimitReader(f.content(), int64(len(resultsHeader)))); !strings.HasPrefix(resultsHeader, string(start)) {
			file.Close()
			return nil, usagef("%s exists and is not a results file; give --results another name", path)
		}
	}
	return f, nil
}

// write fills and closes the file, if there is one. It never loses an earlier run's receipts. If the
// file has receipts that this run lacks, a run that paid nothing leaves it alone, and a run that paid
// copies it aside first.
func (f *resultsFile) write(env *Env, n *network.Network, rows []*payrun.Row, report *runReport) (err error) {
	if f == nil {
		return nil
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if f.regular && f.hasOtherReceipts(rows) {
		if report.DryRun || report.Reason != "" {
			return fmt.Errorf("%s was left as it is, since it has receipts that these results lack; give --results another name", f.Name())
		}
		kept, err := f.copyAside()
		if err != nil {
			return fmt.Errorf("%s was left as it is, since its earlier receipts can't be kept: %w; run the same command with another name for --results", f.Name(), err)
		}
		fmt.Fprintf(env.Stderr, "%s had other receipts, which are now in %s.\n", f.Name(), kept)
	}
	if f.regular {
		if err := f.Truncate(0); err != nil {
			return err
		}
	}
	return writeResults(f, n, rows, report.DryRun)
}

// content reads the file without moving its offset from the start.
func (f *resultsFile) content() io.Reader { return io.NewSectionReader(f, 0, math.MaxInt64) }

// hasOtherReceipts reports whether the file has an accepted payment that rows lack, or may have.
func (f *resultsFile) hasOtherReceipts(rows []*payrun.Row) bool {
	const outcomeColumn, idColumn = 3, 4
	var ids map[string]bool
	old := csv.NewReader(f.content())
	old.FieldsPerRecord, old.ReuseRecord = strings.Count(resultsHeader, ",")+1, true
	for {
		cells, err := old.Read()
		if err != nil {
			return !errors.Is(err, io.EOF)
		}
		if cells[outcomeColumn] != api.OutcomeAccepted {
			continue
		}
		if ids == nil {
			ids = make(map[string]bool, len(rows))
			for _, row := range rows {
				ids[row.ID] = row.Status != payrun.Refused
			}
		}
		if !ids[cells[idColumn]] {
			return true
		}
	}
}

// copyAside copies paid.csv to paid.1.csv, or the next such name that is free.
func (f *resultsFile) copyAside() (string, error) {
	extension := filepath.Ext(f.Name())
	for n := 1; ; n++ {
		path := fmt.Sprintf("%s.%d%s", strings.TrimSuffix(f.Name(), extension), n, extension)
		kept, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if errors.Is(err, os.ErrExist) {
			continue
		}
		if err != nil {
			return "", err
		}
		_, err = io.Copy(kept, f.content())
		return path, errors.Join(err, kept.Sync(), kept.Close())
	}
}

func writeResults(file io.Writer, n *network.Network, rows []*payrun.Row, dryRun bool) error {
	outcomes := [...]string{payrun.Unsettled: api.OutcomeUnknown, payrun.New: api.OutcomeAccepted, payrun.Replayed: api.OutcomeAccepted, payrun.Refused: api.OutcomeRefused}
	if dryRun {
		outcomes[payrun.New] = "not_sent"
	}
	w := bufio.NewWriterSize(file, 1<<16)
	_, _ = w.WriteString(resultsHeader) // Flush reports any error
	for _, row := range rows {
		b := strconv.AppendInt(w.AvailableBuffer(), int64(row.Row), 10)
		for _, cell := range []string{
			row.Reference, row.Status.String(), outcomes[row.Status], row.ID, row.Key(),
			n.FormatAccount(row.From), n.FormatAccount(row.To), strconv.FormatInt(int64(row.Amount), 10), row.Reason, row.Message,
		} {
			b = export.AppendCell(append(b, ','), cell)
		}
		_, _ = w.Write(append(b, '\n'))
	}
	return w.Flush()
}
