package block

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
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
	text  []byte
	ends  []memoEnd
	start int32
}

func (c *habitCoder) memoOf(i rowID) []byte {
	return c.memos[c.rows[max(i, 1)-1].memoEnd:c.rows[i].memoEnd]
}

// earlierMemo gives a source's memo, from the block or else from the model.
func (c *habitCoder) earlierMemo(i rowID, source int) []byte {
	r, h := &c.rows[i], &c.model.habits
	switch source {
	case memoOfPair:
		if r.earlier == 0 {
			return h.memo(h.pairs.at(c.habitOf(r)).memo)
		}
		return c.memoOf(r.earlier)
	case memoOfPayee:
		payee := c.partyOf(r, payeeSide)
		if payee.lastMemo == 0 {
			return h.memo(h.payees.at(payee.habit).memo)
		}
		return c.memoOf(payee.lastMemo)
	case memoOfPayer:
		return c.memoOf(c.partyOf(r, payerSide).lastMemo)
	}
	return c.memoOf(i - 1)
}

// memoContext goes by the nearest payment that is likely to be of the same sort.
func (c *habitCoder) memoContext(i rowID) context {
	r, before, h := &c.rows[i], &c.rows[i-1], &c.model.habits
	payee := c.partyOf(r, payeeSide)
	switch {
	case r.parties[payeeSide] == before.parties[payeeSide]:
		return inMemoWay + context(memoWayClasses[before.memoWay])
	case r.earlier != 0:
		return inMemoWay + 4 + context(memoWayClasses[c.rows[r.earlier].memoWay])
	case c.habitOf(r) != 0:
		return inMemoWay + 4 + context(h.pairs.at(c.habitOf(r)).memo.class())
	case r.parties[payerSide] == before.parties[payerSide]:
		return inMemoWay + 8 + context(memoWayClasses[before.memoWay])
	case payee.memoClass != 0:
		return inMemoWay + 12 + context(payee.memoClass-1)
	case payee.habit != 0:
		return inMemoWay + 12 + context(h.payees.at(payee.habit).memo.class())
	}
	return inMemoWay + 12 + context(memoOther)
}

func (c *habitCoder) codeMemos(spelled *spelledMemos) {
	for i := rowID(1); int(i) < len(c.rows); i++ {
		r := &c.rows[i]
		best := choice{in: c.memoContext(i), price: tooDear}
		var memo string
		if !c.decoding {
			memo = c.entries[i-1].Memo
			c.chooseMemo(i, memo, &best)
		}
		switch r.memoWay = byte(c.index(uint64(c.symbol(best.in, best.way)), memoWays)); {
		case r.memoWay == memoIsAbsent:
		case r.memoWay != memoIsSpelled:
			c.codeByEarlier(i, memo, best.number)
		case !c.decoding:
			c.spelled, c.memos = append(c.spelled, entry.Entry{Memo: memo}), append(c.memos, memo...)
		case len(spelled.ends) > 0:
			end := spelled.ends[0].end
			c.memos = append(c.memos, spelled.text[spelled.start:end]...)
			spelled.start, spelled.ends = end, spelled.ends[1:]
		default:
			c.failed = true
		}
		if len(c.memos) > maxMemoTotal {
			c.failed = true
			return
		}
		r.memoEnd = int32(len(c.memos))
		payee := c.partyOf(r, payeeSide)
		if payee.memoClass = 1 + memoWayClasses[r.memoWay]; r.memoWay != memoIsAbsent {
			payee.lastMemo, c.partyOf(r, payerSide).lastMemo = i, i
		}
	}
}

func (c *habitCoder) codeByEarlier(i rowID, memo string, distance uint64) {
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

func (c *habitCoder) chooseMemo(i rowID, memo string, best *choice) {
	if memo == "" {
		best.way = memoIsAbsent
		return
	}
	s := &c.search
	slot := &s.memos[recent(xxh3.HashString(memo))]
	same := *slot
	*slot = i
	var old [memoSources][]byte
	for source := range memoOfRow {
		if old[source] = c.earlierMemo(i, source); string(old[source]) == memo {
			c.offer(best, byte(memoIsSame+source), 0, 0)
		}
	}
	if best.price < 4*bit {
		return
	}
	if string(c.memoOf(same)) == memo {
		c.offerNumber(best, memoIsSame+memoOfRow, inMemoDistance, distance(i, same))
	}
	if len(memo) > maxEdited {
		c.offer(best, memoIsSpelled, 0, price(len(memo))*bit)
		return
	}

	s.template = append(s.template[:0], memo...)
	var digits price
	numbersIn(s.template, func(run []byte) {
		zero(run)
		digits += price(digitBits(len(run))) * bit
	})
	slot = &s.templates[recent(xxh3.Hash(s.template))]
	like := *slot
	*slot, old[memoOfRow] = i, c.memoOf(like)
	spelling := price(8+3*len(memo)) * bit
	if place, known := c.model.templatePlaces[string(s.template)]; known {
		spelling = log2(uint64(place+1)) + 2*bit
	} else if like != 0 {
		spelling = 8 * bit
	}
	c.offer(best, memoIsSpelled, 0, spelling+digits)
	var edits [memoSources]price
	for source := 0; source < memoSources && digits > 0; source++ {
		if len(old[source]) == 0 {
			continue
		}
		var rest price
		if source == memoOfRow {
			rest = c.priceOfNumber(inMemoDistance+1, distance(i, like))
		}
		edit, retype := byte(memoIsEdited+source), byte(memoIsRetyped+source)
		if rest+min(c.priceOfSymbol(best.in, edit), c.priceOfSymbol(best.in, retype))+2*bit > best.price {
			continue
		}
		if tried := slices.IndexFunc(old[:source], func(o []byte) bool { return bytes.Equal(o, old[source]) }); tried >= 0 && edits[tried] != 0 {
			edits[source] = edits[tried]
		} else {
			edits[source] = c.priceOfEdit(old[source], memo)
		}
		if edits[source] < tooDear {
			c.offer(best, edit, distance(i, like), rest+edits[source])
		} else {
			c.offer(best, retype, distance(i, like), rest+c.priceOfRetyping(old[source], memo))
		}
	}
}
