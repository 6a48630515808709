package block

import (
	"math"
	"sync"

	"meridian.example/meridian/internal/base/entry"
)

// habitCoder codes each payment by what it repeats: of an earlier payment in the block, or of the
// model's habits. It makes three passes, for the pair of accounts, the amount and the memo.
//
// Each field is a way, such as "as this pair's last payment", and perhaps a number. The encoder
// chooses the cheapest way. After that both directions run the same code, which works the field
// out from the way. journal/codec-habits.md says what each way gains.
type habitCoder struct {
	channel
	model   *Model
	entries []entry.Entry // when encoding

	// Rows count from 1. Row 0 is blank and stands for none, like item 0 of a keyed.
	rows    []row
	pairs   keyed[blockPair]
	parties [2]keyed[blockParty] // payers and payees

	search  habitSearch
	memos   []byte // of all rows
	spelled []entry.Entry
	edits   editMemory
	touched uint64
}

// The two sides of a payment.
const (
	payerSide = 0
	payeeSide = 1
)

// rowID names a row of the block.
type rowID = uint16

// row is what is known of an entry so far.
type row struct {
	amount     uint64
	memoEnd    int32
	pair       uint16
	parties    [2]uint16
	earlier    rowID // the last row of the same pair
	nextAmount rowID // in its payee's list of different amounts

	pairWay, amountWay, memoWay byte
}

// blockPair is a pair that occurs in the block. Each of its accounts has a list of its pairs,
// with the latest first.
type blockPair struct {
	habit        uint32 // its place in the model, 0 if it has none, or notLookedUp
	parties      [2]uint16
	newer, older [2]uint16
	last         rowID
}

// Most look-ups in the model wait until the pairs are known, and are then made all at once.
const notLookedUp = math.MaxUint32

// blockParty is a payer or a payee that occurs in the block.
type blockParty struct {
	habit uint32 // like a pair's: a payer's rank, or a payee's place in the model's habits
	pairs uint16 // its latest
	// Its last row so far in each pass. lastMemo skips rows that have none.
	last, lastAmount, lastMemo rowID
	memoClass                  memoClass
}

// The contexts of the habitCoder's channel. Where there are several, the comment says how one is picked.
const (
	inPairWay       = 0 // by the way before
	inBatchDistance = inPairWay + 5
	inPartyWay      = inBatchDistance + 1 // by the account's role
	inPartner       = inPartyWay + 5      // by side
	inListed        = inPartner + 2       // by the list's length
	inRank          = inListed + 3        // by side
	inPartyDistance = inRank + 2          // by side
	inHome          = inPartyDistance + 2 // by side
	inAccount       = inHome + 2

	inAmountWay      = inAccount + 1 // by amountContext
	inRecentAmount   = inAmountWay + 12
	inPrice          = inRecentAmount + 1 // by the list's length
	inCommonAmount   = inPrice + 2
	inAmountDistance = inCommonAmount + 1
	inMultiple       = inAmountDistance + 1
	inDifference     = inMultiple + 1
	inRoundness      = inDifference + 1 // by that of the amount that it is like
	inMagnitude      = inRoundness + 3  // by where that amount is from

	inMemoWay      = inMagnitude + 3      // by memoContext
	inMemoDistance = inMemoWay + 16       // same, edited
	inEdit         = inMemoDistance + 2   // by the last edit of that number
	inKeptEnds     = inEdit + editClasses // start, end
	inCharacter    = inKeptEnds + 2

	habitContexts = inCharacter + 1
)

var habitCoders = sync.Pool{New: func() any { return new(habitCoder) }}

func (c *habitCoder) release() {
	clear(c.spelled)
	c.model, c.entries = nil, nil
	habitCoders.Put(c)
}

func (c *habitCoder) begin(n int, m *Model) {
	if c.rows == nil {
		c.rows = make([]row, 1+Size)
	}
	c.model, c.rows = m, c.rows[:1+n]
	c.pairs.reset(n)
	c.parties[payerSide].reset(n)
	c.parties[payeeSide].reset(n)
	c.memos, c.spelled, c.edits = c.memos[:0], c.spelled[:0], editMemory{}
}

// encode leaves the memos that it has no way to code in c.spelled. It checks that each field works
// out to the entry's, and reports whether all did.
func (c *habitCoder) encode(entries []entry.Entry, m *Model) bool {
	m.prepare()
	c.startEncoding(habitContexts)
	c.begin(len(entries), m)
	c.entries = entries
	c.search.begin(entries, m)
	c.codePairs()
	c.lookUp()
	c.codeAmounts()
	c.codeMemos(nil)
	for i := range entries {
		e, r := &entries[i], &c.rows[i+1]
		if c.keyOf(r) != pairKey(e.From, e.To) || r.amount != uint64(e.Amount) || string(c.memoOf(rowID(i+1))) != e.Memo {
			return false
		}
	}
	return !c.failed
}

func (c *habitCoder) keyOf(r *row) uint64 { return c.pairs.items[r.pair].key }

// habitOf is the place in the model of a row's pair, or 0.
func (c *habitCoder) habitOf(r *row) uint32 {
	p := &c.pairs.items[r.pair]
	if p.value.habit == notLookedUp {
		p.value.habit = c.model.habits.pairs.find(p.key)
	}
	return p.value.habit
}

