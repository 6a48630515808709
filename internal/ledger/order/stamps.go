// Package order holds the rules that put every outpost's entries into one order:
// where a stamp is chosen (R1), when a watermark may be used (R2), and how far
// the history may become final (R3). It does no I/O and reads no clock.
//
// It guarantees that no stamp is at or below a watermark that the outpost has
// advertised, and that no entry at or below the frontier is still to come.
//
// The caller must pass only committed clock readings, call Pass for every entry
// of its own stream, and keep the State in its snapshots. The names and the order
// of the fields are part of the stored format. Slices are replaced and never
// changed in place, so a shallow copy is safe to share.
package order

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// State is all that an outpost knows about the order of entries.
type State struct {
	Stamps
	Schedule
	// Heard holds the watermarks of each stream. That of the outpost's own stream is not used.
	Heard   []Heard
	Running Running
}

// Stamps chooses the stamps of the outpost's own stream.
type Stamps struct {
	// Reading is the highest clock reading that was committed, or 0.
	Reading entry.Time
	// Watermark is at or above every stamp given out and every time promised.
	Watermark entry.Stamp
	// Promise is the watermark of the latest planned conjunction or gap.
	Promise entry.Watermark
	// Lead is how far stamps run ahead of the clock. FileLead is the network
	// file's value when last seen, so that a change to either takes effect.
	Lead, FileLead time.Duration
	// PlannedLead is the lead that the contact plan asks for, from format 2 on.
	PlannedLead time.Duration `json:",omitzero"`
	// Room is what the outpost leaves between a credit from elsewhere and a debit that spends it.
	Room Room `json:",omitzero"`
}

// Observe takes in the clock reading of a command.
func (s *Stamps) Observe(reading entry.Time) {
	if reading > s.Reading { // any other is taken in without the lock
		s.Reading = reading
	}
}

// NextStamp is the stamp of the next entry (R1). It depends on no clock but the
// committed one, so no leader can stamp at or below a watermark that was ever advertised.
func (s *Stamps) NextStamp() entry.Stamp {
	return max(entry.Stamp(s.Reading.Add(s.CurrentLead())), s.Watermark+1)
}

// CurrentLead is the lead in force: the operator's or the contact plan's, whichever is higher.
func (s *Stamps) CurrentLead() time.Duration { return max(s.Lead, s.PlannedLead) }

// Pass raises the watermark to a stamp, so that every later stamp is above it.
func (s *Stamps) Pass(stamp entry.Stamp) { s.Watermark = max(s.Watermark, stamp) }

// SetLead applies an operator's choice of lead.
func (s *Stamps) SetLead(lead time.Duration) error {
	if lead < 0 || lead > network.MaxLead {
		return fmt.Errorf("a lead must be between 0 and %v", network.MaxLead)
	}
	s.Lead = lead
	return nil
}

// FollowFile takes the lead from the network file if the file has changed.
func (s *Stamps) FollowFile(lead time.Duration) {
	if lead != s.FileLead {
		s.Lead, s.FileLead = lead, lead
	}
}

// Advance raises the outpost's watermark to just below its next stamp, so that an
// idle outpost holds nobody back, and makes the promises that are due. count is
// the length of its stream.
func (s *State) Advance(count entry.Number) {
	s.Watermark = s.NextStamp() - 1
	s.keepPlans(count)
}

// MaxStampAhead is the most by which a stamp can follow its entry's acceptance.
const MaxStampAhead = MaxPromise + network.MaxLead
