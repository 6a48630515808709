package sim

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// sickness is a fault that leaves a replica alive.
type sickness struct {
	name string
	// says is part of what the alarm says of it.
	says string
	do   func(*machine)
}

func stuck(kind string) sickness {
	return sickness{"its " + kind + " loop is stuck", kind + " loop has been stuck", func(m *machine) { m.hang(kind) }}
}

var sicknesses = []sickness{
	stuck("raft-log"), stuck("apply"), stuck("propose"), stuck("ingest"), stuck("final"), stuck("chores"), stuck("link"), stuck("link-build"),
	{"its disk is slow", "slow to write the log", func(m *machine) { m.diskDelay = 60 * ms }},
	{"it applies slowly", "slow to apply", func(m *machine) { m.w.slowLoops[m.loopName("apply")] = 200 * ms }},
	{"it sends 50 ms late", "round trips", func(m *machine) { m.sendDelay = 50 * ms }},
	{"it sends 250 ms late", "round trips", func(m *machine) { m.sendDelay = 250 * ms }},
	{"it is paused for 300 ms in each second", "paused", (*machine).stutter},
	{"it hears no link", "doesn't hear", func(m *machine) { m.missesUntil = m.w.sim.Now() + time.Hour }},
	{"no link hears it", "isn't heard by", func(m *machine) { m.unheard = true }},
}

// hang stops one of the replica's loops, as a read that never returns would.
func (m *machine) hang(kind string) {
	if m.process != nil {
		m.process.Hold(m.loopName(kind))
	}
}

func (m *machine) stutter() {
	if m.stutters {
		return
	}
	m.stutters = true
	process := m.process
	var again func()
	again = func() {
		if m.stutters && m.process == process {
			m.pause(true)
			m.w.sim.After(300*ms, func() { m.pause(false) })
			m.w.sim.After(time.Second, again)
		}
	}
	again()
}

// cure undoes the sicknesses that revive and heal don't.
func (m *machine) cure() {
	m.sendDelay, m.stutters, m.missesUntil, m.unheard = 0, false, 0, false
	m.longest, m.wiring.rate, m.wiring.apart = 0, 0, nil
	if m.process != nil {
		m.process.Release()
	}
}

// TestSickMachines adds replicas that are stuck, slow or out of touch.
func TestSickMachines(t *testing.T) { runSeeds(t, (*storm).sickFaults) }

func (s *storm) sickFaults(m *machine) (faults []fault) {
	for _, sick := range append(slices.Clone(sicknesses), stuck("raft"), stuck("raft-files"), stuck("keys"), stuck("streams"), stuck("monitor")) {
		faults = append(faults, fault{sick.name, func() {
			sick.do(m)
			s.sim.Run(s.upTo(pick(s.sim, ms, ms, ms, ms, 4*time.Second))) // now and then for long enough to be noticed
		}})
	}
	return faults
}

// payingAt keeps one payment at a time under way at home's leader. It gives the longest time without an answer since its last call.
func (w *world) payingAt(home entry.Outpost) (gap func() time.Duration, stop func()) {
	var longest time.Duration
	last, stopped := w.sim.Now(), false
	var next func()
	next = func() {
		if stopped {
			return
		}
		w.sim.After(20*ms, next)
		m := w.leader(home)
		if m == nil {
			return
		}
		b := &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(home), w.richAccount(near), 1)}}
		c := w.newCall(b)
		w.send(m, c, func() {
			if c.lastErr == nil {
				longest, last = max(longest, w.sim.Now()-last), w.sim.Now()
			}
		})
		w.sim.After(500*ms, func() {
			if c.answers == nil {
				w.submit(b)
			}
		})
	}
	next()
	return func() time.Duration { return max(longest, w.sim.Now()-last) }, func() { stopped = true }
}

func (m *machine) term() uint64 { return m.replica.Group().Status().Term }

func (m *machine) namesAsSick(sick *machine, says string) bool {
	return slices.ContainsFunc(m.own().Alarms, func(a replica.Alarm) bool {
		return a.Kind == replica.AlarmSlowReplica && strings.HasPrefix(a.Detail, sick.String()+" ") && strings.Contains(a.Detail, says)
	})
}

