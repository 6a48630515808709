package books

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// defaultRunBytes is how much is sorted in memory. Each run then takes 4 KiB to read back, so a billion entries need about 60 MiB.
const defaultRunBytes = 16 << 20

// record is its own size in four bytes, an account in four, a kind, and a message.
type record []byte

const recordHead = 9

func (r record) size() int              { return int(binary.LittleEndian.Uint32(r)) }
func (r record) account() entry.Account { return entry.Account(binary.LittleEndian.Uint32(r[4:])) }
func (r record) kind() byte             { return r[8] }
func (r record) message() []byte        { return r[recordHead:r.size()] }

// sorter is a stable external merge sort by account.
type sorter struct {
	// Backwards says that the records are added last first, as a statement's pages have them.
	Backwards bool
	runBytes  int
	// records is the run that is being gathered. Each item of order has a record's account above its offset.
	records []byte
	order   []uint64
	// file has the earlier runs, which end at ends.
	file *os.File
	ends []int64
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (s *sorter) add(account entry.Account, kind byte, m message) error {
	start, size := len(s.records), recordHead+m.SizeVT()
	s.records = append(binary.LittleEndian.AppendUint64(slices.Grow(s.records, size), uint64(account)<<32|uint64(size)), kind)[:start+size]
	s.order = append(s.order, uint64(account)<<32|uint64(s.rank(uint32(start))))
	if _, err := m.MarshalToSizedBufferVT(s.records[start+recordHead:]); err != nil || len(s.records) < cmp.Or(s.runBytes, defaultRunBytes) {
		return err
	}
	if err := s.spill(); err != nil {
		return fmt.Errorf("sorting by account needs room in %s, which TMPDIR can change: %w", os.TempDir(), err)
	}
	return nil
}

// rank turns a place in the order of adding into one in the order of reading, and back.
func (s *sorter) rank(place uint32) uint32 {
	if s.Backwards {
		return ^place
	}
	return place
}

func (s *sorter) spill() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "meridian-books-"); err == nil {
			err = os.Remove(s.file.Name()) // so that no crash leaves customers' entries behind
		}
		if s.ends = []int64{0}; err != nil {
			return err
		}
	}
	s.ends = append(s.ends, s.ends[len(s.ends)-1]+int64(len(s.records)))
	return s.writeRun(s.file)
}

func (s *sorter) writeRun(to io.Writer) error {
	slices.Sort(s.order)
	w := bufio.NewWriterSize(to, 1<<16)
	for _, item := range s.order {
		r := record(s.records[s.rank(uint32(item)):])
		_, _ = w.Write(r[:r.size()]) // Flush has the error
	}
	s.records, s.order = s.records[:0], s.order[:0]
	return w.Flush()
}

// Close releases the temporary file.
func (s *sorter) Close() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

// sorted gives every record. They may be kept.
func (s *sorter) sorted(yield func(record, error) bool) {
	var all runs
	last := bytes.NewBuffer(make([]byte, 0, len(s.records)))
	err := s.writeRun(last)
	begin := func(from io.Reader) {
		r := &run{index: int(s.rank(uint32(len(all)))), reader: bufio.NewReader(from)}
		if err = cmp.Or(err, r.next()); r.head != nil {
			heap.Push(&all, r)
		}
	}
	for i := 1; i < len(s.ends); i++ {
		begin(io.NewSectionReader(s.file, s.ends[i-1], s.ends[i]-s.ends[i-1]))
	}
	for begin(last); err == nil && len(all) > 0 && yield(all[0].head, nil); {
		if err = all[0].next(); all[0].head == nil {
			heap.Pop(&all)
		} else {
			heap.Fix(&all, 0)
		}
	}
	if err != nil {
		yield(nil, err)
	}
}

// run is a sorted run that is being read. Its head is nil at its end.
type run struct {
	index  int
	reader *bufio.Reader
	head   record
}

func (r *run) next() error {
	start, err := r.reader.Peek(recordHead)
	if r.head = nil; errors.Is(err, io.EOF) && len(start) == 0 {
		return nil
	} else if err == nil {
		r.head = make(record, record(start).size())
		_, err = io.ReadFull(r.reader, r.head)
	}
	return err
}

// runs is a heap.Interface.
type runs []*run

func (rs *runs) Len() int      { return len(*rs) }
func (rs *runs) Swap(i, j int) { (*rs)[i], (*rs)[j] = (*rs)[j], (*rs)[i] }
func (rs *runs) Push(r any)    { *rs = append(*rs, r.(*run)) }
func (rs *runs) Pop() any      { *rs = (*rs)[:len(*rs)-1]; return nil }
func (rs *runs) Less(i, j int) bool {
	a, b := (*rs)[i], (*rs)[j]
	return cmp.Or(cmp.Compare(a.head.account(), b.head.account()), a.index-b.index) < 0
}
