package block

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
)

// Like the rest of training, everything in this file is part of the format.

// To bound its memory, a habitTrainer counts only the first it meets of each thing.
const (
	maxSeenPairs   = 3 << 16
	maxSeenParties = 1 << 16
	maxSeenPrices  = 1 << 18
)

// Every checkEvery payments, training stops unless one known pair in habitShare repeated itself.
// That spares traffic without habits their cost.
const (
	checkEvery = 8 * Size
	habitShare = 32
)

// habitTrainer derives a model's habits.
type habitTrainer struct {
	pairs   keyed[seenPair]
	payers  keyed[seenPayer]
	payees  keyed[seenPayee]
	prices  keyed[uint32] // counts, by payee and amount
	last    sighting
	count   uint32 // payments
	known   uint32 // those whose pair was met before
	repeats uint32 // those of them that repeated its amount, its memo or what it followed
}

// sighting is a pair, and the count of payments when it was met.
type sighting struct{ pair, when uint32 }

// seenUsual becomes a usual.
type seenUsual struct {
	memo         string
	count        uint32
	amount, unit uint32
	steady       uint8
	changes      uint8 // of the amount, up to 255
	class        memoClass
}

type seenPair struct {
	seenUsual
	when uint32
	// A batch may be interleaved with other payments. So what follows a pair is looked for among
	// its payer's payments, among its payee's, and among all.
	followers [3]follower
}

type seenPayer struct {
	last sighting
	use  uint32 // in pairs that the model keeps
}

type seenPayee struct {
	seenUsual
	last sighting
}

// follower is the winner so far of a majority vote on which pair comes next.
type follower struct {
	pair        uint32
	votes, hits uint8
	close       bool // it came soon after
}

func newHabitTrainer() *habitTrainer {
	t := new(habitTrainer)
	t.pairs.reset(Size)
	t.payers.reset(Size)
	t.payees.reset(Size)
	t.prices.reset(Size)
	return t
}

// add learns from a payment, and reports whether to go on.
func (t *habitTrainer) add(e *entry.Entry) bool {
	t.count++
	place, fresh := t.pairs.add(pairKey(e.From, e.To), maxSeenPairs)
	payer, _ := t.payers.add(uint64(e.From), maxSeenParties)
	payee, _ := t.payees.add(uint64(e.To), maxSeenParties)
	now := sighting{place, t.count}
	if payer != 0 {
		t.follow(&t.payers.at(payer).last, 0, now)
	}
	if payee != 0 {
		t.follow(&t.payees.at(payee).last, 1, now)
	}
	followed := t.follow(&t.last, 2, now)

	var amount uint32
	if uint64(e.Amount) <= math.MaxUint32 {
		amount = uint32(e.Amount)
	}
	memo := keptMemo{text: e.Memo}
	sameAmount := false
	if place != 0 {
		p := t.pairs.at(place)
		sameAmount, p.when = p.amount == amount && amount != 0, t.count
		if p.add(amount, &memo); !fresh {
			t.known++
			if sameAmount || followed || p.class == memoSame || p.class == memoEdited {
				t.repeats++
			}
		}
	}
	if payee != 0 {
		t.payees.at(payee).add(amount, &memo)
		if !sameAmount && amount != 0 {
			if price, _ := t.prices.add(uint64(payee)<<32|uint64(amount), maxSeenPrices); price != 0 {
				*t.prices.at(price)++
			}
		}
	}
	return t.count%checkEvery != 0 || t.known < Size || t.hasHabits()
}

func (t *habitTrainer) hasHabits() bool { return t.repeats*habitShare > t.known }

// follow notes that now came after last, and reports whether that was expected.
func (t *habitTrainer) follow(last *sighting, kind int, now sighting) (expected bool) {
	before := *last
	if *last = now; before.pair == 0 || before.pair == now.pair {
		return false
	}
	switch f := &t.pairs.at(before.pair).followers[kind]; {
	case f.pair == now.pair && now.pair != 0:
		f.votes, f.hits = min(f.votes+1, 3), min(f.hits, math.MaxUint8-1)+1
		return true
	case f.votes > 0:
		f.votes--
	default:
		f.pair, f.close = now.pair, now.when-before.when <= 32
	}
	return false
}

// next is the pair that tends to follow p, or 0.
func (p *seenPair) next() uint32 {
	best := slices.MaxFunc(p.followers[:], func(a, b follower) int { return cmp.Compare(a.hits, b.hits) })
	if best.hits > 0 && (uint32(best.hits)*8 >= p.count || best.hits == math.MaxUint8) {
		return best.pair
	}
	if i := slices.IndexFunc(p.followers[:], func(f follower) bool { return f.close }); i >= 0 && p.count <= 4 {
		return p.followers[i].pair // too early to tell
	}
	return 0
}

// keptMemo copies a memo when it is first kept, since it is a part of its block's string.
type keptMemo struct {
	text   string
	copied bool
}

