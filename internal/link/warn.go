package link

import (
	"sync"
	"time"
)

// warnEvery is the least wall time between two warnings of one kind.
const warnEvery = time.Second

type warnings struct {
	mu    sync.Mutex
	kinds map[string]warning
}

type warning struct {
	next    time.Duration
	skipped int
}

// warn logs a warning that may recur thousands of times a second. It logs each message at most
// once in warnEvery, with the number that it skipped.
func (l *Links) warn(message string, args ...any) {
	w, now := &l.warnings, l.Runtime.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.kinds == nil {
		w.kinds = map[string]warning{}
	}
	last := w.kinds[message]
	if now < last.next {
		w.kinds[message] = warning{last.next, last.skipped + 1}
		return
	}
	w.kinds[message] = warning{next: now + warnEvery}
	l.Log.Warn(message, append(args, "more_like_it", last.skipped)...)
}
