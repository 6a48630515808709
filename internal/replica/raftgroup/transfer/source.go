package transfer

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
)

// pinTime is how long a snapshot is held for a receiver that has gone quiet. It outlasts the
// receiver's retries, and until it ends the disk space of deleted files is not freed.
const pinTime = 10 * time.Second

// Source serves a replica's snapshots.
type Source struct {
	fs   vfs.FS
	loop loop.Loop

	index     uint64
	head, dir string
	files     []File

	sessions map[network.Slot]*session
	buf      []byte
}

type session struct {
	*Pinned
	index   uint64
	used    bool
	checker checker
}

// NewSource makes a source that has nothing to serve yet.
func NewSource(fs vfs.FS, l loop.Loop) *Source {
	return &Source{fs: fs, loop: l, sessions: map[network.Slot]*session{}}
}

// Publish makes a snapshot the one that new transfers get. Its files must stay until the next Publish.
func (s *Source) Publish(index uint64, head, dir string, files []File) {
	s.index, s.head, s.dir, s.files = index, head, dir, files
}

// Serve appends the answer to a peer's request to dst. A malformed request gets
// nil. After an error, the answer ends the transfer.
func (s *Source) Serve(peer network.Slot, dst, request []byte) ([]byte, error) {
	a, malformed := decodeAsk(request)
	if malformed == nil {
		c, err := s.answer(peer, a)
		return c.append(dst), err
	}
	return nil, nil
}

func (s *Source) answer(peer network.Slot, a ask) (chunk, error) {
	gone := chunk{serial: a.serial, verdict: verdictGone}
	if a.snapshot == 0 {
		if err := s.begin(peer); err != nil {
			return gone, err
		}
		a.snapshot = s.index
	}
	at := s.sessions[peer]
	if at != nil {
		at.used = true
	}
	if at == nil || at.index != a.snapshot || a.file >= uint64(len(at.files)) || a.offset > at.files[a.file].Size {
		return gone, nil
	}
	c := chunk{serial: a.serial, snapshot: at.index, fileSize: at.files[a.file].Size}
	size := min(a.size, c.fileSize-a.offset)
	s.buf = slices.Grow(s.buf[:0], int(size))[:size]
	err := readAt(at.handles[a.file], at.paths[a.file], s.buf, a.offset)
	if err == nil {
		err = at.check(a.file, a.offset, s.buf)
	}
	if err != nil && s.hasDropped(&at.files[a.file]) {
		return gone, nil
	} else if err != nil {
		return gone, err
	}
	if len(a.have) > 0 && bytes.Equal(a.have, hash(s.buf)) {
		c.verdict = verdictSame
	} else {
		c.data = s.buf
	}
	return c, nil
}

// hasDropped reports whether the machine was free to delete a file that an older snapshot's session did not keep open. That is no damage.
func (s *Source) hasDropped(f *File) bool {
	return f.Cold && !slices.ContainsFunc(s.files, func(now File) bool { return now.Name == f.Name })
}

// check lets the source find its own damage. It reads an extent again at its end if the requests for it came out of order.
func (at *session) check(file uint64, offset int64, data []byte) error {
	f, path := &at.files[file], at.paths[file]
	if err := at.checker.add(f, path, offset, data); err != nil {
		return err
	}
	from, end := f.extentAt(offset)
	if offset+int64(len(data)) != end || at.checker.file == f && at.checker.next == end {
		return nil
	}
	return copyRange(checking(f, path, from), at.handles[file], path, from, end)
}

func (s *Source) begin(peer network.Slot) error {
	if at := s.sessions[peer]; at != nil && at.index == s.index {
		return nil
	}
	if err := s.end(peer); err != nil {
		return err
	}
	pinned, err := Pin(s.fs, s.dir, s.files)
	if err != nil {
		return err
	}
	if err := pinned.addHead(s.fs, s.head); err != nil {
		return errors.Join(err, pinned.Close())
	}
	at := &session{Pinned: pinned, index: s.index}
	s.sessions[peer] = at
	s.watch(peer, at)
	return nil
}

func (s *Source) watch(peer network.Slot, at *session) {
	s.loop.After(pinTime, func() {
		switch {
		case s.sessions[peer] != at:
		case at.used:
			at.used = false
			s.watch(peer, at)
		default:
			_ = s.end(peer) // the files were only read
		}
	})
}

func (s *Source) end(peer network.Slot) error {
	at := s.sessions[peer]
	if at == nil {
		return nil
	}
	delete(s.sessions, peer)
	s.buf = nil
	return at.Close()
}

// Close ends every transfer.
func (s *Source) Close() (err error) {
	for peer := range s.sessions {
		err = errors.Join(err, s.end(peer))
	}
	return err
}
