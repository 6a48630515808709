package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// sickness is a fault that leaves a replica alive.
type sickness struct {
	name string
	// says is part of what the alarm says of it.
	says string
	do   func(*Machine)
}

func stuck(kind string) sickness {
	return sickness{"its " + kind + " loop is stuck", kind + " loop has been stuck", func(m *Machine) { m.hang(kind) }}
}

var sicknesses = []sickness{
	stuck("raft-log"), stuck("apply"), stuck("propose"), stuck("ingest"), stuck("final"), stuck("chores"), stuck("link"), stuck("link-build"),
	{"its disk is slow", "slow to write the log", func(m *Machine) { m.diskDelay = 60 * ms }},
	{"it applies slowly", "slow to apply", func(m *Machine) { m.w.slowLoops[m.loopName("apply")] = 200 * ms }},
	{"it sends 50 ms late", "round trips", func(m *Machine) { m.sendDelay = 50 * ms }},
	{"it sends 250 ms late", "round trips", func(m *Machine) { m.sendDelay = 250 * ms }},
	{"it is paused for 300 ms in each second", "paused", (*Machine).stutter},
	{"it hears no link", "doesn't hear", func(m *Machine) { m.missesUntil = m.w.Sim.Now() + time.Hour }},
	{"no link hears it", "isn't heard by", func(m *Machine) { m.unheard = true }},
}

// hang stops one of the replica's loops, as a read that never returns would.
func (m *Machine) hang(kind string) {
	if m.process != nil {
		m.process.Hold(m.loopName(kind))
	}
}

func (m *Machine) stutter() {
	if m.stutters {
		return
	}
	m.stutters = true
	process := m.process
	var again func()
	again = func() {
		if m.stutters && m.process == process {
			m.Pause(true)
			m.w.Sim.After(300*ms, func() { m.Pause(false) })
			m.w.Sim.After(time.Second, again)
		}
	}
	again()
}

// TestSickMachines adds replicas that are stuck, slow or out of touch.
func TestSickMachines(t *testing.T) {
	longtest.Slow(t)
	runSeeds(t, (*Storm).sickFaults)
}

func (s *Storm) sickFaults(m *Machine) (faults []Fault) {
	for _, sick := range append(slices.Clone(sicknesses), stuck("raft"), stuck("raft-files"), stuck("keys"), stuck("streams"), stuck("monitor")) {
		faults = append(faults, Fault{sick.name, func() {
			sick.do(m)
			s.Sim.Run(s.upTo(pick(s.Sim, ms, ms, ms, ms, 4*time.Second))) // now and then for long enough to be noticed
		}})
	}
	return faults
}

// payingAt keeps one payment at a time under way at home's leader. It gives the longest time without an answer since its last call.
func (w *World) payingAt(home entry.Outpost) (gap func() time.Duration, stop func()) {
	var longest time.Duration
	last, stopped := w.Sim.Now(), false
	var next func()
	next = func() {
		if stopped {
			return
		}
		w.Sim.After(20*ms, next)
		m := w.Leader(home)
		if m == nil {
			return
		}
		b := &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(home), w.RichAccount(Near), 1)}}
		c := w.newCall(b)
		w.send(m, c, func() {
			if c.lastErr == nil {
				longest, last = max(longest, w.Sim.Now()-last), w.Sim.Now()
			}
		})
		w.Sim.After(500*ms, func() {
			if c.Answers == nil {
				w.Submit(b)
			}
		})
	}
	next()
	return func() time.Duration { return max(longest, w.Sim.Now()-last) }, func() { stopped = true }
}

func (m *Machine) term() uint64 { return m.Replica.Group().Status().Term }

func (m *Machine) namesAsSick(sick *Machine, says string) bool {
	return slices.ContainsFunc(m.Own().Alarms, func(a status.Alarm) bool {
		return a.Kind == status.AlarmSlowReplica && strings.HasPrefix(a.Detail, sick.String()+" ") && strings.Contains(a.Detail, says)
	})
}

