package paying

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// From Format3 on, an atomic batch's key is a key of each of its payers, so it pays once
// however the batch is edited. The first payer's record answers a retry. The others'
// records stop any other use of the key, and answer look-ups.
//
// From Format4 on, a sender that may pay from any account also uses the key up in an annex
// of the outpost's scope, so that it pays once even if every payer is changed.
// A bank has such an annex to itself.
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
func (ba *Applier) placeKey(b *request.LoggedBatch) error {
	k := &ba.scratch.keys
	*k = batchKeys{unused: k.unused[:0], rows: k.rows[:0]}
	if ba.Format.Get() < formats.V3 {
		return nil
	}
	record, found, err := ba.Keys.Drops.Find(new(b.KeyOf(entry.NewAccount(ba.Keys.Home, 0))), ba.Keys.Get)
	if err != nil || found && record.Fields == b.Fields {
		return err
	}
	if found {
		k.former = new(record)
	}
	b.Key, k.payers = b.KeyOf(b.Rows[0].From), map[entry.Account]int{b.Rows[0].From: 0}
	return nil
}

// claimKey gives KeyReused if a payer of a batch that is about to be decided has
// used its key for something else. Otherwise it gives the zero Answer.
func (ba *Applier) claimKey(b *request.LoggedBatch) (request.Answer, error) {
	k := &ba.scratch.keys
	if k.payers == nil {
		return request.Answer{}, nil
	}
	for i := 1; i < len(b.Rows); i++ {
		if payer := b.Rows[i].From; payer != b.Rows[i-1].From {
			if _, seen := k.payers[payer]; !seen {
				k.payers[payer], k.unused, k.rows = i, append(k.unused, b.KeyOf(payer)), append(k.rows, i)
			}
		}
	}
	if b.AnyPayer {
		k.unused, k.rows = append(k.unused, ba.sendersKey(b)), append(k.rows, 0)
	}
	if len(k.unused) > 1 {
		ba.Keys.Prefetch(k.unused)
	}
	n := 0
	for i, row := range k.rows {
		switch record, found, err := ba.Keys.Find(&k.unused[i]); {
		case err != nil:
			return request.Answer{}, err
		case !found, record.Fields == b.Fields && ba.Keys.InDoubt(record):
			k.unused[n], k.rows[n] = k.unused[i], row
			n++
		case record.Fields != b.Fields:
			return ba.Keys.Reused(b.Rows[row].From, &k.unused[i], record)
		}
	}
	k.unused, k.rows = k.unused[:n], k.rows[:n]
	if k.former == nil {
		return request.Answer{}, nil
	}
	ba.Own.Flush()
	if opening, err := ba.namesOpening(*k.former); opening || err != nil {
		return request.Answer{}, err
	}
	if own, err := ba.formerUse(*k.former); err != nil || own.Reason == request.KeyReused || !b.AnyPayer || b.Bank.ID != 0 {
		return own, err
	}
	return ba.formerBatch(b, *k.former)
}

// sendersKey is the place of a batch's key that all of a bank's payers share, or else all of the outpost's.
func (ba *Applier) sendersKey(b *request.LoggedBatch) keys.Key {
	return request.BankAnnex(b.KeyOf(b.Bank.Scope(ba.Keys.Home)), b.Bank, keying.OutpostAnnex)
}

// preferPaid has an answer of KeyReused name a payment that any place of the batch's key has, if it names none yet.
// One payer's refusal would otherwise tell the sender that the key has moved no money.
func (ba *Applier) preferPaid(b *request.LoggedBatch, reused request.Answer) (request.Answer, error) {
	if reused.Number != 0 || ba.Format.Get() < formats.V4 {
		return reused, nil
	}
	var places []keys.Key
	for i := range b.Rows {
		if i == 0 || b.Rows[i].From != b.Rows[i-1].From {
			places = append(places, b.KeyOf(b.Rows[i].From))
		}
	}
	if b.AnyPayer {
		places = append(places, ba.sendersKey(b))
	}
	for i := range places {
		if record, found, err := ba.Keys.Find(&places[i]); err != nil || found && record.Code == 0 {
			return request.Answer{Outcome: request.Invalid, Reason: request.KeyReused, Number: entry.Number(record.Number)}, err
		}
	}
	return reused, nil
}

