package ledger

import (
	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/ledger/advising"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/tokens"
)

// smallState is the stored form of all the replicated state but accounts, streams,
// keys and the history. Snapshots and digests have its JSON, so the names and the
// order of its fields are fixed, and a new field must be left out while it is zero.
//
// State that is new in format 5 belongs in a part instead.
//
// Its slices are replaced or appended to, and never changed in place, so it is safe to share.
type smallState struct {
	order.Stamps
	money.Totals
	keying.Saved
	Heard []order.Heard `json:"Marks"`
	recovery.State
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
	Horizon         advising.Horizon  `json:",omitzero"`
}

// smallState collects the packages' state, without the tokens.
func (l *Ledger) smallState() smallState {
	return smallState{
		Stamps: l.order.Stamps, Totals: l.accounts.Totals, Saved: l.keys.Saved, Heard: l.order.Heard,
		State: *l.recovery, Schedule: l.order.Schedule, LinkCursor: l.streams.LinkCursor, ContactsVersion: l.contacts.Version(),
		Drafts: l.adviser.Author.Drafts, Coverage: *l.accounts.Coverage(), Recount: l.adviser.Recount,
		CommonFormat: l.streams.CommonFormat, Running: l.order.Running, Horizon: l.adviser.Horizon,
	}
}

// setSmallState gives each package its state from a snapshot.
func (l *Ledger) setSmallState(s smallState) {
	*l.order = order.State{Stamps: s.Stamps, Schedule: s.Schedule, Heard: s.Heard, Running: s.Running}
	l.accounts.Totals, l.keys.Saved, l.streams.LinkCursor = s.Totals, s.Saved, s.LinkCursor
	l.streams.CommonFormat = s.CommonFormat
	*l.accounts.Coverage(), l.adviser.Recount, l.adviser.Horizon = s.Coverage, s.Recount, s.Horizon
	l.recovery.Load(s.State)
}
