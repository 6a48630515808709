package habit

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/memotext"
)

// memoClass says how a memo relates to earlier ones.
type memoClass uint8

const (
	memoAbsent memoClass = iota
	memoSame
	memoEdited // only its numbers differ
	memoOther

	memoClasses = 4
)

// The earlier memos that a memo can be coded by.
const (
	memoOfPair = iota
	memoOfRowBefore
	memoOfPayee
	memoOfPayer
	memoOfRow // a distance follows
	memoSources
)

// The ways to code a memo.
const (
	memoIsAbsent  = 0
	memoIsSpelled = 1                          // as a block without habits would code it
	memoIsSame    = 2                          // plus a source
	memoIsEdited  = memoIsSame + memoSources   // plus a source: see codeEdit
	memoIsRetyped = memoIsEdited + memoSources // plus a source: see codeRetyping
	memoWays      = memoIsRetyped + memoSources
)

var memoWayClasses = [memoWays]memoClass{
	memoAbsent, memoOther,
	memoSame, memoSame, memoSame, memoSame, memoSame,
	memoEdited, memoEdited, memoEdited, memoEdited, memoEdited,
	memoOther, memoOther, memoOther, memoOther, memoOther,
}

// spelledMemos are the decoded memos that habits don't give, in order.
type spelledMemos struct {
	memotext.List
	start int32
}

func (c *Coder) memoOf(i rowID) []byte {
	return c.memos[c.rows[max(i, 1)-1].memoEnd:c.rows[i].memoEnd]
}

// earlierMemo gives a source's memo, from the block or else from the model.
func (c *Coder) earlierMemo(i rowID, source int) []byte {
	r, h := &c.rows[i], &c.model.Habits
	switch source {
	case memoOfPair:
		if r.earlier == 0 {
			return h.memo(h.pairs.At(r.habit).memo)
		}
		return c.memoOf(r.earlier)
	case memoOfPayee:
		if last := c.rows[r.last[payeeSide]].memos[payeeSide]; last != 0 {
			return c.memoOf(last)
		}
		return h.memo(h.payees.At(uint32(r.payee)).memo)
	case memoOfPayer:
		return c.memoOf(c.rows[r.last[payerSide]].memos[payerSide])
	}
	return c.memoOf(i - 1)
}

// memoContext goes by the nearest payment that is likely to be of the same sort.
func (c *Coder) memoContext(i rowID) entropy.Context {
	r, before, h := &c.rows[i], &c.rows[i-1], &c.model.Habits
	switch {
	case r.accounts[payeeSide] == before.accounts[payeeSide]:
		return inMemoWay + entropy.Context(memoWayClasses[before.memoWay])
	case r.earlier != 0:
		return inMemoWay + 4 + entropy.Context(memoWayClasses[c.rows[r.earlier].memoWay])
	case r.habit != 0:
		return inMemoWay + 4 + entropy.Context(h.pairs.At(r.habit).memo.class())
	case r.accounts[payerSide] == before.accounts[payerSide]:
		return inMemoWay + 8 + entropy.Context(memoWayClasses[before.memoWay])
	case r.last[payeeSide] != 0:
		return inMemoWay + 12 + entropy.Context(memoWayClasses[c.rows[r.last[payeeSide]].memoWay])
	case r.payee != 0:
		return inMemoWay + 12 + entropy.Context(h.payees.At(uint32(r.payee)).memo.class())
	}
	return inMemoWay + 12 + entropy.Context(memoOther)
}

func (c *Coder) codeMemo(i rowID, spelled *spelledMemos) {
	r, best, in := &c.rows[i], &c.best, c.memoContext(i)
	var memo string
	if !c.Decoding {
		memo = c.entries[i-1].Memo
		c.chooseMemo(i, memo, in)
	}
	switch r.memoWay = byte(c.Index(uint64(c.Symbol(in, best.Way)), memoWays)); {
	case r.memoWay == memoIsAbsent:
	case r.memoWay != memoIsSpelled:
		c.codeByEarlier(i, memo, best.Number)
	case !c.Decoding:
		c.Spelled, c.memos = append(c.Spelled, entry.Entry{Memo: memo}), append(c.memos, memo...)
	case len(spelled.Ends) > 0:
		end := spelled.Ends[0].End
		c.memos = append(c.memos, spelled.Text[spelled.start:end]...)
		spelled.start, spelled.Ends = end, spelled.Ends[1:]
	default:
		c.Failed = true
	}
	if len(c.memos) > memotext.MaxTotal {
		c.Failed = true
		return
	}
	r.memoEnd = int32(len(c.memos))
	if r.memos = [2]rowID{i, i}; r.memoWay == memoIsAbsent {
		r.memos = [2]rowID{c.rows[r.last[payerSide]].memos[payerSide], c.rows[r.last[payeeSide]].memos[payeeSide]}
	}
}

