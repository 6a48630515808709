package habit

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/lookup"
	"meridian.example/meridian/internal/storage/block/memotext"
)

// Like the rest of training, everything in this file is part of the format.

// To bound its memory, a Trainer counts only the first it meets of each thing.
const (
	maxSeenPairs   = 1 << 17
	maxSeenParties = 1 << 16
	maxSeenPrices  = 1 << 18
)

// Every checkEvery payments, training stops if enough pairs have come again to tell that there are
// no habits. That spares such traffic their cost.
const checkEvery = 8 * maxRows

// Trainer derives a model's habits.
type Trainer struct {
	pairs   lookup.Keyed[seenPair]
	payers  lookup.Keyed[sighting] // the last of each
	payees  lookup.Keyed[seenPayee]
	prices  lookup.Keyed[uint32] // counts, by payee and amount
	last    sighting
	lastKey uint64
	count   uint32 // payments
	known   uint32 // those whose pair was met before
	repeats uint32 // those of them that repeated its amount, its memo or what it followed
	inRuns  uint32 // payments with the payer or the payee of the one before
	touched uint64
}

// sighting is a pair, and the count of payments when it was met.
type sighting struct{ pair, when uint32 }

// seenUsual becomes a usual.
type seenUsual struct {
	memo         string
	hash, shape  uint16 // of the memo, and of its text apart from numbers
	count        uint32
	amount, unit uint32
	steady       uint8
	changes      uint8 // of the amount, up to 255
	class        memoClass
}

type seenPair struct {
	seenUsual
	followers [amongAll + 1]follower
}

// A batch may be interleaved with other payments. So what follows a pair is looked for among
// its payer's payments, among its payee's, and among all.
const (
	amongPayers = iota
	amongPayees
	amongAll
)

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

// NewTrainer starts with small tables, which grow with the traffic.
func NewTrainer() *Trainer {
	t := new(Trainer)
	t.pairs.Reset(maxRows)
	t.payers.Reset(maxRows)
	t.payees.Reset(maxRows)
	t.prices.Reset(maxRows)
	return t
}

// AddAll learns from the next entries, and reports whether to go on.
func (t *Trainer) AddAll(entries []entry.Entry) bool {
	for some := range slices.Chunk(entries, 256) {
		var touched uint64
		for i := range some {
			e := &some[i]
			touched += t.pairs.Touch(pairKey(e.From, e.To)) + t.payers.Touch(uint64(e.From)) + t.payees.Touch(uint64(e.To)) + t.prices.Touch(priceKey(e))
		}
		t.touched = touched
		for i := range some {
			if some[i].Kind != entry.Payment {
				continue
			}
			if t.add(&some[i]); t.count%checkEvery == 0 && t.known >= maxRows && !t.hasHabits() {
				return false
			}
		}
	}
	return true
}

func priceKey(e *entry.Entry) uint64 { return uint64(e.To)<<32 | uint64(uint32(e.Amount)) }

func (t *Trainer) add(e *entry.Entry) {
	t.count++
	if from, to := splitKey(t.lastKey); from == e.From || to == e.To {
		t.inRuns++
	}
	t.lastKey = pairKey(e.From, e.To)
	place, fresh := t.pairs.Add(t.lastKey, maxSeenPairs)
	payer, _ := t.payers.Add(uint64(e.From), maxSeenParties)
	payee, _ := t.payees.Add(uint64(e.To), maxSeenParties)
	now := sighting{place, t.count}
	if payer != 0 {
		t.follow(t.payers.At(payer), amongPayers, now)
	}
	if payee != 0 {
		t.follow(&t.payees.At(payee).last, amongPayees, now)
	}
	followed := t.follow(&t.last, amongAll, now)

	var amount uint32
	if uint64(e.Amount) <= math.MaxUint32 {
		amount = uint32(e.Amount)
	}
	memo := newMemo(e.Memo)
	sameAmount := false
	if place != 0 {
		p := t.pairs.At(place)
		sameAmount = p.amount == amount && amount != 0
		if p.add(amount, &memo); !fresh {
			t.known++
			if sameAmount || followed || p.class == memoSame || p.class == memoEdited {
				t.repeats++
			}
		}
	}
	if payee != 0 {
		t.payees.At(payee).add(amount, &memo)
		if !sameAmount && amount != 0 {
			if price, _ := t.prices.Add(priceKey(e), maxSeenPrices); price != 0 {
				*t.prices.At(price)++
			}
		}
	}
}

// hasHabits has limits that are well above what the reference workload reaches by chance.
func (t *Trainer) hasHabits() bool {
	return 8*t.inRuns > t.count || 32*t.repeats > t.known && 64*t.known > t.count
}

