package ledger

import (
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/ledger/tokens"
)

// shares is what the ledger holds of the replica's memory, apart from its accounts and its stores. It belongs to the apply loop.
type shares struct {
	sums, merge, deliveries, unsealed, tokens *memory.Share
}

func sharesOf(b *memory.Budget) shares {
	s := shares{
		sums: b.Share(memory.Sums), merge: b.Share(memory.Merge), deliveries: b.Share(memory.Deliveries),
		unsealed: b.Share(memory.Unsealed), tokens: b.Share(memory.Tokens),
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
}
