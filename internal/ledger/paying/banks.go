package paying

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/request"
)

// decideForBank settles a bank's new opening or deposit, within the bank's own numbers and its limit.
func (ba *Applier) decideForBank(a *request.Answer, bank entry.Bank, row request.Logged) {
	if home := ba.Streams.Home; row.To.None() {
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
	}
}

// matchesFor gives the matches that a request's sender may see. An opening with no number matches those of every bank, so the others' are left out.
// Only the newest are read. If there are more, it can't count the bank's own, and reports that they are not all known.
func (ba *Applier) matchesFor(bank entry.Bank, r *request.Request, most int) (own request.Matches, allKnown bool, err error) {
	if bank.ID == 0 || r.Kind != entry.Open {
		own, err = ba.Keys.Matches(r, ba.Stamps.Reading, most)
		return own, true, err
	}
	all, err := ba.Keys.Matches(r, ba.Stamps.Reading, request.MaxListedMatches)
	for _, m := range all.Newest {
		opening, found, err := ba.Streams.View.Get(ba.Streams.Home, m.ID.Number)
		if err != nil {
			return own, false, err
		} else if !found || bank.Accounts.Has(opening.To.Number()) {
			own.Newest = append(own.Newest, m)
		}
	}
	if allKnown = all.Count == len(all.Newest); allKnown {
		own.Count = len(own.Newest)
	}
	own.Newest = own.Newest[:min(most, len(own.Newest))]
	return own, allKnown, err
}

// dropOthersMatches clears the answer to a bank's opening that is a possible duplicate only of openings outside its ranges.
func (ba *Applier) dropOthersMatches(a *request.Answer, bank entry.Bank, r *request.Request) error {
	*ba.Work += request.MaxListedMatches * lookUpWork
	own, allKnown, err := ba.matchesFor(bank, r, 1)
	if err == nil && allKnown && own.Count == 0 {
		*a = request.Answer{}
	}
	return err
}

// freezeForBank settles a bank's new freeze. On top of an operator's, it must not make the account the bank's to unfreeze.
func (ba *Applier) freezeForBank(a *request.Answer, row *request.Logged) {
	if a.Outcome, a.Reason = request.Refused, ba.admit(row, 0); a.Reason == 0 {
		a.Outcome, a.Number = request.Accepted, ba.accept(&row.Request, entry.Extra{OfBank: !ba.Own.Manager.FrozenByOperator(row.From)}.Pack())
	}
}

// logKeys adds to the key log those of a batch's new entries that a bank's account has made, whoever sent the batch.
func (ba *Applier) logKeys(b *request.LoggedBatch, answers []request.Answer) (err error) {
	banks := ba.Own.Banks
	for i := 0; i < len(answers) && len(banks.Banks) > 0 && err == nil; i++ {
		if a := &answers[i]; a.Outcome == request.Accepted && !a.Replayed && (b.Bank.ID != 0 || banks.Of(b.Rows[i].Scope().Number()) != nil) {
			err = ba.KeyLog.Add(ba.Keys.Drops.Serial(a.Number), b.KeyText(i), b.Rows[i].ByPayee)
		}
	}
	return err
}
