package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/sheet/export"
	"meridian.example/meridian/internal/sheet/payrun"
)

const resultsHeader = "row,reference,status,outcome,id,key,from,to,amount_minor,reason,message\n"

// resultsFile is where --results or --report goes. A file keeps its old content until the new is whole on disk.
type resultsFile struct {
	path   string
	stream *os.File // if it is a terminal, a pipe or the command's own output
}

// openResults tries the file before any money moves, so that a bad path costs nothing. It gives nil if there is no path.
// header is how such a file begins.
func openResults(flag, path, header string) (_ *resultsFile, err error) {
	if path == "" {
		return nil, nil
	}
	f := &resultsFile{path: path}
	info, err := os.Stat(path)
	for _, own := range []*os.File{os.Stdout, os.Stderr} {
		// Opening it again would give a second offset, and what the command prints would overwrite the results.
		if ownInfo, bad := own.Stat(); err == nil && bad == nil && os.SameFile(info, ownInfo) {
			f.stream = own
			return f, nil
		}
	}
	if err == nil && !info.Mode().IsRegular() {
		f.stream, err = os.OpenFile(path, os.O_WRONLY, 0)
		return f, err
	}
	old, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, err
	}
	defer old.Close()
	// Only an earlier results file may be overwritten. Any other file could be the sheet itself, or
	// something else that matters.
	if start, _ := io.ReadAll(io.LimitReader(old, int64(len(header)))); !strings.HasPrefix(header, string(start)) {
		return nil, usagef("%s exists and is not a results file; give %s another name", path, flag)
	}
	if f.path, err = filepath.EvalSymlinks(path); err != nil {
		return nil, err
	}
	trial, err := f.createBeside()
	if err != nil {
		return nil, err
	}
	return f, errors.Join(trial.Close(), os.Remove(trial.Name()))
}

func (f *resultsFile) createBeside() (*os.File, error) {
	return os.CreateTemp(filepath.Dir(f.path), "."+filepath.Base(f.path)+".*")
}

// write fills the file, if there is one. It never loses an earlier run's receipts. If the
// file has receipts that this run lacks, a run that paid nothing leaves it alone, and a run that paid
// copies it aside first.
func (f *resultsFile) write(env *Env, n *network.Network, rows []*payrun.Row, report *runReport) error {
	if f == nil {
		return nil
	}
	if f.stream == os.Stdout || f.stream == os.Stderr {
		return writeResults(f.stream, n, rows, report.DryRun)
	}
	if f.stream != nil {
		return errors.Join(writeResults(f.stream, n, rows, report.DryRun), f.stream.Close())
	}
	dir, err := os.Open(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	defer dir.Close()
	// Runs that end together take turns. A file system without such locks still gets its results.
	_ = syscall.Flock(int(dir.Fd()), syscall.LOCK_EX)
	old, err := os.OpenFile(f.path, os.O_RDONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	defer old.Close()
	if hasOtherReceipts(old, rows) {
		if report.DryRun || report.Reason != "" {
			return fmt.Errorf("%s was left as it is, since it has receipts that these results lack; give --results another name", f.path)
		}
		kept, err := copyAside(old)
		if err != nil {
			return fmt.Errorf("%s was left as it is, since its earlier receipts can't be kept: %w; run the same command with another name for --results", f.path, err)
		}
		fmt.Fprintf(env.Stderr, "%s had other receipts, which are now in %s.\n", f.path, kept)
	}
	if err := f.replace(old, func(w io.Writer) error { return writeResults(w, n, rows, report.DryRun) }); err != nil {
		return fmt.Errorf("%s was left as it is, since these results can't be written: %w", f.path, err)
	}
	return dir.Sync()
}

// replace puts a new file with the same permissions in the place of the old one.
func (f *resultsFile) replace(old *os.File, fill func(io.Writer) error) error {
	info, err := old.Stat()
	if err != nil {
		return err
	}
	fresh, err := f.createBeside()
	if err != nil {
		return err
	}
	// Anyone may keep a group that they are in, and only root the owner.
	was := info.Sys().(*syscall.Stat_t)
	_, _ = fresh.Chown(-1, int(was.Gid)), fresh.Chown(int(was.Uid), -1)
	_ = fresh.Chmod(info.Mode().Perm()) // some file systems have none
	if err = errors.Join(fill(fresh), fresh.Sync(), fresh.Close()); err == nil {
		err = os.Rename(fresh.Name(), f.path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(fresh.Name()))
	}
	return nil
}

// hasOtherReceipts reports whether the file has an accepted payment that rows lack, or may have.
func hasOtherReceipts(file io.Reader, rows []*payrun.Row) bool {
	const outcomeColumn, idColumn = 3, 4
	var ids map[string]bool
	old := csv.NewReader(file)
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
func copyAside(f *os.File) (string, error) {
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
		_, err = io.Copy(kept, io.NewSectionReader(f, 0, math.MaxInt64))
		return path, errors.Join(err, kept.Sync(), kept.Close())
	}
}

func writeResults(file io.Writer, n *network.Network, rows []*payrun.Row, dryRun bool) error {
	outcomes := [...]string{payrun.Unsettled: api.OutcomeUnknown, payrun.New: api.OutcomeAccepted, payrun.Replayed: api.OutcomeAccepted, payrun.Refused: api.OutcomeRefused}
	if dryRun {
		outcomes[payrun.New] = "not_sent"
	}
	// Several parts are encoded side by side, and then written in order.
	const partRows = 4096
	var parts [8][]byte
	_, err := io.WriteString(file, resultsHeader)
	for err == nil && len(rows) > 0 {
		var encoding sync.WaitGroup
		for i := range parts {
			some := rows[:min(partRows, len(rows))]
			rows = rows[len(some):]
			encoding.Go(func() { parts[i] = appendResults(parts[i][:0], n, some, outcomes[:]) })
		}
		encoding.Wait()
		for i := 0; err == nil && i < len(parts); i++ {
			_, err = file.Write(parts[i])
		}
	}
	return err
}

// appendResults encodes rows. The outcomes are by status.
func appendResults(b []byte, n *network.Network, rows []*payrun.Row, outcomes []string) []byte {
	for _, row := range rows {
		b = strconv.AppendInt(b, int64(row.Row), 10)
		for _, cell := range []string{
			row.Reference, row.Status.String(), outcomes[row.Status], row.ID, row.Key(),
			n.FormatAccount(row.From), n.FormatAccount(row.To), strconv.FormatInt(int64(row.Amount), 10), row.Reason, row.Message,
		} {
			b = export.AppendCell(append(b, ','), cell)
		}
		b = append(b, '\n')
	}
	return b
}
