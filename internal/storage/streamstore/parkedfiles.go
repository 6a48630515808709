package streamstore

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// There are two kinds of parked piece, and each has its own files. A whole block waits for one
// round trip, but an early piece waits for a whole catch-up. If they shared files, a few early
// pieces would keep a large file from being deleted for hours.
const (
	unseen      = iota // whole blocks that have not been decoded
	early              // plain pieces that Offer has reported as seen
	parkedKinds        // how many kinds there are
)

var parkedPrefixes = [parkedKinds]string{unseen: "parked", early: "early"}

// parkedFiles is the series of files that holds one kind of parked piece, for all streams.
type parkedFiles struct {
	dir       *directory
	prefix    string
	fileBytes int64

	mu    sync.Mutex
	files []parkedFile // oldest first; only the last grows
	next  uint64       // the id of the next file
}

type parkedFile struct {
	extent
	id uint64
}

func (pf *parkedFiles) name(id uint64) string { return fmt.Sprintf("%s-%08d", pf.prefix, id) }

// put writes a piece, and then its payees if any are given. It says where they lie.
func (pf *parkedFiles) put(p block.Piece, payees index.Set) (parked, error) {
	s := getScratch()
	defer s.release()
	s.more = p.Append(s.more[:0])

	pf.mu.Lock()
	defer pf.mu.Unlock()
	if len(pf.files) == 0 || pf.files[len(pf.files)-1].size >= pf.fileBytes {
		e, err := pf.dir.create(pf.name(pf.next))
		if err != nil {
			return parked{}, err
		}
		pf.files = append(pf.files, parkedFile{e, pf.next})
		pf.next++
	}
	f := &pf.files[len(pf.files)-1]
	batch := f.file.Batch(f.size, s.bytes)
	placed := parked{Range: p.Range(), file: f.file, span: batch.Add(s.more)}
	if len(payees) > 0 {
		placed.payees.onDisk = batch.Add(appendPayees(s.more[:0], payees)).Size
	}
	if err := batch.Write(); err != nil {
		return parked{}, err
	}
	f.size, s.bytes = batch.End(), batch.Scratch()
	return placed, nil
}

// parkedFileList is a copy of a parkedFiles' list at one moment.
type parkedFileList struct {
	files []parkedFile
	next  uint64
}

func (pf *parkedFiles) snapshot() parkedFileList {
	pf.mu.Lock()
	defer pf.mu.Unlock()
	return parkedFileList{slices.Clone(pf.files), pf.next}
}

// drop deletes files in which a checkpoint found no parked piece. It spares any that have been
// written to since.
func (pf *parkedFiles) drop(dead []parkedFile) (err error) {
	var doomed []*record.File
	pf.mu.Lock()
	for _, f := range dead {
		if i := slices.Index(pf.files, f); i >= 0 {
			pf.files = slices.Delete(pf.files, i, i+1)
			doomed = append(doomed, f.file)
		}
	}
	pf.mu.Unlock()
	for _, f := range doomed {
		err = errors.Join(err, pf.dir.remove(f))
	}
	return err
}