func TestOneSickMachineIsNamedAndDoesNotLead(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, sick := range sicknesses {
		t.Run(sick.name, func(t *testing.T) {
			w := CalmWorld(t)
			// Far's leader is sick, and at third the follower that would be next.
			leader, _, witness := w.Roles(Far)
			thirdLeader, follower, _ := w.Roles(Third)
			term, thirdTerm := leader.term(), thirdLeader.term()
			gap, stop := w.payingAt(Far)
			sick.do(leader)
			sick.do(follower)
			w.Await(7*time.Second, "the alarms", func() bool {
				return witness.namesAsSick(leader, sick.says) && thirdLeader.namesAsSick(follower, sick.says)
			})
			w.Await(time.Second, "another leader", func() bool { return w.Leader(Far) != nil && w.Leader(Far) != leader })
			thirdLeader.Replica.Group().HandOver(func() {})
			final := w.Leader(Near).Own().FinalPosition
			w.Sim.Run(2 * time.Second)
			w.Require(gap() < 1500*ms, "no payment was answered for %v", gap())
			w.Require(w.Leader(Near).Own().FinalPosition > final+20, "finality has stopped")
			w.Require(witness.term() == term+1, "the lead moved %d times", witness.term()-term)
			w.Require(w.Leader(Third) != follower && thirdLeader.term() == thirdTerm+1, "the sick follower was given the lead")
			stop()
			w.Heal()
			w.Await(5*time.Second, "the alarm to clear", func() bool { return !witness.Alarmed(status.AlarmSlowReplica) })
			w.Finish()
		})
	}
}

func TestLeadersThatNoLinkHearsHandOverThoughNoReportCrosses(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	_, stop := w.payingAt(Far)
	all := []entry.Outpost{Near, Far, Third}
	for _, home := range all {
		w.Leader(home).unheard = true
	}
	w.Await(8*time.Second, "other leaders", func() bool {
		return !slices.ContainsFunc(all, func(home entry.Outpost) bool { return w.Leader(home) == nil || w.Leader(home).unheard })
	})
	final := w.Leader(Far).Own().FinalPosition
	w.Sim.Run(2 * time.Second)
	w.Require(w.Leader(Far).Own().FinalPosition > final+20, "finality has stopped")
	stop()
	w.Heal()
	w.Finish()
}

// Senders then reach it directly, so it may go on leading, if finality keeps its pace.
func TestALeaderThatMissesTheReceiversCopiesHoldsNothingUp(t *testing.T) {
	longtest.Only(t)
	w := CalmWorld(t)
	leader, _, _ := w.Roles(Far)
	gap, stop := w.payingAt(Far)
	leader.missesCopies = true
	w.Sim.Run(8 * time.Second) // as long as a sick leader may take to be named and replaced
	for range 15 {
		here, there := w.Leader(Far).Own().FinalPosition, w.Leader(Near).Own().FinalPosition
		w.Sim.Run(2 * time.Second)
		w.Require(w.Leader(Far).Own().FinalPosition > here+20 && w.Leader(Near).Own().FinalPosition > there+20, "finality has stopped")
	}
	w.Require(gap() < 1500*ms, "no payment was answered for %v", gap())
	stop()
	leader.missesCopies = false
	w.Finish()
}

func TestAStuckFollowerCampaignsLastButCanWin(t *testing.T) {
	w := CalmWorld(t)
	leader, next, last := w.Roles(Far)
	next.hang("propose")
	w.Sim.Run(1500 * ms)
	leader.Kill()
	w.Await(200*ms, "the healthy follower to lead", func() bool { return w.Leader(Far) == last })

	// Now only the sick one has the longest log.
	leader.Start()
	w.Await(time.Second, "a follower", leader.votes)
	leader.Isolate(true)
	w.Sim.Run(100 * ms)
	last.Kill()
	leader.Isolate(false)
	w.Await(3*time.Second, "the sick one to hand on its log and the lead", func() bool { return w.Leader(Far) == leader })
	w.Finish()
}

func TestTheLeadStaysWhenNoMachineIsSick(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	everywhere := func(w *World, do func(*Machine)) { w.Outposts[Far][0].everywhere(do)() }
	for name, disturb := range map[string]func(w *World, leader, follower *Machine){
		"a blackout, whose last datagram only the leader misses": func(w *World, leader, _ *Machine) {
			leader.missesUntil = w.Sim.Now() + time.Hour
			w.Blackout(Far, true)
		},
		"a follower restarts in a blackout": func(w *World, _, follower *Machine) {
			w.Blackout(Far, true)
			w.Sim.After(3*time.Second, func() { follower.Kill(); follower.Start() })
		},
		"all are far apart": func(w *World, _, _ *Machine) { everywhere(w, func(m *Machine) { m.sendDelay = 50 * ms }) },
		"all are stuck":     func(w *World, _, _ *Machine) { everywhere(w, func(m *Machine) { m.hang("apply") }) },
		"the leader is overloaded": func(w *World, leader, _ *Machine) {
			leader.cpu.Wanted, leader.sendDelay, w.slowLoops[leader.loopName("apply")] = 100, 30*ms, 1400*ms
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			leader, follower, _ := w.Roles(Far)
			term := leader.term()
			disturb(w, leader, follower)
			w.Sim.Run(9 * time.Second)
			w.Require(w.Leader(Far) == leader && leader.term() == term, "the lead has moved")
		})
	}
}

