package block

import (
	"math"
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

func (h *habits) append(dst []byte) []byte {
	dst = appendAmounts(wire.Bytes(dst, h.text[1:]), h.amounts)
	dst = wire.Uint(dst, h.pairs.len())
	var last entry.Account
	for _, p := range h.pairs.items[1:] {
		from, to := splitKey(p.key)
		dst = wire.Uint(wire.Uint(dst, from^last), to)
		dst, last = wire.Uint(p.value.append(dst), p.value.packed), from
	}
	dst = wire.Uint(dst, h.payees.len())
	for _, p := range h.payees.items[1:] {
		dst = appendAmounts(p.value.append(wire.Uint(dst, p.key)), h.pricesOf(&p.value))
	}
	return dst
}

func (h *habits) pricesOf(p *payeeHabit) []uint32 { return h.prices[p.prices.start:][:p.prices.length] }

func (u *usual) append(dst []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(dst, u.amount), u.unit), u.memo)
}

func appendAmounts(dst []byte, amounts []uint32) []byte {
	dst = wire.Uint(dst, len(amounts))
	for _, amount := range amounts {
		dst = wire.Uint(dst, amount)
	}
	return dst
}

func read32(r *wire.Reader) uint32 { return uint32(r.Below(math.MaxUint32 + 1)) }

func readAmounts(r *wire.Reader, dst []uint32, most uint64) []uint32 {
	for range r.Below(most + 1) {
		dst = append(dst, read32(r))
	}
	return dst
}

func (h *habits) readUsual(r *wire.Reader) usual {
	u := usual{read32(r), read32(r), usualMemo(read32(r))}
	if at := int(u.memo / memoClasses); at >= len(h.text) || at+int(h.text[at]) >= len(h.text) {
		r.Fail()
	}
	return u
}

func readHabits(r *wire.Reader, payers *rankTable) habits {
	h := &habits{text: slices.Concat([]byte{0}, r.Bytes())}
	h.amounts = readAmounts(r, nil, maxAmounts)
	pairs := make([]item[pairHabit], 1+r.Below(maxPairs+1))
	var from entry.Account
	for i := 1; i < len(pairs) && r.Err() == nil; i++ {
		from ^= entry.Account(read32(r))
		pairs[i].key = pairKey(from, entry.Account(read32(r)))
		pairs[i].value = pairHabit{h.readUsual(r), uint32(r.Below(uint64(len(pairs)) * steadyLevels))}
	}
	payees := make([]item[payeeHabit], 1+r.Below(maxHabitPayees+1))
	for i := 1; i < len(payees); i++ {
		p, start := &payees[i], len(h.prices)
		p.key, p.value.usual = uint64(read32(r)), h.readUsual(r)
		h.prices = readAmounts(r, h.prices, maxPriceList)
		p.value.prices = list{uint32(start), uint32(len(h.prices) - start)}
	}
	if r.Err() != nil || len(pairs) == 1 {
		return noHabits
	}
	payers.index()
	return h.with(pairs, payees, payers)
}
