package raftgroup_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestRandomFaults")
	seeds     = flag.Uint64("seeds", 40, "how many seeds TestRandomFaults runs")
)

// TestRandomFaults checks, under every fault at once, that all replicas apply
// one history that holds each acknowledged value, that no refused value is
// applied and no read is stale, and that the group recovers. An operator helps only where
// rebooted replicas wait for one that can't be read.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStorm(t, seed)
		})
	}
}

// Reads overlap, and followers commit with each other's disks.
func TestRandomFaultsBetweenBuildings(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 3+int(seed%4))
			c.distance = []time.Duration{ms, 5 * ms, 20 * ms}[seed%3]
			storm(c)
		})
	}
}

// TestRandomFaultsAmongAnEvenNumber is the same for groups that are split between buildings.
func TestRandomFaultsAmongAnEvenNumber(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			storm(splitCluster(t, seed, []string{"aabb", "ab", "aabb", "aabbcc"}[seed%4]))
		})
	}
}

// The three that are left of four all have to agree, and two of them campaign within a trip of each other.
func TestDistantCandidatesDoNotSplitTheVoteForEver(t *testing.T) {
	c := newCluster(t, 771017, 4)
	c.distance = 20 * ms
	storm(c)
}

// Two rebooted replicas each leap, and one has missed the other's promotion.
func TestReplicasThatHaveEachLeaptElectALeader(t *testing.T) { runStorm(t, 1213) }

// These seeds once failed, among fewer kinds of fault.
func TestPastFailures(t *testing.T) {
	later := []string{"lose long messages", "narrow connections", "cut from one peer", "move to another machine", "a bad sector, and power loss everywhere"}
	for _, seed := range []uint64{231, 640, 1347, 1355, 12748, 14467} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runStorm(t, seed, later...) })
	}
}

func TestSameSeedSameRun(t *testing.T) {
	a, b := runStorm(t, 7), runStorm(t, 7)
	if !slices.Equal(a.history, b.history) || a.sim.Now() != b.sim.Now() || a.rand.Uint64() != b.rand.Uint64() {
		t.Fatal("two runs of one seed differ")
	}
}

// faultRun is the state of the faults in one run.
type faultRun struct {
	*cluster
	calm bool
	// without names the faults that are left out.
	without []string
	copies  map[network.Slot]*vfs.MemFS
	// left has the machine that each replica has last moved from.
	left map[network.Slot]place
	// lost has the replicas whose disk has been harmed, with the length of the
	// history at the time. A group survives only a minority of those at once.
	lost map[*node]int
	// latent has those among them that haven't yet been made to read their disk.
	latent map[*node]bool
	// spare is how many of the nodes may not count, since they are being added or removed.
	spare int
}

func newFaultRun(c *cluster, without ...string) *faultRun {
	s := &faultRun{cluster: c, without: without, copies: map[network.Slot]*vfs.MemFS{}, left: map[network.Slot]place{}, lost: map[*node]int{}, latent: map[*node]bool{}}
	c.snapshotEvery = []int{5, 20, 100, 0}[c.rand.IntN(4)]
	c.options.CatchUpBytes = 1 << (10 + 2*c.rand.IntN(4))
	c.loss = []float64{0, 0, 0.02, 0.2}[c.rand.IntN(4)]
	c.diskDelay = []time.Duration{0, 0, 5 * ms, 40 * ms}[c.rand.IntN(4)]
	return s
}

func runStorm(t *testing.T, seed uint64, without ...string) *cluster {
	return storm(newCluster(t, seed, []int{3, 3, 3, 5, 5, 3, 3, 1}[seed%8]), without...)
}

func storm(c *cluster, without ...string) *cluster {
	s := newFaultRun(c, without...)
	c.start(c.nodes...)
	s.load()
	for range 40 {
		c.sim.Run(c.upTo([]time.Duration{10 * ms, 200 * ms, 1500 * ms}[c.rand.IntN(3)]))
		s.forgive()
		n := c.nodes[c.rand.IntN(len(c.nodes))]
		if leader := c.leader(); leader != nil && c.rand.IntN(3) == 0 {
			n = leader
		}
		s.strike(n)
	}
	s.calm, c.loss = true, 0
	s.heal()
	if slices.ContainsFunc(c.nodes, func(n *node) bool { return n.badSector != "" }) {
		c.sim.Run(2 * time.Second)
		s.mend()
	}
	c.converge()
	c.sim.Run(2 * time.Second)
	c.converge()
	for _, n := range c.nodes {
		c.must(c.outcome(c.read(n)))
	}
	for _, p := range c.proposals {
		c.require(p.settled || !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.process == p.on }), "value %d was never settled", p.value)
	}
	return c
}

// load sends proposals and reads to anyone who will take them, deposed leaders above all.
func (s *faultRun) load() {
	if s.calm {
		return
	}
	for _, n := range s.nodes {
		if n.process == nil || !n.machine.leading && s.rand.IntN(8) > 0 {
			continue
		}
		for range s.rand.IntN(3) {
			s.propose(n)
		}
		s.read(n)
	}
	s.sim.After(s.upTo(40*ms), s.load)
}

// forgive clears the replicas that are voters again, and have applied something new.
func (s *faultRun) forgive() {
	for n, then := range s.lost {
		if n.process == nil || s.latent[n] || len(n.machine.values) <= then+20 {
			continue
		}
		if role := n.group.Status().Role; role == raftgroup.RoleLeader || role == raftgroup.RoleFollower {
			delete(s.lost, n)
		}
	}
}

func (s *faultRun) heal() {
	s.intercept = nil
	for _, n := range s.nodes {
		n.isolate(false)
		n.onWrite, n.diskDelay, n.losesLong, n.rate = nil, 0, false, 0
		if n.process != nil {
			n.pause(false)
		}
		s.revive(n)
	}
}

