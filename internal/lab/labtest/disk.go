package labtest

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// DiskWatch stores one small file after another, with none of the product's code. It tells a test
// whether the machine met a promise's condition that a disk is healthy.
type DiskWatch struct {
	mu sync.Mutex
	// begun has the start of each write that has ended.
	begun []time.Time
}

// WatchDisk watches the disk of the test's folders until the test ends.
func WatchDisk(t testing.TB) *DiskWatch {
	w, dir := new(DiskWatch), t.TempDir()
	var writing sync.WaitGroup
	t.Cleanup(writing.Wait)
	writing.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			begun := time.Now()
			if err := storeFile(dir); err != nil {
				t.Error(err)
				return
			}
			w.mu.Lock()
			w.begun = append(w.begun, begun)
			w.mu.Unlock()
		}
	})
	return w
}

// storeFile makes a new file and its name durable, and then deletes it.
func storeFile(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	file, err := os.Create(filepath.Join(dir, "probe"))
	if err != nil {
		return err
	}
	_, err = file.WriteString("probe")
	return errors.Join(err, file.Sync(), file.Close(), folder.Sync(), os.Remove(file.Name()))
}

// Before gives the latest time since which so many files have been stored, or the zero time.
func (w *DiskWatch) Before(files int) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.begun) < files {
		return time.Time{}
	}
	return w.begun[len(w.begun)-files]
}
