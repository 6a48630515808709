package vault

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// guard keeps a replica from serving until it has passed the check for old disks, and for good if it fails.
//
// A replica passes once the vault has answered and shows nothing that the committed log lacks, once a peer that has
// passed clears it, or once an operator has given the vault up. A vault that is silent, missing or emptied has not
// answered, however long that lasts. Only a state that knows of no vault does without the answer.
type guard struct {
	*site
	// verdict is the difference that this replica has found as the leader.
	verdict atomic.Pointer[string]
	// tickets is the last ticket that was drawn.
	tickets atomic.Uint64
	// waits says that only the check has kept the replica from serving, and for some time.
	waits atomic.Bool
	// excusing says that excuse waits for its barrier.
	excusing atomic.Bool
}

// Clearance is the word of a replica that has passed, to the peers that it has heard to be waiting.
type Clearance struct {
	// A peer must have applied the same log as far.
	Lineage, Applied uint64
	Tickets          []uint64
}

// Doubt has the replica pass the check afresh, since its outpost has had a cold start. It doesn't block.
func (k *Keeper) Doubt() {
	ticket := k.guard.tickets.Add(1)
	k.ticket.Store(ticket)
	k.Timers.Post(func() { k.guard.watch(ticket, k.Runtime.Now()) })
	k.OnChange()
}

func (s *site) passed() bool { return s.ticket.Load() == 0 }

// pass ends the check with a ticket, unless a later check has begun.
func (g *guard) pass(ticket uint64) {
	if ticket != 0 && g.ticket.CompareAndSwap(ticket, 0) {
		g.OnChange()
	}
}

// watch looks for the ways to pass that need no answer from the vault. The replica has known of a leader since a time.
func (g *guard) watch(ticket uint64, since time.Duration) {
	if g.ticket.Load() != ticket {
		return
	}
	v, now := g.Replica.View(), g.Runtime.Now()
	if !v.Open || v.Leader < 0 {
		since = now
	}
	g.waits.Store(now >= since+lasting)
	clears := func(r Report) bool {
		c := r.Clears
		return c != nil && c.Lineage == v.Lineage && c.Applied <= v.Applied && slices.Contains(c.Tickets, ticket)
	}
	switch _, failing := g.troubles.Load(shipperName); {
	case !v.Open || v.Leader < 0:
	case g.Replica.Reports().Where(clears) != 0:
		g.pass(ticket)
	case !v.reliesOnVault() && (failing || g.hung() != nil):
		g.excuse(ticket)
	}
	g.Timers.After(shipEvery/5, func() { g.watch(ticket, since) })
}

// excuse lets the replica pass if it relies on no vault, as at a first start or after a restore that did without one.
// The barrier tells that from a state that merely lags.
func (g *guard) excuse(ticket uint64) {
	if g.excusing.Swap(true) {
		return
	}
	g.Replica.Barrier(func(err error) {
		g.Timers.Post(func() {
			g.excusing.Store(false)
			if v := g.Replica.View(); err == nil && v.Open && !v.reliesOnVault() {
				g.pass(ticket)
			}
		})
	})
}

// clearance is nil unless this replica has passed, and some peer has not.
func (g *guard) clearance() *Clearance {
	var tickets []uint64
	for _, r := range g.Replica.Reports().All() {
		if r.Ticket != 0 {
			tickets = append(tickets, r.Ticket)
		}
	}
	if tickets == nil || !g.passed() || g.reason() != "" {
		return nil
	}
	v := g.Replica.View()
	return &Clearance{v.Lineage, v.Applied, tickets}
}

// look makes the check at a follower. The leader makes it as it begins to ship.
func (g *guard) look(j *job, v *View) {
	e, err := g.gather(v.Lineage, confirmed(v))
	if err != nil {
		j.fail(err)
		return
	}
	g.compare(j, e, func(View) { j.rest(0) })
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

// compare calls agreed on the job's loop if the committed log explains the evidence. Otherwise a leader halts the outpost.
// The barrier comes after the listing, so that a replica that lags or has been deposed is not taken for an old disk.
func (g *guard) compare(j *job, e *evidence, agreed func(View)) {
	g.Replica.Barrier(j.then(func() {
		v := g.Replica.View()
		if !v.Open || v.Lineage != e.lineage {
			j.rest(shipEvery)
			return
		}
		switch why, emptied := e.difference(&v), e.emptied(&v); {
		case why == "" && emptied != nil && !g.passed():
			j.fail(emptied)
		case why == "":
			g.pass(e.ticket)
			agreed(v)
		case !v.Leading:
			j.rest(retryEvery)
		default:
			g.halt(why)
			j.rest(0)
		}
	}))
}

func (g *guard) halt(why string) {
	if g.verdict.Swap(&why) == nil {
		g.Log.Error("the disks are from the past, so the outpost halts", "because", why)
		g.verified.Store(nil)
		g.OnChange()
	}
}

// compareAsLeader is compare for a job that only the leader may go on with.
func (g *guard) compareAsLeader(j *job, e *evidence, agreed func(View)) {
	g.compare(j, e, func(v View) {
		if v.Leading && g.passed() {
			agreed(v)
		} else {
			j.rest(shipEvery)
		}
	})
}

// hung describes a call to the store that has had no answer for long, if there is one.
func (s *site) hung() error {
	if waited, _ := s.calls.longestWaits(); waited > hungAfter {
		return fmt.Errorf("a call to %s has had no answer for %v", s.Store, waited.Round(time.Second))
	}
	return nil
}

// Verdict says whether the replica has passed the check for old disks, and what difference it has found, if any.
// It must serve and send nothing unless it has passed and found none. Verdict neither blocks nor looks at the replica.
func (k *Keeper) Verdict() (passed bool, difference string) { return k.passed(), k.guard.reason() }