func (c *Coder) codeByEarlier(i rowID, memo string, distance uint64) {
	way := int(c.rows[i].memoWay)
	var old []byte
	if source := (way - memoIsSame) % memoSources; source == memoOfRow {
		old = c.memoOf(c.rowBack(inMemoDistance+min(way/memoIsEdited, 1), i, distance))
	} else {
		old = c.earlierMemo(i, source)
	}
	switch {
	case way < memoIsEdited:
		c.memos = append(c.memos, old...)
	case way < memoIsRetyped:
		c.codeEdit(old, memo)
	default:
		c.codeRetyping(old, memo)
	}
}

func (c *Coder) chooseMemo(i rowID, memo string, in entropy.Context) {
	best := &c.best
	if *best = (entropy.Choice{In: in, Price: entropy.TooDear}); memo == "" {
		best.Way = memoIsAbsent
		return
	}
	s := c.search
	slot := &s.memos[recent(xxh3.HashString(memo))]
	same := *slot
	*slot = i
	var old [memoSources][]byte
	for source := range memoOfRow {
		if old[source] = c.earlierMemo(i, source); string(old[source]) == memo {
			c.Offer(best, byte(memoIsSame+source), 0, 0)
		}
	}
	if best.Price < 4*entropy.Bit {
		return
	}
	if string(c.memoOf(same)) == memo {
		c.OfferNumber(best, memoIsSame+memoOfRow, inMemoDistance, distance(i, same))
	}
	if len(memo) > maxEdited {
		c.Offer(best, memoIsSpelled, 0, entropy.Price(len(memo))*entropy.Bit)
		return
	}

	s.template = append(s.template[:0], memo...)
	var digits entropy.Price
	memotext.NumbersIn(s.template, func(run []byte) {
		memotext.Zero(run)
		digits += entropy.Price(memotext.DigitBits(len(run))) * entropy.Bit
	})
	slot = &s.templates[recent(xxh3.Hash(s.template))]
	like := *slot
	*slot, old[memoOfRow] = i, c.memoOf(like)
	spelling := entropy.Price(8+3*len(memo)) * entropy.Bit
	if place, known := c.model.TemplatePlaces[string(s.template)]; known {
		spelling = entropy.Log2(uint64(place+1)) + 2*entropy.Bit
	} else if like != 0 {
		spelling = 8 * entropy.Bit
	}
	c.Offer(best, memoIsSpelled, 0, spelling+digits)
	var edits [memoSources]entropy.Price
	for source := 0; source < memoSources && digits > 0; source++ {
		if len(old[source]) == 0 {
			continue
		}
		var rest entropy.Price
		if source == memoOfRow {
			rest = c.PriceOfNumber(inMemoDistance+1, distance(i, like))
		}
		edit, retype := byte(memoIsEdited+source), byte(memoIsRetyped+source)
		if rest+min(c.PriceOfSymbol(best.In, edit), c.PriceOfSymbol(best.In, retype))+2*entropy.Bit > best.Price {
			continue
		}
		if tried := slices.IndexFunc(old[:source], func(o []byte) bool { return bytes.Equal(o, old[source]) }); tried >= 0 && edits[tried] != 0 {
			edits[source] = edits[tried]
		} else {
			edits[source] = c.priceOfEdit(old[source], memo)
		}
		if edits[source] < entropy.TooDear {
			c.Offer(best, edit, distance(i, like), rest+edits[source])
		} else {
			c.Offer(best, retype, distance(i, like), rest+c.priceOfRetyping(old[source], memo))
		}
	}
}
