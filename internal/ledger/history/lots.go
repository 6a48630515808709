package history

import (
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
)

const (
	// A lot has up to about lotBytes. From worthWaking bytes up, it repays the cost of waking a thread.
	lotBytes, worthWaking = 768 << 10, 64 << 10
	// queuedLots lasts for the time for which all spare threads may be decoding (journal/finalizing.md).
	queuedLots = 6
)

// lots is a queue of merged entries, each lot with a job that reads it. The jobs run one at a time
// and in order: on a spare thread if there is one, and otherwise when the caller has to wait for them.
type lots struct {
	spare Spare
	ring  [queuedLots]lot
	next  int // in ring
	// latest is the done of the last lot, or nil. working says that a spare thread is calling it.
	latest  atomic.Pointer[func() error]
	working atomic.Bool
}

type lot struct {
	entries entry.Packed
	// done runs or waits for this lot's job and all before it, and gives their first error.
	done func() error
}

// space gives empty space for the next lot.
func (q *lots) space() entry.Packed {
	l := &q.ring[q.next]
	if l.done != nil {
		_ = l.done() // wait gives it too
	}
	return l.entries[:0]
}

// add queues the job of a lot that was built in space.
func (q *lots) add(entries entry.Packed, job func() error) {
	before := q.latest.Load()
	done := sync.OnceValue(func() error {
		if before != nil {
			if err := (*before)(); err != nil {
				return err
			}
		}
		return job()
	})
	q.ring[q.next], q.next = lot{entries, done}, (q.next+1)%queuedLots
	q.latest.Store(&done)
	if len(entries) >= worthWaking && q.working.CompareAndSwap(false, true) && !q.spare(q.work) {
		q.working.Store(false)
	}
}

// work runs jobs until it has caught up.
func (q *lots) work() {
	defer q.working.Store(false)
	var last *func() error
	for done := q.latest.Load(); done != last; last, done = done, q.latest.Load() {
		_ = (*done)() // wait gives it too
	}
}

// wait finishes all jobs, and gives their first error.
func (q *lots) wait() error {
	q.next = 0 // so that short steps use only the first lot's memory
	if done := q.latest.Load(); done != nil {
		return (*done)()
	}
	return nil
}
