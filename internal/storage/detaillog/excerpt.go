package detaillog

import (
	"slices"

	"meridian.example/meridian/internal/base/wire"
)

// An excerpt is some of a source's records under new keys, which is what a parcel's body is. It has a section for each
// page: what to take off the keys, and the records' coding. A page that is wanted whole is copied as it lies, since a link
// reads a parcel again for each run of parity, and coding takes far longer (journal/references.md).

// recodedBytes bounds the coding of a part of a page. Without the page's first texts, the others may take more room.
const recodedBytes = 2 * bodyBytes

// Excerpt appends the records from one key to another of a source whose keys rise. The key low becomes newLow. It keeps dst within
// most bytes, which must hold three pages, and gives the key up to which it has come. The bytes stay the same as the log grows.
func (r *Reader) Excerpt(dst []byte, source Source, low, high, newLow uint64, most int) (_ []byte, through uint64, _ error) {
	through = high
	err := r.walk(source, bounds{low, high}, func(l leaf) (more bool, err error) {
		coding, shift := []byte(nil), low-newLow
		switch {
		case l.low < low: // most live parcels begin inside a page, and small keys save them a few bytes
			coding, through, err = r.recode(source, l, bounds{low, high}, shift)
			shift = 0
		case l.high > high: // it may once have been wanted whole, and must give the same bytes as then
			coding, through, err = r.recode(source, l, bounds{low, high}, 0)
		default:
			// Doubling makes less garbage than append does. It takes no more, since a link's queue counts only a body's length.
			if coding, err = r.codingOf(source, l); cap(dst)-len(dst) < len(coding) {
				dst = slices.Grow(dst, min(len(dst), max(most-len(dst), 0))+len(coding))
			}
		}
		if before := len(dst); len(coding) > 0 {
			if dst = wire.Bytes(wire.Uint(dst, shift), coding); len(dst) > most {
				dst, through = dst[:before], max(l.low, low)-1
			}
		}
		return err == nil && through == high, err
	})
	return dst, through, err
}

// recode codes some of a leaf's records, with shift taken off their keys. It gives the key up to which they have fitted.
func (r *Reader) recode(source Source, l leaf, wanted bounds, shift uint64) (_ []byte, through uint64, _ error) {
	records, err := r.recordsOf(source, l)
	var e Encoder
	through = wanted.high
	visitWithin(records, wanted, func(own *Record) bool {
		if !e.Fits(own, recodedBytes) {
			through = own.Key - 1
			return false
		}
		moved := *own
		moved.Key -= shift
		e.Add(&moved)
		return true
	})
	return e.AppendTo(nil), through, err
}

// DecodeExcerpt gives an excerpt's records under their new keys. Any input is safe.
func (d *Decoder) DecodeExcerpt(data []byte) (records []Record, err error) {
	var sections [][]byte
	var shifts []uint64
	in, count := wire.Reader{Rest: data}, 0
	for len(in.Rest) > 0 {
		shifts, sections = append(shifts, in.Uint()), append(sections, in.Bytes())
		section := wire.Reader{Rest: sections[len(sections)-1]}
		count += int(section.Below(mostRecords + 1))
	}
	if count > 8*len(data)/leastRecordBits {
		return nil, wire.ErrMalformed
	}
	records = make([]Record, 0, count)
	for i, section := range sections {
		before := len(records)
		if records, err = d.Decode(records, section); err != nil {
			return nil, err
		}
		for j := before; j < len(records); j++ {
			records[j].Key -= shifts[i]
		}
	}
	return records, in.Err()
}
