package habit

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/lookup"
)

// The ways to code a pair of accounts.
const (
	pairFresh     = iota // the payer, and then the payee given that payer
	pairSamePayer        // as the row before; the payee follows
	pairSamePayee
	pairSame
	pairFollows                       // plus a step: the batch of the row before goes on
	pairResumes = pairFollows + steps // plus a step: the batch of an earlier row goes on
	pairWays    = pairResumes + steps
)

// A step says how a batch goes on from a row. The first ones follow the model's order, and skip
// 0, 1 or more pairs that are absent this time. The others follow the order that the pair was in
// earlier in the block.
const (
	modelSteps = 4
	steps      = modelSteps + 2
)

// The ways to code one account.
const (
	partyPartner = iota // a place among the other account's pairs in the block, latest first
	partyListed         // a place among the payer's pairs in the model
	partyRanked
	partyRecent // as an earlier row
	partyNext   // one more than in the row before
	partyLiteral
)

// The roles of an account, each with a context for its way.
const (
	asPayer = inPartyWay + iota
	asPayerOfSamePayee
	asPayeeOfSamePayer
	asPayeeOfNewPayer // of one that is new to the block
	asPayee
)

// maxWalk bounds how far down a list of the block's pairs or amounts a way can reach.
const maxWalk = 24

var pairWayContexts = [pairWays]entropy.Context{pairSamePayer: 1, pairSamePayee: 2, pairSame: 3, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4}

func (c *Coder) codePairs() {
	for i := rowID(1); int(i) < len(c.rows); i++ {
		before := &c.rows[i-1]
		best := entropy.Choice{In: inPairWay + pairWayContexts[before.pairWay], Price: entropy.TooDear}
		var parties [2]entropy.Choice
		if !c.Decoding {
			c.choosePair(i, &best, &parties)
		}
		way := byte(c.Index(uint64(c.Symbol(best.In, best.Way)), pairWays))
		key, habit, payer := c.keyOf(before), uint32(0), uint16(0)
		switch from, to := splitKey(key); {
		case way == pairFresh:
			var rank uint32
			from, rank = c.codeParty(i, payerSide, asPayer, 0, parties[payerSide])
			if payer = c.addParty(payerSide, from); rank != 0 {
				c.parties[payerSide].At(uint32(payer)).habit = rank
			}
			to, habit = c.codeParty(i, payeeSide, c.payeeRole(payer), payer, parties[payeeSide])
			key = pairKey(from, to)
		case way == pairSamePayer:
			payer = before.parties[payerSide]
			to, habit = c.codeParty(i, payeeSide, asPayeeOfSamePayer, payer, parties[payeeSide])
			key = pairKey(from, to)
		case way == pairSamePayee:
			from, _ = c.codeParty(i, payerSide, asPayerOfSamePayee, before.parties[payeeSide], parties[payerSide])
			key = pairKey(from, to)
		case way == pairSame:
		case way < pairResumes:
			key, habit = c.step(i, i-1, int(way-pairFollows))
		default:
			key, habit = c.step(i, c.rowBack(inBatchDistance, i, best.Number), int(way-pairResumes))
		}
		c.addRow(i, key, habit, payer, way)
	}
}

// step gives the pair that a batch comes to, and its place in the model if it went by that.
func (c *Coder) step(i, from rowID, step int) (key uint64, habit uint32) {
	if step >= modelSteps {
		return c.keyOf(&c.rows[min(c.rows[from].earlier+rowID(1+step-modelSteps), i-1)]), 0
	}
	pairs := &c.model.Habits.pairs
	habit = c.habitOf(&c.rows[from])
	for range 1 + step {
		habit = pairs.At(habit).next()
	}
	c.touched += pairs.Items[pairs.At(habit).next()].Key // the batch will most likely go on
	return pairs.Items[habit].Key, habit
}

func (c *Coder) payeeRole(payer uint16) entropy.Context {
	if c.parties[payerSide].At(uint32(payer)).pairs == 0 {
		return asPayeeOfNewPayer
	}
	return asPayee
}

// pairsOf gives a payer's pairs in the model, and the context of a place among them.
func (c *Coder) pairsOf(payer uint16) (list, entropy.Context) {
	if c.model.Habits.Empty() {
		return list{}, inListed
	}
	p := &c.parties[payerSide].Items[payer]
	if p.Value.habit == notLookedUp {
		p.Value.habit = uint32(*c.model.Ranked[payerSide].Slot(entry.Account(p.Key)))
	}
	l := c.model.Habits.pairsOf[p.Value.habit]
	switch {
	case l.length <= 2:
		return l, inListed
	case l.length <= 12:
		return l, inListed + 1
	}
	return l, inListed + 2
}

