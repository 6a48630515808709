package block

import (
	"bytes"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Each entry has one symbol in each column. Whatever a symbol doesn't determine, such as a
// number's low bits, is stored after the columns as extra bits, field by field.
const (
	kindColumn = iota
	gapColumn
	stampColumn
	payerColumn
	payeeColumn
	amountColumn
	memoColumn
	columnCount
)

var (
	encoders = sync.Pool{New: func() any { return &encoder{templates: map[string]int{}} }}
	decoders = sync.Pool{New: func() any { return new(decoder) }}
)

// encoder is scratch space. Nothing in it carries over from one block to the next.
type encoder struct {
	columns    [columnCount][Size]byte
	column     columnEncoder
	out, extra bitWriter
	plain      []byte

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
}

func (e *encoder) encode(dst []byte, entries []entry.Entry, m *Model) []byte {
	m.prepare()
	e.extra.reset()
	for i := range entries {
		e.columns[kindColumn][i] = byte(entries[i].Kind)
	}
	e.putTimes(entries)
	e.putAccounts(entries, m)
	e.putAmounts(entries)
	memos := e.putMemos(entries, m)

	head := len(dst)
	dst = append(dst, version<<4)
	if m != noModel {
		dst[head] |= flagModel
		dst = append(dst, m.tag[:]...)
	}
	if len(memos.text) > 0 {
		dst[head] |= flagText
		dst = wire.Bytes(dst, memos.text)
	}
	if memos.packed {
		dst[head] |= flagPacked
	}
	e.out.reset()
	if len(entries) == Size {
		dst[head] |= flagWhole
	} else {
		e.out.putSmall(uint64(len(entries) - 1))
	}
	for c := range e.columns {
		e.column.encode(&e.out, e.columns[c][:len(entries)])
	}
	e.out.putAll(&e.extra)
	return e.out.appendTo(dst)
}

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

	regularsAt [Size]uint32
	literals   []entry.Account
	limits     homeLimits

	templates   [][]byte
	text, memos []byte
	memoEnds    [Size]memoEnd
}

// open reads the header before the columns, which needs no model. n is the number of entries.
func (d *decoder) open(data []byte) (modelTag, text []byte, n int) {
	r := wire.Reader{Rest: data}
	head := r.Byte()
	if head&flagModel != 0 {
		modelTag = r.Fixed(len(noModel.tag))
	}
	if head&flagText != 0 {
		text = r.Bytes()
	}
	d.reset(r.Rest)
	if head&flagWhole != 0 {
		return modelTag, text, Size
	}
	return modelTag, text, 1 + int(d.takeSmall(Size-1))
}

func (d *decoder) decode(dst []entry.Entry, data []byte, m *Model) ([]entry.Entry, error) {
	modelTag, text, n := d.open(data)
	if !NeedsModel(data) {
		m = noModel
	} else if m == nil || !bytes.Equal(modelTag, m.tag[:]) {
		return dst, ErrModel
	}
	if data[0]&flagPacked != 0 {
		var err error
		if d.text, err = unpack(d.text, text); err != nil {
			return dst, wire.ErrMalformed
		}
		text = d.text
	}
	for c := range d.columns {
		d.column.decode(&d.bitReader, d.columns[c][:n])
	}
	if d.failed {
		return dst, wire.ErrMalformed
	}
	d.takeTimes(n)
	d.takeAccounts(n, m)
	d.takeAmounts(n)
	memos := d.takeMemos(n, m, text)
	if !d.done() {
		return dst, wire.ErrMalformed
	}
	out := slices.Grow(dst, n)[:len(dst)+n]
	d.write(out[len(dst):], memos)
	return out, nil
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
