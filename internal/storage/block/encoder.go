package block

import (
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/habit"
	"meridian.example/meridian/internal/storage/block/lookup"
	"meridian.example/meridian/internal/storage/block/memotext"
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

var encoders = sync.Pool{New: func() any { return &encoder{templates: map[string]int{}} }}

// encoder is scratch space. Nothing in it carries over from one block to the next.
type encoder struct {
	format     Format
	columns    [columnCount][Size]byte
	column     entropy.ColumnEncoder
	out, extra entropy.Writer
	flags      [Size]byte // of the entries that have extra fields
	other      []byte     // a second coding, which may be shorter

	accounts [2][Size]entry.Account // payers and payees
	ranks    [2][Size]lookup.Rank
	lists    [Size]regularList
	unranked [Size]uint16
	literals lookup.RankTable
	highest  [entry.MaxOutposts]uint32
	limits   homeLimits

	memos                    memoCoding
	templates                map[string]int
	memo, lastTemplate, text []byte
	numbers                  []packedNumber
	words                    memotext.WordCoder
	habits                   habit.Coder
}

// shape says how long a block's columns are.
type shape struct {
	count     int // entries
	gaps      int // in version 2, only the gaps that are not zero
	spelled   int // with habits, only the memos that those don't give
	hasHabits bool
}

func (s shape) lengths(f Format) [columnCount]int {
	l := [...]int{s.count, s.gaps, s.count, s.count, s.count, s.count, s.spelled, s.gaps}
	if f == Format1 {
		l[runColumn] = 0
	}
	if s.hasHabits {
		l[payerColumn], l[payeeColumn], l[amountColumn] = 0, 0, 0
	}
	return l
}

// encode writes a block. If h is not nil, it has coded the same entries with the same model.
func (e *encoder) encode(dst []byte, entries []entry.Entry, m *Model, h *habit.Coder) []byte {
	m.prepare()
	e.extra.Reset()
	for i := range entries {
		e.columns[kindColumn][i] = byte(entries[i].KindByte())
	}
	s, withMemos := shape{count: len(entries), gaps: e.putTimes(entries), hasHabits: h != nil}, entries
	if s.hasHabits {
		withMemos = h.Spelled
	} else {
		e.putAccounts(entries, m)
		e.putAmounts(entries)
	}
	s.spelled = len(withMemos)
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
	if s.hasHabits {
		dst[head] |= flagHabits
		dst = h.AppendTo(dst)
	}
	e.out.Reset()
	if s.count == Size {
		dst[head] |= flagWhole
	} else {
		e.out.PutSmall(uint64(s.count - 1))
	}
	e.column.Encode(&e.out, e.columns[kindColumn][:s.count])
	e.putExtras(entries)
	if e.format >= Format2 {
		e.out.PutBelow(uint64(s.gaps), uint64(s.count))
		if s.hasHabits {
			e.out.PutBelow(uint64(s.spelled), uint64(s.count)+1)
		}
		if len(memos.text) > 0 {
			e.out.PutBool(memos.packed)
			e.out.PutBool(memos.worded)
		}
	}
	for c, n := range s.lengths(e.format) {
		if c != kindColumn && n > 0 {
			e.column.Encode(&e.out, e.columns[c][:n])
		}
	}
	e.out.PutAll(&e.extra)
	return e.out.AppendTo(dst)
}

// tagBytes is how much of its model's tag a block carries.
func (f Format) tagBytes() int { return 2 * int(f) }
