package ledger

import (
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/tokens"
)

// shares is what the ledger holds of the replica's memory, apart from its accounts and its stores. It belongs to the apply loop.
type shares struct {
	sums, merge, deliveries, unsealed, tokens *memory.Share
	// rehearsal is for the accounts of a restore's rehearsals, and covers for what those find. The closer's loop raises covers.
	rehearsal, covers *memory.Share
}

func sharesOf(b *memory.Budget) shares {
	s := shares{
		sums: b.Share(memory.Sums), merge: b.Share(memory.Merge), deliveries: b.Share(memory.Deliveries),
		unsealed: b.Share(memory.Unsealed), tokens: b.Share(memory.Tokens),
		rehearsal: b.Share(memory.Rehearsal), covers: b.Share(memory.Rehearsal),
	}
	s.tokens.Hold(tokens.MemoryBytes)
	return s
}

// countStep tells the budget what a step begins with. The last step's work must have ended.
func (l *Ledger) countStep(next *Step) {
	sums, merge := l.streams.Finalizer.Bytes()
	l.shares.sums.Hold(sums + l.ingester.Arrivals.Bytes())
	l.shares.merge.Hold(merge)
	var pieces int64
	for _, p := range next.Pieces {
		pieces += int64(len(p.Data))
	}
	l.shares.deliveries.Hold(pieces)
	l.reserveRehearsal()
}

// reserveRehearsal takes a rehearsal's memory from the start of a restore. The first rehearsal comes
// a round trip later, so the other parts have given their loans back by then, and it needn't wait for them.
func (l *Ledger) reserveRehearsal() {
	if l.recovery.Recovering() {
		l.shares.rehearsal.Hold(int64(l.accounts.Len()) * history.RehearsalBytesPerAccount)
	} else {
		l.shares.rehearsal.Hold(0)
		l.shares.covers.Hold(0)
	}
}

// Rehearse plays r from the end of the final history, within the memory that the restore has reserved.
func (l *Ledger) Rehearse(r history.Rehearsal) ([]history.Shortfall, error) {
	r.Covers = l.shares.covers
	return l.Queries.Rehearse(r)
}