func (u *seenUsual) add(amount uint32, memo *keptMemo) {
	switch {
	case u.count == 0:
		u.amount, u.unit, u.steady = amount, amount, 1
	case amount == u.amount:
		u.steady = min(max(u.steady, 1)+1, steadyLevels-1)
	default:
		if u.steady = u.steady / 3 * 2; u.steady == 0 { // a standing amount outlasts one exception
			u.amount = amount
		}
		u.changes = min(u.changes, math.MaxUint8-1) + 1
		for rest := amount; rest != 0 && u.unit != 1; {
			u.unit, rest = rest, u.unit%rest
		}
	}
	switch text := memo.text; {
	case text == "":
		u.class = memoAbsent
	case len(text) > maxHabitMemo:
		u.class = memoOther
	case text == u.memo:
		u.class = memoSame
	default:
		if u.class = memoOther; u.count == 0 || sameButNumbers(u.memo, text) {
			u.class = memoEdited
		}
		if !memo.copied {
			memo.text, memo.copied = strings.Clone(text), true
		}
		u.memo = memo.text
	}
	u.count++
}

// habitBuilder fills habits.text, with each memo once.
type habitBuilder struct {
	habits
	memos map[string]usualMemo
}

func (b *habitBuilder) usual(u *seenUsual, withMemo bool) usual {
	out := usual{amount: u.amount, memo: usualMemo(u.class)}
	if u.changes >= 2 && u.unit > 1 {
		out.unit = u.unit
	}
	at, known := b.memos[u.memo]
	if !known && withMemo && u.memo != "" && len(b.text)+len(u.memo) < maxHabitText {
		at = usualMemo(len(b.text)) * memoClasses
		b.text, b.memos[u.memo] = append(append(b.text, byte(len(u.memo))), u.memo...), at
	}
	out.memo += at
	return out
}

// placesBy lists the places of the items that keep accepts, in the given order and then by key.
func placesBy[T any](k *keyed[T], most int, keep func(*T) bool, order func(a, b *T) int) []uint32 {
	var places []uint32
	for place := 1; place < len(k.items); place++ {
		if keep(&k.items[place].value) {
			places = append(places, uint32(place))
		}
	}
	slices.SortFunc(places, func(a, b uint32) int {
		if c := order(k.at(a), k.at(b)); c != 0 {
			return c
		}
		return cmp.Compare(k.items[a].key, k.items[b].key)
	})
	return places[:min(len(places), most)]
}

func (t *habitTrainer) finish() habits {
	if t.known >= Size/4 && !t.hasHabits() {
		return noHabits
	}
	b := &habitBuilder{habits: habits{text: []byte{0}}, memos: map[string]usualMemo{}}
	payees := t.finishPayees(b)
	return b.with(t.finishPairs(b), payees)
}

func (t *habitTrainer) finishPairs(b *habitBuilder) []item[pairHabit] {
	kept := placesBy(&t.pairs, maxPairs, func(*seenPair) bool { return true }, func(a, b *seenPair) int {
		return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(b.when, a.when))
	})
	type keptPair struct {
		item[pairHabit]
		seen, payer, order uint32
	}
	all := make([]keptPair, len(kept))
	for i, place := range kept { // most used first, in case the text runs out
		p, key := t.pairs.at(place), t.pairs.items[place].key
		payer := t.payers.find(key >> 32)
		t.payers.at(payer).use += p.count
		all[i] = keptPair{item[pairHabit]{key, pairHabit{b.usual(&p.seenUsual, p.class != memoOther), uint32(p.steady)}}, place, payer, uint32(i)}
	}
	t.payers.at(0).use = 0
	slices.SortFunc(all, func(x, y keptPair) int {
		if x.key>>32 == y.key>>32 {
			return cmp.Compare(x.order, y.order)
		}
		return cmp.Or(cmp.Compare(t.payers.at(y.payer).use, t.payers.at(x.payer).use), cmp.Compare(x.key, y.key))
	})
	moved := make([]uint32, len(t.pairs.items))
	for i := range all {
		moved[all[i].seen] = uint32(i + 1)
	}
	pairs := make([]item[pairHabit], 1+len(all))
	for i := range all {
		pairs[i+1] = all[i].item
		pairs[i+1].value.packed += moved[t.pairs.at(all[i].seen).next()] * steadyLevels
	}
	return pairs
}

// finishPayees also finds the prices, and the amounts that are common among all payees.
func (t *habitTrainer) finishPayees(b *habitBuilder) []item[payeeHabit] {
	mostFirst := func(a, b *uint32) int { return cmp.Compare(*b, *a) }
	recurs := func(count *uint32) bool { return *count > 1 }
	lists := make([][]uint32, len(t.payees.items))
	for _, place := range placesBy(&t.prices, maxPrices, recurs, mostFirst) {
		if key := t.prices.items[place].key; len(lists[key>>32]) < maxPriceList {
			lists[key>>32] = append(lists[key>>32], uint32(key))
		}
	}
	var amounts keyed[uint32] // how many payees were paid each
	amounts.reset(Size)
	for _, price := range t.prices.items[1:] {
		place, _ := amounts.add(price.key&math.MaxUint32, maxSeenPrices)
		*amounts.at(place)++
	}
	for _, place := range placesBy(&amounts, maxAmounts, recurs, mostFirst) {
		b.amounts = append(b.amounts, uint32(amounts.items[place].key))
	}

	payees := make([]item[payeeHabit], 1)
	for _, place := range placesBy(&t.payees, maxHabitPayees, func(p *seenPayee) bool { return p.count > 1 },
		func(a, b *seenPayee) int { return cmp.Compare(b.count, a.count) }) {
		prices := list{uint32(len(b.prices)), uint32(len(lists[place]))}
		b.prices = append(b.prices, lists[place]...)
		payees = append(payees, item[payeeHabit]{t.payees.items[place].key, payeeHabit{b.usual(&t.payees.at(place).seenUsual, true), prices}})
	}
	return payees
}
