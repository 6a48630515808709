package vault

import (
	"sync"
	"time"
)

const (
	// Promised is the age of the oldest command that a healthy vault lacks.
	Promised = time.Second
	// lateFor is how long a vault counts as late once its lag has passed that twice within as long. A slow store's lag is a sawtooth, whose troughs must not clear the alarm.
	lateFor = 5 * time.Second
)

// lateness follows how far the vault lags while this replica leads. Any goroutine may use it.
type lateness struct {
	mu sync.Mutex
	// wholeAt is the time up to which the vault is known to have every command. It is nil unless this replica leads.
	wholeAt *time.Duration
	// expectedAt is when this leader first had a whole vault to keep up, or nil. What the vault lacked before is not the store's fault.
	expectedAt *time.Duration
	// passedAt is when a lag that had passed the promise was last made up, and until when the vault counts as late for that.
	passedAt *time.Duration
	until    time.Duration
}

// begin notes that the replica leads, and how far the vault was whole under its predecessor.
func (l *lateness) begin(wholeAt time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wholeAt == nil {
		l.wholeAt = &wholeAt
	}
}

// expect notes whether the vault has a snapshot that its log continues. A wait for one doesn't show that the store is slow.
func (l *lateness) expect(whole bool, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !whole {
		l.passedAt = nil
	} else if l.expectedAt == nil {
		l.expectedAt = &now
	}
}

func (l *lateness) passed(now time.Duration) bool {
	return l.expectedAt != nil && now-max(*l.wholeAt, *l.expectedAt) > Promised
}

func (l *lateness) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wholeAt, l.expectedAt, l.passedAt, l.until = nil, nil, nil, 0
}

// advance notes that the vault has every command up to a time.
func (l *lateness) advance(to, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wholeAt == nil || to < *l.wholeAt {
		return
	}
	if l.passed(now) {
		if l.passedAt != nil && now < *l.passedAt+lateFor {
			l.until = now + lateFor
		}
		l.passedAt = &now
	}
	l.wholeAt = &to
}

// report gives Report.Lag and Report.Late.
func (l *lateness) report(now time.Duration) (lag *time.Duration, late bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wholeAt == nil {
		return nil, false
	}
	return new(max(now-*l.wholeAt, 0)), l.passed(now) || now < l.until
}
