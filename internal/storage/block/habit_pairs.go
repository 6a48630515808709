package block

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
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

var pairWayContexts = [pairWays]context{pairSamePayer: 1, pairSamePayee: 2, pairSame: 3, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4}

func (c *habitCoder) codePairs() {
	for i := rowID(1); int(i) < len(c.rows); i++ {
		before := &c.rows[i-1]
		best := choice{in: inPairWay + pairWayContexts[before.pairWay], price: tooDear}
		var parties [2]choice
		if !c.decoding {
			c.choosePair(i, &best, &parties)
		}
		way := byte(c.index(uint64(c.symbol(best.in, best.way)), pairWays))
		key, habit := c.keyOf(before), uint32(0)
		switch from, to := splitKey(key); {
		case way == pairFresh:
			from, _ = c.codeParty(i, payerSide, asPayer, 0, parties[payerSide])
			payer := c.addParty(payerSide, from)
			to, habit = c.codeParty(i, payeeSide, c.payeeRole(payer), payer, parties[payeeSide])
			key = pairKey(from, to)
		case way == pairSamePayer:
			to, habit = c.codeParty(i, payeeSide, asPayeeOfSamePayer, before.parties[payerSide], parties[payeeSide])
			key = pairKey(from, to)
		case way == pairSamePayee:
			from, _ = c.codeParty(i, payerSide, asPayerOfSamePayee, before.parties[payeeSide], parties[payerSide])
			key = pairKey(from, to)
		case way == pairSame:
		case way < pairResumes:
			key, habit = c.step(i, i-1, int(way-pairFollows))
		default:
			key, habit = c.step(i, c.rowBack(inBatchDistance, i, best.number), int(way-pairResumes))
		}
		c.addRow(i, key, habit, way)
	}
}

// step gives the pair that a batch comes to, and its place in the model if that is at hand.
func (c *habitCoder) step(i, from rowID, step int) (key uint64, habit uint32) {
	if step >= modelSteps {
		return c.keyOf(&c.rows[min(c.rows[from].earlier+rowID(1+step-modelSteps), i-1)]), 0
	}
	pairs := &c.model.habits.pairs
	habit = c.habitOf(&c.rows[from])
	for range 1 + step {
		habit = pairs.at(habit).next()
	}
	return pairs.items[habit].key, habit
}

func (c *habitCoder) payeeRole(payer uint16) context {
	if c.parties[payerSide].at(uint32(payer)).pairs == 0 {
		return asPayeeOfNewPayer
	}
	return asPayee
}

// pairsOf gives a payer's pairs in the model, and the context of a place among them.
func (c *habitCoder) pairsOf(payer uint16) (list, context) {
	if c.model.habits.empty() {
		return list{}, inListed
	}
	p := &c.parties[payerSide].items[payer]
	if p.value.habit == notLookedUp {
		p.value.habit = uint32(*c.model.payers.slot(entry.Account(p.key)))
	}
	l := c.model.habits.pairsOf[p.value.habit]
	switch {
	case l.length <= 2:
		return l, inListed
	case l.length <= 12:
		return l, inListed + 1
	}
	return l, inListed + 2
}

// codeParty codes one side's account. other is the account on the other side, if that is known.
// It also gives the pair's place in the model, if that is at hand.
func (c *habitCoder) codeParty(i rowID, side int, in context, other uint16, best choice) (_ entry.Account, habit uint32) {
	accountOf := func(party uint16) entry.Account { return entry.Account(c.parties[side].items[party].key) }
	switch c.symbol(in, best.way) {
	case partyPartner:
		pair := c.pairs.at(uint32(c.parties[1-side].at(uint32(other)).pairs))
		for range c.index(c.number(inPartner+side, best.number), maxWalk) {
			pair = c.pairs.at(uint32(pair.older[1-side]))
		}
		return accountOf(pair.parties[side]), 0
	case partyListed:
		if side == payeeSide {
			l, in := c.pairsOf(other)
			habit = l.start + uint32(c.index(c.number(in, best.number), int(l.length)))
			return entry.Account(c.model.habits.pairs.items[habit].key), habit
		}
	case partyRanked:
		ranked := c.model.ranked(side).accounts
		return ranked[c.index(c.number(inRank+side, best.number)+1, len(ranked))], 0
	case partyRecent:
		return accountOf(c.rows[c.rowBack(inPartyDistance+side, i, best.number)].parties[side]), 0
	case partyNext:
		return accountOf(c.rows[i-1].parties[side]) + 1, 0
	case partyLiteral:
		a := entry.Account(best.number)
		home := c.index(uint64(c.symbol(inHome+side, byte(a.Home()))), entry.MaxOutposts)
		number := c.index(c.number(inAccount, uint64(a.Number())), entry.MaxAccountNumber+1)
		return entry.NewAccount(entry.Outpost(home), uint32(number)), 0
	}
	c.failed = true
	return 0, 0
}

func (c *habitCoder) addParty(side int, a entry.Account) uint16 {
	place, fresh := c.parties[side].add(uint64(a), 2*Size)
	if fresh {
		c.parties[side].at(place).habit = notLookedUp
	}
	return uint16(place)
}

