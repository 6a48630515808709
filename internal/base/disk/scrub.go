package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Written is what the first Size bytes of a file must sum to.
type Written struct {
	Path string
	Size int64
	Sum  uint32
	// Table is the checksum's, if that is not the function Sum.
	Table *crc32.Table
	// Layout, if set, must hold for every record of the file.
	Layout Layout
	whole  bool
}

// Layout gives the size of the record at an offset from its first eight bytes, little-endian, or
// zero if that record belongs elsewhere. A file's Sum can't tell: it is the same with any sealed
// record in the place of another of its size.
type Layout func(offset int64, head uint64) (size int64)

// SealedSum is the checksum of anything that ends in its own checksum.
var SealedSum = Sum(Seal(nil, 0))

// WrittenWhole describes a file that WriteFile wrote.
func WrittenWhole(path string) Written { return Written{Path: path, Sum: SealedSum, whole: true} }

// Scrubber reads files back from the disk, one pass after another, so that damage is found while
// other copies are still good. One goroutine may use it at a time.
type Scrubber struct {
	FS vfs.FS
	// List gives the files to check. A file must leave the list before it is changed, other than by growing.
	List func() []Written
	// Pace is how many bytes a Step reads, on average and at most.
	Pace int64
	// Steps, if set, is the most that a pass may take. The pace of a longer pass is raised to fit.
	Steps int64

	// pass is what is left of this pass. Its first file has been summed as far as seen.
	pass   []Written
	seen   summer
	credit int64
	begun  bool
	// needed is the pace at which this pass ends within Steps.
	needed int64
}

type summer struct {
	table *crc32.Table
	size  int64
	sum   uint32

	layout Layout
	// next is the offset of the first record that layout has not seen, and head what has been read of it.
	next      int64
	head      [8]byte
	misplaced bool
}

func (s *summer) Write(data []byte) (int, error) {
	for s.layout != nil && !s.misplaced && s.next < s.size+int64(len(data)) {
		had := max(s.size-s.next, 0)
		if got := copy(s.head[had:], data[s.next+had-s.size:]); int(had)+got < len(s.head) {
			break
		}
		size := s.layout(s.next, binary.LittleEndian.Uint64(s.head[:]))
		s.next, s.misplaced = s.next+size, size < int64(len(s.head))
	}
	s.size, s.sum = s.size+int64(len(data)), crc32.Update(s.sum, s.table, data)
	return len(data), nil
}

// Step goes on from where the last stopped. It stops early at the end of a pass.
func (s *Scrubber) Step() error {
	if len(s.pass) == 0 {
		if s.pass = s.List(); !s.begun && len(s.pass) > 0 {
			s.pass, s.begun = fromAnywhere(s.pass), true
		}
		if s.needed = 0; s.Steps > 0 {
			var cost int64
			for _, w := range s.pass {
				cost += w.Size + alignment
			}
			s.needed = cost/s.Steps + 1 + alignment // each step also pays for the read that it begins with
		}
	}
	s.credit = min(s.credit, 0) + max(s.Pace, s.needed)
	for s.credit > 0 && len(s.pass) > 0 {
		if err := s.read(); err != nil {
			// The file may have left the list since the pass began.
			path := s.pass[0].Path
			if s.Prune(); len(s.pass) > 0 && s.pass[0].Path == path {
				return err
			}
		}
	}
	return nil
}

// fromAnywhere turns a first pass so that it begins at a file chosen by their sums. A pass over years of history
// takes days, so a process that always began with the first file might never reach the last.
func fromAnywhere(pass []Written) []Written {
	var sums uint32
	for _, w := range pass {
		sums += w.Sum
	}
	first := int(sums % uint32(len(pass)))
	return slices.Concat(pass[first:], pass[:first])
}

// Prune drops from this pass the files that have left the list, or have been listed shorter. Call it
// whenever the list changes, if a name can come back with other contents.
func (s *Scrubber) Prune() {
	listed := map[string]int64{}
	for _, w := range s.List() {
		listed[w.Path] = w.Size
	}
	gone := func(w Written) bool {
		size, ok := listed[w.Path]
		return !ok || size < w.Size
	}
	if len(s.pass) > 0 && gone(s.pass[0]) {
		s.seen = summer{}
	}
	s.pass = slices.DeleteFunc(s.pass, gone)
}

// Reread goes back to the start of the file that is being read, which may have been mended.
func (s *Scrubber) Reread() { s.seen = summer{} }

// read checks more of the pass's first file.
func (s *Scrubber) read() error {
	w, from := s.pass[0], s.seen.size
	end := min(w.Size, from+s.credit)
	if w.whole { // it may be replaced before the next step
		info, err := s.FS.Stat(w.Path)
		if errors.Is(err, os.ErrNotExist) {
			return CorruptFile(w.Path, "is missing")
		} else if err != nil {
			return err
		}
		from, end, s.seen = 0, info.Size(), summer{}
	}
	s.credit -= end - from + alignment
	s.seen.table, s.seen.layout = cmp.Or(w.Table, castagnoli), w.Layout
	if err := CopyUncached(&s.seen, s.FS, w.Path, from, end); err != nil || end < w.Size {
		return err
	}
	if s.seen.sum != w.Sum || s.seen.misplaced {
		return CorruptFile(w.Path, "no longer holds on the disk what was written to it")
	}
	s.pass, s.seen = s.pass[1:], summer{}
	return nil
}
