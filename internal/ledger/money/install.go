package money

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/base/warm"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger/history"
)

// A step of a catch-up changes hundreds of thousands of accounts, and each change misses the cache. No payment should wait for that.
// So Install only declares a step's flows to be in effect. They reach the rows a shard at a time: in the background,
// or as soon as anyone asks for an account of that shard. No caller can tell the difference (journal/accounts.md).

// Prepared is some flows that are ready to be installed. No account may have two of them.
type Prepared struct {
	runs []run
	// absent has the accounts that had no row.
	absent []entry.Account
	count  int
	hash   uint64
}

// shareFlows is how many flows repay waking a thread.
const shareFlows = 1 << 14

// PreparePending prepares the flows of entries that the outpost has learnt of. It needs no lock.
func (as *Accounts) PreparePending(flows []history.Flow) Prepared { return as.prepare(flows, false) }

// PrepareFinal prepares the flows of pending entries that become final. It needs no lock.
func (as *Accounts) PrepareFinal(flows []history.Flow) Prepared { return as.prepare(flows, true) }

func (as *Accounts) prepare(flows []history.Flow, final bool) Prepared {
	if len(flows) < 2*shareFlows {
		return as.prepareShare(flows, final)
	}
	shares := make([]Prepared, len(flows)/shareFlows)
	as.Parallel(len(shares), func(i int) {
		shares[i] = as.prepareShare(flows[i*len(flows)/len(shares):(i+1)*len(flows)/len(shares)], final)
	})
	all := Prepared{count: len(flows)}
	for _, s := range shares {
		all.runs, all.absent = append(all.runs, s.runs...), append(all.absent, s.absent...)
		all.hash += s.hash
	}
	return all
}

func (as *Accounts) prepareShare(flows []history.Flow, final bool) Prepared {
	as.table.growing.RLock()
	defer as.table.growing.RUnlock()
	p, start := Prepared{count: len(flows)}, 0
	for i := range flows {
		f := &flows[i]
		p.hash += hashFlow(f)
		if !as.table.stored.Has(f.Account) {
			p.absent = append(p.absent, f.Account)
		}
		if i+1 == len(flows) || history.ShardOf(flows[i+1].Account) != history.ShardOf(f.Account) {
			p.runs = append(p.runs, run{flows: flows[start : i+1], final: final})
			start = i + 1
		}
	}
	return p
}

// Install counts some flows as pending, and then turns others final. This is where a credit from another outpost becomes
// spendable, unless it has cleared already. The flows must stay as they are until the next Install or Complete.
//
// Until then, too, Hash and CreditsHash cover the flows in place of their effect, which depends on how far the installing has come.
func (as *Accounts) Install(pending, final Prepared) {
	as.Complete()
	if pending.count+final.count == 0 {
		return
	}
	absent := slices.Concat(pending.absent, final.absent)
	slices.Sort(absent) // rows in order of number keep the index small
	for _, id := range absent {
		as.add(id)
	}
	as.unshown = hashes{}.minus(hashes{accounts: pending.hash + 3*final.hash})
	as.shown = as.shown.minus(as.unshown)
	as.Hash() // no row may be waiting for that when it is posted to
	as.installing = newInstallation(pending, final, as.post)
	as.table.due.Store(as.installing)
	if as.shown.arrived != 0 { // the digest has those at once
		as.collect()
		as.shown.arrived, as.unshown.arrived = as.shown.arrived+as.unshown.arrived, 0
	}
}

// Installing is how many flows the last Install had, or 0 once all have reached their rows. It needs no lock.
func (as *Accounts) Installing() int {
	if due := as.table.due.Load(); due != nil {
		return due.flows
	}
	return 0
}

// Finish brings all the flows of the last Install to their rows. It needs no lock, and only saves others the time.
func (as *Accounts) Finish() { as.table.finish() }

// FinishGently is Finish on few threads, for a caller that runs beside more urgent work.
func (as *Accounts) FinishGently() { as.table.finishBy(6 * shareFlows) }

// collect is Finish for the goroutine that changes the accounts. unshown is then complete.
func (as *Accounts) collect() {
	if as.installing != nil {
		as.Finish()
		as.unshown, as.installing = as.unshown.plus(as.installing.change()), nil
	}
}

// Complete makes Hash and CreditsHash those of the accounts as they are. Every replica must call it at the same commands.
func (as *Accounts) Complete() {
	as.collect()
	if as.shown, as.unshown = as.shown.plus(as.unshown), (hashes{}); as.shown.arrived == 0 {
		as.arrivals.rows.Clear()
	}
}

// PendAll is Pend for entries that were summed beforehand.
func (as *Accounts) PendAll(flows []history.Flow) {
	as.Install(as.PreparePending(flows), Prepared{})
	as.Complete()
}

// Settle turns pending money final at once.
func (as *Accounts) Settle(flows []history.Flow) {
	as.Install(Prepared{}, as.PrepareFinal(flows))
	as.Complete()
}

// post changes the rows of the own or the other accounts in a run, and gives what that adds to the hashes.
// It may run beside anything that doesn't use those rows.
func (as *Accounts) post(r *run, own bool) (change hashes) {
	final := r.final
	as.table.growing.RLock()
	defer as.table.growing.RUnlock()
	var rows [warmAtOnce]int
	var picked [warmAtOnce]*history.Flow
	for rest := r.flows; len(rest) > 0; {
		var some []*history.Flow
		some, rest = as.pick(&picked, rest, own)
		for i := range some {
			as.table.stored.WarmIndex(some[i].Account)
		}
		for i := range some {
			rows[i] = as.warmRow(some[i].Account)
			warm.At(&as.unsaved[rows[i]/64])
		}
		for i := range some { // these writes are atomic, and would wait for each row if they came between the others
			as.unsaved.Set(rows[i])
		}
		for i := range some {
			f, a := some[i], as.table.stored.Values().Edit(rows[i])
			id := f.Account
			s := as.high.sums(id, a)
			before := a.hashes(id, &s)
			damage := a.check - a.checkOf(before)
			if final && damage == 0 { // damage is one replica's, which the others find
				as.mustSettle(a, &s, f)
			}
			if final {
				s.in, s.out, a.Final = s.in.Minus(f.In), s.out.Minus(f.Out), a.Final+f.Net()
			} else {
				s.in, s.out = s.in.Plus(f.In), s.out.Plus(f.Out)
			}
			if final && !own {
				s.credits = s.credits.Plus(f.RemoteIn)
			} else if final && f.RemoteIn != (entry.Total{}) {
				change = change.plus(as.credit(id, a, &s.credits, f.RemoteIn, table.Now))
			}
			as.high.store(id, a, &s)
			after := a.hashes(id, &s)
			// The check is made afresh, so any damage that it showed goes into the sum, for the other replicas to find.
			a.check, change = a.checkOf(after), change.plus(after).minus(before).plus(hashes{accounts: uint64(damage)})
			as.Watches.Changed(watch.Account(id))
		}
	}
	return change
}

// pick fills a space with the first flows of own accounts, or of others, and gives the flows after those.
func (as *Accounts) pick(space *[warmAtOnce]*history.Flow, flows []history.Flow, own bool) (picked []*history.Flow, rest []history.Flow) {
	i, n := 0, 0
	for ; i < len(flows) && n < len(space); i++ {
		if space[n] = &flows[i]; (flows[i].Account.Home() == as.home) == own {
			n++
		}
	}
	return space[:n], flows[i:]
}