// codeParty codes one side's account. other is the account on the other side, if that is known.
// It also gives what the way says of the model: a payer's rank, or the place of a payee's pair.
func (c *Coder) codeParty(i rowID, side int, in entropy.Context, other uint16, best entropy.Choice) (_ entry.Account, habit uint32) {
	accountOf := func(party uint16) entry.Account { return entry.Account(c.parties[side].Items[party].Key) }
	switch c.Symbol(in, best.Way) {
	case partyPartner:
		pair := c.pairs.At(uint32(c.parties[1-side].At(uint32(other)).pairs))
		for range c.Index(c.Number(inPartner+side, best.Number), maxWalk) {
			pair = c.pairs.At(uint32(pair.older[1-side]))
		}
		return accountOf(pair.parties[side]), 0
	case partyListed:
		if side == payeeSide {
			l, in := c.pairsOf(other)
			habit = l.start + uint32(c.Index(c.Number(in, best.Number), int(l.length)))
			return entry.Account(c.model.Habits.pairs.Items[habit].Key), habit
		}
	case partyRanked:
		r := c.ranks[side].code(lookup.Rank(best.Number))
		if side == payerSide {
			habit = uint32(r)
		}
		return c.model.Ranked[side].Accounts[r], habit
	case partyRecent:
		return accountOf(c.rows[c.rowBack(inPartyDistance+side, i, best.Number)].parties[side]), 0
	case partyNext:
		return accountOf(c.rows[i-1].parties[side]) + 1, 0
	case partyLiteral:
		a := entry.Account(best.Number)
		home := c.Index(uint64(c.Symbol(inHome+side, byte(a.Home()))), entry.MaxOutposts)
		number := c.Index(c.Number(inAccount, uint64(a.Number())), entry.MaxAccountNumber+1)
		return entry.NewAccount(entry.Outpost(home), uint32(number)), 0
	}
	c.Failed = true
	return 0, 0
}

func (c *Coder) addParty(side int, a entry.Account) uint16 {
	place, fresh := c.parties[side].Add(uint64(a), 2*maxRows)
	if fresh {
		c.parties[side].At(place).habit = notLookedUp
	}
	return uint16(place)
}

// addRow notes the pair of row i. habit is its place in the model, if the way gave that.
// payer saves a look-up, unless it is 0.
func (c *Coder) addRow(i rowID, key uint64, habit uint32, payer uint16, way byte) {
	place, fresh := c.pairs.Add(key, maxRows)
	p, pair := c.pairs.At(place), uint16(place)
	if fresh {
		p.habit = habit
		from, to := splitKey(key)
		if payer == 0 {
			payer = c.addParty(payerSide, from)
		}
		p.parties = [2]uint16{payer, c.addParty(payeeSide, to)}
	}
	c.rows[i] = row{pair: pair, parties: p.parties, earlier: p.last, pairWay: way}
	p.last = i
	for side := range p.parties {
		party := c.parties[side].At(uint32(p.parties[side]))
		if party.last = i; party.pairs == pair {
			continue
		}
		if !fresh {
			c.pairs.At(uint32(p.newer[side])).older[side] = p.older[side]
			c.pairs.At(uint32(p.older[side])).newer[side] = p.newer[side]
		}
		c.pairs.At(uint32(party.pairs)).newer[side] = pair
		p.older[side], party.pairs = party.pairs, pair
	}
}

