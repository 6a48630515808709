package money

import (
	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger/history"
)

// poster adds one shard of a step to the rows, in place. It may run beside anything that uses neither that shard's pages nor the rows that it changes.
type poster struct {
	as      *Accounts
	rows    *table.List[Account]
	advised *advisedSums
	// cut is the checkpoint that must show the step, if one was made before the step had reached the rows. when and unsaved follow from it.
	cut     *Copy
	when    table.When
	unsaved table.Bits
	frozen  bool
	// skipped has the accounts that have had their part already.
	skipped accountList
	// added is what the hashes have gained beyond what the moves' weights foretold.
	added hashes
}

// postingLead is how many moves before its use a row is fetched.
const postingLead = 16

// fetched is a row that is on its way from memory.
type fetched struct {
	*Account
	row int
}

func (p *poster) fetch(id entry.Account) fetched {
	row := p.as.table.stored.Dense(id)
	if row < 0 {
		row, _ = p.as.table.stored.Lookup(id) // Install has added any that was absent
	}
	a := p.rows.At(row)
	a.warm()
	return fetched{a, row}
}

// touch must come before a row changes.
func (p *poster) touch(id entry.Account, row int) {
	if p.unsaved.Set(row); p.frozen {
		p.rows.Preserve(row, p.when)
	}
	p.as.Watches.Changed(watch.Account(id))
}

// moves makes some moves pending, or final. Its own lines are for those that change only low words and no spendable money.
func (p *poster) moves(shard int, moves []history.Move, final bool) {
	var coming [postingLead]fetched
	for i, m := range moves[:min(len(moves), postingLead)] {
		coming[i] = p.fetch(m.Account(shard))
	}
	for i, m := range moves {
		id, a := m.Account(shard), coming[uint(i)%postingLead]
		if later := i + postingLead; later < len(moves) {
			coming[uint(i)%postingLead] = p.fetch(moves[later].Account(shard))
		}
		if p.skipped.has(id) {
			continue
		}
		p.touch(id, a.row)
		amount, small := m.Small()
		out, low := amount&m.DebitMask(), a.low
		in := amount - out
		if !final {
			if to := (words{low.in + in, low.out + out, low.credits}); small && to.in >= in && to.out >= out {
				a.low.in, a.low.out, a.check = to.in, to.out, a.check^fold(low.in^to.in^low.out^to.out)
				continue
			}
		} else {
			remote, balance := in*uint64(m.Kind()/history.RemoteCredit), a.Final+entry.Amount(in-out)
			spendable := remote & uint64((int64(id.Home()^p.as.home)-1)>>63)
			if to := (words{low.in - in, low.out - out, low.credits + remote}); small && low.in >= in && low.out >= out && to.credits >= remote && balance >= 0 && spendable == 0 {
				a.low, a.Final, a.check = to, balance, a.check^fold(low.in^to.in^low.out^to.out^low.credits^to.credits^uint64(a.Final^balance))
				continue
			}
		}
		p.move(id, a.Account, m, final)
	}
}

// move makes any one move.
func (p *poster) move(id entry.Account, a *Account, m history.Move, final bool) {
	e := p.edit(id, a)
	pending, amount := &e.in, m.Amount()
	if m.Kind() == history.Debit {
		pending = &e.out
	}
	if !final {
		*pending = pending.Plus(amount)
	} else {
		if a.Final += m.Net(); e.damage == 0 { // damage is one replica's, which the others find
			p.as.mustSettle(id, a, *pending, m)
		}
		if *pending = pending.Minus(amount); m.Kind() == history.RemoteCredit && id.Home() == p.as.home {
			p.added = p.added.plus(p.as.credit(id, a, &e.credits, amount, p.when))
		} else if m.Kind() == history.RemoteCredit {
			e.credits = e.credits.Plus(amount)
		}
	}
	p.store(id, a, &e, m.Low()*moveWeights(final)[m.Kind()])
}

// credits gives own accounts a run of arrived or advised credits.
func (p *poster) credits(r *creditRun) {
	for i, credit := range r.credits {
		soon, _ := Upcoming(r.credits, i)
		if p.fetch(soon.Account); !p.skipped.has(credit.Account) {
			p.give(r, i)
		}
	}
}

// give gives one of them to its account.
func (p *poster) give(r *creditRun, i int) {
	id := r.credits[i].Account
	a := p.fetch(id)
	p.touch(id, a.row)
	e := p.edit(id, a.Account)
	p.added = p.added.plus(p.credit(r, i, a.Account, e.credits))
	p.store(id, a.Account, &e, 0)
}

// credit gives one of them to a row that has those final credits. It gives what that adds to the hashes beside the row's own.
func (p *poster) credit(r *creditRun, i int, a *Account, final entry.Total) hashes {
	id, total := r.credits[i].Account, r.credits[i].Total
	if r.advice == nil {
		old := p.as.arrivals.get(id.Number())
		return p.as.rearrive(id, a, final, old, arrived{old.cleared.Plus(total), old.spent}, p.when)
	}
	old, to := p.advised.get(id.Number()), advised{total: total, advice: r.advice}
	switch {
	case r.later != nil && old.standsAt(r.advice, total):
		to.later = old.later.Plus(r.later[i])
	case r.later != nil || !old.isNews(total, final) || !old.yieldsTo(r.advice, total):
		return hashes{}
	}
	return p.as.readvise(id, a, final, old, to, r.header, p.when)
}

// creditRun is some credits of one shard.
type creditRun struct {
	credits []advice.Credit
	// advice is nil if they have arrived. Otherwise they are its totals, and header is its place.
	advice *advice.Header
	header uint32
	// later, if it is set, has a sum for each total. The run then only adds those to the accounts that have their totals already.
	later []entry.Total
	next  int32
}

// edited is a row's whole sums while they change.
type edited struct {
	sums
	weight uint64
	damage uint16
}

func (p *poster) edit(id entry.Account, a *Account) edited {
	high := p.as.high.at(id, a)
	return edited{a.sums(high), a.weigh(high), a.check ^ a.parity(id, high)}
}

// store ends an edit, of whose weight the hash has some already.
func (p *poster) store(id entry.Account, a *Account, e *edited, foretold uint64) {
	high, wasWide := e.high(), a.flags&wide != 0
	if p.as.high.store(id, a, &e.sums); p.cut != nil && (wasWide || high != words{}) {
		p.cut.high.put(id, high)
	}
	a.check = a.parity(id, high) ^ e.damage
	p.added.accounts += keyOf(id) * (a.weigh(high) - e.weight - foretold)
}
