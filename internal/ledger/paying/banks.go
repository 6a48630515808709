package paying

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
)

// decideForBank settles a bank's new opening or deposit, within the bank's own numbers and its limit.
func (ba *Applier) decideForBank(a *request.Answer, bank entry.Bank, row request.Logged) {
	automatic := row.To.None()
	if home := ba.Streams.Home; automatic {
		named := func(number uint32) bool { return ba.Accounts.Named(entry.NewAccount(home, number)) }
		life := ba.Recovery.Closings.Current(home)
		if row.To = entry.NewAccount(home, ba.numberer.Next(ba.Own.Banks.Automatic(bank.Accounts, life), life, named)); row.To.None() {
			a.Reason = request.NoAccountNumbers
		}
	}
	if a.Reason == 0 {
		a.Reason = ba.admit(&row, 0)
	}
	if a.Reason == 0 && !ba.Own.Banks.Allows(row.To.Number(), row.Amount) {
		a.Reason = request.DepositLimit
	}
	if a.Outcome = request.Refused; a.Reason == 0 {
		a.Outcome, a.Number = request.Accepted, ba.accept(&row.Request, entry.Extras{})
		if automatic && ba.Format.Get() >= formats.V8 {
			ba.Recovery.NoteNumbered(row.To)
		}
	}
}

// freezeForBank settles a bank's new freeze or unfreeze.
func (ba *Applier) freezeForBank(a *request.Answer, row *request.Logged) {
	e := entry.Entry{Kind: row.Kind, From: row.From}
	if a.Outcome, a.Reason = request.Refused, cmp.Or(ba.Own.Manager.AdmitForBank(&e), ba.admit(row, 0)); a.Reason == 0 {
		a.Outcome, a.Number = request.Accepted, ba.accept(&row.Request, e.Extras)
	}
}

// freezeAnnex has the answer to a freeze whose key has been cancelled.
const freezeAnnex = 251

// passesCancellation reports whether a row is a freeze that only a cancellation stops. A holder shares the account's keys, and could otherwise cancel those of its own freeze.
func (ba *Applier) passesCancellation(row *request.Logged, replay *request.Answer) bool {
	return replay.Reason == request.Cancelled && row.Kind == entry.Freeze && ba.Format.Get() >= formats.V8
}

// unlessInherited keeps a bank from taking a former bank's entry for its own. The key stays used, or a retry across a handover would pay twice.
func (ba *Applier) unlessInherited(a request.Answer, bank entry.Bank, scope entry.Account) request.Answer {
	if a.Outcome == request.Accepted && bank.ID != 0 && ba.Format.Get() >= formats.V8 && ba.Own.Books.Assignments.Handovers(ba.Streams.Home).Before(a.Number, scope) {
		return request.Answer{Outcome: request.Invalid, Reason: request.KeyReused, Number: a.Number}
	}
	return a
}

// logKeys adds to the key log those of a batch's new entries that a bank's account has made, whoever sent the batch.
func (ba *Applier) logKeys(b *request.LoggedBatch, answers []request.Answer) (err error) {
	banks := ba.Own.Banks
	for i := 0; i < len(answers) && len(banks.Banks) > 0 && err == nil; i++ {
		if a := &answers[i]; a.Outcome == request.Accepted && !a.Replayed && (b.Bank.ID != 0 || banks.Of(b.Rows[i].Scope().Number()) != nil) {
			err = ba.KeyLog.Add(ba.Keys.Drops.Serial(a.Number), b.KeyText(i), b.Rows[i].ByPayee, ba.Format.Get())
		}
	}
	return err
}