func (c *Coder) choosePair(i rowID, best *entropy.Choice, parties *[2]entropy.Choice) {
	s, before := c.search, &c.rows[i-1]
	from, to := s.accounts[payerSide][i-1], s.accounts[payeeSide][i-1]
	key := pairKey(from, to)
	if i > 1 && key == c.keyOf(before) {
		best.Way = pairSame
		return
	}
	pair := uint16(c.pairs.Find(key))
	known := [2]uint16{c.addParty(payerSide, from), uint16(c.parties[payeeSide].Find(uint64(to)))}
	c.parties[payerSide].At(uint32(known[payerSide])).habit = uint32(s.ranks[payerSide][i-1]) // saves a look-up
	batch := c.chooseBatch(i, key, best, known)
	payer, payee := known[payerSide], known[payeeSide]
	// A decoder never searches the model for a pair, so one that is new to the block must be named by its place.
	unmet := pair == 0 && s.habits[i-1] != 0
	switch {
	case best.Price < 2*entropy.Bit:
	case payer == before.parties[payerSide]:
		parties[payeeSide] = c.chooseParty(i, payeeSide, asPayeeOfSamePayer, payee, payer, pair)
		c.Offer(best, pairSamePayer, 0, parties[payeeSide].Price)
	default:
		parties[payerSide] = c.chooseParty(i, payerSide, asPayer, payer, 0, 0)
		parties[payeeSide] = c.chooseParty(i, payeeSide, c.payeeRole(payer), payee, payer, pair)
		c.Offer(best, pairFresh, 0, parties[payerSide].Price+parties[payeeSide].Price)
		if !unmet && payee != 0 && payee == before.parties[payeeSide] {
			only := c.chooseParty(i, payerSide, asPayerOfSamePayee, payer, payee, pair)
			if c.Offer(best, pairSamePayee, 0, only.Price); best.Way == pairSamePayee {
				parties[payerSide] = only
			}
		}
	}
	if best.Way >= pairFollows {
		at := slices.Index(s.batches[:], batch)
		if at < 0 {
			at = len(s.batches) - 1
		}
		copy(s.batches[1:], s.batches[:at])
		s.batches[0] = i
	}
}

// chooseBatch offers the batches that come to a pair, and gives the last row of the cheapest.
func (c *Coder) chooseBatch(i rowID, key uint64, best *entropy.Choice, known [2]uint16) (batch rowID) {
	s := c.search
	ends := [...]rowID{
		i - 1, c.parties[payerSide].At(uint32(known[payerSide])).last, c.parties[payeeSide].At(uint32(known[payeeSide])).last,
		s.batches[0], s.batches[1], s.batches[2], s.batches[3],
	}
	for n, end := range ends {
		if end == 0 || n > 0 && end == i-1 {
			continue
		}
		step := c.findStep(i, end, key)
		if step < 0 {
			continue
		}
		if n == 0 {
			c.Offer(best, byte(pairFollows+step), 0, 0)
			return end
		}
		last := best.Price
		if c.OfferNumber(best, byte(pairResumes+step), inBatchDistance, distance(i, end)); best.Price < last {
			batch = end
		}
	}
	return batch
}

// findStep gives the step from a row to the pair of row i, or -1.
func (c *Coder) findStep(i, from rowID, key uint64) int {
	r, wanted := &c.rows[from], c.search.habits[i-1]
	for step, habit := 0, c.habitOf(r); step < modelSteps && habit != 0 && wanted != 0; step++ {
		if habit = c.model.Habits.pairs.At(habit).next(); habit == wanted {
			return step
		}
	}
	for step := modelSteps; step < steps && r.earlier != 0; step++ {
		if found, _ := c.step(i, from, step); found == key {
			return step
		}
	}
	return -1
}

// chooseParty finds the cheapest way for one side's account. party, other and pair are the
// places in the block of that account, of the one that is coded before it, and of both, or 0.
func (c *Coder) chooseParty(i rowID, side int, in entropy.Context, party, other, pair uint16) entropy.Choice {
	s, best := c.search, entropy.Choice{In: in, Price: entropy.TooDear}
	a := s.accounts[side][i-1]
	if pair != 0 {
		at := c.parties[1-side].At(uint32(other)).pairs
		for walked := range uint64(maxWalk) {
			if at == pair {
				c.OfferNumber(&best, partyPartner, inPartner+side, walked)
				break
			}
			at = c.pairs.At(uint32(at)).older[1-side]
		}
	}
	if side == payeeSide {
		if l, in := c.pairsOf(other); s.habits[i-1]-l.start < l.length {
			if c.OfferNumber(&best, partyListed, in, uint64(s.habits[i-1]-l.start)); pair == 0 {
				return best // see choosePair
			}
		}
	}
	if last := c.parties[side].At(uint32(party)).last; last != 0 {
		c.OfferNumber(&best, partyRecent, inPartyDistance+side, distance(i, last))
	}
	if i > 1 && a == s.accounts[side][i-2]+1 {
		c.Offer(&best, partyNext, 0, 0)
	}
	if r := s.ranks[side][i-1]; r != 0 {
		c.Offer(&best, partyRanked, uint64(r), c.ranks[side].PriceOfNumber(0, uint64(r-1)))
	}
	if best.Price > 12*entropy.Bit {
		c.Offer(&best, partyLiteral, uint64(a), c.PriceOfSymbol(inHome+side, byte(a.Home()))+c.PriceOfNumber(inAccount, uint64(a.Number())))
	}
	return best
}
