package block

import (
	"bytes"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/habit"
	"meridian.example/meridian/internal/storage/block/memotext"
)

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// decoder is scratch space, like encoder. It works in two stages, so that a caller can stop once it
// has the accounts, or take the other fields of only the first few entries.
type decoder struct {
	header
	model *Model
	entropy.Reader
	columns [columnCount][Size]byte
	column  entropy.ColumnDecoder

	// The fields are decoded side by side, so that write can fill each entry at once. The entries
	// are seldom in the cache, and a pass over them for each field would wait for memory each time.
	times          timeFields
	payers, payees [Size]entry.Account
	numbers        [Size]uint64 // the last to use them are the amounts

	// flagged counts the entries that have extra fields. Unless it is 0, flagsAt has every entry's flags.
	flagged  int
	flagsAt  [Size]entry.ExtraFlags
	flags    [Size]byte
	extended []extended

	places     [Size]uint16
	regularsAt [Size]uint32
	literals   []entry.Account
	limits     homeLimits

	templates [][]byte
	unpacked  []byte
	memos     memotext.List
	memoSizes [Size]uint32
	words     memotext.WordCoder
	habits    habit.Coder
}

// release lets go of the block and its model, which a pooled decoder must not keep alive.
func (d *decoder) release() {
	d.header, d.model = header{}, nil
	d.extended = d.extended[:0]
	d.habits.Release()
	decoders.Put(d)
}

// header is all that comes before a block's symbols.
type header struct {
	shape
	format              Format
	modelTag, predicted []byte
	text                []byte
	packed, worded      bool
}

// open reads the header up to the column of kinds, which needs no model.
func (d *decoder) open(data []byte) {
	r := wire.Reader{Rest: data}
	head := r.Byte()
	d.header = header{format: FormatOf(data), shape: shape{count: Size}}
	h := &d.header
	if head&flagModel != 0 {
		h.modelTag = r.Fixed(h.format.tagBytes())
	}
	if head&flagText != 0 {
		h.text = r.Bytes()
	}
	if h.format == Format1 {
		h.packed = head&flagPacked != 0
	} else if h.hasHabits = head&flagHabits != 0; h.hasHabits {
		h.predicted = r.Bytes()
	}
	d.Reset(r.Rest)
	if head&flagWhole == 0 {
		h.count = 1 + int(d.TakeSmall(Size-1))
	}
	h.gaps, h.spelled = h.count, h.count
}

// takeColumns reads the columns, and the part of the header that follows the first.
func (d *decoder) takeColumns() {
	h := &d.header
	d.takeExtras(d.takeKinds())
	if h.format >= Format2 {
		h.gaps = int(d.TakeBelow(uint64(h.count)))
		if h.hasHabits {
			h.spelled = int(d.TakeBelow(uint64(h.count) + 1))
		}
		if len(h.text) > 0 {
			h.packed, h.worded = d.TakeBool(), d.TakeBool()
		}
	}
	for c, n := range h.lengths(h.format) {
		if c != kindColumn && n > 0 {
			d.column.Decode(&d.Reader, d.columns[c][:n])
		}
	}
}

// begin decodes the kinds, times and accounts of all entries.
func (d *decoder) begin(data []byte, m *Model) error {
	if len(data) == 0 {
		return wire.ErrMalformed
	}
	if err := FormatOf(data).check("block"); err != nil {
		return err
	}
	if d.open(data); !NeedsModel(data) {
		m = noModel
	} else if m == nil || !bytes.Equal(d.modelTag, m.tag[:d.format.tagBytes()]) {
		return ErrModel
	}
	d.model = m
	if d.takeColumns(); d.Failed {
		return wire.ErrMalformed
	}
	if d.takeTimes(); !d.hasHabits {
		d.takeAccounts(d.count, m)
	} else if !d.habits.DecodeAccounts(d.predicted, &m.Model, d.payers[:d.count], d.payees[:d.count]) {
		d.Failed = true
	}
	if d.Failed {
		return wire.ErrMalformed
	}
	return nil
}