// addRow notes the pair of row i. habit saves a look-up, unless it is 0.
func (c *habitCoder) addRow(i rowID, key uint64, habit uint32, way byte) {
	place, fresh := c.pairs.add(key, Size)
	p, pair := c.pairs.at(place), uint16(place)
	if fresh {
		if p.habit = habit; habit == 0 {
			p.habit = notLookedUp
		}
		from, to := splitKey(key)
		p.parties = [2]uint16{c.addParty(payerSide, from), c.addParty(payeeSide, to)}
	}
	c.rows[i] = row{pair: pair, parties: p.parties, earlier: p.last, pairWay: way}
	p.last = i
	for side := range p.parties {
		party := c.parties[side].at(uint32(p.parties[side]))
		if party.last = i; party.pairs == pair {
			continue
		}
		if !fresh {
			c.pairs.at(uint32(p.newer[side])).older[side] = p.older[side]
			c.pairs.at(uint32(p.older[side])).newer[side] = p.newer[side]
		}
		c.pairs.at(uint32(party.pairs)).newer[side] = pair
		p.older[side], party.pairs = party.pairs, pair
	}
}

func (c *habitCoder) choosePair(i rowID, best *choice, parties *[2]choice) {
	s, before := &c.search, &c.rows[i-1]
	from, to := s.accounts[payerSide][i-1], s.accounts[payeeSide][i-1]
	key := pairKey(from, to)
	if i > 1 && key == c.keyOf(before) {
		best.way = pairSame
		return
	}
	pair := uint16(c.pairs.find(key))
	known := [2]uint16{c.addParty(payerSide, from), uint16(c.parties[payeeSide].find(uint64(to)))}
	batch := c.chooseBatch(i, key, best, known)
	payer, payee := known[payerSide], known[payeeSide]
	switch {
	case best.price < 2*bit:
	case payer == before.parties[payerSide]:
		parties[payeeSide] = c.chooseParty(i, payeeSide, asPayeeOfSamePayer, payee, payer, pair)
		c.offer(best, pairSamePayer, 0, parties[payeeSide].price)
	default:
		parties[payerSide] = c.chooseParty(i, payerSide, asPayer, payer, 0, 0)
		parties[payeeSide] = c.chooseParty(i, payeeSide, c.payeeRole(payer), payee, payer, pair)
		c.offer(best, pairFresh, 0, parties[payerSide].price+parties[payeeSide].price)
		if payee != 0 && payee == before.parties[payeeSide] {
			only := c.chooseParty(i, payerSide, asPayerOfSamePayee, payer, payee, pair)
			if c.offer(best, pairSamePayee, 0, only.price); best.way == pairSamePayee {
				parties[payerSide] = only
			}
		}
	}
	if best.way >= pairFollows {
		at := slices.Index(s.batches[:], batch)
		if at < 0 {
			at = len(s.batches) - 1
		}
		copy(s.batches[1:], s.batches[:at])
		s.batches[0] = i
	}
}

// chooseBatch offers the batches that come to a pair, and gives the last row of the cheapest.
func (c *habitCoder) chooseBatch(i rowID, key uint64, best *choice, known [2]uint16) (batch rowID) {
	s := &c.search
	ends := [...]rowID{
		i - 1, c.parties[payerSide].at(uint32(known[payerSide])).last, c.parties[payeeSide].at(uint32(known[payeeSide])).last,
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
			c.offer(best, byte(pairFollows+step), 0, 0)
			return end
		}
		last := best.price
		if c.offerNumber(best, byte(pairResumes+step), inBatchDistance, distance(i, end)); best.price < last {
			batch = end
		}
	}
	return batch
}

// findStep gives the step from a row to the pair of row i, or -1.
func (c *habitCoder) findStep(i, from rowID, key uint64) int {
	r, wanted := &c.rows[from], c.search.habits[i-1]
	for step, habit := 0, c.search.habits[from-1]; step < modelSteps && habit != 0 && wanted != 0; step++ {
		if habit = c.model.habits.pairs.at(habit).next(); habit == wanted {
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
func (c *habitCoder) chooseParty(i rowID, side int, in context, party, other, pair uint16) choice {
	s, best := &c.search, choice{in: in, price: tooDear}
	a := s.accounts[side][i-1]
	if pair != 0 {
		at := c.parties[1-side].at(uint32(other)).pairs
		for walked := range uint64(maxWalk) {
			if at == pair {
				c.offerNumber(&best, partyPartner, inPartner+side, walked)
				break
			}
			at = c.pairs.at(uint32(at)).older[1-side]
		}
	}
	if side == payeeSide {
		if l, in := c.pairsOf(other); s.habits[i-1]-l.start < l.length {
			c.offerNumber(&best, partyListed, in, uint64(s.habits[i-1]-l.start))
		}
	}
	if last := c.parties[side].at(uint32(party)).last; last != 0 {
		c.offerNumber(&best, partyRecent, inPartyDistance+side, distance(i, last))
	}
	if i > 1 && a == s.accounts[side][i-2]+1 {
		c.offer(&best, partyNext, 0, 0)
	}
	if r := s.ranks[side][i-1]; r != 0 {
		c.offerNumber(&best, partyRanked, inRank+side, uint64(r-1))
	}
	if best.price > 12*bit {
		c.offer(&best, partyLiteral, uint64(a), c.priceOfSymbol(inHome+side, byte(a.Home()))+c.priceOfNumber(inAccount, uint64(a.Number())))
	}
	return best
}
