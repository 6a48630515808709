// Package watch is the index by which a change to the ledger finds the reads that wait for it.
//
// The ledger calls Changed for each account that a command changes. A read adds its Watch first and looks
// at the ledger afterwards, so it misses nothing. It may be woken for a change that it has seen already.
package watch

import (
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
)

// Topic is what a Watch waits for: one account, or one of the constants.
type Topic uint64

const (
	// Anything changes with every command.
	Anything Topic = 1<<32 + iota
	// Controls changes with every operator's command, such as a revocation.
	Controls
)

// Account is the topic of one account.
func Account(id entry.Account) Topic { return Topic(id) }

// filterBits trades the filter's 256 KiB against the locks that it saves: with 10,000 watches, six changes in seven need none.
const filterBits = 16

// Index holds watches by their topics. The zero value is ready for use, and a nil one ignores changes.
type Index struct {
	// count and filter let most changes pass without the lock. filter counts the watches by a hash of their topics.
	count  atomic.Int64
	filter [1 << filterBits]atomic.Int32

	mu    sync.Mutex
	first map[Topic]*Watch
}

// Watch is one entry of an Index. It is removed when it is woken.
type Watch struct {
	// Wake runs while the ledger and the index are locked, so it must not block or use either.
	Wake func()

	topic          Topic
	added          bool
	previous, next *Watch
}

func (x *Index) cell(t Topic) *atomic.Int32 {
	return &x.filter[uint64(t)*0x9e3779b97f4a7c15>>(64-filterBits)]
}

// Add has w woken by the next change to a topic, in place of any that it was waiting for.
func (x *Index) Add(w *Watch, t Topic) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.remove(w); x.first == nil {
		x.first = map[Topic]*Watch{}
	}
	if w.topic, w.added, w.next = t, true, x.first[t]; w.next != nil {
		w.next.previous = w
	}
	x.first[t] = w
	x.cell(t).Add(1)
	x.count.Add(1)
}

// Remove takes w out, if it is in.
func (x *Index) Remove(w *Watch) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.remove(w)
}

func (x *Index) remove(w *Watch) {
	switch {
	case !w.added:
		return
	case w.previous != nil:
		w.previous.next = w.next
	case w.next != nil:
		x.first[w.topic] = w.next
	default:
		delete(x.first, w.topic)
	}
	if w.next != nil {
		w.next.previous = w.previous
	}
	w.added, w.previous, w.next = false, nil, nil
	x.cell(w.topic).Add(-1)
	x.count.Add(-1)
}

// Changed wakes the watches of a topic.
func (x *Index) Changed(t Topic) {
	if x != nil && x.count.Load() != 0 {
		x.changed(t)
	}
}

func (x *Index) changed(t Topic) {
	if x.cell(t).Load() != 0 {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.wake(t)
	}
}

// WakeAll wakes every watch. It is for a change that is no one account's, such as a restore or a lost majority.
func (x *Index) WakeAll() {
	if x == nil {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for t := range x.first {
		x.wake(t)
	}
}

func (x *Index) wake(t Topic) {
	for w := x.first[t]; w != nil; w = x.first[t] {
		x.remove(w)
		w.Wake()
	}
}
