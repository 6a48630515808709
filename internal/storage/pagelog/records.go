package pagelog

import (
	"cmp"
	"encoding/binary"
	"iter"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

// Records is a list of records of any size in a Folder. Each has a number, from 1, and a mark, such as a time, that never falls.
// Only the last page is in memory and in snapshots. A copy of a Records can be read beside later changes.
//
// A record is its length and its bytes, and runs on from page to page. A page begins with the count and the last mark of the
// records that begin before it, in eight bytes each, and with how many bytes of the last of those are still to come, in four.
type Records struct {
	files *Folder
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

// Open takes up a folder, after any Load. filePages is as for a Folder.
func (r *Records) Open(fs vfs.FS, dir string, filePages int64) error {
	r.files = new(Folder)
	return r.files.Open(fs, dir, filePages, r.pages)
}

// Close closes the files, if they are open.
func (r *Records) Close() error {
	if r.files == nil {
		return nil
	}
	return r.files.Close()
}

// Sync makes the pages durable, and lists their files. Only From reads a full one, so each is cold.
func (r *Records) Sync() ([]disk.File, error) { return r.files.Checkpoint(r.pages, r.pages) }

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
	if len(r.tail)+binary.MaxVarintLen64+len(record) < Capacity { // as most do
		r.tail = wire.Bytes(r.tail, record)
		return nil
	}
	for rest := wire.Bytes(nil, record); len(rest) > 0; {
		n := min(len(rest), Capacity-len(r.tail))
		if r.tail, rest = append(r.tail, rest[:n]...), rest[n:]; len(r.tail) == Capacity {
			if err := r.files.Put(r.pages, r.tail); err != nil {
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
		in := recordReader{Records: r}
		defer in.file.Close()
		err := in.seek(number, mark)
		if err == nil {
			err = in.begin()
		}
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
	file Reader
	next int64
	// number is that of the record that was read last, and unread what has been fetched since its end.
	number uint64
	unread []byte
}

func (in *recordReader) page(i int64) ([]byte, error) {
	switch {
	case i < in.pages:
		return in.file.Get(in.files, i)
	case i == in.pages:
		return in.tail, nil
	}
	return nil, disk.CorruptFile(in.files.Path(in.pages), "ends within a record")
}

func (in *recordReader) turn() ([]byte, error) {
	in.next++
	return in.page(in.next - 1)
}

// seek goes to the last page before which no wanted record begins. It strides back from
// the end, so that a read of recent records needs no old file, which may have to be fetched.
func (in *recordReader) seek(number uint64, mark int64) (failure error) {
	passed := func(i int64) bool {
		page, err := in.page(i)
		if failure = cmp.Or(failure, err); failure != nil {
			return false
		}
		return leadOf(page).count >= number && leadOf(page).mark >= mark
	}
	low, high := in.pages, in.pages+1
	for stride := int64(1); low > 0 && passed(low); stride *= 2 {
		low, high = max(low-stride, 0), low
	}
	in.next = low + int64(sort.Search(int(high-low-1), func(i int) bool { return failure != nil || passed(low+1+int64(i)) }))
	return failure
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
