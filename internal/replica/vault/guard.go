package vault

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// patience is how long a start or a vouch waits for a vault that doesn't answer. The leader makes the same check when it can.
const patience = 3 * time.Second

// guard keeps a replica from serving until its state is known to explain the vault, and for good if it doesn't.
type guard struct {
	*site
	// cleared says that this process has passed the check at its start, or has gone without it.
	cleared atomic.Bool
	// found is what the vault showed at the start.
	found atomic.Pointer[evidence]
	// verdict is the difference that this replica has found as the leader.
	verdict atomic.Pointer[string]
}

// limitWait lets the replica go on without an answer from the vault: at once if it follows a leader that has passed, since
// that is no cold start, and otherwise after a wait that begins when its ledger is open.
func (g *guard) limitWait(since time.Duration) {
	v, now := g.Replica.View(), g.Runtime.Now()
	if !v.Open {
		since = now
	}
	switch reports := g.Replica.Reports(); {
	case g.cleared.Load() || g.found.Load() != nil && v.Leading:
	case g.found.Load() == nil && v.Open && (now >= since+patience || v.Leader >= 0 && v.Leader < len(reports) && reports[v.Leader].Passed):
		g.clear()
	default:
		g.Timers.After(shipEvery/5, func() { g.limitWait(since) })
	}
}

func (g *guard) clear() {
	if !g.cleared.Swap(true) {
		g.found.Store(nil)
		g.OnChange()
	}
}

// look makes the check at the start, and reports whether the vault answered. It blocks.
func (g *guard) look(v *View) (answered bool) {
	if e := g.found.Load(); e == nil || e.lineage != v.Lineage {
		e, err := g.gather(v.Lineage, confirmed(v))
		if err != nil {
			if errors.Is(err, ErrMissing) || errors.Is(err, ErrForeign) { // it has nothing to say
				g.clear()
			}
			return false
		}
		g.found.Store(e)
	}
	g.passes()
	return true
}

func confirmed(v *View) uint64 {
	if !v.State.Ships(v.Lineage) {
		return 0
	}
	return v.State.Confirmed
}

func (g *guard) reason() string {
	if why := g.verdict.Load(); why != nil {
		return *why
	}
	return ""
}

// passes reports whether the check at the start is over. A replica that lagged passes once it has caught up.
func (g *guard) passes() bool {
	if e := g.found.Load(); e != nil && !g.cleared.Load() {
		if v := g.Replica.View(); v.Open && v.Lineage == e.lineage && e.difference(&v) == "" {
			g.clear()
		}
	}
	return g.cleared.Load()
}

// compare calls agreed on the job's loop if the committed log explains the evidence. Otherwise it halts the outpost.
// The barrier comes after the listing, so that a replica that lags or has been deposed is not taken for an old disk.
func (g *guard) compare(j *job, e *evidence, agreed func(View)) {
	g.Replica.Barrier(j.then(func() {
		v := g.Replica.View()
		if !v.Open || !v.Leading || v.Lineage != e.lineage {
			j.rest(shipEvery)
			return
		}
		why := e.difference(&v)
		if why == "" {
			g.clear()
			agreed(v)
			return
		}
		if g.verdict.Swap(&why) == nil {
			g.Log.Error("the disks are from the past, so the outpost halts", "because", why)
			g.verified.Store(nil)
			g.OnChange()
		}
		j.rest(0)
	}))
}

// Verdict says whether the replica has passed the check at its start, and what difference it has found since, if any.
// It must serve and send nothing unless it has passed and found none. Verdict doesn't block.
func (k *Keeper) Verdict() (passed bool, difference string) {
	return k.guard.passes(), k.guard.reason()
}

// Difference is the second half of Verdict. It doesn't look at the replica, so the replica's Raft group may call it.
func (k *Keeper) Difference() string { return k.guard.reason() }

// MayVouch refuses if the vault shows more than any disk in reach has. It gives up on a vault that doesn't answer.
func (k *Keeper) MayVouch(done func(error)) {
	var answered atomic.Bool
	answer := func(err error) {
		if !answered.Swap(true) {
			done(err)
		}
	}
	k.Timers.After(patience, func() { answer(nil) })
	k.shipper.loop.Post(func() { answer(k.guard.judgeVouch()) })
}

func (g *guard) judgeVouch() error {
	v := g.Replica.View()
	if !v.Open || v.Leading {
		return nil
	}
	e, _ := g.gather(v.Lineage, confirmed(&v))
	if e == nil {
		return nil
	}
	v = g.Replica.View()
	why := ""
	if v.State.Ships(v.Lineage) { // or else it may be a restore that has yet to be applied
		why = e.laterLineage(&v)
	}
	if head := e.head(); head > v.Longest {
		why = fmt.Sprintf("its vault has the log up to entry %d, and no replica in reach has more than %d", head, v.Longest)
	}
	if why == "" {
		return nil
	}
	return fmt.Errorf("this disk is from the past: %s; start the replica that has the rest, or run `meridian backup restore --from-vault`", why)
}