// mend is heal, and empties an unreadable disk if too many of the others are waiting for a majority to be current without it.
func (s *faultRun) mend() {
	s.heal()
	out := func(n *node) bool {
		return n.process == nil || n.is(raftgroup.RoleWaiting)() || n.is(raftgroup.RoleRejoining)()
	}
	if len(slices.DeleteFunc(slices.Clone(s.nodes), out)) > len(s.nodes)/2 {
		return
	}
	if !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.badSector == "" && n.process != nil && n.is(raftgroup.RoleWaiting)() }) {
		return
	}
	for _, n := range s.nodes {
		if n.badSector != "" {
			s.kill(n)
			n.wipe()
			n.badSector = ""
			s.revive(n)
		}
	}
}

func (s *faultRun) revive(n *node) {
	if n.process != nil {
		return
	}
	if err := s.tryStart(n); err != nil {
		s.require(errors.Is(err, errorfs.ErrInjected), "slot %d doesn't start: %v", n.slot, err)
		return
	}
	delete(s.latent, n)
}

func (s *faultRun) logFault(n *node, what string) {
	if *trace {
		fmt.Printf("at=%v FAULT slot %d: %s\n", s.sim.Now(), n.slot, what)
	}
}

type fault struct {
	name string
	do   func()
}

func (s *faultRun) strike(n *node) {
	faults := []fault{
		{"heal and mend", s.mend},
		{"heal", s.heal},
		{"heal", s.heal},
		{"restart", func() { s.kill(n); s.revive(n) }},
		{"kill", func() { s.kill(n) }},
		{"power loss", func() { s.tearPower(n) }},
		{"power loss everywhere", func() { s.cutPower(s.nodes...); s.heal() }},
		{"isolate", func() { n.isolate(true) }},
		{"isolate one way", func() { n.deaf = s.rand.IntN(2) == 0; n.mute = !n.deaf }},
		{"lose long messages", func() { n.losesLong = true }},
		{"narrow connections", func() { n.rate = 5000 << s.rand.IntN(4) }},
		{"cut from one peer", func() {
			peer := s.nodes[s.rand.IntN(len(s.nodes))]
			s.intercept = func(from, to *node, _ func()) bool { return from == n && to == peer || from == peer && to == n }
		}},
		{"slow disk", func() { n.diskDelay = s.upTo(time.Second) }},
		{"copy the disk", func() { s.copies[n.slot] = s.copyDisk(n) }},
		{"move to another machine", func() { s.left[n.slot] = s.move(n); s.revive(n) }},
		{"fail a write", func() { s.atWrite(n, func() {}) }},
		{"kill in a write", func() { s.atWrite(n, func() { s.kill(n) }) }},
		{"power loss in a write", func() { s.atWrite(n, func() { s.tearPower(n) }) }},
	}
	if n.process != nil {
		faults = append(faults,
			fault{"pause", func() { n.pause(true) }},
			fault{"hand over", func() { n.group.HandOver(func() {}) }},
			fault{"false hint", func() { n.group.PeerDown(network.Slot(s.rand.IntN(len(s.nodes)))) }})
	}
	if _, again := s.lost[n]; again || len(s.lost) < (len(s.nodes)-1-s.spare)/2 {
		faults = append(faults, s.diskFaults(n)...)
	}
	faults = slices.DeleteFunc(faults, func(f fault) bool { return slices.Contains(s.without, f.name) })
	f := faults[s.rand.IntN(len(faults))]
	s.logFault(n, f.name)
	f.do()
}

// atWrite fails one of the node's next few operations on its disk.
func (s *faultRun) atWrite(n *node, also func()) {
	left := s.rand.IntN(60)
	n.onWrite = func(op errorfs.Op) error {
		if left--; left >= 0 {
			return nil
		}
		s.logFault(n, "failing on "+op.Path)
		n.onWrite = nil
		also()
		return errorfs.ErrInjected
	}
}

func (s *faultRun) diskFaults(n *node) []fault {
	harm := func(do func()) func() {
		return func() {
			s.lost[n] = len(s.history)
			s.kill(n)
			do()
			if s.rand.IntN(2) == 0 {
				n.reboot()
			}
			s.revive(n)
		}
	}
	anyFile := func(do func(vfs.FS, string)) func() {
		return func() {
			if paths := s.files(n.disk, dataDir); len(paths) > 0 {
				path := paths[s.rand.IntN(len(paths))]
				s.logFault(n, path)
				do(n.disk, path)
			}
		}
	}
	faults := []fault{
		{"wipe", harm(n.wipe)},
		{"flip a bit", harm(anyFile(s.flipBit))},
		{"truncate a file", harm(anyFile(s.truncate))},
		{"remove a file", harm(anyFile(func(fs vfs.FS, path string) { s.must(fs.Remove(path)) }))},
		{"a bad sector, and power loss everywhere", func() {
			s.lost[n] = len(s.history)
			s.cutPower(s.nodes...)
			n.badSector = dataDir + "/snapshot"
			s.heal()
		}},
		{"flip a bit while running", func() {
			s.lost[n], s.latent[n] = len(s.history), true
			anyFile(s.flipBit)()
		}},
	}
	if old := s.copies[n.slot]; old != nil {
		restore := fault{"restore an old copy", harm(func() { n.disk = old; s.copies[n.slot] = s.copyDisk(n) })}
		faults = append(faults, restore, restore, restore)
	}
	if first, moved := s.left[n.slot]; moved {
		back := fault{"move back", harm(func() { s.moveBack(n, first); delete(s.left, n.slot) })}
		faults = append(faults, back, back, back)
	}
	return faults
}
