package block

import (
	"bytes"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// As a rule, each entry has one symbol in each column. Whatever a symbol doesn't determine, such as a
// number's low bits, is stored after the columns as extra bits, field by field.
const (
	kindColumn = iota
	gapColumn
	stampColumn
	payerColumn
	payeeColumn
	amountColumn
	memoColumn
	runColumn // from version 2 on
	columnCount
)

var (
	encoders = sync.Pool{New: func() any { return &encoder{templates: map[string]int{}} }}
	decoders = sync.Pool{New: func() any { return new(decoder) }}
)

// encoder is scratch space. Nothing in it carries over from one block to the next.
type encoder struct {
	format     Format
	columns    [columnCount][Size]byte
	column     columnEncoder
	out, extra bitWriter
	other      []byte // a second coding, which may be shorter

	accounts [2][Size]entry.Account // payers and payees
	ranks    [2][Size]rank
	lists    [Size]regularList
	unranked [Size]uint16
	literals rankTable
	highest  [entry.MaxOutposts]uint32
	limits   homeLimits

	memos      memoCoding
	templates  map[string]int
	memo, text []byte
	numbers    []packedNumber
	words      wordCoder
}

// shape says how long a block's columns are.
type shape struct {
	count  int // entries
	gaps   int // in version 2, only the gaps that are not zero
	memos  int // with habits, only the memos that those don't give
	habits bool
}

func (s shape) lengths(f Format) [columnCount]int {
	l := [...]int{s.count, s.gaps, s.count, s.count, s.count, s.count, s.memos, s.gaps}
	if f == Format1 {
		l[runColumn] = 0
	}
	if s.habits {
		l[payerColumn], l[payeeColumn], l[amountColumn] = 0, 0, 0
	}
	return l
}

// encode writes a block. If h is not nil, it has coded the same entries with the same model.
func (e *encoder) encode(dst []byte, entries []entry.Entry, m *Model, h *habitCoder) []byte {
	m.prepare()
	e.extra.reset()
	for i := range entries {
		e.columns[kindColumn][i] = byte(entries[i].Kind)
	}
	s, withMemos := shape{count: len(entries), gaps: e.putTimes(entries), habits: h != nil}, entries
	if s.habits {
		withMemos = h.spelled
	} else {
		e.putAccounts(entries, m)
		e.putAmounts(entries)
	}
	s.memos = len(withMemos)
	memos := e.putMemos(withMemos, m)

	head := len(dst)
	dst = append(dst, byte(e.format)<<4)
	if m != noModel {
		dst[head] |= flagModel
		dst = append(dst, m.tag[:e.format.tagBytes()]...)
	}
	if len(memos.text) > 0 {
		dst[head] |= flagText
		dst = wire.Bytes(dst, memos.text)
	}
	if e.format == Format1 && memos.packed {
		dst[head] |= flagPacked
	}
	if s.habits {
		dst[head] |= flagHabits
		dst = h.appendTo(dst)
	}
	e.out.reset()
	if s.count == Size {
		dst[head] |= flagWhole
	} else {
		e.out.putSmall(uint64(s.count - 1))
	}
	e.column.encode(&e.out, e.columns[kindColumn][:s.count])
	if e.format >= Format2 {
		e.out.putBelow(uint64(s.gaps), uint64(s.count))
		if s.habits {
			e.out.putBelow(uint64(s.memos), uint64(s.count)+1)
		}
		if len(memos.text) > 0 {
			e.out.putBool(memos.packed)
			e.out.putBool(memos.worded)
		}
	}
	for c, n := range s.lengths(e.format) {
		if c != kindColumn && n > 0 {
			e.column.encode(&e.out, e.columns[c][:n])
		}
	}
	e.out.putAll(&e.extra)
	return e.out.appendTo(dst)
}

// tagBytes is how much of its model's tag a block carries.
func (f Format) tagBytes() int { return 2 * int(f) }

// decoder is scratch space, like encoder.
type decoder struct {
	bitReader
	columns [columnCount][Size]byte
	column  columnDecoder

	// The fields are decoded side by side, so that write can fill each entry at once. The entries
	// are seldom in the cache, and a pass over them for each field would wait for memory each time.
	times          timeFields
	payers, payees [Size]entry.Account
	numbers        [Size]uint64 // the last to use them are the amounts

	places     [Size]uint16
	regularsAt [Size]uint32
	literals   []entry.Account
	limits     homeLimits

	templates   [][]byte
	text, memos []byte
	memoEnds    [Size]memoEnd
	memoSizes   [Size]uint32
	words       wordCoder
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
func (d *decoder) open(data []byte) header {
	r := wire.Reader{Rest: data}
	head := r.Byte()
	h := header{format: FormatOf(data), shape: shape{count: Size}}
	if head&flagModel != 0 {
		h.modelTag = r.Fixed(h.format.tagBytes())
	}
	if head&flagText != 0 {
		h.text = r.Bytes()
	}
	if h.format == Format1 {
		h.packed = head&flagPacked != 0
	} else if h.habits = head&flagHabits != 0; h.habits {
		h.predicted = r.Bytes()
	}
	d.reset(r.Rest)
	if head&flagWhole == 0 {
		h.count = 1 + int(d.takeSmall(Size-1))
	}
	h.gaps, h.memos = h.count, h.count
	return h
}

// takeColumns reads the columns, and the part of the header that follows the first.
func (d *decoder) takeColumns(h *header) {
	d.column.decode(&d.bitReader, d.columns[kindColumn][:h.count])
	if h.format >= Format2 {
		h.gaps = int(d.takeBelow(uint64(h.count)))
		if h.habits {
			h.memos = int(d.takeBelow(uint64(h.count) + 1))
		}
		if len(h.text) > 0 {
			h.packed, h.worded = d.takeBool(), d.takeBool()
		}
	}
	for c, n := range h.lengths(h.format) {
		if c != kindColumn && n > 0 {
			d.column.decode(&d.bitReader, d.columns[c][:n])
		}
	}
}

// decode leaves the fields of n entries in d.
func (d *decoder) decode(data []byte, m *Model) (n int, memos []memoEnd, err error) {
	if len(data) == 0 {
		return 0, nil, wire.ErrMalformed
	}
	if err := FormatOf(data).check("block"); err != nil {
		return 0, nil, err
	}
	h := d.open(data)
	if !NeedsModel(data) {
		m = noModel
	} else if m == nil || !bytes.Equal(h.modelTag, m.tag[:h.format.tagBytes()]) {
		return 0, nil, ErrModel
	}
	d.takeColumns(&h)
	text := d.takeText(&h, m)
	if d.failed {
		return 0, nil, wire.ErrMalformed
	}
	n = h.count
	d.takeTimes(&h)
	if !h.habits {
		d.takeAccounts(n, m)
		d.takeAmounts(n)
	}
	memos = d.takeMemos(h.memos, m, text)
	if h.habits {
		memos = d.takeHabits(&h, m, memos)
	}
	if !d.done() || !fitHeaders(memos) {
		return 0, nil, wire.ErrMalformed
	}
	return n, memos, nil
}

// write fills the entries from the decoded fields.
func (d *decoder) write(entries []entry.Entry, memos []memoEnd) {
	entries = entries[:min(len(entries), Size)] // spares the bounds checks
	for i := range entries {
		e := &entries[i]
		e.Stamp, e.AcceptedAt, e.Amount = d.times.stamps[i], entry.Time(d.times.accepted[i]), entry.Amount(d.numbers[i])
		e.From, e.To, e.Kind, e.Memo = d.payers[i], d.payees[i], entry.Kind(d.columns[kindColumn][i]), ""
	}
	all, start := string(d.memos), int32(0)
	for _, m := range memos {
		entries[m.entry].Memo, start = all[start:m.end], m.end
	}
}

// pack appends n entries from the decoded fields.
func (d *decoder) pack(dst entry.Packed, stream entry.Outpost, n int, memos []memoEnd) entry.Packed {
	at, size := len(dst), n*entry.CanonicalHeader+len(d.memos)
	dst = slices.Grow(dst, size)[:at+size]
	// Place the memos first, so that the loop over all entries has no branch to mispredict.
	sizes, start := d.memoSizes[:n], 0
	clear(sizes)
	for _, m := range memos {
		copy(dst[at+int(m.entry+1)*entry.CanonicalHeader+start:], d.memos[start:m.end])
		sizes[m.entry], start = uint32(int(m.end)-start), int(m.end)
	}
	for i, memo := range sizes {
		h := (*entry.Header)(dst[at : at+entry.CanonicalHeader])
		h.Set(d.times.stamps[i], entry.Time(d.times.accepted[i]), entry.Amount(d.numbers[i]), d.payers[i], d.payees[i], stream, entry.Kind(d.columns[kindColumn][i]), int(memo))
		at += entry.CanonicalHeader + int(memo)
	}
	return dst
}
