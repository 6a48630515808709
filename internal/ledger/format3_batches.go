package ledger

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// Up to format 3, an atomic batch's key was recorded only under its payers, and the record doesn't say who sent it.
// A gateway's batch under such a key, from other payers, may be that batch again or may be new. It is not paid on a guess.
//
// Those records never change, so the leader can look for them before it proposes. That works in format 4 too,
// whose commands must keep their effects.

// StopOldBatch gives p, which was prepared from b, or else a proposal whose rows are all answered with KeyReused.
// That names no first answer, since the first may have been a holder's.
func (l *Ledger) StopOldBatch(b *Batch, p *Proposal) (*Proposal, error) {
	if may, err := l.mayRepeatOldBatch(b); !may {
		return p, err
	}
	answers := slices.Repeat([]Answer{{Outcome: Invalid, Reason: KeyReused}}, len(b.Requests))
	return &Proposal{Receipt: Receipt{Answers: answers, Batch: request.BatchAnswer{Outcome: Invalid, Reason: KeyReused}}}, nil
}

// mayRepeatOldBatch reports whether b's key has no answer for its sender, and may have paid a batch before format 4.
func (l *Ledger) mayRepeatOldBatch(b *Batch) (bool, error) {
	if !b.Atomic || !b.AnyPayer || b.Bank.ID != 0 || l.config.Founded != 0 || l.keys.NoneBeforeFormat4.Load() {
		return false, nil
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	// Format 4 kept no count of the entries before it, but it did keep its first clock reading.
	began, view := l.Summary().Running.Dated, l.streams.View
	old := func(e *entry.Entry) bool { return began == 0 || e.AcceptedAt <= began }
	openings, err := view.CountAt(l.Home, entry.OpeningsEnd(l.Genesis))
	if err != nil {
		return false, err
	}
	if first, held, err := view.Get(l.Home, openings+1); err != nil || !held || !old(&first) {
		l.keys.NoneBeforeFormat4.Store(err == nil && began != 0)
		return false, err
	}
	for _, own := range []keys.Key{keys.Make(b.Requests[0].From, b.Key), keys.Make(entry.NewAccount(l.Home, 0), b.Key).Annex(keying.OutpostAnnex)} {
		if _, answered, err := l.keys.FindBy(&own, l.keys.Lookup); err != nil || answered {
			return false, err
		}
	}
	return l.keys.PaidOthersBatch(b, old)
}