// follow notes that now came after last, and reports whether that was expected.
func (t *Trainer) follow(last *sighting, kind int, now sighting) (expected bool) {
	before := *last
	if *last = now; before.pair == 0 || before.pair == now.pair {
		return false
	}
	switch f := &t.pairs.At(before.pair).followers[kind]; {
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
	if adjacent := p.followers[amongAll]; 2*int(adjacent.hits) >= int(best.hits) {
		best = adjacent // when all payments come in one order, the others are right too, but far away
	}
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
	text        string
	hash, shape uint16
	copied      bool
}

// newMemo hashes a memo once, so that comparing it with earlier ones needn't wait for those to load.
func newMemo(text string) keptMemo {
	if text == "" || len(text) > maxHabitMemo {
		return keptMemo{text: text}
	}
	return keptMemo{text: text, hash: uint16(xxh3.HashString(text)), shape: memotext.Shape(text)}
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
	case memo.hash == u.hash && len(text) == len(u.memo):
		u.class = memoSame
	default:
		if u.class = memoOther; u.count == 0 || memo.shape == u.shape {
			u.class = memoEdited
		}
		if !memo.copied {
			memo.text, memo.copied = strings.Clone(text), true
		}
		u.memo, u.hash, u.shape = memo.text, memo.hash, memo.shape
	}
	u.count++
}

// habitBuilder fills Habits.text, with each memo once.
type habitBuilder struct {
	Habits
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

// mostFirst lists the places of the items that score above 0, highest first and then as they were met.
func mostFirst[T any](k *lookup.Keyed[T], most int, score func(*T) uint32) []uint32 {
	var sorted []uint64
	for place := 1; place < len(k.Items); place++ {
		if s := score(&k.Items[place].Value); s > 0 {
			sorted = append(sorted, uint64(^s)<<32|uint64(place))
		}
	}
	slices.Sort(sorted)
	places := make([]uint32, min(len(sorted), most))
	for i := range places {
		places[i] = uint32(sorted[i])
	}
	return places
}

// Finish gives the habits. If there are any, it indexes the payers.
func (t *Trainer) Finish(payers *lookup.RankTable) Habits {
	if !t.hasHabits() {
		return None
	}
	payers.Index()
	b := &habitBuilder{Habits: Habits{text: []byte{0}}, memos: map[string]usualMemo{}}
	payees := t.finishPayees(b)
	return b.with(t.finishPairs(b, payers), payees, payers)
}

func (t *Trainer) finishPairs(b *habitBuilder, payers *lookup.RankTable) []lookup.Item[pairHabit] {
	kept := mostFirst(&t.pairs, maxPairs, func(p *seenPair) uint32 { return p.count })
	usuals, order := make([]usual, len(kept)), make([]uint64, len(kept))
	for i, place := range kept { // most used first, in case the text runs out
		p := &t.pairs.Items[place]
		usuals[i] = b.usual(&p.Value.seenUsual, p.Value.class != memoOther)
		order[i] = uint64(*payers.Slot(entry.Account(p.Key >> 32)))<<32 | uint64(i)
	}
	slices.Sort(order)
	moved := make([]uint32, len(t.pairs.Items))
	for i, o := range order {
		moved[kept[uint32(o)]] = uint32(i + 1)
	}
	pairs := make([]lookup.Item[pairHabit], 1+len(kept))
	for i, place := range kept {
		p := &t.pairs.Items[place]
		pairs[moved[place]] = lookup.Item[pairHabit]{Key: p.Key, Value: pairHabit{usuals[i], moved[p.Value.next()]*steadyLevels + uint32(p.Value.steady)}}
	}
	return pairs
}

// finishPayees also finds the prices, and the amounts that are common among all payees.
func (t *Trainer) finishPayees(b *habitBuilder) []lookup.Item[payeeHabit] {
	again := func(count *uint32) uint32 { return *count - 1 }
	lists := make([][]uint32, len(t.payees.Items))
	for _, place := range mostFirst(&t.prices, maxPrices, again) {
		key := t.prices.Items[place].Key
		if l := &lists[t.payees.Find(key>>32)]; len(*l) < maxPriceList {
			*l = append(*l, uint32(key))
		}
	}
	var amounts lookup.Keyed[uint32] // how many payees were paid each
	amounts.Reset(maxRows)
	for _, price := range t.prices.Items[1:] {
		place, _ := amounts.Add(price.Key&math.MaxUint32, maxSeenPrices)
		*amounts.At(place)++
	}
	for _, place := range mostFirst(&amounts, maxAmounts, again) {
		b.amounts = append(b.amounts, uint32(amounts.Items[place].Key))
	}

	payees := make([]lookup.Item[payeeHabit], 1)
	for _, place := range mostFirst(&t.payees, maxHabitPayees, func(p *seenPayee) uint32 { return p.count - 1 }) {
		prices := list{uint32(len(b.prices)), uint32(len(lists[place]))}
		b.prices = append(b.prices, lists[place]...)
		payees = append(payees, lookup.Item[payeeHabit]{Key: t.payees.Items[place].Key, Value: payeeHabit{b.usual(&t.payees.At(place).seenUsual, true), prices}})
	}
	return payees
}
