package recovery

import (
	"errors"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/intake"
)

// RaiseFork stops finality. Restoring all the suspects lifts that.
func (s *State) RaiseFork(why string, suspects ...entry.Outpost) {
	if s.Fork == "" {
		s.Fork = why
	}
	for _, o := range suspects {
		if s.format.Get() >= formats.V2 {
			s.Suspects |= 1 << o
		}
	}
}

// Halt raises a fork, and stops the outpost from extending its own stream.
func (s *State) Halt(why string) { s.Fork, s.Halted = why, true }

// ForkEnding reports whether a fork is blamed only on outposts that the closing under way restores.
func (s *State) ForkEnding() bool {
	left := s.Suspects
	for o, life := range s.Closing.Promised.Lives {
		if life != 0 {
			left &^= 1 << o
		}
	}
	return s.Suspects != 0 && left == 0 && !s.Halted
}

// ReportFork applies evidence that the leader found, unless it is out of date. own is the outpost's watermark.
func (s *State) ReportFork(f *Fork, own entry.Watermark) {
	held, current := f.PeerHolds, f.LastClosing == s.Closings.ID() && !s.Closing.Recovering
	if current && (held == nil || held.Count > own.Count || held.Time > own.Time) {
		s.RaiseFork(f.Why, f.Suspects...)
		s.Halted = s.Halted || f.Own
	}
}

// While a stream is being closed, its entries come both from its home's backup and from late
// datagrams of the lost life. Those differ if the home had forked, and the cut settles it.
// So a conflict only makes the home a suspect, until the closing has been decided.

// Blame records a conflict in a stream. It needs the lock.
func (s *State) Blame(c intake.Conflict) {
	// A recovering outpost may not know yet which others were lost.
	if s.Closing.Recovering || s.Closing.HasPromised() && s.Closing.Promised.Lives[c.Stream] != 0 {
		s.Suspects |= 1 << c.Stream
		return
	}
	s.RaiseFork(c.Why, c.Stream)
}

// DeferFork turns a fork back into a suspicion once the closing that will settle it is promised,
// since the entries can arrive before the ballot does. Finality stays stopped, and payments resume.
func (s *State) DeferFork() {
	if s.ForkEnding() {
		s.Fork = ""
	}
}

// ForkIfSuspected raises the fork of a suspect whose stream the closing didn't cut.
// It must run before anything more becomes final, and needs the lock.
func (s *State) ForkIfSuspected() {
	if s.Suspects == 0 || s.Closing.Frozen() {
		return
	}
	for stream := range entry.Outpost(s.Outposts) {
		if s.Suspects&(1<<stream) != 0 {
			s.RaiseFork(s.Names[stream] + "'s stream forks: contradictory entries or watermarks arrived during a restore")
		}
	}
}

// Fork is evidence of a fork (R5).
type Fork struct {
	Why string
	// Own means that this outpost's own stream is at fault. It then accepts
	// nothing more, as no peer would take it.
	Own bool `json:",omitempty"`
	// PeerHolds, if set, is the evidence: what a peer holds of this outpost's
	// own stream. It counts only if it is more than the log has, since the
	// proposer may have been out of date.
	PeerHolds *entry.Watermark `json:",omitempty"`
	// From format 2, it counts only if LastClosing is still the last, and ends once the Suspects have been restored.
	LastClosing uint64          `json:"Lineage,omitempty"`
	Suspects    []entry.Outpost `json:",omitempty"`
}

// ErrHalted is the error of a call at an outpost whose state can't be trusted yet, or any longer.
var ErrHalted = errors.New("this outpost is recovering from a backup, is still joining, or has found a fork; see the alarms in `meridian status`")
