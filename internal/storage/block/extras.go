package block

import (
	"encoding/binary"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/entropy"
)

// An entry with extra fields has entry.Extended in its symbol of the column of kinds, so a block without any
// is coded as it always was. The flags of those entries follow as a column of their own. Then come their release
// times, the ids that they refer to, their reaches and their terms, each as a change from the last one.

// putExtras follows the column of kinds.
func (e *encoder) putExtras(entries []entry.Entry) {
	if !anyExtended(e.columns[kindColumn][:len(entries)]) {
		return
	}
	flags, all := e.flags[:0], entry.ExtraFlags(0)
	for i := range entries {
		if f := entries[i].Extras.Flags(); f != 0 {
			flags, all = append(flags, byte(f)), all|f
		}
	}
	if e.column.Encode(&e.out, flags); all.OnlyMarks() {
		return
	}
	var last entry.Extra
	for i := range entries {
		if entries[i].Extras.Flags().OnlyMarks() {
			continue
		}
		x := entries[i].Extras.Fields()
		if x.Release != 0 {
			putChange(&e.out, last.Release, x.Release)
			last.Release = x.Release
		}
		if x.Other != (entry.ID{}) {
			putChange(&e.out, last.Other.Stream, x.Other.Stream)
			putChange(&e.out, last.Other.Number, x.Other.Number)
			putChange(&e.out, last.Other.Incarnation, x.Other.Incarnation)
			last.Other = x.Other
		}
		if x.Last|x.Final != 0 {
			putChange(&e.out, last.Last, x.Last)
			putChange(&e.out, last.Final, x.Final)
			last.Last, last.Final = x.Last, x.Final
		}
		if x.Sum != 0 || x.Until != 0 {
			putChange(&e.out, last.Sum, x.Sum)
			putChange(&e.out, last.Until, x.Until)
			last.Sum, last.Until = x.Sum, x.Until
		}
	}
}

type integer interface{ ~uint8 | ~int64 | ~uint64 }

func putChange[T integer](w *entropy.Writer, from, to T) {
	if w.PutBool(to != from); to != from {
		w.PutWide(entropy.Zigzag(int64(to) - int64(from)))
	}
}

func takeChange[T integer](r *entropy.Reader, value *T) T {
	if r.TakeBool() {
		*value += T(entropy.Unzigzag(r.TakeWide()))
	}
	return *value
}

// anyExtended looks at eight symbols at a time, since every block is asked.
func anyExtended(kinds []byte) bool {
	var all uint64
	for ; len(kinds) >= 8; kinds = kinds[8:] {
		all |= binary.LittleEndian.Uint64(kinds)
	}
	for _, kind := range kinds {
		all |= uint64(kind)
	}
	return all&(entry.Extended*0x0101010101010101) != 0
}

// takeKinds reads the column of kinds, and that of flags. It leaves the kinds bare, and gives the flags with their entries' indexes.
func (d *decoder) takeKinds() (flags []byte, indexes []uint16) {
	kinds := d.columns[kindColumn][:d.count]
	if d.column.Decode(&d.Reader, kinds); d.Failed || !anyExtended(kinds) {
		return nil, nil
	}
	indexes = entropy.PlacesFrom(&d.places, kinds, entry.Extended)
	for _, i := range indexes {
		kinds[i] &^= entry.Extended
	}
	flags = d.flags[:len(indexes)]
	d.column.Decode(&d.Reader, flags)
	return flags, indexes
}

// extended is the extra fields of an entry that has more than marks, and its index in the run. They are packed only if the caller wants that entry.
type extended struct {
	index  int
	extras entry.Extra
}

