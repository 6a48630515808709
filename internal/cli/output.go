package cli

import (
	"fmt"
	"io"
	"io/fs"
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
