package replica

import (
	"log/slog"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/restoring"
	"meridian.example/meridian/internal/replica/agreement"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// machine is the ledger as the Raft group drives it, on the apply loop.
type machine struct {
	state     *state
	atlas     *atlas
	newcomers *newcomers
	apply     loop.Loop
	log       *slog.Logger
	// config opens the ledger, once Open has added the folder and its callbacks.
	config ledger.Config

	clock     committedClock
	digests   digestTracker
	announcer publisher
	vault     vaultTracker
	stepper   drivenStepper
	monitor   interface{ Applied() }
	group     interface {
		saveSnapshot(raftgroup.Snapshot, func(error))
	}
	onGivenUp func(restoring.GivenUp)
	links     interface{ SetLeading(bool) }
	backlogs  interface{ look() }
	chores    loop.Loop

	// publishing is the summary that waits to be confirmed, if any.
	publishing *ledger.Summary
	// sending says that the links and the stepper are doing the leader's work.
	sending bool
}

// committedClock is what the machine needs of the timekeeper.
type committedClock interface {
	follow(*ledger.Summary)
	recall(dir string)
	reach(reading entry.Time)
}

// digestTracker is what the machine needs of digests.
type digestTracker interface {
	follow(*ledger.Ledger)
	applied(p agreement.Point, report bool)
	stepEnded()
	await(*ledger.Ledger, waiter)
}

// vaultTracker is what the machine needs of vaulting.
type vaultTracker interface {
	follow(l *ledger.Ledger, opened bool)
	lead()
	check() error
}

// drivenStepper is what the machine needs of the stepper.
type drivenStepper interface {
	wake()
	onWork()
	setLeading(bool)
}

// publisher is what the machine needs of the announcer.
type publisher interface {
	summary() *ledger.Summary
	publish(*ledger.Summary)
}

// reportLast is how many commands at the end of a run a follower reports to the leader.
// It skips the earlier ones, since the leader does not wait for a follower that far behind.
const reportLast = 8

func (m *machine) Open(dir string, snapshot *raftgroup.Snapshot) error {
	var l *ledger.Ledger
	config := m.config
	config.Dir, config.Watches = dir, &m.state.watches
	config.OnReady = func() {
		m.digests.stepEnded()
		m.stepper.wake()
	}
	// A snapshot waits to be confirmed. If a wrong state were copied to a replica that joins, it could become the majority's.
	config.OnSnapshot = func(s ledger.Snapshot, done func(error)) {
		m.onceConfirmed(l, s.Index, func() { m.group.saveSnapshot(raftgroup.Snapshot(s), done) })
	}
	l, err := ledger.Open(config, (*ledger.Snapshot)(snapshot))
	if err != nil {
		return err
	}
	l.OnGivenUp(m.onGivenUp)
	m.atlas.follow(&l.Summary().Roster)
	m.newcomers.follow(l.Summary())
	m.clock.recall(dir)
	m.vault.follow(l, true)
	m.state.ledger.Store(l)
	m.digests.follow(l)
	m.recordDigest(l, true)
	m.publishing = nil
	m.clock.reach(l.Summary().Reading)
	m.announcer.publish(l.Summary()) // it was confirmed before it was saved
	m.state.watches.WakeAll()
	return nil
}

// onceConfirmed runs a task on the apply loop once the state at index is confirmed, unless l has been closed by then.
func (m *machine) onceConfirmed(l *ledger.Ledger, index uint64, task func()) {
	m.digests.await(l, waiter{index: min(index, l.Applying()), patient: true, done: func(err error) {
		m.apply.Post(func() {
			if err == nil && m.state.ledger.Load() == l {
				task()
			}
		})
	}})
}

func (m *machine) recordDigest(l *ledger.Ledger, report bool) {
	if index := l.Applying(); index != 0 {
		m.digests.applied(agreement.Point{Index: index, Digest: l.Digest()}, report)
	}
}

func (m *machine) Close() {
	if l := m.state.ledger.Swap(nil); l != nil {
		m.digests.follow(nil)
		m.clock.recall("")
		if err := l.Close(); err != nil {
			m.log.Warn("closing the ledger", "err", err)
		}
		m.state.watches.WakeAll()
	}
}

// Expect implements raftgroup.Expecter.
func (m *machine) Expect(entries []raftgroup.Committed) {
	if l := m.state.ledger.Load(); l != nil {
		for _, e := range entries {
			l.Expect(e.Index, e.Data)
		}
	}
}

func (m *machine) Apply(entries []raftgroup.Committed) error {
	l := m.state.ledger.Load()
	for i, e := range entries {
		if err := l.Apply(e.Index, e.Data, e.Tag); err != nil {
			abandon(entries[i:])
			return err
		}
		m.monitor.Applied()
		m.vault.follow(l, false)
		m.publish(l)
		m.recordDigest(l, len(entries)-i <= reportLast)
	}
	if m.state.leading.Load() && l.Unpublished() {
		m.stepper.onWork()
	}
	return nil
}

// abandon answers the proposers of commands that are committed, but that this replica can't apply.
func abandon(entries []raftgroup.Committed) {
	for _, e := range entries {
		switch tag := e.Tag.(type) {
		case ledger.Proposals:
			tag.Fail(ErrUnknown)
		case func(error):
			tag(ErrUnknown)
		}
	}
}

// publish shows the links the latest summary, once it is confirmed.
func (m *machine) publish(l *ledger.Ledger) {
	s := l.Summary()
	if s == m.announcer.summary() {
		return
	}
	m.atlas.follow(&s.Roster)
	m.newcomers.follow(s)
	m.clock.follow(s)
	if m.publishing != nil {
		return
	}
	m.publishing = s
	m.onceConfirmed(l, s.Index, func() {
		m.publishing = nil
		m.announcer.publish(s)
		m.publish(l)
		m.updateSending()
		m.stepper.wake()
	})
}

func (m *machine) SetLeading(leading bool) {
	m.state.leading.Store(leading)
	m.vault.lead()
	m.updateSending()
}

// updateSending starts or stops the leader's work. A start waits for the latest summary, so that the links resume
// from where the last leader's left off.
func (m *machine) updateSending() {
	switch may := m.state.leading.Load() && m.vault.check() == nil; {
	case may && !m.sending && m.publishing == nil:
		m.send(true)
	case !may && m.sending:
		m.send(false)
	}
}

func (m *machine) send(on bool) {
	m.sending = on
	m.links.SetLeading(on)
	m.chores.Post(m.backlogs.look) // a process that has just started has not looked since it heard any report
	m.stepper.setLeading(on)
}

func (m *machine) Layout(file string) disk.Layout { return m.config.Layout(file) }
