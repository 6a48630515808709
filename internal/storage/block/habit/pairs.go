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
	partyPartner = iota // as in one of the other account's last rows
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

var pairWayContexts = [pairWays]entropy.Context{pairSamePayer: 1, pairSamePayee: 2, pairSame: 3, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4}

func (c *Coder) codePairs() {
	for i := rowID(1); int(i) < len(c.rows); i++ {
		r, before := &c.rows[i], &c.rows[i-1]
		in := inPairWay + pairWayContexts[before.pairWay]
		if !c.Decoding {
			c.choosePair(i, in)
		}
		*r = row{accounts: before.accounts}
		switch r.pairWay = byte(c.Index(uint64(c.Symbol(in, c.best.Way)), pairWays)); {
		case r.pairWay == pairFresh:
			c.codeParty(i, payerSide, asPayer, 0)
			payer := c.lastOf(i, payerSide, r.accounts[payerSide])
			c.codeParty(i, payeeSide, payeeRole(payer), payer)
		case r.pairWay == pairSamePayer:
			c.codeParty(i, payeeSide, asPayeeOfSamePayer, i-1)
		case r.pairWay == pairSamePayee:
			c.codeParty(i, payerSide, asPayerOfSamePayee, i-1)
		case r.pairWay == pairSame:
		case r.pairWay < pairResumes:
			r.accounts, r.habit = c.step(i, i-1, int(r.pairWay-pairFollows))
		default:
			r.accounts, r.habit = c.step(i, c.rowBack(inBatchDistance, i, c.best.Number), int(r.pairWay-pairResumes))
		}
		c.link(i)
	}
}

// link joins row i to the last rows of its pair and its accounts, and takes over what they know of the model.
func (c *Coder) link(i rowID) {
	r := &c.rows[i]
	from, to, key := r.accounts[payerSide], r.accounts[payeeSide], r.key()
	r.earlier, r.last[payerSide], r.last[payeeSide] = c.lastOfPair(i, key), c.lastOf(i, payerSide, from), c.lastOf(i, payeeSide, to)
	r.habit, r.rank = max(r.habit, c.rows[r.earlier].habit), max(r.rank, c.rows[r.last[payerSide]].rank)
	l := c.links
	l.pairs[linkSlot(key)], l.accounts[payerSide][linkSlot(uint64(from))], l.accounts[payeeSide][linkSlot(uint64(to))] = i, i, i
}

// step gives the pair that a batch comes to, and its place in the model if it went by that.
func (c *Coder) step(i, from rowID, step int) (accounts [2]entry.Account, habit uint32) {
	if step >= modelSteps {
		return c.rows[min(c.rows[from].earlier+rowID(1+step-modelSteps), i-1)].accounts, 0
	}
	pairs := &c.model.Habits.pairs
	habit = c.rows[from].habit
	for range 1 + step {
		habit = pairs.At(habit).next()
	}
	c.touched += pairs.Items[pairs.At(habit).next()].Key // the batch will most likely go on
	accounts[payerSide], accounts[payeeSide] = splitKey(pairs.Items[habit].Key)
	return accounts, habit
}

// payeeRole goes by the payer's last row.
func payeeRole(payer rowID) entropy.Context {
	if payer == 0 {
		return asPayeeOfNewPayer
	}
	return asPayee
}

// pairsOf gives a payer's pairs in the model, and the context of a place among them.
func (c *Coder) pairsOf(payer lookup.Rank) (list, entropy.Context) {
	if c.model.Habits.Empty() {
		return list{}, inListed
	}
	l := c.model.Habits.pairsOf[payer]
	return l, inListed + int((2-l.length)>>31+(12-l.length)>>31) // over 2, and over 12
}

// codeParty codes one side's account in row i. other is the last row of the account on the other side, or 0.
func (c *Coder) codeParty(i rowID, side int, in entropy.Context, other rowID) {
	r, best := &c.rows[i], &c.parties[side]
	a := &r.accounts[side]
	switch way := c.Symbol(in, best.Way); {
	case way == partyRanked:
		rank := c.ranks[side].code(lookup.Rank(best.Number), c.model, side)
		if *a = c.model.Ranked[side].Accounts[rank]; side == payerSide {
			r.rank = rank
		}
	case way == partyListed && side == payeeSide && !c.model.Habits.Empty():
		if r.rank = max(r.rank, c.rows[other].rank); r.rank == 0 {
			r.rank = *c.model.Ranked[payerSide].Slot(r.accounts[payerSide])
		}
		l, in := c.pairsOf(r.rank)
		r.habit = l.start + uint32(c.Index(c.Number(in, best.Number), int(l.length)))
		*a = entry.Account(c.model.Habits.pairs.Items[r.habit].Key)
	case way == partyPartner:
		*a = c.walk(inPartner+side, 1-side, other, best.Number).accounts[side]
	case way == partyRecent:
		*a = c.rows[c.rowBack(inPartyDistance+side, i, best.Number)].accounts[side]
	case way == partyNext:
		*a = c.rows[i-1].accounts[side] + 1
	case way == partyLiteral:
		literal := entry.Account(best.Number)
		home := c.Index(uint64(c.Symbol(inHome+side, byte(literal.Home()))), entry.MaxOutposts)
		number := c.Index(c.Number(inAccount, uint64(literal.Number())), entry.MaxAccountNumber+1)
		*a = entry.NewAccount(entry.Outpost(home), uint32(number))
	default:
		c.Failed = true
	}
}

