package ledger

import (
	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/ledger/advising"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/tokens"
)

// smallState is the stored form of all the replicated state but accounts, streams,
// keys and the history. Snapshots and digests have its JSON, so the names and the
// order of its fields are fixed, and a new field must be left out while it is zero.
//
// Its slices are replaced and never changed in place, so it is safe to share.
type smallState struct {
	order.Stamps
	money.Totals
	keyState
	Heard []order.Heard `json:"Marks"`
	recoveryState
	order.Schedule
	// Tokens is set only in a snapshot of Format1. Later ones have the tokens apart.
	Tokens     *tokens.Table
	LinkCursor []byte
	// ContactsVersion stands for the contact plan in digests. Snapshots have the plan apart.
	ContactsVersion contacts.Version  `json:",omitzero"`
	CommonFormat    Format            `json:",omitzero"`
	Drafts          []advising.Draft  `json:",omitempty"`
	Coverage        advice.Coverage   `json:",omitempty"`
	Recount         *advising.Recount `json:",omitempty"`
	Running         order.Running     `json:",omitzero"`
}

// smallState collects the parts' state, without the tokens.
func (l *Ledger) smallState() smallState {
	return smallState{
		Stamps: l.order.Stamps, Totals: l.accounts.Totals, keyState: l.keys.keyState, Heard: l.order.Heard,
		recoveryState: *l.recovery, Schedule: l.order.Schedule, LinkCursor: l.streams.linkCursor, ContactsVersion: l.contacts.Version(),
		Drafts: l.adviser.author.Drafts, Coverage: l.adviser.coverage, Recount: l.adviser.recount,
		CommonFormat: l.streams.commonFormat, Running: l.order.Running,
	}
}

// setSmallState gives each part its state from a snapshot.
func (l *Ledger) setSmallState(s smallState) {
	*l.order = order.State{Stamps: s.Stamps, Schedule: s.Schedule, Heard: s.Heard, Running: s.Running}
	l.accounts.Totals, l.keys.keyState, l.streams.linkCursor = s.Totals, s.keyState, s.LinkCursor
	l.streams.commonFormat = s.CommonFormat
	l.adviser.coverage, l.adviser.recount = s.Coverage, s.Recount
	l.recovery.load(s.recoveryState)
}
