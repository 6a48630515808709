package raftgroup_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// vault stands in for the register and the marks of package vault.
type vault struct {
	takeover.Register
	// shipped is the last entry that it has.
	shipped raftlog.Point
	silent  bool
	// takes is added to each amendment, and waits is how long its slowest call has taken.
	takes, waits time.Duration
	// hold, if set, may take an amendment off its way, and call land later or never. Its answer is lost.
	hold func(from *node, a takeover.Amendment, land func()) (taken bool)
}

func (v *vault) amend(a takeover.Amendment) error {
	if a.Reaching != nil && a.Reaching.Less(v.shipped) {
		return fmt.Errorf("%w: it has more", takeover.ErrRefused)
	}
	next := v.Register
	err := a.Change(&next)
	if err == nil {
		v.Register = next
	}
	return err
}

func (c *cluster) amendVault(n *node, process *loop.Process) func(uint64, takeover.Amendment, func(error)) {
	if c.vault == nil {
		return nil
	}
	return func(_ uint64, a takeover.Amendment, done func(error)) {
		c.sim.After(c.vault.takes+ms+c.upTo(10*ms), func() {
			err, v := errors.New("no answer"), c.vault
			if !v.silent && (v.hold == nil || !v.hold(n, a, func() { _ = v.amend(a) })) {
				err = v.amend(a)
			}
			if n.process == process {
				done(err)
			}
		})
	}
}

// committed is the last entry that the leader has committed.
func (c *cluster) committed() raftlog.Point {
	s := c.awaitLeader().group.Status()
	return raftlog.Point{Term: s.Term, Index: s.Commit}
}

func (c *cluster) buildingOf(n *node) (slots network.SlotSet) {
	for slot := range n.file.listed.All() {
		if int(max(slot, n.slot)) < len(c.buildings) && c.buildings[slot] == c.buildings[n.slot] {
			slots = slots.With(slot)
		}
	}
	return slots
}

func (c *cluster) buildingsAt(n *node) (all []network.SlotSet) {
	for _, other := range c.nodes {
		if slots := c.buildingOf(other) & n.file.listed; slots != 0 && !slices.Contains(all, slots) {
			all = append(all, slots)
		}
	}
	return all
}

// splitCluster has a vault, and a replica for each letter of its buildings.
func splitCluster(t testing.TB, seed uint64, buildings string) *cluster {
	c := newCluster(t, seed, len(buildings))
	c.buildings, c.vault = buildings, &vault{}
	return c
}

// halves is a running group of two and two, whose leader is b3.
type halves struct {
	*cluster
	a1, a2, b3, b4 *node
	a, b           []*node
	// shipped is what a vault that keeps up would have.
	shipped raftlog.Point
}

func inHalves(t *testing.T, test func(h *halves)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := splitCluster(t, seed, "aabb")
			c.start(c.nodes...)
			c.commit(30)
			h := &halves{cluster: c, a1: c.nodes[0], a2: c.nodes[1], b3: c.nodes[2], b4: c.nodes[3], a: c.nodes[:2:2], b: c.nodes[2:4:4]}
			h.lead(h.b3)
			test(h)
		})
	}
}

func (c *cluster) lead(n *node) {
	c.converge()
	c.awaitLeader().group.YieldTo(n.slot)
	c.await(5*time.Second, "another leader", func() bool { return c.leader() == n })
	c.converge()
}

// order gives one replica an order for some survivors.
func (c *cluster) order(n *node, o takeover.Order, survivors ...*node) *proposal {
	for _, s := range survivors {
		o.Survivors = o.Survivors.With(s.slot)
	}
	outcome := &proposal{}
	n.group.TakeOver(o, func(err error) { outcome.settled, outcome.err = true, err })
	return outcome
}

// takeOver does what the command does, and gives the first failure.
func (c *cluster) takeOver(o takeover.Order, survivors ...*node) (err error) {
	c.t.Helper()
	var outcomes []*proposal
	for _, n := range survivors {
		outcomes = append(outcomes, c.order(n, o, survivors...))
	}
	c.await(20*time.Second, "the takeover to end", func() bool {
		failed := slices.IndexFunc(outcomes, func(p *proposal) bool { return p.err != nil })
		if failed >= 0 {
			err = outcomes[failed].err
		}
		return failed >= 0 || !slices.ContainsFunc(outcomes, func(p *proposal) bool { return !p.settled })
	})
	return err
}

func (c *cluster) mustTakeOver(survivors ...*node) {
	c.t.Helper()
	c.must(c.takeOver(takeover.Order{}, survivors...))
	c.await(time.Second, "a leader among the survivors", func() bool { return slices.Contains(survivors, c.leader()) })
	c.commit(3) // every machine checks that it extends the one history
}

func (c *cluster) refuses(want error, o takeover.Order, survivors ...*node) {
	c.t.Helper()
	err := c.takeOver(o, survivors...)
	c.require(err != nil && (want == nil || errors.Is(err, want)), "the takeover gave %v, and not %v", err, want)
}

// servesNothing checks that some replicas acknowledge and read nothing, for longer than any rule waits.
func (c *cluster) servesNothing(nodes ...*node) {
	c.t.Helper()
	for range 40 {
		var asked []*proposal
		for _, n := range nodes {
			asked = append(asked, c.propose(n), c.read(n))
		}
		c.sim.Run(time.Second)
		c.require(!slices.ContainsFunc(asked, func(p *proposal) bool { return p.settled && p.err == nil }), "a replica serves")
	}
}

// mute loses the messages from one replica to another.
func (c *cluster) mute(from, to *node) {
	c.drop = func(sender, receiver *node, _ []byte) bool { return sender == from && receiver == to }
}

func (c *cluster) awaitPhase(n *node, phase takeover.Phase) {
	c.t.Helper()
	for end := c.sim.Now() + 5*time.Second; n.group.TakeoverPhase() != phase; c.sim.Run(20 * time.Microsecond) {
		c.require(c.sim.Now() < end, "slot %d never reached phase %d", n.slot, phase)
	}
}

func (c *cluster) awaitMembers(n int) {
	c.t.Helper()
	c.await(30*time.Second, "the members", func() bool {
		leader := c.leader()
		return leader != nil && leader.group.Status().Voters.Count() == n && leader.group.Status().Changing == 0
	})
	c.converge()
}

var (
	plain  = takeover.Order{}
	onWord = takeover.Order{OnWord: true}
	abort  = takeover.Order{Abort: true}
)
