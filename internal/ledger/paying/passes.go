package paying

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// answerNew answers the payments from row first on whose keys are sure to be new, and says how many those were. It does what
// answerRow would, in three passes: keys, money and records. Each short loop overlaps its own waits for memory (journal/three-passes.md).
func (ba *Applier) answerNew(b *request.LoggedBatch, first int) int {
	payments := 0
	for rows := b.Rows[first:min(first+keys.MaxNew, len(b.Rows))]; payments < len(rows) && rows[payments].Kind == entry.Payment && ba.doubt(&rows[payments]) == 0 && !ba.isOrder(b, first+payments); {
		payments++
	}
	end, answers := first+ba.Keys.NewRows(b, first, payments), ba.scratch.answers
	for i := first; i < end; i++ {
		ba.warm(b, i)
		ba.decidePlain(&answers[i], &b.Rows[i])
	}
	for i := first; i < end; i++ {
		a := &answers[i]
		if ba.Keys.Record(&b.Keys[i], b.Rows[i].Fields, b.Rows[i:i+1], a); b.Stems != nil && a.Outcome == request.Accepted {
			ba.Keys.UseUp(ba.Keys.PrefetchedReference(i), a.Number)
		}
	}
	return end - first
}

// warm starts to fetch the accounts of the rows that soon follow row i.
func (ba *Applier) warm(b *request.LoggedBatch, i int) {
	soon, later := money.Upcoming(b.Rows, i)
	ba.Accounts.Warm(soon.From, later.From)
	ba.Accounts.Warm(soon.To, later.To)
}