func TestAReplicaWithNoMajorityRefusesReadsAtOnce(t *testing.T) {
	w := CalmWorld(t)
	_, alone, _ := w.Roles(Far)
	alone.Isolate(true)
	w.Sim.Run(2 * time.Second)
	began, changed := w.Sim.Now(), make(chan struct{})
	alone.Replica.Watches().Add(&watch.Watch{Wake: func() { close(changed) }}, watch.Account(0))
	w.Require(w.readOnce(alone) != nil && w.Sim.Now()-began < 20*ms, "a read was held for %v", w.Sim.Now()-began)
	w.Sim.Run(200 * ms)
	select {
	case <-changed:
	default:
		w.Require(false, "feeds are still held")
	}
	w.Finish()
}

func TestStatusNamesAWrongClock(t *testing.T) {
	w := CalmWorld(t)
	_, wrong, _ := w.Roles(Far)
	wrong.clockOffset = -time.Hour
	w.Sim.Run(time.Second)
	for _, m := range w.Outposts[Far] {
		for _, r := range m.Replica.Status().Replicas {
			slot := network.Slot(r.Number - 1)
			w.Require((r.WrongClock.AsDuration()+time.Hour).Abs() < time.Second == (slot == wrong.Slot), "%v finds the clock of slot %d off by %v", m, slot, r.WrongClock)
		}
	}
}

// badSector makes a file unreadable, wherever it is moved to. Another file that takes its place is sound.
func (m *Machine) badSector(path string) {
	name := strings.TrimPrefix(path, m.disk.PathDir(path))
	m.onRead = func(op errorfs.Op) error {
		if name == "" || !strings.HasSuffix(op.Path, name) || op.Kind != errorfs.OpFileRead && op.Kind != errorfs.OpFileReadAt {
			return nil
		}
		return readError(op.Path)
	}
	m.onWrite = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && op.Path == path {
			name = ""
		}
		return nil
	}
}

// storedWorld has snapshots, and gives one of far's files of each kind.
func storedWorld(t *testing.T) (*World, func(m *Machine, kind string) string) {
	w := CalmWorld(t)
	for range 12 {
		w.Wait(w.Submit(w.Bulk(Far, 600)))
	}
	w.Converge()
	return w, func(m *Machine, kind string) string {
		files := m.files(dataDir)
		i := slices.IndexFunc(files, func(path string) bool { return strings.Contains(path, kind) })
		w.Require(i >= 0, "no %s among %v", kind, files)
		return files[i]
	}
}

func TestABadSectorIsRebuilt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, kind := range []string{"identity", "/snapshot", ".log", ".keys", "/streams/"} {
		t.Run(strings.Trim(kind, "./"), func(t *testing.T) {
			w, find := storedWorld(t)
			m, _, _ := w.Roles(Far)
			id := m.raftID()
			m.Kill()
			m.badSector(find(m, kind))
			m.Start()
			w.Await(20*time.Second, "the rebuild", func() bool { return m.votes() && m.raftID() != id })
			w.Require(len(m.sizes("/unreadable")) == 1, "the file was not set aside")
			w.Finish()
		})
	}
}

func TestReadErrorsAtEveryReplicaDestroyNothing(t *testing.T) {
	longtest.Slow(t)
	w, find := storedWorld(t)
	w.Sim.Run(5 * time.Second) // for a snapshot to list the key files, since opening deletes any other
	ids, before := map[*Machine]uint64{}, map[*Machine]map[string]int64{}
	for _, m := range w.Outposts[Far] {
		ids[m], before[m] = m.raftID(), m.sizes(".keys")
		m.badSector(find(m, ".keys"))
	}
	w.Sim.Run(15 * time.Second)
	for _, m := range w.Outposts[Far] {
		w.Require(strings.Contains(m.Replica.Standing().Why, "can't be read") && maps.Equal(m.sizes(".keys"), before[m]), "%v has not waited with its files: %v became %v", m, before[m], m.sizes(".keys"))
	}
	w.Finish()
	for m, id := range ids {
		w.Require(m.raftID() == id, "%v was rebuilt", m)
	}
}