func TestOneSickMachineIsNamedAndDoesNotLead(t *testing.T) {
	t.Parallel()
	for _, sick := range sicknesses {
		t.Run(sick.name, func(t *testing.T) {
			w := calmWorld(t)
			// Far's leader is sick, and at third the follower that would be next.
			leader, _, witness := w.roles(far)
			thirdLeader, follower, _ := w.roles(third)
			term, thirdTerm := leader.term(), thirdLeader.term()
			gap, stop := w.payingAt(far)
			sick.do(leader)
			sick.do(follower)
			w.await(7*time.Second, "the alarms", func() bool {
				return witness.namesAsSick(leader, sick.says) && thirdLeader.namesAsSick(follower, sick.says)
			})
			w.await(time.Second, "another leader", func() bool { return w.leader(far) != nil && w.leader(far) != leader })
			thirdLeader.replica.Group().HandOver(func() {})
			final := w.leader(near).own().FinalPosition
			w.sim.Run(2 * time.Second)
			w.require(gap() < 1500*ms, "no payment was answered for %v", gap())
			w.require(w.leader(near).own().FinalPosition > final+20, "finality has stopped")
			w.require(witness.term() == term+1, "the lead moved %d times", witness.term()-term)
			w.require(w.leader(third) != follower && thirdLeader.term() == thirdTerm+1, "the sick follower was given the lead")
			stop()
			w.heal()
			w.await(5*time.Second, "the alarm to clear", func() bool { return !witness.alarmed(replica.AlarmSlowReplica) })
			w.finish()
		})
	}
}

func TestLeadersThatNoLinkHearsHandOverThoughNoReportCrosses(t *testing.T) {
	w := calmWorld(t)
	_, stop := w.payingAt(far)
	all := []entry.Outpost{near, far, third}
	for _, home := range all {
		w.leader(home).unheard = true
	}
	w.await(8*time.Second, "other leaders", func() bool {
		return !slices.ContainsFunc(all, func(home entry.Outpost) bool { return w.leader(home) == nil || w.leader(home).unheard })
	})
	final := w.leader(far).own().FinalPosition
	w.sim.Run(2 * time.Second)
	w.require(w.leader(far).own().FinalPosition > final+20, "finality has stopped")
	stop()
	w.heal()
	w.finish()
}

// Senders then reach it directly, so it may go on leading, if finality keeps its pace.
func TestALeaderThatMissesTheReceiversCopiesHoldsNothingUp(t *testing.T) {
	w := calmWorld(t)
	leader, _, _ := w.roles(far)
	gap, stop := w.payingAt(far)
	leader.missesCopies = true
	w.sim.Run(8 * time.Second) // as long as a sick leader may take to be named and replaced
	for range 15 {
		here, there := w.leader(far).own().FinalPosition, w.leader(near).own().FinalPosition
		w.sim.Run(2 * time.Second)
		w.require(w.leader(far).own().FinalPosition > here+20 && w.leader(near).own().FinalPosition > there+20, "finality has stopped")
	}
	w.require(gap() < 1500*ms, "no payment was answered for %v", gap())
	stop()
	leader.missesCopies = false
	w.finish()
}

func TestAStuckFollowerCampaignsLastButCanWin(t *testing.T) {
	w := calmWorld(t)
	leader, next, last := w.roles(far)
	next.hang("propose")
	w.sim.Run(1500 * ms)
	leader.kill()
	w.await(200*ms, "the healthy follower to lead", func() bool { return w.leader(far) == last })

	// Now only the sick one has the longest log.
	leader.start()
	w.await(time.Second, "a follower", leader.votes)
	leader.isolate(true)
	w.sim.Run(100 * ms)
	last.kill()
	leader.isolate(false)
	w.await(3*time.Second, "the sick one to hand on its log and the lead", func() bool { return w.leader(far) == leader })
	w.finish()
}

