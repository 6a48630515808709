package raftlog

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
)

const (
	recordHeaderSize = 7*8 + 4 + 4 + 1 + disk.SumSize
	entryHeaderSize  = 4 + 8 + 1
	entryOverhead    = entryHeaderSize + disk.SumSize
)

var le = binary.LittleEndian

// Point names an entry. Points are ordered as Raft orders the ends of logs.
type Point struct{ Term, Index uint64 }

// Less reports whether a log that ends at p is behind one that ends at q.
func (p Point) Less(q Point) bool { return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index }

// State is Raft's hard state.
type State struct{ Term, Vote, Commit uint64 }

// Record is one atomic write. Its entries replace whatever follows Prev.
type Record struct {
	State   State
	Prev    Point
	Entries []*pb.Entry

	reset  bool    // the log starts afresh at Prev
	seq    uint64  // counts the records ever written to this log
	places []place // where Entries went
}

// place is where an entry is on disk.
type place struct {
	segment      *segment
	term         uint64
	end          int64 // bytes in the log up to and including this entry
	offset, size uint32
	// sum is the entry's checksum. It tells the entry from a later one in the same place, which a
	// reader in another process meets once the segment has been recycled.
	sum uint32
}

// encode appends the record as it will stand at offset in s, and fills in its places.
func (r *Record) encode(buf []byte, s *segment, offset int64) []byte {
	start := len(buf)
	buf = append(buf, make([]byte, recordHeaderSize)...)
	r.places = make([]place, len(r.Entries))
	var sums uint32
	for i, e := range r.Entries {
		from := len(buf)
		buf = le.AppendUint32(buf, uint32(len(e.Data)))
		buf = le.AppendUint64(buf, e.GetTerm())
		buf = disk.Seal(append(append(buf, byte(e.GetType())), e.Data...), from)
		sums = foldSum(sums, buf)
		r.places[i] = place{segment: s, term: e.GetTerm(), offset: uint32(offset) + uint32(from-start), size: uint32(len(buf) - from), sum: sumOf(buf)}
	}
	header := buf[start:start]
	for _, v := range [...]uint64{s.salt, r.seq, r.State.Term, r.State.Vote, r.State.Commit, r.Prev.Term, r.Prev.Index} {
		header = le.AppendUint64(header, v)
	}
	header = le.AppendUint32(le.AppendUint32(header, uint32(len(r.Entries))), sums)
	var reset byte
	if r.reset {
		reset = 1
	}
	disk.Seal(append(header, reset), 0)
	return buf
}

// foldSum mixes the checksum at the end of sealed into sums. The header stores the result, because
// a torn write may leave intact entries of an older record behind a new header.
func foldSum(sums uint32, sealed []byte) uint32 {
	const odd = 0x9e3779b1
	return sums*odd + sumOf(sealed)
}

func sumOf(sealed []byte) uint32 { return le.Uint32(sealed[len(sealed)-disk.SumSize:]) }

// decodeHeader reads the header at the start of data, if s wrote one there.
func decodeHeader(data []byte, s *segment) (r Record, count, sums uint32, ok bool) {
	if len(data) < recordHeaderSize || le.Uint64(data) != s.salt {
		return r, 0, 0, false
	}
	h, err := disk.Unseal("record", data[:recordHeaderSize])
	if err != nil {
		return r, 0, 0, false
	}
	word := func(i int) uint64 { return le.Uint64(h[8*i:]) }
	r = Record{seq: word(1), State: State{word(2), word(3), word(4)}, Prev: Point{word(5), word(6)}, reset: h[64] != 0}
	return r, le.Uint32(h[56:]), le.Uint32(h[60:]), true
}

// decodeRecord checks the record at offset in a segment's content. It gives
// the places of the entries, not the entries, and the offset of the next record.
func decodeRecord(content []byte, s *segment, offset int) (r Record, next int, ok bool) {
	r, count, want, ok := decodeHeader(content[offset:], s)
	if !ok {
		return r, 0, false
	}
	offset += recordHeaderSize
	var sums uint32
	for range count {
		rest := content[offset:]
		if len(rest) < entryOverhead || int64(le.Uint32(rest)) > int64(len(rest)-entryOverhead) {
			return r, 0, false
		}
		sealed := rest[:entryOverhead+le.Uint32(rest)]
		if _, err := disk.Unseal("entry", sealed); err != nil {
			return r, 0, false
		}
		sums = foldSum(sums, sealed)
		r.places = append(r.places, place{segment: s, term: le.Uint64(sealed[4:]), offset: uint32(offset), size: uint32(len(sealed)), sum: sumOf(sealed)})
		offset += len(sealed)
	}
	return r, offset, sums == want
}

func (p place) read(index uint64) (*pb.Entry, error) {
	sealed := make([]byte, p.size)
	b, err := disk.ReadSealed(p.segment.file, p.segment.path, sealed, int64(p.offset))
	if err != nil {
		return nil, err
	}
	if sumOf(sealed) != p.sum {
		return nil, disk.Corruptf("%s no longer holds entry %d", p.segment.path, index)
	}
	return &pb.Entry{Term: new(p.term), Index: new(index), Type: pb.EntryType(b[12]).Enum(), Data: b[entryHeaderSize:]}, nil
}
