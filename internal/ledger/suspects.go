package ledger

import "meridian.example/meridian/internal/base/entry"

// While a stream is being closed, its entries come both from its home's last disk
// and from late datagrams of the lost life. Those may differ, and the cut settles it.
// So a conflict only makes the home a suspect, until the closing has been decided.

// blame records a conflict in a stream. It needs the lock.
func (s *state) blame(c conflict) {
	// A recovering outpost may not know yet which others were lost.
	if s.Closing.Recovering || s.Closing.HasPromised() && s.Closing.Promised.Lives[c.stream] != 0 {
		s.Suspects |= 1 << c.stream
		return
	}
	s.fork(c.why, c.stream)
}

// forkIfSuspected raises the fork of a suspect whose stream the closing didn't cut.
// It must run before anything more becomes final, and needs the lock.
func (l *Ledger) forkIfSuspected() {
	s := &l.state
	if s.Suspects == 0 || s.Closing.Frozen() {
		return
	}
	for stream := range entry.Outpost(l.outposts) {
		if s.Suspects&(1<<stream) != 0 {
			s.fork(l.config.Names[stream] + "'s stream forks: contradictory entries or watermarks arrived during a restore")
		}
	}
}
