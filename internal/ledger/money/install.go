package money

import (
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// A step of a catch-up changes hundreds of thousands of accounts, and each change misses the cache. No payment should wait for that.
// So Install only declares a step to be in effect. It reaches the rows a shard at a time, in the background.
// An account that is asked for meanwhile goes ahead by itself. No caller can tell the difference (journal/one-row.md).

// Prepared is some moves or credits that are ready to be installed.
type Prepared struct {
	pending, final *history.Moves
	runs           []creditRun
	// absent has the accounts that had no row.
	absent []entry.Account
	// effect is what the moves' weights add to Hash. standIn is in Hash only until all of the effect is known.
	effect, standIn uint64
}

// These are how many moves, or rows, repay waking a thread.
const shareMoves, shareRows = 1 << 16, 1 << 14

// PreparePending prepares the moves of entries that the outpost has learnt of. It needs no lock.
func (as *Accounts) PreparePending(moves *history.Moves) Prepared {
	p := as.prepare(moves, false)
	p.pending, p.standIn = moves, as.standInBefore7(moves)
	return p
}

// PrepareFinal prepares the moves of pending entries that become final. It needs no lock.
func (as *Accounts) PrepareFinal(moves *history.Moves) Prepared {
	p := as.prepare(moves, true)
	p.final, p.standIn = moves, 3*as.standInBefore7(moves)
	return p
}

func (as *Accounts) prepare(moves *history.Moves, final bool) (all Prepared) {
	if moves.Len() == 0 {
		return all
	}
	shares, weights := make([]Prepared, min(1+moves.Len()/(2*shareMoves), history.Shards)), moveWeights(final)
	as.Parallel(len(shares), func(i int) {
		as.table.growing.RLock()
		defer as.table.growing.RUnlock()
		var p Prepared
		for shard := i * history.Shards / len(shares); shard < (i+1)*history.Shards/len(shares); shard++ {
			for _, m := range moves.Of(shard) {
				id := m.Account(shard)
				if p.effect += keyOf(id) * weights[m.Kind()] * m.Low(); as.table.stored.Dense(id) < 0 && !as.table.stored.Has(id) {
					p.absent = append(p.absent, id)
				}
			}
		}
		shares[i] = p
	})
	for _, s := range shares {
		all.absent, all.effect = append(all.absent, s.absent...), all.effect+s.effect
	}
	slices.Sort(all.absent)
	all.absent = slices.Compact(all.absent)
	return all
}

// PrepareArrived is Arrive for Install to carry out, from format 7 on. It needs no lock.
func (as *Accounts) PrepareArrived(credits []advice.Credit) Prepared {
	return as.prepareCredits(nil, credits, nil)
}

func (as *Accounts) prepareCredits(h *advice.Header, credits []advice.Credit, later []entry.Total) (p Prepared) {
	as.table.growing.RLock()
	defer as.table.growing.RUnlock()
	if len(credits) == 0 {
		return p
	}
	var ends [history.Shards]int
	for _, credit := range credits {
		ends[history.ShardOf(credit.Account)]++
		if p.standIn += hashTotal(credit.Account, credit.Total); !as.table.stored.Has(credit.Account) {
			p.absent = append(p.absent, credit.Account)
		}
	}
	sorted, sortedLater, start := make([]advice.Credit, len(credits)), make([]entry.Total, len(later)), 0
	for shard, n := range ends {
		if ends[shard] = start; n > 0 {
			run := creditRun{credits: sorted[start : start+n], advice: h}
			if later != nil {
				run.later = sortedLater[start : start+n]
			}
			p.runs, start = append(p.runs, run), start+n
		}
	}
	for i, credit := range credits {
		end := &ends[history.ShardOf(credit.Account)]
		if sorted[*end] = credit; later != nil {
			sortedLater[*end], p.standIn = later[i], p.standIn+3*hashTotal(credit.Account, later[i])
		}
		*end++
	}
	return p
}

// Install gives effect to one step: to its credits in order, then to its pending moves, and then to its final ones. That is where
// a credit from another outpost becomes spendable, unless it has cleared already. All must stay as it is until the next Install or Complete.
//
// Until then, too, the hashes leave out whatever of the effect depends on the rows, since that is known only as far as the installing has come.
func (as *Accounts) Install(parts ...Prepared) {
	as.Complete()
	var all Prepared
	for _, p := range parts {
		if p.pending != nil {
			all.pending = p.pending
		}
		if p.final != nil {
			all.final = p.final
		}
		all.runs, all.absent = append(all.runs, p.runs...), append(all.absent, p.absent...)
		all.effect, all.standIn = all.effect+p.effect, all.standIn+p.standIn
	}
	if all.pending.Len()+all.final.Len()+len(all.runs) == 0 {
		return
	}
	slices.Sort(all.absent) // rows in order of number keep the index small
	for _, id := range all.absent {
		as.unsaved.Set(as.add(id))
	}
	for i := range all.runs {
		all.runs[i].header = as.cleared.admit(all.runs[i].advice, false)
	}
	as.Hash() // no row may be waiting for that when a move reaches it
	in := newInstallation(as, all.pending, all.final, all.runs)
	if as.linear {
		as.shown.accounts, as.installing = as.shown.accounts+all.effect, in
		as.table.due.Store(in)
	} else {
		as.installBefore7(in)
	}
	as.shown.accounts, as.unshown.accounts = as.shown.accounts+all.standIn, as.unshown.accounts-all.standIn
}

// Installing is how many moves and credits the last Install had, or 0 once all have reached their rows. It needs no lock.
func (as *Accounts) Installing() int {
	if due := as.table.due.Load(); due != nil {
		return due.size
	}
	return 0
}

// Finish brings all of the last Install to the rows. It needs no lock, and only saves others the time.
func (as *Accounts) Finish() { as.table.finish(shareMoves) }

// FinishGently is Finish on few threads, for a caller that runs beside more urgent work.
func (as *Accounts) FinishGently() { as.table.finish(4 * shareMoves) }

// Complete makes Hash and CreditsHash those of the accounts as they are. Every replica must call it at the same commands.
func (as *Accounts) Complete() {
	if as.installing != nil {
		as.Finish()
		as.unshown, as.installing = as.unshown.plus(as.installing.added), nil
	}
	if as.shown, as.unshown = as.shown.plus(as.unshown), (hashes{}); as.shown.arrived == 0 {
		as.arrivals.rows.Clear()
	}
}

// PendAll is Pend for entries that were listed beforehand.
func (as *Accounts) PendAll(moves *history.Moves) {
	p := as.prepare(moves, false)
	p.pending = moves
	as.Install(p)
	as.Complete()
}

// Settle turns pending money final at once.
func (as *Accounts) Settle(moves *history.Moves) {
	p := as.prepare(moves, true)
	p.final = moves
	as.Install(p)
	as.Complete()
}
