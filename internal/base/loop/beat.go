package loop

import "time"

// beat is the rhythm that a process's regular chores share. Waking an idle Go process costs more than most chores do,
// so those that fall due at about the same time wake it once (journal/wake-ups.md).
const beat = 50 * time.Millisecond

var firstBeat = time.Now()

// OnBeat gives the pause that is nearest to d and ends on a beat. It leaves one that is shorter than a beat as it is.
func OnBeat(d time.Duration) time.Duration {
	if d < beat {
		return d
	}
	now := time.Since(firstBeat)
	return (now + d).Round(beat) - now
}

// AfterAbout is After for a regular chore, which may run up to 25 ms early or late.
func AfterAbout(l Loop, d time.Duration, task func()) {
	if _, ok := l.(*realLoop); ok {
		d = OnBeat(d)
	}
	l.After(d, task)
}
