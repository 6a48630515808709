package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/keys"
)

// From Format3 on, an atomic batch's key is a key of each of its payers, so it pays once
// however the batch is edited. The first payer's record answers a retry. The others'
// records stop any other use of the key, and answer look-ups.
//
// From Format4 on, a sender that may pay from any account also uses the key up in an annex
// of the outpost's scope, so that it pays once even if every payer is changed.
//
// Formats 1 and 2 recorded a batch with several payers in the outpost's scope alone.

// batchKeys is the places of one atomic batch's key, beside the one that answers a retry.
type batchKeys struct {
	// payers has the index of each payer's first row. It is empty if the batch follows the earlier rule.
	payers map[entry.Account]int
	// unused is the keys of the other payers that have no record yet, and rows is those payers' first rows.
	unused []keys.Key
	rows   []int
	// former is the record of other fields that the key has in the outpost's scope, or nil.
	former *keys.Record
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
	if found {
		k.former = new(record)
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
	if b.anyPayer {
		k.unused, k.rows = append(k.unused, b.keyOf(entry.NewAccount(ba.keys.home, 0)).Annex(outpostAnnex)), append(k.rows, 0)
	}
	if len(k.unused) > 1 {
		ba.keys.Prefetch(k.unused)
	}
	n := 0
	for i, row := range k.rows {
		switch record, found, err := ba.keys.find(&k.unused[i]); {
		case err != nil:
			return Answer{}, err
		case !found, record.Fields == b.fields && ba.keys.inDoubt(record):
			k.unused[n], k.rows[n] = k.unused[i], row
			n++
		case record.Fields != b.fields:
			return ba.keys.reused(b.rows[row].From, &k.unused[i], record)
		}
	}
	k.unused, k.rows = k.unused[:n], k.rows[:n]
	if k.former == nil {
		return Answer{}, nil
	}
	ba.own.flush()
	if own, err := ba.formerUse(*k.former); err != nil || own.Reason == KeyReused || !b.anyPayer {
		return own, err
	}
	return ba.formerBatch(b, *k.former)
}

// preferPaid has an answer of KeyReused name a payment that any place of the batch's key has, if it names none yet.
// One payer's refusal would otherwise tell the sender that the key has moved no money.
func (ba *batchApplier) preferPaid(b *loggedBatch, reused Answer) (Answer, error) {
	if reused.Number != 0 || ba.format.get() < Format4 {
		return reused, nil
	}
	var places []keys.Key
	for i := range b.rows {
		if i == 0 || b.rows[i].From != b.rows[i-1].From {
			places = append(places, b.keyOf(b.rows[i].From))
		}
	}
	if b.anyPayer {
		places = append(places, b.keyOf(entry.NewAccount(ba.keys.home, 0)).Annex(outpostAnnex))
	}
	for i := range places {
		if record, found, err := ba.keys.find(&places[i]); err != nil || found && record.Code == 0 {
			return Answer{Outcome: Invalid, Reason: KeyReused, Number: entry.Number(record.Number)}, err
		}
	}
	return reused, nil
}

// formerBatch gives KeyReused unless a record in the outpost's scope is an opening's.
func (ba *batchApplier) formerBatch(b *loggedBatch, former keys.Record) (Answer, error) {
	switch Reason(former.Code) {
	case AccountExists, DepositLimit, NoAccountNumbers:
		return Answer{}, nil
	case 0:
		if e, _, err := ba.streams.view.Get(ba.streams.home, entry.Number(former.Number)); err != nil || e.Kind == entry.Open {
			return Answer{}, err
		}
	}
	return ba.keys.reused(b.rows[0].From, new(b.keyOf(entry.NewAccount(ba.keys.home, 0))), former)
}

// formerUse gives KeyReused if a batch of an earlier format may have paid from one of the payers under
// the same key. Its record has only its first entry, but the rest follow that, with the same time of acceptance.
func (ba *batchApplier) formerUse(former keys.Record) (Answer, error) {
	if former.Code != 0 {
		return Answer{}, nil
	}
	k, first := &ba.scratch.keys, entry.Number(former.Number)
	var accepted entry.Time
	for n := first; n < first+MaxBatch; {
		entries, err := ba.streams.view.Read(ba.streams.home, n)
		if err != nil || len(entries) == 0 {
			return Answer{}, err
		}
		if n == first {
			accepted = entries[0].AcceptedAt
		}
		for i := 0; i < len(entries) && n < first+MaxBatch; i, n = i+1, n+1 {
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
	if verdict.Outcome == Refused && b.rowKeys && ba.format.get() >= Format4 {
		ba.keys.recordAnswered(b, answers)
	}
	for i, row := range k.rows {
		if verdict.Outcome == Accepted {
			verdict.Number = answers[row].Number
		}
		ba.keys.record(&k.unused[i], b.fields, b.rows, &verdict)
	}
}
