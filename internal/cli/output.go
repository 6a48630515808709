package cli

import (
	"fmt"
	"io"
	"io/fs"
	"os"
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

// endLine ends a row that a full disk or a power cut has left unfinished in the output's file.
// If it can't read the file it ends the line anyway, since a blank line costs less than a row that is lost.
func (o *output) endLine() error {
	file, ok := o.to.(*os.File)
	if !ok {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return err
	}
	if endsWithLineEnd(file.Name(), info.Size()) {
		return nil
	}
	_, err = io.WriteString(o, "\n")
	return err
}

func endsWithLineEnd(path string, size int64) bool {
	file, err := os.Open(path) // a shell opens standard output only for writing
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	_, err = file.ReadAt(last[:], size-1)
	return err == nil && last[0] == '\n'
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
