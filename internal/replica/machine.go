package replica

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/agreement"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// machine is the ledger as the Raft group drives it, on the apply loop.
type machine struct {
	r     *Replica
	apply loop.Loop
	loops ledger.Loops
	// publishing is the summary that waits to be confirmed, if any.
	publishing *ledger.Summary
	// sending says that the links and the stepper have been told to lead.
	sending bool
}

// reportLast is how many of a run of commands a follower reports singly. While it is further behind, nothing waits for it.
const reportLast = 8

func (m *machine) Open(dir string, snapshot *raftgroup.Snapshot) error {
	r, c := m.r, &m.r.config
	var l *ledger.Ledger
	l, err := ledger.Open(ledger.Config{
		FS: c.FS, Dir: dir, Names: c.Network.Names(), Home: c.Home,
		Genesis: entry.TimeOf(c.Network.Genesis), Openings: c.Openings,
		Loops: m.loops, Runtime: c.Runtime, Log: c.Log, Options: c.Options.Ledger,
		OnReady: func() {
			r.digests.stepEnded()
			r.stepper.consider()
		},
		OnError: r.fail,
		// A state that was never confirmed must not be copied to a replica that joins, which would make it a majority's.
		OnSnapshot: func(s ledger.Snapshot, done func(error)) {
			m.onceConfirmed(l, s.Index, func() { r.Group().SaveSnapshot(raftgroup.Snapshot(s), done) })
		},
	}, (*ledger.Snapshot)(snapshot))
	if err != nil {
		return err
	}
	r.time.recall(dir)
	r.ledger.Store(l)
	r.digests.follow(l)
	m.noteDigest(l, true)
	m.publishing = nil
	r.time.reach(l.Summary().Reading)
	r.news.publish(l.Summary()) // it was confirmed before it was saved
	r.announce()
	return nil
}

// onceConfirmed runs a task on the apply loop once the state at index is confirmed, unless l has been closed by then.
func (m *machine) onceConfirmed(l *ledger.Ledger, index uint64, task func()) {
	m.r.digests.await(l, waiter{index: min(index, l.Applying()), patient: true, done: func(err error) {
		m.apply.Post(func() {
			if err == nil && m.r.ledger.Load() == l {
				task()
			}
		})
	}})
}

func (m *machine) noteDigest(l *ledger.Ledger, report bool) {
	if index := l.Applying(); index != 0 {
		m.r.digests.applied(agreement.Point{Index: index, Digest: l.Digest()}, report)
	}
}

func (m *machine) Close() {
	if l := m.r.ledger.Swap(nil); l != nil {
		m.r.digests.follow(nil)
		m.r.time.recall("")
		if err := l.Close(); err != nil {
			m.r.log.Warn("closing the ledger", "err", err)
		}
		m.r.announce()
	}
}

func (m *machine) Apply(entries []raftgroup.Committed) error {
	l := m.r.ledger.Load()
	for i, e := range entries {
		if err := l.Apply(e.Index, e.Data, e.Tag); err != nil {
			abandon(entries[i:])
			return err
		}
		m.publish(l)
		m.noteDigest(l, len(entries)-i <= reportLast)
	}
	m.r.announce()
	if m.r.leading.Load() && l.Unpublished() {
		m.r.stepper.onNews()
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
	if s == m.r.news.summary() {
		return
	}
	m.r.time.reach(s.Reading)
	if m.publishing != nil {
		return
	}
	m.publishing = s
	m.onceConfirmed(l, s.Index, func() {
		m.publishing = nil
		m.r.news.publish(s)
		m.publish(l)
		m.startSending()
		m.r.stepper.consider()
	})
}

func (m *machine) SetLeading(leading bool) {
	m.r.leading.Store(leading)
	if leading {
		m.startSending()
	} else if m.sending {
		m.send(false)
	}
}

// startSending waits for the latest summary, so that the links resume from where the last leader's left off.
func (m *machine) startSending() {
	if m.r.leading.Load() && !m.sending && m.publishing == nil {
		m.send(true)
	}
}

func (m *machine) send(on bool) {
	m.sending = on
	m.r.links.SetLeading(on)
	m.r.stepper.lead(on)
}
