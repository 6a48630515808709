package detaillog

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block/entropy"
)

// Record is one entry's details.
type Record struct {
	// Key is the entry's serial or its number.
	Key uint64
	// Check stands for the entry's fields. It may be 0, which takes less room.
	Check uint16
	entry.Details
}

const (
	// mostRecords bounds what decoding allocates, since a record that repeats the last one takes only a few bits.
	mostRecords = 4096
	// recordBytes is the most that a record takes besides its two texts, which take at most a byte for each of theirs.
	recordBytes = 48
	// leastRecordBits is a bit each for the key, the UETR and the two texts.
	leastRecordBits = 4
	countBytes      = 2
	checkBits       = 16
	// longestGap is the most between two keys that is coded as a gap.
	longestGap = 1 << 30
)

// gaps predicts the size of the gap to the next key.
type gaps struct{ last, mean uint64 }

// lowBits is how many bits of the next gap are too even to compress.
func (g *gaps) lowBits() uint { return uint(bits.Len64(g.mean >> 5)) }

func (g *gaps) pass(key, gap uint64) { g.last, g.mean = key, g.mean-g.mean/16+min(gap, g.mean/2+16) }

// Encoder codes records one by one. The zero value is empty.
type Encoder struct {
	out      entropy.Writer
	count    int
	gaps     gaps
	checked  bool
	id, text textCoder
}

// Len is how many records it has.
func (e *Encoder) Len() int { return e.count }

// Fits reports whether the coding is sure to take at most size bytes with r in it.
func (e *Encoder) Fits(r *Record, size int) bool {
	return e.count < mostRecords && countBytes+e.out.Len()/8+recordBytes+len(r.EndToEndID)+len(r.Remittance) <= size
}

// Add appends a record whose details pass their Check. Keys that rise take the least room.
func (e *Encoder) Add(r *Record) {
	w, gap := &e.out, r.Key-e.gaps.last-1
	// A record is usual if it follows the last one closely, and has a check just if that one has.
	if checked := r.Check != 0; gap < longestGap && checked == e.checked {
		low := e.gaps.lowBits()
		w.PutSmall(gap>>low + 1)
		w.Put(gap&(1<<low-1), low)
	} else {
		w.PutSmall(0)
		w.PutWide(r.Key)
		w.PutBool(checked)
		e.checked, gap = checked, 0
	}
	if e.gaps.pass(r.Key, gap); e.checked {
		w.Put(uint64(r.Check), checkBits)
	}
	if w.PutBool(!r.UETR.None()); !r.UETR.None() {
		putUETR(w, &r.UETR)
	}
	var echo uint64
	e.id.put(w, r.EndToEndID, &echo)
	e.text.put(w, r.Remittance, &echo)
	e.count++
}

// putUETR leaves out the six bits of the version and the variant.
func putUETR(w *entropy.Writer, u *entry.UETR) {
	high, low := binary.BigEndian.Uint64(u[:]), binary.BigEndian.Uint64(u[8:])
	w.Put(high>>16, 48)
	w.Put(high&(1<<12-1), 12)
	w.Put(low>>32&(1<<30-1), 30)
	w.Put(low&(1<<32-1), 32)
}

func takeUETR(r *entropy.Reader) (u entry.UETR) {
	binary.BigEndian.PutUint64(u[:], r.Take(48)<<16|4<<12|r.Take(12))
	binary.BigEndian.PutUint64(u[8:], 2<<62|r.Take(30)<<32|r.Take(32))
	return u
}

// AppendTo appends the coding, which is empty if there are no records.
func (e *Encoder) AppendTo(dst []byte) []byte {
	if e.count == 0 {
		return dst
	}
	return e.out.AppendTo(wire.Uint(dst, e.count))
}

// Reset empties the encoder, and keeps its memory.
func (e *Encoder) Reset() {
	e.out.Reset()
	e.id.reset()
	e.text.reset()
	e.count, e.gaps, e.checked = 0, gaps{}, false
}

// Decoder reads what an Encoder wrote. The zero value is ready, and can be used many times.
type Decoder struct {
	in       entropy.Reader
	id, text textCoder
	texts    []byte
	spans    [][2]span // each record's id and text, in texts
}

// keep adds a text to those of the page, unless it is the same as the last record's.
func (d *Decoder) keep(text []byte, last span) span {
	if bytes.Equal(text, last.in(d.texts)) {
		return last
	}
	d.texts = append(d.texts, text...)
	return span{int32(len(d.texts) - len(text)), int32(len(d.texts))}
}

// Decode appends the records to dst. Their texts are parts of one string. Any input is safe.
func (d *Decoder) Decode(dst []Record, data []byte) ([]Record, error) {
	if len(data) == 0 {
		return dst, nil
	}
	head := wire.Reader{Rest: data}
	count, r := int(head.Below(mostRecords+1)), &d.in
	r.Reset(head.Rest)
	d.id.reset()
	d.text.reset()
	d.texts, d.spans = d.texts[:0], d.spans[:0]
	all := slices.Grow(dst, count)[:len(dst)+count]
	records := all[len(dst):]
	var g gaps
	var checked bool
	var id, text span
	for i := 0; i < count && !r.Failed; i++ {
		var record Record
		var gap, echo uint64
		if high := r.TakeSmall(longestGap); high > 0 {
			gap = (high-1)<<g.lowBits() | r.Take(g.lowBits())
			record.Key = g.last + 1 + gap
		} else {
			record.Key, checked = r.TakeWide(), r.TakeBool()
		}
		if g.pass(record.Key, gap); checked {
			record.Check = uint16(r.Take(checkBits))
		}
		if r.TakeBool() {
			record.UETR = takeUETR(r)
		}
		id = d.keep(d.id.take(r, &echo), id)
		text = d.keep(d.text.take(r, &echo), text)
		d.spans, records[i] = append(d.spans, [2]span{id, text}), record
	}
	if count == 0 || !r.Done() {
		return dst, wire.ErrMalformed
	}
	texts := string(d.texts)
	for i, s := range d.spans {
		records[i].EndToEndID, records[i].Remittance = texts[s[0].start:s[0].end], texts[s[1].start:s[1].end]
	}
	return all, nil
}
