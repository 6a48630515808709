package disk

import (
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Handles bounds the descriptors of a store whose files grow in number for ever. It closes the files that no longer
// change, longest open first, and opens each again when it is next read.
type Handles struct {
	FS vfs.FS
	// Most is how many resting files stay open, apart from those that are being read at that moment.
	Most int

	mu      sync.Mutex
	resting []*Handle // those that are open, in the order of opening
}

// A Handle is one file of a store. It is either kept open, or resting. It is safe for concurrent use.
type Handle struct {
	all  *Handles
	path string

	mu           sync.RWMutex // taken before Handles.mu
	file         vfs.File
	kept, closed bool
}

// Kept takes over an open file, which stays open until Rest.
func (hs *Handles) Kept(path string, file vfs.File) *Handle {
	return &Handle{all: hs, path: path, file: file, kept: true}
}

// Resting gives a file that must have at least size bytes, without opening it.
func (hs *Handles) Resting(path string, size int64) (*Handle, error) {
	switch info, err := hs.FS.Stat(path); {
	case errors.Is(err, os.ErrNotExist):
		return nil, CorruptFile(path, "is missing")
	case err != nil:
		return nil, err
	case info.Size() < size:
		return nil, CorruptFile(path, "is cut short: it has %d of its %d bytes", info.Size(), size)
	}
	return hs.Unopened(path), nil
}

// Unopened is Resting without the look at the file.
func (hs *Handles) Unopened(path string) *Handle { return &Handle{all: hs, path: path} }

// ReadAt opens the file if need be.
func (h *Handle) ReadAt(p []byte, offset int64) (int, error) {
	h.mu.RLock()
	if h.file != nil {
		defer h.mu.RUnlock()
		return h.file.ReadAt(p, offset)
	}
	h.mu.RUnlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.open(); err != nil {
		return 0, err
	}
	return h.file.ReadAt(p, offset)
}

func (h *Handle) open() error {
	if h.closed {
		return os.ErrClosed
	} else if h.file != nil {
		return nil
	}
	file, err := h.all.FS.Open(h.path)
	if errors.Is(err, os.ErrNotExist) {
		return CorruptFile(h.path, "is missing")
	} else if err != nil {
		return err
	}
	h.file = file
	h.all.add(h)
	return nil
}

// File gives the file that Kept took over, for writing. It must not be used after Rest.
func (h *Handle) File() vfs.File { return h.file }

// Rest lets the file be closed. All that was written must be synced, since the kernel may forget a failed write to a file that nobody has open.
func (h *Handle) Rest() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.kept && !h.closed {
		h.kept = false
		h.all.add(h)
	}
}

// Keep opens the file until Close, so that it can still be read once it has been deleted.
func (h *Handle) Keep() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.open(); err != nil {
		return err
	}
	h.kept = true
	h.all.drop(h)
	return nil
}

// Close closes the file for good.
func (h *Handle) Close() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.all.drop(h)
	file := h.file
	if h.file, h.closed = nil, true; file == nil {
		return nil
	}
	return file.Close()
}

// add counts an open file, whose lock the caller holds, and closes others to make room. It waits for no reader.
func (hs *Handles) add(h *Handle) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for i := 0; len(hs.resting) >= hs.Most && i < len(hs.resting); {
		old := hs.resting[i]
		if !old.mu.TryLock() {
			i++
			continue
		}
		_ = old.file.Close() // it has nothing unsynced
		old.file, hs.resting = nil, slices.Delete(hs.resting, i, i+1)
		old.mu.Unlock()
	}
	hs.resting = append(hs.resting, h)
}

func (hs *Handles) drop(h *Handle) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.resting = slices.DeleteFunc(hs.resting, func(o *Handle) bool { return o == h })
}
