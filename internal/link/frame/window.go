package frame

import (
	"time"
)

const windowSize = 1 << 14

// window remembers which of a session's recent counters were heard, in order to refuse repeats. It
// tells the meter whether each counter was heard or lost, once late datagrams have had time to
// arrive.
type window struct {
	heard       [windowSize / 64]uint64
	next        uint64 // above every counter heard
	settled     uint64 // the meter knows of all below
	due         uint64 // what next was at dueFrom
	dueFrom     time.Duration
	interrupted bool
}

func newWindow(counter uint64, now time.Duration) window {
	return window{next: counter, settled: counter, dueFrom: now, interrupted: true}
}

func (w *window) bit(counter uint64) (*uint64, uint64) {
	return &w.heard[counter%windowSize/64], 1 << (counter % 64)
}

func (w *window) admit(counter uint64, m *meter) bool {
	if counter+windowSize < w.next {
		return false
	}
	if counter >= w.next+windowSize/2 {
		w.interrupted = true
		w.next = max(w.next, counter-min(counter, windowSize))
	}
	if counter >= windowSize {
		w.report(counter-windowSize+1, m)
	}
	for ; w.next <= counter; w.next++ {
		word, mask := w.bit(w.next)
		*word &^= mask
	}
	word, mask := w.bit(counter)
	fresh := *word&mask == 0
	*word |= mask
	return fresh
}

func (w *window) settle(now, disorder time.Duration, m *meter) {
	if now-w.dueFrom < disorder {
		return
	}
	w.report(w.due, m)
	if w.interrupted && w.due == w.settled {
		// The datagrams around the end of the outage have been skipped, so counting can resume.
		w.interrupted, w.settled = false, w.next
	}
	w.due, w.dueFrom = w.next, now
}

func (w *window) report(upTo uint64, m *meter) {
	if w.interrupted {
		w.settled = max(w.settled, upTo)
	}
	for ; w.settled < upTo; w.settled++ {
		word, mask := w.bit(w.settled)
		m.count(*word&mask != 0)
	}
}
