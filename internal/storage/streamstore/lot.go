package streamstore

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// The two kinds of parked piece. They have files of their own, since a block
// waits for a round trip but an early piece for a whole catch-up, and one piece
// keeps its file alive.
const (
	unseen   = iota // whole blocks that have not been decoded
	early           // plain pieces that Offer has reported as seen
	lotKinds        // how many kinds there are
)

var lotPrefixes = [lotKinds]string{unseen: "parked", early: "early"}

// lot is the series of files that all streams park one kind of piece in.
type lot struct {
	files     *directory
	prefix    string
	fileBytes int64

	mu    sync.Mutex
	shelf []lotFile // oldest first; only the last grows
	next  uint64    // the id of the next file
}

type lotFile struct {
	extent
	id uint64
}

func (l *lot) name(id uint64) string { return fmt.Sprintf("%s-%08d", l.prefix, id) }

// put writes a piece, and says where it lies.
func (l *lot) put(p block.Piece) (parked, error) {
	s := getScratch()
	defer s.release()
	s.more = p.Append(s.more[:0])

	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.shelf) == 0 || l.shelf[len(l.shelf)-1].size >= l.fileBytes {
		e, err := l.files.create(l.name(l.next))
		if err != nil {
			return parked{}, err
		}
		l.shelf = append(l.shelf, lotFile{e, l.next})
		l.next++
	}
	f := &l.shelf[len(l.shelf)-1]
	batch := f.file.Batch(f.size, s.bytes)
	span := batch.Add(s.more)
	if err := batch.Write(); err != nil {
		return parked{}, err
	}
	f.size, s.bytes = batch.End(), batch.Scratch()
	return parked{Range: p.Range(), file: f.file, span: span}, nil
}

// lotState is a lot at one moment.
type lotState struct {
	shelf []lotFile
	next  uint64
}

func (l *lot) snapshot() lotState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return lotState{slices.Clone(l.shelf), l.next}
}

// drop deletes files that held nothing of use at some moment, unless they have
// been written to since.
func (l *lot) drop(dead []lotFile) (err error) {
	var doomed []*record.File
	l.mu.Lock()
	for _, f := range dead {
		if i := slices.Index(l.shelf, f); i >= 0 {
			l.shelf = slices.Delete(l.shelf, i, i+1)
			doomed = append(doomed, f.file)
		}
	}
	l.mu.Unlock()
	for _, f := range doomed {
		err = errors.Join(err, l.files.remove(f))
	}
	return err
}
