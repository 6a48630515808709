package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
)

// output is standard output. It keeps the first error of any write, so that
// printing need not check each one, and no command can lose its result and succeed.
type output struct {
	to  io.Writer
	err error
}

func (o *output) Write(p []byte) (n int, _ error) {
	if o.err == nil {
		var err error
		if n, err = o.to.Write(p); err != nil {
			o.err = fmt.Errorf("the output could not be written: %w", err)
		}
	}
	return n, o.err
}

// size is how much the output's file holds, or 0 if the output is no file.
func (o *output) size() (int64, error) {
	file, ok := o.to.(*os.File)
	if !ok {
		return 0, nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return 0, err
	}
	return info.Size(), nil
}

// reopen opens the output's file for reading, since a shell opens it only for writing. Its size must be above 0.
func (o *output) reopen() (*os.File, error) { return os.Open(o.to.(*os.File).Name()) }

// holds reports whether the output's file is known to have text at an offset. Its size must be above 0.
func (o *output) holds(text string, offset int64) bool {
	file, err := o.reopen()
	if err != nil {
		return false
	}
	defer file.Close()
	found := make([]byte, len(text))
	_, err = file.ReadAt(found, offset)
	return err == nil && string(found) == text
}

// hasHeader reports whether the output is added to a CSV file that is known to have this header. It may be
// further down if the file begins with part of it: one that was cut short, or one from before a column was added.
func (o *output) hasHeader(header string) bool {
	if size, _ := o.size(); size == 0 || header == "" || !o.holds(header[:1], 0) {
		return false
	}
	file, err := o.reopen()
	if err != nil {
		return false
	}
	defer file.Close()
	rows := csv.NewReader(file)
	rows.FieldsPerRecord, rows.ReuseRecord = -1, true
	for first := true; ; first = false {
		row, err := rows.Read()
		line := strings.Join(row, ",")
		if err != nil || first && !strings.HasPrefix(header, line) {
			return false
		}
		if line+"\n" == header {
			return true
		}
	}
}

// endLine ends a row that a full disk or a power cut has left unfinished in the output's file.
// If it can't read the file it ends the line anyway, since a blank line costs less than a row that is lost.
func (o *output) endLine() error {
	size, err := o.size()
	if size > 0 && !o.holds("\n", size-1) {
		_, err = io.WriteString(o, "\n")
	}
	return err
}

// sync puts what has been written on disk, if it went to a file.
func (o *output) sync() error {
	file, ok := o.to.(interface {
		Stat() (fs.FileInfo, error)
		Sync() error
	})
	if !ok {
		return nil
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		err = file.Sync()
	}
	if err != nil {
		return fmt.Errorf("the output could not be written: %w", err)
	}
	return nil
}
