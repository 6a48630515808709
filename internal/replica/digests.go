package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/agreement"
)

const (
	// compareEvery is the wall time after which a replica that still lacks
	// confirmation asks all the others. That makes up for lost reports, and settles disputes.
	compareEvery = 50 * time.Millisecond
	// stalledAfter is how many such rounds pass without progress before callers are turned away.
	// Together they last as long as a read may take.
	stalledAfter = 30
)

var (
	errDisputed = fmt.Errorf("%w: its replicas have come to different states, and no majority agrees", ErrHalted)
	errOutvoted = errors.New("this replica's state differs from that of the majority")
)

// digests compares the replica's digests with those of the outpost's other replicas. It holds back
// whatever would leave the replica until a majority has confirmed its state (R13).
//
// Followers report to the leader after they apply. The leader replies only to
// those that ask, which a follower does when one of its callers is waiting.
type digests struct {
	place
	state *state
	log   *slog.Logger
	group digestGroup
	// stepper is woken when mayStep becomes true.
	stepper interface{ wake() }

	// compared is the members as of the last call of compare.
	compared network.SlotSet
	// stall says why nothing is being confirmed, or is nil.
	stall atomic.Pointer[error]

	mu sync.Mutex
	// ledger is the one whose digests these are, or nil.
	ledger  *ledger.Ledger
	tracker *agreement.Tracker
	waiters []waiter
	// ready is the last step whose work has ended, and asked the last index that the leader was asked to confirm.
	ready, asked uint64
	// progress is the highest confirmed index so far. idle counts the rounds of compare
	// for which it has not moved although later commands were applied.
	idle     int
	progress uint64
	outvoted bool
}

// digestGroup is what digests needs of the Raft group.
type digestGroup interface {
	counted() network.SlotSet
	leader() network.Slot
	sendDigest(to network.Slot, report []byte)
	setQuickest(slots uint32)
	// rebuild discards this replica's state, and copies the majority's.
	rebuild(cause error)
}

type waiter struct {
	index uint64
	// A patient waiter keeps waiting through a stall, where others get an error.
	patient bool
	done    func(error)
}

// follow starts over with a ledger that was just opened, or with nil. It fails those who waited on the last one.
func (d *digests) follow(l *ledger.Ledger) {
	d.mu.Lock()
	abandoned := d.waiters
	d.ledger, d.tracker, d.waiters = l, agreement.New(network.MaxReplicas), nil
	d.tracker.SetMembers(d.group.counted(), d.slot)
	d.ready, d.asked, d.idle, d.progress, d.outvoted = 0, 0, 0, 0, false
	d.stall.Store(nil)
	d.mu.Unlock()
	finish(abandoned, ErrUnavailable)
}

func finish(waiters []waiter, err error) {
	for _, w := range waiters {
		w.done(err)
	}
}

// stalled gives the reason, if any, why nothing new should be proposed.
func (d *digests) stalled() error {
	if err := d.stall.Load(); err != nil {
		return *err
	}
	return nil
}

// Disputed reports whether the replicas have come to different states, and no majority agrees.
func (d *digests) Disputed() bool { return errors.Is(d.stalled(), errDisputed) }

// confirm calls done once a majority is known to have had the state of l as it is now.
func (d *digests) confirm(l *ledger.Ledger, done func(error)) {
	if l == nil {
		done(ErrUnavailable)
		return
	}
	d.await(l, waiter{index: l.Applying(), done: done})
}

func (d *digests) await(l *ledger.Ledger, w waiter) {
	var err error
	d.mu.Lock()
	switch {
	case l != d.ledger:
		err = ErrUnavailable
	case w.index > d.tracker.Confirmed():
		d.waiters = append(d.waiters, w)
		if w.index <= d.tracker.Latest() && d.asked < w.index {
			d.tellLeader()
		}
		d.mu.Unlock()
		return
	}
	d.mu.Unlock()
	w.done(err)
}

// applied records the digest after a command, and tells the leader if report is set.
func (d *digests) applied(p agreement.Point, report bool) {
	d.update(func() {
		if d.tracker.Applied(p); report {
			d.tellLeader()
		}
	})
}

