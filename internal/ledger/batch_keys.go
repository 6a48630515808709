package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/keys"
)

// From Format3 on, an atomic batch's key is a key of each of its payers, so it pays once
// however the batch is edited. The first payer's record answers a retry. The others'
// records stop any other use of the key, and answer look-ups.
//
// Earlier formats recorded a batch with several payers in the outpost's scope alone.

// batchKeys is the places of one atomic batch's key, beside the one that answers a retry.
type batchKeys struct {
	// payers has the index of each payer's first row. It is empty if the batch follows the earlier rule.
	payers map[entry.Account]int
	// unused is the keys of the other payers that have no record yet, and rows is those payers' first rows.
	unused []keys.Key
	rows   []int
	// former is the entry that the key has in the outpost's scope, or 0.
	former entry.Number
}

// placeKey moves a batch's key to its first payer, unless an earlier format recorded this very batch.
func (ba *batchApplier) placeKey(b *loggedBatch) error {
	k := &ba.scratch.keys
	*k = batchKeys{unused: k.unused[:0], rows: k.rows[:0]}
	if ba.format.get() < Format3 {
		return nil
	}
	record, found, err := ba.keys.Drops.find(new(b.keyOf(entry.NewAccount(ba.keys.home, 0))), ba.keys.Get)
	if err != nil || found && record.Fields == b.fields {
		return err
	}
	if found && record.Code == 0 {
		k.former = entry.Number(record.Number)
	}
	b.key, k.payers = b.keyOf(b.rows[0].From), map[entry.Account]int{b.rows[0].From: 0}
	return nil
}

// claimKey gives KeyReused if a payer of a batch that is about to be decided has
// used its key for something else. Otherwise it gives the zero Answer.
func (ba *batchApplier) claimKey(b *loggedBatch) (Answer, error) {
	k := &ba.scratch.keys
	if k.payers == nil {
		return Answer{}, nil
	}
	for i := 1; i < len(b.rows); i++ {
		if payer := b.rows[i].From; payer != b.rows[i-1].From {
			if _, seen := k.payers[payer]; !seen {
				k.payers[payer], k.unused, k.rows = i, append(k.unused, b.keyOf(payer)), append(k.rows, i)
			}
		}
	}
	if len(k.unused) > 1 {
		ba.keys.Prefetch(k.unused)
	}
	n := 0
	for i, row := range k.rows {
		switch record, found, err := ba.keys.Drops.find(&k.unused[i], ba.keys.Get); {
		case err != nil:
			return Answer{}, err
		case !found:
			k.unused[n], k.rows[n] = k.unused[i], row
			n++
		case record.Fields != b.fields:
			return ba.keys.reused(b.rows[row].From, record)
		}
	}
	k.unused, k.rows = k.unused[:n], k.rows[:n]
	return ba.formerUse()
}

// formerUse gives KeyReused if a batch of an earlier format may have paid from one of the payers under
// the same key. Its record has only its first entry, but the rest follow that, with the same time of acceptance.
func (ba *batchApplier) formerUse() (Answer, error) {
	k := &ba.scratch.keys
	if k.former == 0 {
		return Answer{}, nil
	}
	ba.own.flush()
	var accepted entry.Time
	for n := k.former; n < k.former+MaxBatch; {
		entries, err := ba.streams.view.Read(ba.streams.home, n)
		if err != nil || len(entries) == 0 {
			return Answer{}, err
		}
		if n == k.former {
			accepted = entries[0].AcceptedAt
		}
		for i := 0; i < len(entries) && n < k.former+MaxBatch; i, n = i+1, n+1 {
			e := &entries[i]
			if e.Kind != entry.Payment || e.AcceptedAt != accepted {
				return Answer{}, nil
			}
			if _, pays := k.payers[e.From]; pays {
				return Answer{Outcome: Invalid, Reason: KeyReused, Number: n}, nil
			}
		}
	}
	return Answer{}, nil
}

// recordKey records a batch's verdict. Each payer of an accepted batch gets its own first row.
func (ba *batchApplier) recordKey(b *loggedBatch, verdict Answer, answers []Answer) {
	k := &ba.scratch.keys
	ba.keys.record(&b.key, b.fields, b.rows, &verdict)
	for i, row := range k.rows {
		if verdict.Outcome == Accepted {
			verdict.Number = answers[row].Number
		}
		ba.keys.record(&k.unused[i], b.fields, b.rows, &verdict)
	}
}
