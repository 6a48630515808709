package managing

import (
	"fmt"
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
)

// A closed account's home forwards whatever is available in it. That needs no record of which credits have
// gone on, so a restore can't forward any twice, and it takes in dated money and ended holds too.

// These decide entries and state, so they are part of the format.
const (
	// sweptPerStep costs a step well under a millisecond, and goes round a million closed accounts in about 1,000 steps.
	sweptPerStep = 1024
	mostStuck    = 8
)

// Sweep gives the own accounts that have been closed and whose turn it is to be forwarded.
func (m *Manager) Sweep() iter.Seq[entry.Account] {
	return func(yield func(entry.Account) bool) {
		all := m.closed.Accounts()
		for range min(len(all), sweptPerStep) {
			id := all[m.swept]
			if m.swept = (m.swept + 1) % len(all); id.Home() == m.Home && !yield(id) {
				return
			}
		}
	}
}

// Forward drafts the entries that pay a closed account's money on, if there is any and it may go. mayPay says whether the payee is known for good, and is the one that the Close named.
func (m *Manager) Forward(id entry.Account, outpost string, mayPay func(payee entry.Account, named entry.Stamp) bool) (entries []entry.Entry) {
	c, a := m.closed.Get(id), m.Accounts.Known(id)
	if c.into.None() || a == nil || a.Available <= 0 {
		m.setStuck(id, false)
		return nil
	}
	stuck := !m.Forwards(id, mayPay)
	if m.setStuck(id, stuck); stuck {
		return nil
	}
	if a.Frozen && *m.Common < formats.V6 { // later formats keep the freeze, which still stops captures
		entries = append(entries, entry.Entry{Kind: entry.Unfreeze, From: id, Memo: entry.ForwardingMemo})
	}
	return append(entries, m.Forwarding(id, outpost, a.Available))
}

// Forwards reports whether a closed account's payee can be paid.
func (m *Manager) Forwards(id entry.Account, mayPay func(payee entry.Account, named entry.Stamp) bool) bool {
	c := m.closed.Get(id)
	return mayPay(c.into, c.stamp) && m.Receives(c.into)
}

// Forwarding drafts a payment from a closed account to its payee.
func (m *Manager) Forwarding(id entry.Account, outpost string, amount entry.Amount) entry.Entry {
	memo := fmt.Sprintf("%.*s", entry.MaxMemoRunes, fmt.Sprintf("From closed account %s:%d %s", outpost, id.Number(), m.Accounts.Name(m.Accounts.Known(id))))
	return entry.Entry{From: id, To: m.ClosedInto(id), Amount: amount, Memo: memo}
}

func (m *Manager) setStuck(id entry.Account, stuck bool) {
	switch i := slices.Index(m.stuck, id); {
	case i >= 0 && !stuck:
		m.stuck = slices.Concat(m.stuck[:i], m.stuck[i+1:])
	case i < 0 && stuck && len(m.stuck) < mostStuck:
		m.stuck = append(slices.Clip(m.stuck), id)
	}
}
