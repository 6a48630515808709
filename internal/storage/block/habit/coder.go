// Package habit codes payments by what they repeat. A Trainer finds a stream's Habits, and a Coder
// codes a run's accounts, amounts and memos by those and by the run's own earlier payments.
//
// All of it is part of block version 2, even the encoder's choices: see docs/formats/blocks.md.
package habit

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/lookup"
	"meridian.example/meridian/internal/storage/block/memotext"
)

// Coder codes each payment by what it repeats: of an earlier payment in the block, or of the
// model's habits. It makes two passes, for the pairs of accounts, and for amounts and memos.
//
// Each field is a way, such as "as this pair's last payment", and perhaps a number. The encoder
// chooses the cheapest way. After that both directions run the same code, which works the field
// out from the way. journal/codec-habits.md says what each way gains.
type Coder struct {
	entropy.Channel
	ranks   [2]rankList // of payers and of payees
	model   *Model
	entries []entry.Entry // when encoding

	rows  []row // from 1. Row 0 is blank and stands for none
	links *links

	// These are the encoder's. When decoding, the choices are passed to the channel, which ignores them.
	search  *search
	best    entropy.Choice
	parties [2]entropy.Choice

	memos   []byte // of all rows
	Spelled []entry.Entry
	joined  []byte // the channels
	edits   editMemory
	touched uint64
}

// Model is all that a Coder uses of a model.
type Model struct {
	Habits Habits
	Ranked [2]*lookup.RankTable // payers and payees
	// TemplatePlaces says which memos are cheap to spell. Only encoding needs it.
	TemplatePlaces map[string]int
}

// The two sides of a payment.
const (
	payerSide = 0
	payeeSide = 1
)

