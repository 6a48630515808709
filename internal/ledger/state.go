package ledger

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// state is the small part of the replicated state: all but accounts, streams,
// keys and the history. Its slices are replaced, never changed in place, so a
// shallow copy is safe to share.
type state struct {
	// Format decides what commands do. A snapshot keeps it as its version byte.
	Format Format `json:"-"`
	// Reading is the highest clock reading that was committed, or 0.
	Reading entry.Time
	// Watermark is at or above every stamp given out and every time promised.
	Watermark entry.Stamp
	// Promise is the watermark of the latest planned conjunction.
	Promise entry.Watermark
	// Lead is how far stamps run ahead of the clock. FileLead is the network
	// file's value when last seen, so that a change to either takes effect.
	Lead, FileLead time.Duration

	Deposited      entry.Amount
	HighestAccount uint32
	// Drops tells which keys have lost their entries.
	Drops drops `json:",omitempty"`
	// Keyless tells which entries have lost their keys.
	Keyless keyless `json:",omitzero"`

	// Marks holds the watermarks heard of each stream.
	Marks []marks
	// Fork stops finalization (R5), until the outposts at fault have been restored.
	Fork string
	// Halted means that the outpost must not extend its own stream.
	Halted bool

	// Lineage is the closings that this outpost knows to be decided (R14).
	Lineage closing.Lineage `json:",omitempty"`
	recovery
	// V1Restores holds each stream's latest restoration by format 1, or is nil if none is known.
	V1Restores []V1Restore `json:"Eras,omitempty"`
	// KeysUpTo is the length of the own stream in the backup last restored.
	KeysUpTo     entry.Number  `json:",omitempty"`
	Restorations []Restoration `json:",omitempty"`
	// Reopened lists the own accounts that have been opened as entry.UnclaimedName.
	Reopened []entry.Account `json:",omitempty"`

	Plans     []Plan
	PlansMade uint64
	// Tokens is the one table for as long as the ledger is open. From Format2 on, a snapshot has it apart.
	Tokens *tokenTable

	// LinkCursor is the links' hint of how far they have sent.
	LinkCursor []byte
}

// observe takes in the clock reading of a command.
func (s *state) observe(reading entry.Time) { s.Reading = max(s.Reading, reading) }

// nextStamp is R1. It depends on no clock but the committed one, so no leader
// can stamp at or below a watermark that was ever advertised.
func (s *state) nextStamp() entry.Stamp {
	return max(entry.Stamp(s.Reading.Add(s.Lead)), s.Watermark+1)
}

// fork stops finality. Restoring all the suspects lifts that.
func (s *state) fork(why string, suspects ...entry.Outpost) {
	if s.Fork == "" {
		s.Fork = why
	}
	for _, o := range suspects {
		if s.Format >= Format2 {
			s.Suspects |= 1 << o
		}
	}
}

// usable gives each stream's usable watermark.
func (s *state) usable(home entry.Outpost) []entry.Stamp {
	usable := make([]entry.Stamp, len(s.Marks))
	for i, m := range s.Marks {
		usable[i] = m.Usable
	}
	usable[home] = s.Watermark
	return usable
}

// frontier is the lowest usable watermark, and whose it is. Every outpost
// counts, however long it has been silent (R3). A closing holds it still (R14).
func (s *state) frontier(home entry.Outpost) (entry.Stamp, entry.Outpost) {
	usable := s.usable(home)
	lowest := slices.Min(usable)
	by := entry.Outpost(slices.Index(usable, lowest))
	if s.Closing.Frozen() {
		return s.Pinned, by
	}
	return lowest, by
}
