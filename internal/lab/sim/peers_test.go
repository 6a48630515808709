package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// wiring is what is wrong between a machine and its outpost's other replicas.
type wiring struct {
	// rate, if set, is the bytes a second of each of its connections for entries or snapshots, both ways.
	rate int
	// apart is a peer that it can't reach, and that can't reach it.
	apart *machine
	// from has the connections to it, by slot and lane.
	from [9][raftgroup.Lanes]connection
}

// connection says until when it is busy, and until when with a message of several packets.
type connection struct{ busy, long time.Duration }

// queue gives how long a message takes to get through a narrow connection, behind those before it.
func (m *machine) queue(peer *machine, lane raftgroup.Lane, size int) time.Duration {
	const packet = 1400
	rate, now := max(m.wiring.rate, peer.wiring.rate), m.w.sim.Now()
	if rate == 0 || lane == raftgroup.LaneControl {
		return 0
	}
	c := &peer.wiring.from[m.slot][lane]
	if c.busy = max(c.busy, now) + time.Duration(size)*time.Second/time.Duration(rate); size > packet {
		c.long = c.busy
	}
	return c.busy - now
}

// Arriving implements raftgroup.ArrivalCounter.
func (p port) Arriving(from int, lane raftgroup.Lane) uint64 {
	return uint64(min(p.from.w.sim.Now(), p.from.wiring.from[from][lane].long))
}

// measuredPort tells what a real transport learns from the kernel.
type measuredPort struct{ port }

func (measuredPort) Packets(int) health.Packets { return health.Packets{} }

func (p measuredPort) Backlog(to int) health.Backlog {
	m := p.from
	return health.Backlog{Wait: max(m.w.outposts[m.home][to].wiring.from[m.slot][raftgroup.LaneLog].busy-m.w.sim.Now(), 0)}
}

func (p port) transport() raftgroup.Transport {
	if p.from.w.measured {
		return measuredPort{p}
	}
	return p
}

// peerFaults each leave a majority of m's outpost well.
func (s *storm) peerFaults(m *machine) []fault {
	longest, rate, delay := pick(s.sim, 600, 1400, 9000), pick(s.sim, 10<<10, 100<<10, 1<<20), pick(s.sim, 20*ms, 150*ms, 700*ms)
	followers := slices.DeleteFunc(slices.Clone(s.outposts[m.home]), func(o *machine) bool { return o == s.leader(m.home) })
	first := s.rand.IntN(len(followers))
	a, b := followers[first], followers[(first+1)%len(followers)]
	return []fault{
		{fmt.Sprint("its messages of over ", longest, " bytes are lost"), func() { m.longest = longest }},
		{fmt.Sprint("its connections carry ", rate, " bytes a second"), func() { m.wiring.rate = rate }},
		{fmt.Sprint("it sends ", delay, " late"), func() { m.sendDelay = delay }},
		{fmt.Sprint(a, " and ", b, " are cut from each other"), func() { a.wiring.apart = b }},
	}
}

// rebootUnreadable cuts the power of m or of its whole outpost. One of m's files then has a bad sector.
func (s *storm) rebootUnreadable(m *machine) fault {
	rebooted := pick(s.sim, []*machine{m}, s.outposts[m.home])
	return fault{fmt.Sprint("a bad sector, and power loss at ", rebooted), func() {
		s.noteHarm(m, true)
		for _, each := range rebooted {
			each.cutPower()
		}
		if files := m.files(dataDir); len(files) > 0 {
			m.badSector(pick(s.sim, pick(s.sim, files...), dataDir+"/snapshot"))
		}
		for _, each := range rebooted {
			each.start()
		}
	}}
}

// eachPeerSeed runs a tenth as many seeds as the other storms, and none of theirs.
func eachPeerSeed(t *testing.T, run func(*testing.T, variant)) {
	const own = 1 << 32
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/10, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, variant{own + seed, network.DefaultSpeed})
		})
	}
}

// TestFaultsBetweenReplicas adds to the storm messages that are lost by size, narrow and slow connections, cuts between
// followers, and files that can't be read after a reboot.
func TestFaultsBetweenReplicas(t *testing.T) {
	eachPeerSeed(t, func(t *testing.T, v variant) {
		var w *world
		runStorm(t, v, func(s *storm, m *machine) []fault {
			w, s.measured = s.world, true
			if !s.mayHarm(m) {
				return s.peerFaults(m)
			}
			return append(s.peerFaults(m), s.rebootUnreadable(m))
		})
		w.requireEveryReplicaReady()
	})
}

// TestAWellMajorityServes leaves each of the faults in place, under load, until the outpost has taken payments in spite of it.
func TestAWellMajorityServes(t *testing.T) {
	eachPeerSeed(t, func(t *testing.T, v variant) {
		sim := loop.NewSim(v.seed)
		w := newWorld(t, sim, smallNetwork(3, pick(sim, 3, 3, 5), func() time.Duration { return lightTime }))
		s := &storm{world: w}
		w.measured = true
		w.heal()
		w.watch()
		for i := range 4 {
			w.requireEveryReplicaReady()
			leader, follower, _ := w.roles(far)
			m := pick(sim, leader, leader, follower)
			stop := w.load(100)
			w.sim.Run(w.upTo(300 * ms))
			s.strike(m, s.peerFaults(m)[i:i+1])
			w.sim.Run(w.upTo(2 * time.Second))
			for range 3 {
				c := w.submit(w.bulk(far, 500))
				w.await(15*time.Second, "a batch to be answered", func() bool { return c.answers != nil })
			}
			stop()
			w.heal()
		}
		w.finish()
		w.requireEveryReplicaReady()
	})
}

// No follower gets the whole log in the second that a hand-over has, and more is appended whenever one is given up.
func TestALeaderThatCannotSendItsLogInTimeIsReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, loop.NewSim(1), smallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.measured = true
	w.heal()
	w.payEverywhere()
	narrow, _, _ := w.roles(far)
	narrow.wiring.rate = 10 << 10
	stop := w.load(100)
	for range 4 {
		w.submit(w.bulk(far, 500))
	}
	w.await(8*time.Second, "another leader", func() bool { return w.leader(far) != nil && w.leader(far) != narrow })
	w.settle(far)
	stop()
	w.finish()
}

// requireEveryReplicaReady waits for a moment at which all replicas vote, follow one leader, and have applied all that it had committed.
func (w *world) requireEveryReplicaReady() {
	w.t.Helper()
	for _, all := range w.outposts {
		leader, _, _ := w.roles(all[0].home)
		commit := leader.replica.Group().Status().Commit
		w.await(30*time.Second, "every replica to vote and catch up", func() bool {
			leader := w.leader(all[0].home)
			return leader != nil && !slices.ContainsFunc(all, func(m *machine) bool {
				if !m.votes() {
					return true
				}
				s := m.replica.Group().Status()
				return s.Leader != leader.slot || !s.HasMajority || s.Applied < commit
			})
		})
	}
}

// A starved outpost answers later than its callers wait, so they send their batches again. It keeps every copy, and
// journal/bugs/n6-starved-outpost-collapses.md shows what that does on real processes.
func TestKnownIssueRetriesOfOneBatchFillAStarvedLeadersQueue(t *testing.T) {
	w := calmWorld(t)
	leader, _, _ := w.roles(far)
	for _, m := range w.outposts[far] {
		m.hang("apply")
	}
	batch := w.bulk(far, 4000)
	for range 60 {
		leader.replica.SubmitAsync(batch, func(ledger.Receipt, error) {})
	}
	knowntest.ExpectFailure(t, !leader.replica.Overloaded(), "copies of one batch leave no room for any other payment")
}