// takeExtras leaves the flags in d.flagsAt and any other extra fields in d.extended, given what takeKinds gave.
func (d *decoder) takeExtras(flags []byte, indexes []uint16) {
	if d.flagged = len(flags); d.flagged > 0 {
		clear(d.flagsAt[:d.count])
	}
	var last entry.Extra
	for i := 0; i < len(flags) && !d.Failed; i++ {
		f := entry.ExtraFlags(flags[i])
		if d.flagsAt[indexes[i]%Size] = f; f != 0 && f.OnlyMarks() {
			continue
		}
		x := f.Marks()
		if f&entry.FlagRelease != 0 {
			x.Release = takeChange(&d.Reader, &last.Release)
		}
		if f&entry.FlagOther != 0 {
			x.Other.Stream = takeChange(&d.Reader, &last.Other.Stream)
			x.Other.Number = takeChange(&d.Reader, &last.Other.Number)
			x.Other.Incarnation = takeChange(&d.Reader, &last.Other.Incarnation)
		}
		if f&entry.FlagReach != 0 {
			x.Last = takeChange(&d.Reader, &last.Last)
			x.Final = takeChange(&d.Reader, &last.Final)
		}
		if f&entry.FlagTerms != 0 {
			x.Sum = takeChange(&d.Reader, &last.Sum)
			x.Until = takeChange(&d.Reader, &last.Until)
		}
		d.Failed = d.Failed || f == 0 || f != x.Flags()
		d.extended = append(d.extended, extended{int(indexes[i]), x})
	}
}

// packMarked is pack for a run in which some entries have marks, and none has other extra fields.
func (d *decoder) packMarked(dst entry.Packed, stream entry.Outpost) entry.Packed {
	at, size := len(dst), d.count*entry.CanonicalHeader+d.flagged+len(d.memos.Text)
	dst = slices.Grow(dst, size+1)[:at+size+1] // the last entry's flags are written even if it has none
	ends, start := d.memos.Ends, int32(0)
	for i, f := range d.flagsAt[:d.count] {
		body, has := at+entry.CanonicalHeader, (int(f)+0xff)>>8 // 1 if there are flags, without a branch
		dst[body] = byte(f)
		end := body + has
		if len(ends) > 0 && int(ends[0].Entry) == i {
			end += copy(dst[end:], d.memos.Text[start:ends[0].End])
			start, ends = ends[0].End, ends[1:]
		}
		kind := entry.Kind(d.columns[kindColumn][i]) | entry.Kind(has*entry.Extended)
		(*entry.Header)(dst[at:body]).Set(d.times.stamps[i], entry.Time(d.times.accepted[i]), entry.Amount(d.numbers[i]), d.payers[i], d.payees[i], stream, kind, end-body)
		at = end
	}
	return dst[:at]
}

// packExtended is pack for a run in which some entries have more than marks.
func (d *decoder) packExtended(dst entry.Packed, stream entry.Outpost) entry.Packed {
	memos, ends, start, extended := string(d.memos.Text), d.memos.Ends, int32(0), d.extended
	var e entry.Entry
	for i := range d.count {
		if d.set(&e, i); len(ends) > 0 && int(ends[0].Entry) == i {
			e.Memo, start, ends = memos[start:ends[0].End], ends[0].End, ends[1:]
		}
		at := len(dst)
		if dst = append(dst, make([]byte, entry.CanonicalHeader)...); len(extended) > 0 && extended[0].index == i {
			dst, e.Kind, extended = extended[0].extras.Append(dst), e.Kind|entry.Extended, extended[1:]
		} else if f := d.flagsAt[i]; f != 0 {
			dst, e.Kind = append(dst, byte(f)), e.Kind|entry.Extended
		}
		dst = append(dst, e.Memo...)
		(*entry.Header)(dst[at:]).Set(e.Stamp, e.AcceptedAt, e.Amount, e.From, e.To, stream, e.Kind, len(dst)-at-entry.CanonicalHeader)
	}
	return dst
}

// FirstUnknown finds the first entry in data whose kind is above last, or else the first that has an extra field
// beyond known. It gives that entry's index and says what it is, or gives "". It needs no model and reads only the kinds and
// the flags, so it works even if a later format gives such entries other fields. It finds none if those can't be read.
func FirstUnknown(data []byte, last entry.Kind, known entry.ExtraFlags) (index int, what string) {
	if FormatOf(data).check("block") != nil {
		return 0, ""
	}
	d := decoders.Get().(*decoder)
	defer d.release()
	d.open(data)
	flags, indexes := d.takeKinds()
	if d.Failed {
		return 0, ""
	}
	for i, k := range d.columns[kindColumn][:d.count] {
		if entry.Kind(k) > last {
			return i, fmt.Sprintf("an entry of kind %d", k)
		}
	}
	for i, f := range flags {
		if entry.ExtraFlags(f)&^known != 0 {
			return int(indexes[i]), fmt.Sprintf("an entry with the extra fields %02x", f)
		}
	}
	return 0, ""
}
