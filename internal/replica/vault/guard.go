package vault

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/ledger/shipping"
)

// patience is how long a start or a vouch waits for a vault that doesn't answer. The leader makes the same check when it can.
const patience = 3 * time.Second

// Why a replica may not serve.
var (
	ErrUnchecked = errors.New("this replica has yet to find that its data is as new as its vault's")
	ErrOldDisks  = errors.New("this outpost's disks are from the past")
)

// OldDisksAdvice says what to do about ErrOldDisks.
const OldDisksAdvice = "stop its replicas, and put the newer disks back or run `meridian backup restore --from-vault`"

// guard keeps a replica from serving until its state is known to explain the vault, and for good if it doesn't.
type guard struct {
	*site
	// cleared says that this process has passed the check at its start, or has gone without it.
	cleared atomic.Bool
	// found is what the vault showed at the start.
	found atomic.Pointer[evidence]
	// verdict is the difference that this replica has found as the leader, and halt is the one in the replicated state.
	verdict, halt atomic.Pointer[string]
}

func newGuard(s *site) *guard {
	g := &guard{site: s}
	var begin func()
	begin = func() {
		if !s.Replica.View().Open {
			s.Timers.After(soon, begin)
			return
		}
		s.Timers.After(patience, func() {
			if g.found.Load() == nil {
				g.clear()
			}
		})
	}
	s.Timers.Post(begin)
	return g
}

func (g *guard) clear() {
	if !g.cleared.Swap(true) {
		g.found.Store(nil)
		g.OnChange()
	}
}

// look makes the check at the start. It blocks.
func (g *guard) look(v *View) {
	if e := g.found.Load(); e == nil || e.lineage != v.Lineage {
		e, err := g.gather(v.Lineage, confirmed(v))
		if err != nil {
			g.clear()
			return
		}
		g.found.Store(e)
	}
	_ = g.check()
}

func confirmed(v *View) uint64 {
	if !v.State.Ships(v.Lineage) {
		return 0
	}
	return v.State.Confirmed
}

func (g *guard) reason() string {
	for _, why := range []*string{g.halt.Load(), g.verdict.Load()} {
		if why != nil {
			return *why
		}
	}
	return ""
}

func (g *guard) check() error {
	if why := g.reason(); why != "" {
		return fmt.Errorf("%w: %s", ErrOldDisks, why)
	}
	if g.cleared.Load() {
		return nil
	}
	if e, v := g.found.Load(), g.Replica.View(); e != nil && v.Open && v.Lineage == e.lineage && e.difference(&v) == "" {
		g.clear()
	}
	if !g.cleared.Load() {
		return ErrUnchecked
	}
	return nil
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
			g.Log.Error(ErrOldDisks.Error(), "because", why)
			g.verified.Store(nil)
			g.OnChange()
		}
		j.rest(0)
	}))
}

// Check says why the replica must serve and send nothing, if it must. It doesn't block.
func (k *Keeper) Check() error { return k.guard.check() }

// Follow tells the Keeper of a change to the replicated state.
func (k *Keeper) Follow(s *shipping.State) {
	var halt *string
	if s.Halt != "" {
		halt = new(s.Halt)
	}
	if was := k.guard.halt.Swap(halt); (was == nil) != (halt == nil) {
		k.OnChange()
	}
}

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
	return fmt.Errorf("%w: %s; start the replica that has the rest, or run `meridian backup restore --from-vault`", ErrOldDisks, why)
}
