package pagelog

import (
	"cmp"
	"encoding/binary"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

// Records is a list of records of any size in a Log. Each has a number, from 1, and a mark, such as a time, that never falls.
// Only the last page is in memory and in snapshots. A copy of a Records can be read beside later changes.
//
// A record is its length and its bytes, and runs on from page to page. A page begins with the count and the last mark of the
// records that begin before it, in eight bytes each, and with how many bytes of the last of those are still to come, in four.
type Records struct {
	file  Log
	pages int64
	count uint64
	mark  int64
	sum   uint64
	tail  []byte
}

const leadSize = 20

type lead struct {
	count uint64
	mark  int64
	rest  int
}

func (h lead) page() []byte {
	page := binary.LittleEndian.AppendUint64(make([]byte, 0, Capacity), h.count)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(page, uint64(h.mark)), uint32(h.rest))
}

func leadOf(page []byte) lead {
	return lead{binary.LittleEndian.Uint64(page), int64(binary.LittleEndian.Uint64(page[8:])), int(binary.LittleEndian.Uint32(page[16:]))}
}

// Open opens or creates the file, after any Load.
func (r *Records) Open(fs vfs.FS, dir, name string) error { return r.file.Open(fs, dir, name, r.pages) }

// Close closes the file, if it is open.
func (r *Records) Close() error { return r.file.Close() }

// Sync makes the pages durable, and lists the file under its name if there are any.
func (r *Records) Sync(name string) ([]disk.File, error) { return r.file.Checkpoint(name, r.pages) }

// Count is the number of the last record.
func (r *Records) Count() uint64 { return r.count }

// Sum is a hash of all the records.
func (r *Records) Sum() uint64 { return r.sum }

// Add appends a record. After an error the Records must be closed.
func (r *Records) Add(mark int64, record []byte) error {
	if r.tail == nil {
		r.tail = lead{}.page()
	}
	r.count, r.mark, r.sum = r.count+1, max(r.mark, mark), xxh3.HashSeed(record, r.sum)
	for rest := wire.Bytes(nil, record); len(rest) > 0; {
		n := min(len(rest), Capacity-len(r.tail))
		if r.tail, rest = append(r.tail, rest[:n]...), rest[n:]; len(r.tail) == Capacity {
			if err := r.file.Put(r.pages, r.tail); err != nil {
				return err
			}
			r.pages, r.tail = r.pages+1, lead{r.count, r.mark, len(rest)}.page()
		}
	}
	return nil
}

// Append encodes what a snapshot must hold.
func (r *Records) Append(dst []byte) []byte {
	return wire.Bytes(wire.Uint(wire.Int(wire.Uint(wire.Int(dst, r.pages), r.count), r.mark), r.sum), r.tail)
}

// Load reads that encoding.
func (r *Records) Load(in *wire.Reader) {
	r.pages, r.count, r.mark, r.sum, r.tail = in.Int(), in.Uint(), in.Int(), in.Uint(), append([]byte(nil), in.Bytes()...)
	if r.count > 0 && len(r.tail) < leadSize {
		in.Fail()
	}
}

// Record is valid until the next is read.
type Record struct {
	Number uint64
	Data   []byte
}

// From lists the records from a number on. It leaves out most of those whose mark is below the given one, but perhaps not a page's worth.
func (r *Records) From(number uint64, mark int64) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		if number = max(number, 1); number > r.count {
			return
		}
		// The reading begins at the last page before which no wanted record begins.
		passed := func(page []byte) bool { h := leadOf(page); return h.count >= number && h.mark >= mark }
		first, err := r.pages+1, error(nil)
		if passed(r.tail) {
			first, err = r.file.Search(r.pages, passed)
		}
		in := recordReader{Records: r, next: max(first-1, 0)}
		err = cmp.Or(err, in.begin())
		for in.number < r.count && err == nil {
			var data []byte
			if data, err = in.read(); err == nil && in.number >= number && !yield(Record{in.number, data}, nil) {
				return
			}
		}
		if err != nil {
			yield(Record{}, err)
		}
	}
}

type recordReader struct {
	*Records
	next int64
	// number is that of the record that was read last, and unread what has been fetched since its end.
	number uint64
	unread []byte
}

func (in *recordReader) turn() (page []byte, err error) {
	switch in.next++; {
	case in.next <= in.pages:
		return in.file.Get(in.next - 1)
	case in.next == in.pages+1:
		return in.tail, nil
	}
	return nil, disk.CorruptFile(in.file.Path, "ends within a record")
}

// begin goes to the first record that begins in the next page or later.
func (in *recordReader) begin() error {
	for {
		page, err := in.turn()
		if err != nil {
			return err
		}
		if h := leadOf(page); leadSize+h.rest <= len(page) {
			in.number, in.unread = h.count, append(in.unread, page[leadSize+h.rest:]...)
			return nil
		}
	}
}

func (in *recordReader) read() ([]byte, error) {
	for {
		if size, n := binary.Uvarint(in.unread); n > 0 && size <= uint64(len(in.unread)-n) {
			data := in.unread[n:][:size]
			in.number, in.unread = in.number+1, in.unread[n+len(data):]
			return data, nil
		}
		page, err := in.turn()
		if err != nil {
			return nil, err
		}
		in.unread = append(in.unread, page[leadSize:]...)
	}
}
