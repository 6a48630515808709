package sim

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

// TestRandomFaults runs a random network under load and every kind of fault,
// then heals it. It must converge with no operator, and keep every promise.
func TestRandomFaults(t *testing.T) { runSeeds(t, nil) }

// TestRandomFaultsWithoutVaults is for an upgraded production network, which has no vault until its operator makes one.
func TestRandomFaultsWithoutVaults(t *testing.T) {
	longtest.Slow(t)
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		v.NoVaults = true
		RunStorm(t, v, nil)
	})
}

// TestRoughMachines adds stalled threads, late messages and damage under a running replica.
func TestRoughMachines(t *testing.T) {
	longtest.Slow(t)
	runSeeds(t, (*Storm).roughFaults)
}

// TestFailingDisks adds disks that have no room or can't be read, at every replica
// of an outpost too. Their data is sound, so none may be taken for damaged.
func TestFailingDisks(t *testing.T) {
	longtest.Slow(t)
	runSeeds(t, (*Storm).diskErrors)
}

// TestFailingVaults adds vaults that are full, slow, out of reach, unmounted, another's or damaged, and replicas that die as they write to one.
func TestFailingVaults(t *testing.T) {
	longtest.Slow(t)
	runSeeds(t, (*Storm).VaultFaults)
}

func runSeeds(t *testing.T, extra func(*Storm, *Machine) []Fault) {
	EachSeed(t, func(t *testing.T, v Variant) { RunStorm(t, v, extra) })
}

func TestSameSeedSameRun(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	hash, end := RunStorm(t, Variant{Seed: 2, Speed: network.DefaultSpeed}, nil)
	if again, endAgain := RunStorm(t, Variant{Seed: 2, Speed: network.DefaultSpeed}, nil); again != hash || endAgain != end {
		t.Fatalf("one run ended at %v with %v, and the next at %v with %v", end, hash, endAgain, again)
	}
}

func (s *Storm) roughFaults(m *Machine) []Fault {
	kind := pick(s.Sim, "raft", "raft-files", "raft-spare", "apply", "ingest", "final", "streams", "keys", "snapshots", "propose", "chores", "link", "link-build", "link-keep")
	if m.process != nil && m.votes() && !slices.Contains(m.loops, kind) {
		s.t.Fatalf("a replica has no %s loop to slow down", kind)
	}
	wait := pick(s.Sim, 5*ms, 50*ms, time.Second)
	faults := []Fault{
		{fmt.Sprint("its ", kind, " loop waits up to ", wait), func() { s.slowLoops[m.loopName(kind)] = wait }},
		{"messages are lost, late and repeated", func() { s.peerLoss, s.peerEcho = pick(s.Sim, 0, 0.02, 0.2), pick(s.Sim, 0, 0.02, 0.4) }},
	}
	if !s.mayHarm(m) || !m.votes() {
		return faults
	}
	path := pick(s.Sim, m.files(dataDir)...)
	return append(faults, Fault{"flip a bit of " + path + " as it runs", func() {
		s.noteHarm(m, true)
		m.flipBit(path, s.rand.Int64N(m.sizes(path)[path]))
	}})
}

func (s *Storm) diskErrors(m *Machine) []Fault {
	part := pick(s.Sim, "", "", "snapshot", "incoming", "offered", "identity", "log", "streams", "keys", "history")
	share := pick(s.Sim, 0.01, 0.1, 0.5, 1)
	noRoom := func(m *Machine) { m.onWrite = s.failing(part, share, syscall.ENOSPC) }
	unreadable := func(m *Machine) { m.onRead = s.failing(part, share, syscall.EIO) }
	restarting := func(hurt func(*Machine)) func() {
		return m.everywhere(func(m *Machine) { hurt(m); m.Kill(); m.Start() })
	}
	name := func(what string) string { return fmt.Sprintf("%s for %v of %q", what, share, part) }
	return append(s.repairs(m),
		Fault{name("no room"), func() { noRoom(m) }},
		Fault{name("no room in the outpost"), m.everywhere(noRoom)},
		Fault{name("the outpost restarts with no room"), restarting(noRoom)},
		Fault{name("read errors"), func() { unreadable(m) }},
		Fault{name("read errors in the outpost"), m.everywhere(unreadable)},
		Fault{name("the outpost restarts with read errors"), restarting(unreadable)},
	)
}
