package loop

import "time"

// beat is the rhythm that a process's regular chores share. Waking an idle Go process costs more than most chores do,
// so those that fall due at about the same time wake it once (journal/wake-ups.md).
const beat = 50 * time.Millisecond

var firstBeat = time.Now()

// OnBeat changes a pause by up to a tenth, so that it ends on a beat or nearer to one. Timeouts that count pauses thus
// still stretch when the process runs late. It leaves a pause that is shorter than a beat as it is.
func OnBeat(d time.Duration) time.Duration {
	if d < beat {
		return d
	}
	now := time.Since(firstBeat)
	return min(max((now+d).Round(beat)-now, d-d/10), d+d/10)
}

// AfterAbout is After for a regular chore, which may run a little early or late.
func AfterAbout(l Loop, d time.Duration, task func()) {
	if _, ok := l.(*realLoop); ok {
		d = OnBeat(d)
	}
	l.After(d, task)
}