// The contexts of the Coder's channel. Where there are several, the comment says how one is picked.
const (
	inPairWay       = 0 // by the way before
	inBatchDistance = inPairWay + 5
	inPartyWay      = inBatchDistance + 1 // by the account's role
	inPartner       = inPartyWay + 5      // by side
	inListed        = inPartner + 2       // by the list's length
	inPartyDistance = inListed + 3        // by side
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

// Release lets go of the last run and its model.
func (c *Coder) Release() {
	clear(c.Spelled)
	c.model, c.entries = nil, nil
}

func (c *Coder) begin(n int, m *Model) {
	if c.rows == nil {
		c.rows, c.links = make([]row, 1+maxRows), new(links)
	}
	c.model, c.rows = m, c.rows[:1+n]
	c.memos, c.Spelled, c.edits = c.memos[:0], c.Spelled[:0], editMemory{}
}

// Encode leaves the memos that it has no way to code in c.Spelled. It checks that each field works
// out to the entry's, and reports whether all did.
func (c *Coder) Encode(entries []entry.Entry, m *Model) bool {
	c.StartEncoding(habitContexts)
	c.ranks[payerSide].StartEncoding(1)
	c.ranks[payeeSide].StartEncoding(1)
	c.begin(len(entries), m)
	if c.entries = entries; c.search == nil {
		c.search = new(search)
	}
	c.search.begin(entries, m)
	c.codePairs()
	if c.codeValues(nil); c.Failed {
		return false
	}
	for i := range entries {
		e, r := &entries[i], &c.rows[i+1]
		if r.key() != pairKey(e.From, e.To) || r.amount != uint64(e.Amount) || string(c.memoOf(rowID(i+1))) != e.Memo {
			return false
		}
	}
	return true
}

// lookAhead is enough rows for their cache misses to overlap, and few enough for the first-level cache.
const lookAhead = 64

// lookUp finds some rows' payees in the model, and brings what it knows of them and of the pairs into the cache.
func (c *Coder) lookUp(rows []row) {
	h := &c.model.Habits
	if h.Empty() {
		return
	}
	var touched uint64
	for i := range rows {
		touched += h.payees.Touch(uint64(rows[i].accounts[payeeSide])) + uint64(h.pairs.At(rows[i].habit).memo)
	}
	for i := range rows {
		r := &rows[i]
		r.payee = uint16(h.payees.Find(uint64(r.accounts[payeeSide])))
		touched += uint64(h.text[h.pairs.At(r.habit).memo/memoClasses])
		if start := h.payees.At(uint32(r.payee)).prices.start; int(start) < len(h.prices) {
			touched += uint64(h.prices[start])
		}
	}
	c.touched = touched
}

// AppendTo appends all that was encoded.
func (c *Coder) AppendTo(dst []byte) []byte {
	c.joined = c.ranks[payerSide].AppendTo(c.joined[:0])
	c.joined = c.Channel.AppendTo(c.ranks[payeeSide].AppendTo(c.joined))
	return wire.Bytes(dst, c.joined)
}

// DecodeAccounts starts on what AppendTo wrote, and reports whether it is valid so far.
func (c *Coder) DecodeAccounts(data []byte, m *Model, payers, payees []entry.Account) bool {
	r := wire.Reader{Rest: data}
	c.begin(len(payers), m)
	for side := range c.ranks {
		if !c.ranks[side].decode(r.Bytes(), len(m.Ranked[side].Accounts)) {
			return false
		}
	}
	if c.StartDecoding(habitContexts, r.Bytes()); r.Close() != nil {
		return false
	}
	c.codePairs()
	for i := range payers {
		payers[i], payees[i] = c.rows[i+1].accounts[payerSide], c.rows[i+1].accounts[payeeSide]
	}
	return !c.Failed && c.ranks[payerSide].usedUp() && c.ranks[payeeSide].usedUp()
}

// DecodeRest gives the first entries' amounts. It replaces the memos that were spelled out with those entries' own.
func (c *Coder) DecodeRest(amounts []uint64, memos *memotext.List) bool {
	all, spelled := 1+len(amounts) == len(c.rows), spelledMemos{List: *memos}
	c.rows = c.rows[:1+len(amounts)]
	if c.codeValues(&spelled); c.Failed {
		return false
	}
	memos.Text, memos.Ends, c.memos = c.memos, memos.Ends[:0], memos.Text
	for i := range amounts {
		r := &c.rows[i+1]
		if amounts[i] = r.amount; r.memoEnd != c.rows[i].memoEnd {
			memos.Ends = append(memos.Ends, memotext.End{Entry: int32(i), End: r.memoEnd})
		}
	}
	return !all || c.Finished() && len(spelled.Ends) == 0
}

// codeValues codes each row's amount and then its memo, so that a decoder can stop at any row.
func (c *Coder) codeValues(spelled *spelledMemos) {
	for i := rowID(1); int(i) < len(c.rows) && !c.Failed; i++ {
		if i%lookAhead == 1 {
			c.lookUp(c.rows[i:min(int(i)+lookAhead, len(c.rows))])
		}
		c.codeAmount(i)
		c.codeMemo(i, spelled)
	}
}

// Ways counts how often the last encoding used each way, by field.
func (c *Coder) Ways() map[string][]uint32 {
	count := func(from, to entropy.Context, ways int) []uint32 {
		counts := make([]uint32, ways)
		for _, col := range c.Columns[from:to] {
			for _, way := range col.Symbols {
				counts[way]++
			}
		}
		return counts
	}
	return map[string][]uint32{
		"pair":   count(inPairWay, inBatchDistance, pairWays),
		"party":  count(inPartyWay, inPartner, partyLiteral+1),
		"amount": count(inAmountWay, inRecentAmount, amountSpelled+1),
		"memo":   count(inMemoWay, inMemoDistance, memoWays)[:memoIsRetyped+1], // the other retypings differ only in their source
	}
}

// Repeats counts the fields that were coded as repeats of earlier ones.
func (c *Coder) Repeats() (count int) {
	for _, r := range c.rows[1:] {
		for _, repeat := range [...]bool{r.pairWay >= pairSamePayer, r.amountWay == amountOfPair, r.memoWay >= memoIsSame} {
			if repeat {
				count++
			}
		}
	}
	return count
}

// WorthTrying spares most traffic without habits the cost of trying them. Unless the model has
// some, one payment in eight must be like the one before. Memos that are too long to edit on average
// dwarf all that habits could save.
func WorthTrying(entries []entry.Entry, m *Model) bool {
	const fewest, stride = 128, 7 // shorter runs seldom gain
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
	return text <= samples*maxEdited && (!m.Habits.Empty() || 8*signs >= samples)
}