// namesOpening reports whether a record in the outpost's scope is that of an account's opening. Only formats 1 and 2 put any other entry there.
func (ba *Applier) namesOpening(former keys.Record) (bool, error) {
	if former.Code != 0 || ba.Streams.Founded >= formats.V3 {
		return former.Code == 0, nil
	}
	e, _, err := ba.Find(ba.Recovery.Closings.Name(ba.Streams.Home, entry.Number(former.Number)))
	return e.Kind == entry.Open, err
}

// formerBatch gives KeyReused unless a record in the outpost's scope is an opening's refusal.
func (ba *Applier) formerBatch(b *request.LoggedBatch, former keys.Record) (request.Answer, error) {
	switch request.Reason(former.Code) {
	case request.AccountExists, request.DepositLimit, request.NoAccountNumbers:
		return request.Answer{}, nil
	case request.OutpostLeaving:
		if ba.Format.Get() >= formats.V6 {
			return request.Answer{}, nil
		}
	}
	return ba.Keys.Reused(b.Rows[0].From, new(b.KeyOf(entry.NewAccount(ba.Keys.Home, 0))), former)
}

// formerUse gives KeyReused if a batch of an earlier format may have paid from one of the payers under
// the same key. Its record has only its first entry, but the rest follow that, with the same time of acceptance.
func (ba *Applier) formerUse(former keys.Record) (request.Answer, error) {
	if former.Code != 0 {
		return request.Answer{}, nil
	}
	k, first := &ba.scratch.keys, entry.Number(former.Number)
	var accepted entry.Time
	for n := first; n < first+request.MaxBatch; {
		entries, err := ba.Streams.View.Read(ba.Streams.Home, n)
		if err != nil || len(entries) == 0 {
			return request.Answer{}, err
		}
		if n == first {
			accepted = entries[0].AcceptedAt
		}
		for i := 0; i < len(entries) && n < first+request.MaxBatch; i, n = i+1, n+1 {
			e := &entries[i]
			if e.Kind != entry.Payment || e.AcceptedAt != accepted {
				return request.Answer{}, nil
			}
			if _, pays := k.payers[e.From]; pays {
				return request.Answer{Outcome: request.Invalid, Reason: request.KeyReused, Number: n}, nil
			}
		}
	}
	return request.Answer{}, nil
}

// recordKey records a batch's verdict. Each payer of an accepted batch gets an entry of its own.
func (ba *Applier) recordKey(b *request.LoggedBatch, verdict request.Answer, answers []request.Answer) {
	k := &ba.scratch.keys
	made := ba.firstMade(b, verdict, answers)
	verdict.Number = cmp.Or(made[b.Rows[0].From], verdict.Number)
	ba.Keys.Record(&b.Key, b.Fields, b.Rows, &verdict)
	if verdict.Outcome == request.Refused && b.RowKeys && ba.Format.Get() >= formats.V4 {
		ba.Keys.RecordAnswered(b, answers)
	}
	for i, row := range k.rows {
		if verdict.Outcome == request.Accepted {
			verdict.Number = cmp.Or(made[b.Rows[row].From], answers[row].Number)
		}
		ba.Keys.Record(&k.unused[i], b.Fields, b.Rows, &verdict)
	}
}

// firstMade gives each payer's first new entry, if an accepted batch repeats rows that were paid before. From Format7 on the key
// names that entry and not the payer's first row, since nothing else would tie a batch's only new entry to the batch.
func (ba *Applier) firstMade(b *request.LoggedBatch, verdict request.Answer, answers []request.Answer) map[entry.Account]entry.Number {
	if verdict.Outcome != request.Accepted || !b.RowKeys || ba.Format.Get() < formats.V7 || !slices.ContainsFunc(answers, func(a request.Answer) bool { return a.Replayed }) {
		return nil
	}
	made := map[entry.Account]entry.Number{}
	for i, a := range slices.Backward(answers) {
		if !a.Replayed {
			made[b.Rows[i].From] = a.Number
		}
	}
	return made
}
