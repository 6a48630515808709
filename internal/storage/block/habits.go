package block

import (
	"encoding/binary"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// These bound a model's habits to about 4 MB, whatever the traffic.
const (
	maxPairs       = 1 << 16
	maxHabitPayees = 1 << 14
	maxPrices      = 1 << 16 // of all payees
	maxPriceList   = 128     // of one payee
	maxAmounts     = 1 << 12
	maxHabitText   = 1 << 20
	maxHabitMemo   = 80 // bytes
)

// habits is the part of a model that says what payments tend to repeat.
type habits struct {
	pairs   keyed[pairHabit] // in order of their payers' ranks, and then most used first
	pairsOf []list           // by the payer's rank
	payees  keyed[payeeHabit]
	prices  []uint32 // those of a payee are together, most paid first
	amounts []uint32 // that are common among all payees, most paid first
	text    []byte   // memos, each behind a byte of length; the first is empty

	amountPlaces keyed[struct{}] // only encoding needs it
}

// list is a part of a slice.
type list struct{ start, length uint32 }

// usual is what the payments of a pair, or those to a payee, are like.
type usual struct {
	amount uint32 // or 0
	unit   uint32 // that divides all amounts, or 0
	memo   usualMemo
}

// usualMemo packs where the last memo is in habits.text, and how it related to the one before.
type usualMemo uint32

func (m usualMemo) class() memoClass { return memoClass(m % memoClasses) }

func (h *habits) memo(m usualMemo) []byte {
	at := m / memoClasses
	return h.text[at+1:][:h.text[at]]
}

type pairHabit struct {
	usual
	// The pair that tends to follow, or 0, and in the low bits how steady the amount is.
	packed uint32
}

const steadyLevels = 4

func (p *pairHabit) next() uint32 { return p.packed / steadyLevels }
func (p *pairHabit) steady() int  { return int(p.packed % steadyLevels) }

type payeeHabit struct {
	usual
	prices list
}

func pairKey(from, to entry.Account) uint64 { return uint64(from)<<32 | uint64(to) }

func splitKey(key uint64) (from, to entry.Account) {
	return entry.Account(key >> 32), entry.Account(key)
}

var noHabits = (&habits{text: []byte{0}}).with(make([]item[pairHabit], 1), make([]item[payeeHabit], 1), &rankTable{})

// with completes h, given its lists. Unless there are no pairs, payers must have been indexed.
func (h *habits) with(pairs []item[pairHabit], payees []item[payeeHabit], payers *rankTable) habits {
	h.pairs, h.payees, h.pairsOf = listOf(pairs), listOf(payees), make([]list, len(payers.accounts))
	var l *list
	for place := 1; place < len(pairs); place++ {
		if payer := pairs[place].key >> 32; l == nil || payer != pairs[place-1].key>>32 {
			l = &h.pairsOf[*payers.slot(entry.Account(payer))]
			*l = list{start: uint32(place)}
		}
		l.length++
	}
	if l != nil {
		h.pairsOf[0] = list{} // payers without a rank
	}
	return *h
}

func (h *habits) empty() bool { return h.pairs.len() == 0 }

func (h *habits) prepare() {
	places := make([]item[struct{}], 1+len(h.amounts))
	for i, amount := range h.amounts {
		places[i+1].key = uint64(amount)
	}
	h.amountPlaces = listOf(places)
}

func (h *habits) pricesOf(p *payeeHabit) []uint32 {
	return h.prices[p.prices.start:][:p.prices.length]
}

// Habits are stored as lists of 32-bit words. Varints would take two thirds of the room, but three
// times as long to load, and a statement may have to load several models.
const (
	pairWords  = 6
	payeeWords = 5
)

func (h *habits) append(dst []byte) []byte {
	dst = wire.Bytes(dst, h.text[1:])
	dst = appendWords(wire.Uint(dst, len(h.amounts)), h.amounts...)
	dst = appendWords(wire.Uint(dst, len(h.prices)), h.prices...)
	dst = wire.Uint(dst, h.pairs.len())
	for _, p := range h.pairs.items[1:] {
		dst = appendWords(dst, uint32(p.key>>32), uint32(p.key), p.value.amount, p.value.unit, uint32(p.value.memo), p.value.packed)
	}
	dst = wire.Uint(dst, h.payees.len())
	for _, p := range h.payees.items[1:] {
		dst = appendWords(dst, uint32(p.key), p.value.amount, p.value.unit, uint32(p.value.memo), p.value.prices.length)
	}
	return dst
}

func appendWords(dst []byte, words ...uint32) []byte {
	for _, w := range words {
		dst = binary.LittleEndian.AppendUint32(dst, w)
	}
	return dst
}

// storedWords is a list of words in a stored model.
type storedWords []byte

// readWords reads a count of records, and then their words.
func readWords(r *wire.Reader, most, each int) (words storedWords, count int) {
	words = r.Fixed(4 * each * int(r.Below(uint64(most)+1)))
	return words, len(words) / (4 * each)
}

func (w storedWords) at(i int) uint32 { return binary.LittleEndian.Uint32(w[4*i:]) }

func (w storedWords) usualAt(i int) usual { return usual{w.at(i), w.at(i + 1), usualMemo(w.at(i + 2))} }

func readAmounts(r *wire.Reader, most int) []uint32 {
	words, count := readWords(r, most, 1)
	amounts := make([]uint32, count)
	for i := range amounts {
		amounts[i] = words.at(i)
	}
	return amounts
}

func (h *habits) hasMemo(m usualMemo) bool {
	at := int(m / memoClasses)
	return at < len(h.text) && at+int(h.text[at]) < len(h.text)
}

func readHabits(r *wire.Reader, payers *rankTable) habits {
	h := &habits{text: slices.Concat([]byte{0}, r.Bytes())}
	h.amounts, h.prices = readAmounts(r, maxAmounts), readAmounts(r, maxPrices)
	words, count := readWords(r, maxPairs, pairWords)
	pairs, valid := make([]item[pairHabit], 1+count), true
	for i := range count {
		w, p := words[4*pairWords*i:][:4*pairWords], &pairs[i+1]
		p.key, p.value = uint64(w.at(0))<<32|uint64(w.at(1)), pairHabit{w.usualAt(2), w.at(5)}
		valid = valid && h.hasMemo(p.value.memo) && int(p.value.next()) <= count
	}
	words, count = readWords(r, maxHabitPayees, payeeWords)
	payees, priced := make([]item[payeeHabit], 1+count), 0
	for i := range count {
		w, p := words[4*payeeWords*i:][:4*payeeWords], &payees[i+1]
		p.key, p.value = uint64(w.at(0)), payeeHabit{w.usualAt(1), list{uint32(priced), w.at(4)}}
		valid, priced = valid && h.hasMemo(p.value.memo), priced+int(w.at(4))
	}
	if !valid || priced != len(h.prices) {
		r.Fail()
	}
	if r.Err() != nil || len(pairs) == 1 {
		return noHabits
	}
	payers.index()
	return h.with(pairs, payees, payers)
}