// stepEnded says that some step's background work has ended.
func (d *digests) stepEnded() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ledger != nil && d.tracker.Latest() > 0 {
		d.tellLeader()
	}
}

// mayStep reports whether a majority could apply a step now without waiting for the
// last one's work. Otherwise acknowledgements would wait for that work too.
func (d *digests) mayStep(last *ledger.Summary) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return last.Format < ledger.Format2 || d.tracker.Ready(last.Index)
}

func (d *digests) hear(slot network.Slot, data []byte) {
	report, err := agreement.ReadReport(data)
	if err != nil {
		return
	}
	d.update(func() {
		d.tracker.Hear(slot, report)
		d.group.setQuickest(d.tracker.Quickest())
	})
}

// update changes the tracker, and then sends the replies and releases the waiters that are due.
func (d *digests) update(change func()) {
	d.mu.Lock()
	if d.ledger == nil {
		d.mu.Unlock()
		return
	}
	// A peer's report can free the next step, and so can this replica's reaching the index that it reported.
	step := d.ledger.Summary().Index
	held := !d.tracker.Ready(step)
	d.tracker.SetMembers(d.group.counted(), d.slot)
	change()
	freed := held && d.tracker.Ready(step)
	for slot := range network.Slot(network.MaxReplicas) {
		if reply, due := d.tracker.Reply(slot); due {
			d.send(slot, reply)
		}
	}
	confirmed := d.tracker.Confirmed()
	var released []waiter
	if confirmed > d.progress {
		d.progress, d.idle = confirmed, 0
		d.stall.Store(nil)
		released = d.take(func(w waiter) bool { return w.index <= confirmed })
	}
	if !d.outvoted && d.tracker.Outvoted() {
		d.outvoted = true
		d.log.Error("replicas disagree, so this one rebuilds", "agreed_up_to", confirmed, "applied", d.tracker.Latest())
		d.group.rebuild(errOutvoted)
	}
	d.mu.Unlock()
	finish(released, nil)
	if freed {
		d.stepper.wake()
	}
}

func (d *digests) take(due func(waiter) bool) (taken []waiter) {
	d.waiters = slices.DeleteFunc(d.waiters, func(w waiter) bool {
		if !due(w) {
			return false
		}
		taken = append(taken, w)
		return true
	})
	return taken
}

func (d *digests) tellLeader() {
	if leader := d.group.leader(); leader >= 0 && leader != d.slot {
		report := d.tracker.Report()
		if report.Asks = len(d.waiters) > 0; report.Asks {
			d.asked = report.Latest.Index
		}
		d.send(leader, report)
	}
}

func (d *digests) send(slot network.Slot, report agreement.Report) {
	if step := d.ledger.Summary().Index; d.ledger.Ready() {
		d.ready = step
	}
	report.Ready = d.ready
	d.group.sendDigest(slot, report.Append(make([]byte, 0, 48)))
}

// compare runs every compareEvery.
func (d *digests) compare() {
	if members := d.group.counted(); members != d.compared { // fewer replicas may now be enough
		d.compared = members
		d.update(func() {})
	}
	d.mu.Lock()
	refused := d.askAll()
	err := d.stalled()
	d.mu.Unlock()
	finish(refused, err)
}

// askAll asks every other replica for its digest if confirmation is late. It removes and returns the waiters that have waited too long.
func (d *digests) askAll() []waiter {
	t := d.tracker
	if d.ledger == nil || t.Latest() == 0 {
		return nil
	}
	unconfirmed := t.Confirmed() < t.Latest()
	if !unconfirmed && (!d.state.leading.Load() || t.Ready(d.ledger.Summary().Index)) {
		d.idle = 0
		return nil
	}
	if d.idle++; d.idle > 1 {
		report := t.Report()
		report.Asks = true
		for slot := range network.Slot(network.MaxReplicas) {
			if slot != d.slot {
				d.send(slot, report)
			}
		}
	}
	if !unconfirmed {
		d.idle = 1
	}
	if d.idle < stalledAfter {
		return nil
	}
	why := ErrNoMajority
	if t.Disputed() {
		why = errDisputed
	}
	d.stall.Store(&why)
	return d.take(func(w waiter) bool { return !w.patient })
}