// lookUp finds the block's pairs and payees in the model, and brings what it knows of them into the cache.
func (c *habitCoder) lookUp() {
	h, pairs, payees := &c.model.habits, c.pairs.items[1:], c.parties[payeeSide].items[1:]
	var touched uint64
	for i := range pairs {
		touched += h.pairs.touch(pairs[i].key)
	}
	for i := range payees {
		touched += h.payees.touch(payees[i].key)
	}
	for i := range pairs {
		pairs[i].value.habit = h.pairs.find(pairs[i].key)
	}
	for i := range payees {
		payees[i].value.habit = h.payees.find(payees[i].key)
	}
	for i := range pairs {
		touched += uint64(h.text[h.pairs.at(pairs[i].value.habit).memo/memoClasses])
	}
	for i := range payees {
		p := h.payees.at(payees[i].value.habit)
		if touched += uint64(h.text[p.memo/memoClasses]); len(h.prices) > 0 {
			touched += uint64(h.prices[min(int(p.prices.start), len(h.prices)-1)])
		}
	}
	c.touched = touched
}

func (c *habitCoder) partyOf(r *row, side int) *blockParty {
	return c.parties[side].at(uint32(r.parties[side]))
}

// rowBack codes how far before row i an earlier row is.
func (c *habitCoder) rowBack(in context, i rowID, distance uint64) rowID {
	return i - 1 - rowID(c.index(c.number(in, distance), int(i)))
}

func distance(i, earlier rowID) uint64 { return uint64(i - earlier - 1) }

// takeHabits decodes accounts, amounts and memos, given the memos that were spelled out.
func (d *decoder) takeHabits(h *header, m *Model, spelled []memoEnd) []memoEnd {
	c := habitCoders.Get().(*habitCoder)
	defer c.release()
	c.startDecoding(habitContexts, h.predicted)
	c.begin(h.count, m)
	c.codePairs()
	c.lookUp()
	c.codeAmounts()
	left := spelledMemos{text: d.memos, ends: spelled}
	if c.codeMemos(&left); !c.finished() || len(left.ends) > 0 {
		d.failed = true
		return nil
	}
	ends := d.memoEnds[:0]
	for i := range h.count {
		r := &c.rows[i+1]
		d.payers[i], d.payees[i] = splitKey(c.keyOf(r))
		if d.numbers[i] = r.amount; r.memoEnd != c.rows[i].memoEnd {
			ends = append(ends, memoEnd{int32(i), r.memoEnd})
		}
	}
	d.memos, c.memos = c.memos, d.memos
	return ends
}

// repeats counts the fields that were coded as repeats of earlier ones.
func (c *habitCoder) repeats() (count int) {
	for _, r := range c.rows[1:] {
		for _, repeat := range [...]bool{r.pairWay >= pairSamePayer, r.amountWay == amountOfPair, r.memoWay >= memoIsSame} {
			if repeat {
				count++
			}
		}
	}
	return count
}

// mayHaveHabits spares most traffic without habits the cost of trying them. Unless the model has
// some, one payment in eight must be like the one before. Memos that are too long to edit on average
// dwarf all that habits could save.
func mayHaveHabits(entries []entry.Entry, m *Model) bool {
	const fewest, stride = 32, 7
	if len(entries) < fewest {
		return false
	}
	signs, samples, text := 0, 0, 0
	for i := 1; i < len(entries); i += stride {
		text += len(entries[i].Memo)
		e, before := &entries[i], &entries[i-1]
		if samples++; e.From == before.From || e.To == before.To || e.Amount == before.Amount || e.Memo != "" && before.Memo != "" {
			signs++
		}
	}
	return text <= samples*maxEdited && (m.HasHabits() || 8*signs >= samples)
}

// habitSearch is what only the encoder needs, to find the ways in which a field could be coded.
type habitSearch struct {
	accounts [2][Size]entry.Account
	ranks    [2][Size]rank
	habits   [Size]uint32 // the model's pair for each entry
	batches  [4]rowID     // the latest rows of the last few batches
	// The last row whose amount, memo or template has each hash.
	amounts, memos, templates [1 << recentBits]rowID
	template                  []byte
}

const recentBits = 14

func recent(hash uint64) uint64 { return hash * 0x9E3779B97F4A7C15 >> (64 - recentBits) }

// begin looks all entries up in the model at once, so that the cache misses overlap.
func (s *habitSearch) begin(entries []entry.Entry, m *Model) {
	for i := range entries {
		e := &entries[i]
		s.accounts[payerSide][i], s.accounts[payeeSide][i] = e.From, e.To
		s.habits[i] = uint32(m.habits.pairs.touch(pairKey(e.From, e.To)))
	}
	for i := range entries {
		s.habits[i] = m.habits.pairs.find(pairKey(entries[i].From, entries[i].To))
	}
	for side := range s.ranks {
		m.ranked(side).findAll(s.ranks[side][:len(entries)], s.accounts[side][:len(entries)])
	}
	clear(s.batches[:])
	clear(s.amounts[:])
	clear(s.memos[:])
	clear(s.templates[:])
}

func (m *Model) ranked(side int) *rankTable {
	if side == payerSide {
		return &m.payers
	}
	return &m.payees
}
