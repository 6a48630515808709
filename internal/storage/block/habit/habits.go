package habit

import (
	"encoding/binary"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block/lookup"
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

// Habits is the part of a model that says what payments tend to repeat.
type Habits struct {
	pairs   lookup.Keyed[pairHabit] // in order of their payers' ranks, and then most used first
	pairsOf []list                  // by the payer's rank
	payees  lookup.Keyed[payeeHabit]
	prices  []uint32 // those of a payee are together, most paid first
	amounts []uint32 // that are common among all payees, most paid first
	text    []byte   // memos, each behind a byte of length; the first is empty

	amountPlaces lookup.Keyed[struct{}] // only encoding needs it
}

// list is a part of a slice.
type list struct{ start, length uint32 }

// usual is what the payments of a pair, or those to a payee, are like.
type usual struct {
	amount uint32 // or 0
	unit   uint32 // that divides all amounts, or 0
	memo   usualMemo
}

// usualMemo packs where the last memo is in Habits.text, and how it related to the one before.
type usualMemo uint32

func (m usualMemo) class() memoClass { return memoClass(m % memoClasses) }

func (h *Habits) memo(m usualMemo) []byte {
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

// None is the habits of traffic that has none.
var None = (&Habits{text: []byte{0}}).with(make([]lookup.Item[pairHabit], 1), make([]lookup.Item[payeeHabit], 1), &lookup.RankTable{})

// with completes h, given its lists. Unless there are no pairs, payers must have been indexed.
func (h *Habits) with(pairs []lookup.Item[pairHabit], payees []lookup.Item[payeeHabit], payers *lookup.RankTable) Habits {
	h.pairs, h.payees, h.pairsOf = lookup.Keyed[pairHabit]{Items: pairs}, lookup.ListOf(payees), make([]list, len(payers.Accounts))
	var l *list
	for place := 1; place < len(pairs); place++ {
		if payer := pairs[place].Key >> 32; l == nil || payer != pairs[place-1].Key>>32 {
			l = &h.pairsOf[*payers.Slot(entry.Account(payer))]
			*l = list{start: uint32(place)}
		}
		l.length++
	}
	if l != nil {
		h.pairsOf[0] = list{} // payers without a rank
	}
	return *h
}

// Size is about the most memory that h takes, once it is prepared.
func (h *Habits) Size() int {
	return 36*len(h.pairs.Items) + 44*len(h.payees.Items) + 4*len(h.prices) + 28*len(h.amounts) + cap(h.text)
}

// PairCount is how many pairs of accounts h knows.
func (h *Habits) PairCount() int { return h.pairs.Len() }

// Empty reports whether the traffic showed no habits.
func (h *Habits) Empty() bool { return h.PairCount() == 0 }

// Prepare builds what only encoding needs. It leaves the items alone, since decoders may be reading them.
func (h *Habits) Prepare() {
	h.pairs.Index(h.pairs.Len())
	places := make([]lookup.Item[struct{}], 1+len(h.amounts))
	for i, amount := range h.amounts {
		places[i+1].Key = uint64(amount)
	}
	h.amountPlaces = lookup.ListOf(places)
}

// touchPairsOf loads the likeliest pairs of some payers. See lookup.Keyed.Touch.
func (h *Habits) touchPairsOf(payers []lookup.Rank) (touched uint64) {
	for i := 0; i < len(payers) && !h.Empty(); i++ {
		l := h.pairsOf[payers[i]]
		touched += h.pairs.Items[l.start].Key + h.pairs.Items[l.start+l.length/2].Key
	}
	return touched
}

func (h *Habits) pricesOf(p *payeeHabit) []uint32 {
	return h.prices[p.prices.start:][:p.prices.length]
}

// Habits are stored as lists of 32-bit words. Varints would take two thirds of the room, but three
// times as long to load, and a statement may have to load several models.
const (
	pairWords  = 6
	payeeWords = 5
)

// Append appends the stored form.
func (h *Habits) Append(dst []byte) []byte {
	dst = slices.Grow(dst, len(h.text)+4*(len(h.amounts)+len(h.prices)+pairWords*len(h.pairs.Items)+payeeWords*len(h.payees.Items)))
	dst = wire.Bytes(dst, h.text[1:])
	dst = appendWords(wire.Uint(dst, len(h.amounts)), h.amounts...)
	dst = appendWords(wire.Uint(dst, len(h.prices)), h.prices...)
	dst = wire.Uint(dst, h.pairs.Len())
	for _, p := range h.pairs.Items[1:] {
		dst = appendWords(dst, uint32(p.Key>>32), uint32(p.Key), p.Value.amount, p.Value.unit, uint32(p.Value.memo), p.Value.packed)
	}
	dst = wire.Uint(dst, h.payees.Len())
	for _, p := range h.payees.Items[1:] {
		dst = appendWords(dst, uint32(p.Key), p.Value.amount, p.Value.unit, uint32(p.Value.memo), p.Value.prices.length)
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

func (h *Habits) hasMemo(m usualMemo) bool {
	at := int(m / memoClasses)
	return at < len(h.text) && at+int(h.text[at]) < len(h.text)
}

// Read reads what Append wrote. If there are habits, it indexes the payers.
func Read(r *wire.Reader, payers *lookup.RankTable) Habits {
	h := &Habits{text: slices.Concat([]byte{0}, r.Bytes())}
	h.amounts, h.prices = readAmounts(r, maxAmounts), readAmounts(r, maxPrices)
	words, count := readWords(r, maxPairs, pairWords)
	pairs, valid := make([]lookup.Item[pairHabit], 1+count), true
	for i := range count {
		w, p := words[4*pairWords*i:][:4*pairWords], &pairs[i+1]
		p.Key, p.Value = uint64(w.at(0))<<32|uint64(w.at(1)), pairHabit{w.usualAt(2), w.at(5)}
		valid = valid && h.hasMemo(p.Value.memo) && int(p.Value.next()) <= count
	}
	words, count = readWords(r, maxHabitPayees, payeeWords)
	payees, priced := make([]lookup.Item[payeeHabit], 1+count), 0
	for i := range count {
		w, p := words[4*payeeWords*i:][:4*payeeWords], &payees[i+1]
		p.Key, p.Value = uint64(w.at(0)), payeeHabit{w.usualAt(1), list{uint32(priced), w.at(4)}}
		valid, priced = valid && h.hasMemo(p.Value.memo), priced+int(w.at(4))
	}
	if !valid || priced != len(h.prices) {
		r.Fail()
	}
	if r.Err() != nil || len(pairs) == 1 {
		return None
	}
	payers.Index()
	return h.with(pairs, payees, payers)
}