func TestTheLeadStaysWhenNoMachineIsSick(t *testing.T) {
	t.Parallel()
	everywhere := func(w *world, do func(*machine)) { w.outposts[far][0].everywhere(do)() }
	for name, disturb := range map[string]func(w *world, leader, follower *machine){
		"a blackout, whose last datagram only the leader misses": func(w *world, leader, _ *machine) {
			leader.missesUntil = w.sim.Now() + time.Hour
			w.blackout(far, true)
		},
		"a follower restarts in a blackout": func(w *world, _, follower *machine) {
			w.blackout(far, true)
			w.sim.After(3*time.Second, func() { follower.kill(); follower.start() })
		},
		"all are far apart": func(w *world, _, _ *machine) { everywhere(w, func(m *machine) { m.sendDelay = 50 * ms }) },
		"all are stuck":     func(w *world, _, _ *machine) { everywhere(w, func(m *machine) { m.hang("apply") }) },
		"the leader is overloaded": func(w *world, leader, _ *machine) {
			leader.cpu.Wanted, leader.sendDelay, w.slowLoops[leader.loopName("apply")] = 100, 30*ms, 1400*ms
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			leader, follower, _ := w.roles(far)
			term := leader.term()
			disturb(w, leader, follower)
			w.sim.Run(9 * time.Second)
			w.require(w.leader(far) == leader && leader.term() == term, "the lead has moved")
		})
	}
}

func TestAReplicaWithNoMajorityRefusesReadsAtOnce(t *testing.T) {
	w := calmWorld(t)
	_, alone, _ := w.roles(far)
	alone.isolate(true)
	w.sim.Run(2 * time.Second)
	began, changed := w.sim.Now(), alone.replica.Changed()
	w.require(w.readOnce(alone) != nil && w.sim.Now()-began < 20*ms, "a read was held for %v", w.sim.Now()-began)
	w.sim.Run(200 * ms)
	select {
	case <-changed:
	default:
		w.require(false, "feeds are still held")
	}
	w.finish()
}

func TestStatusNamesAWrongClock(t *testing.T) {
	w := calmWorld(t)
	_, wrong, _ := w.roles(far)
	wrong.clockOffset = -time.Hour
	w.sim.Run(time.Second)
	for _, m := range w.outposts[far] {
		for slot, r := range m.replica.Status().Replicas {
			w.require((r.WrongClock.AsDuration()+time.Hour).Abs() < time.Second == (slot == wrong.slot), "%v finds the clock of slot %d off by %v", m, slot, r.WrongClock)
		}
	}
}

// readError is what the operating system gives for a bad sector.
func readError(path string) error {
	return fmt.Errorf("%w: %w", errorfs.ErrInjected, &fs.PathError{Op: "read", Path: path, Err: syscall.EIO})
}

// badSector makes a file unreadable, wherever it is moved to. Another file that takes its place is sound.
func (m *machine) badSector(path string) {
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
func storedWorld(t *testing.T) (*world, func(m *machine, kind string) string) {
	w := calmWorld(t)
	for range 12 {
		w.wait(w.submit(w.bulk(far, 600)))
	}
	w.converge()
	return w, func(m *machine, kind string) string {
		files := m.files(dataDir)
		i := slices.IndexFunc(files, func(path string) bool { return strings.Contains(path, kind) })
		w.require(i >= 0, "no %s among %v", kind, files)
		return files[i]
	}
}

func TestABadSectorIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"identity", "/snapshot", ".log", ".keys", "/streams/"} {
		t.Run(strings.Trim(kind, "./"), func(t *testing.T) {
			w, find := storedWorld(t)
			m, _, _ := w.roles(far)
			id := m.raftID()
			m.kill()
			m.badSector(find(m, kind))
			m.start()
			w.await(20*time.Second, "the rebuild", func() bool { return m.votes() && m.raftID() != id })
			w.require(len(m.sizes("/unreadable")) == 1, "the file was not set aside")
			w.finish()
		})
	}
}

func TestReadErrorsAtEveryReplicaDestroyNothing(t *testing.T) {
	w, find := storedWorld(t)
	w.sim.Run(5 * time.Second) // for a snapshot to list the key files, since opening deletes any other
	ids, before := map[*machine]uint64{}, map[*machine]map[string]int64{}
	for _, m := range w.outposts[far] {
		ids[m], before[m] = m.raftID(), m.sizes(".keys")
		m.badSector(find(m, ".keys"))
	}
	w.sim.Run(15 * time.Second)
	for _, m := range w.outposts[far] {
		w.require(strings.Contains(m.replica.Standing().Why, "can't be read") && maps.Equal(m.sizes(".keys"), before[m]), "%v has not waited with its files: %v became %v", m, before[m], m.sizes(".keys"))
	}
	w.finish()
	for m, id := range ids {
		w.require(m.raftID() == id, "%v was rebuilt", m)
	}
}