// finish decodes the amounts and memos of the first n entries. Only if that is all of them does it
// check that the block has nothing left over.
func (d *decoder) finish(n int) error {
	text := d.takeText()
	if d.Failed {
		return wire.ErrMalformed
	}
	if d.hasHabits {
		d.takeMemos(d.spelled, text)
		d.Failed = d.Failed || !d.habits.DecodeRest(d.numbers[:n], &d.memos)
	} else {
		d.takeAmounts(d.count)
		d.takeMemos(n, text)
	}
	if d.Failed || n == d.count && !d.Done() || !d.memos.FitHeaders() {
		return wire.ErrMalformed
	}
	return nil
}

// decode takes both stages, for all entries.
func (d *decoder) decode(data []byte, m *Model) error {
	if err := d.begin(data, m); err != nil {
		return err
	}
	return d.finish(d.count)
}

// set fills an entry from the decoded fields, but for its memo and its extra fields.
func (d *decoder) set(e *entry.Entry, i int) {
	e.Stamp, e.AcceptedAt, e.Amount = d.times.stamps[i], entry.Time(d.times.accepted[i]), entry.Amount(d.numbers[i])
	e.From, e.To, e.Kind, e.Memo, e.Extras = d.payers[i], d.payees[i], entry.Kind(d.columns[kindColumn][i]), "", entry.Extras{}
}

// write fills all entries.
func (d *decoder) write(entries []entry.Entry) {
	for i := range entries[:min(len(entries), Size)] { // spares the bounds checks
		d.set(&entries[i], i)
	}
	all, start := string(d.memos.Text), int32(0)
	for _, m := range d.memos.Ends {
		entries[m.Entry].Memo, start = all[start:m.End], m.End
	}
	for i := 0; d.flagged > 0 && i < min(len(entries), Size); i++ {
		entries[i].Extras = d.flagsAt[i].PackMarks()
	}
	for _, x := range d.extended {
		entries[x.index].Extras = x.extras.Pack()
	}
}

// fill completes mentions that have only their indexes, which rise.
func (d *decoder) fill(mentions []Mention) {
	ends, start := d.memos.Ends, int32(0)
	for i := range mentions {
		m := &mentions[i]
		for d.set(&m.Entry, m.Index); len(ends) > 0 && int(ends[0].Entry) <= m.Index; ends, start = ends[1:], ends[0].End {
			if int(ends[0].Entry) == m.Index {
				m.Entry.Memo = string(d.memos.Text[start:ends[0].End])
			}
		}
		if at, found := slices.BinarySearchFunc(d.extended, m.Index, func(x extended, index int) int { return x.index - index }); found {
			m.Entry.Extras = d.extended[at].extras.Pack()
		} else if d.flagged > 0 {
			m.Entry.Extras = d.flagsAt[m.Index].PackMarks()
		}
	}
}

// pack appends all entries from the decoded fields.
func (d *decoder) pack(dst entry.Packed, stream entry.Outpost) entry.Packed {
	if len(d.extended) > 0 {
		return d.packExtended(dst, stream)
	} else if d.flagged > 0 {
		return d.packMarked(dst, stream)
	}
	n := d.count
	at, size := len(dst), n*entry.CanonicalHeader+len(d.memos.Text)
	dst = slices.Grow(dst, size)[:at+size]
	// Place the memos first, so that the loop over all entries has no branch to mispredict.
	sizes, start := d.memoSizes[:n], 0
	clear(sizes)
	for _, m := range d.memos.Ends {
		copy(dst[at+int(m.Entry+1)*entry.CanonicalHeader+start:], d.memos.Text[start:m.End])
		sizes[m.Entry], start = uint32(int(m.End)-start), int(m.End)
	}
	for i, memo := range sizes {
		h := (*entry.Header)(dst[at : at+entry.CanonicalHeader])
		h.Set(d.times.stamps[i], entry.Time(d.times.accepted[i]), entry.Amount(d.numbers[i]), d.payers[i], d.payees[i], stream, entry.Kind(d.columns[kindColumn][i]), int(memo))
		at += entry.CanonicalHeader + int(memo)
	}
	return dst
}