func (c *Coder) choosePair(i rowID, in entropy.Context) {
	s, before, best, parties := c.search, &c.rows[i-1], &c.best, &c.parties
	accounts := [2]entry.Account{s.accounts[payerSide][i-1], s.accounts[payeeSide][i-1]}
	if *best = (entropy.Choice{In: in, Price: entropy.TooDear}); i > 1 && accounts == before.accounts {
		best.Way = pairSame
		return
	}
	earlier := c.lastOfPair(i, pairKey(accounts[payerSide], accounts[payeeSide]))
	payer, payee := c.lastOf(i, payerSide, accounts[payerSide]), c.lastOf(i, payeeSide, accounts[payeeSide])
	batch := c.chooseBatch(i, accounts, payer, payee)
	switch {
	case best.Price < 2*entropy.Bit:
	case i > 1 && payer == i-1:
		parties[payeeSide] = c.chooseParty(i, payeeSide, asPayeeOfSamePayer, payee, payer, earlier)
		c.Offer(best, pairSamePayer, 0, parties[payeeSide].Price)
	default:
		parties[payerSide] = c.chooseParty(i, payerSide, asPayer, payer, 0, 0)
		parties[payeeSide] = c.chooseParty(i, payeeSide, payeeRole(payer), payee, payer, earlier)
		c.Offer(best, pairFresh, 0, parties[payerSide].Price+parties[payeeSide].Price)
		if i > 1 && payee == i-1 && !c.mustList(i, earlier) {
			only := c.chooseParty(i, payerSide, asPayerOfSamePayee, payer, payee, earlier)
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

// mustList reports whether row i's pair is in the model and new to the block. A decoder never
// searches the model for a pair, so such a pair is named by its place.
func (c *Coder) mustList(i, earlier rowID) bool { return earlier == 0 && c.search.habits[i-1] != 0 }

// chooseBatch offers the batches that come to a pair, and gives the last row of the cheapest.
func (c *Coder) chooseBatch(i rowID, accounts [2]entry.Account, payer, payee rowID) (batch rowID) {
	s, best := c.search, &c.best
	ends := [...]rowID{i - 1, payer, payee, s.batches[0], s.batches[1], s.batches[2], s.batches[3]}
	for n, end := range ends {
		if end == 0 || n > 0 && end == i-1 {
			continue
		}
		step := c.findStep(i, end, accounts)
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
func (c *Coder) findStep(i, from rowID, accounts [2]entry.Account) int {
	r, wanted := &c.rows[from], c.search.habits[i-1]
	for step, habit := 0, r.habit; step < modelSteps && habit != 0 && wanted != 0; step++ {
		if habit = c.model.Habits.pairs.At(habit).next(); habit == wanted {
			return step
		}
	}
	for step := modelSteps; step < steps && r.earlier != 0; step++ {
		if found, _ := c.step(i, from, step); found == accounts {
			return step
		}
	}
	return -1
}

// chooseParty finds the cheapest way for one side's account. last, other and earlier are the last
// rows of that account, of the one that is coded before it, and of both, or 0.
func (c *Coder) chooseParty(i rowID, side int, in entropy.Context, last, other, earlier rowID) entropy.Choice {
	s, best := c.search, entropy.Choice{In: in, Price: entropy.TooDear}
	a := s.accounts[side][i-1]
	if earlier != 0 {
		for between := uint64(0); between < maxWalk && other >= earlier; between, other = between+1, c.rows[other].last[1-side] {
			if other == earlier {
				c.OfferNumber(&best, partyPartner, inPartner+side, between)
			}
		}
	}
	if side == payeeSide {
		if l, in := c.pairsOf(s.ranks[payerSide][i-1]); s.habits[i-1]-l.start < l.length {
			if c.OfferNumber(&best, partyListed, in, uint64(s.habits[i-1]-l.start)); c.mustList(i, earlier) {
				return best
			}
		}
	}
	if last != 0 {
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
