package check

import (
	"context"

	"meridian.example/meridian/internal/base/entry"
)

// apply gives an entry its effect on the accounts.
func (r *replay) apply(ctx context.Context, e *record) error {
	if r.followTerms(e); e.amount != 0 {
		r.tallyBanks(e)
	}
	switch e.kind {
	case entry.Hold:
		return r.debit(ctx, e)
	case entry.Payment:
		r.summary.Payments++
		if err := r.debit(ctx, e); err != nil {
			return err
		}
		if e.release() != 0 {
			r.creditDated(e)
		} else {
			r.credit(e)
		}
	case entry.Release:
		r.release(e)
	case entry.Open:
		a := r.accounts.at(e.to)
		if a.open || e.to.None() {
			r.fail(RuleAuthority, "%s opens %q, which can't be opened", r.id(e), r.network.FormatAccount(e.to))
		}
		if a.balance != 0 && !a.open && string(e.memo) != entry.UnclaimedName {
			r.fail(RuleAuthority, "%s opens %q, and so gives away the %d that was paid to it before", r.id(e), r.network.FormatAccount(e.to), a.balance)
		}
		a.open = true
		r.summary.Accounts++
		fallthrough
	case entry.Deposit:
		r.own(e, e.to)
		r.credit(e)
		r.summary.Money += e.amount
	case entry.Cover:
		if r.Closings.Incarnation(e.stream, r.streams[e.stream].count) == 0 || !e.from.None() {
			r.fail(RuleAuthority, "%s covers a lost credit, though its outpost had not been restored", r.id(e))
		}
		r.credit(e)
		r.summary.Money += e.amount
		r.summary.Covers = append(r.summary.Covers, Cover{r.id(e), r.network.FormatAccount(e.to), e.amount})
	case entry.Withdrawal:
		r.summary.Money -= e.amount
		return r.debit(ctx, e)
	case entry.Freeze, entry.Unfreeze:
		a, ofBank := r.own(e, e.from), e.extras.Fields().OfBank
		if ofBank && a.byOperator {
			r.fail(RuleFreeze, "%s gives an operator's freeze of %s to its bank", r.id(e), r.network.FormatAccount(e.from))
		}
		a.frozen, a.byOperator = e.kind == entry.Freeze, e.kind == entry.Freeze && !ofBank
	case entry.Choice:
		r.choose(e)
	case entry.Assign:
		r.assign(e)
	case entry.DayClose:
		r.closeDay(e)
	}
	return nil
}

// own looks up an account that only its home outpost may act on.
func (r *replay) own(e *record, name entry.Account) *account {
	a := r.accounts.at(name)
	if !a.open || name.Home() != e.stream {
		r.fail(RuleAuthority, "%s acts on %q, which is not an open account of its outpost", r.id(e), r.network.FormatAccount(name))
	}
	return a
}

// mayHaveLostOpening reports whether a payee's home is another outpost, whose
// stream has reached a cut. That outpost must then open the account as unclaimed.
func (r *replay) mayHaveLostOpening(e *record) bool {
	home := e.to.Home()
	return home != e.stream && int(home) < len(r.streams) && r.Closings.Incarnation(home, r.streams[home].count+1) != 0
}

func (r *replay) payee(e *record) *account {
	a := r.accounts.at(e.to)
	if !a.open && !r.mayHaveLostOpening(e) {
		r.fail(RuleAuthority, "%s credits %q, which is not open", r.id(e), r.network.FormatAccount(e.to))
	}
	return a
}

func (r *replay) credit(e *record) {
	a := r.payee(e)
	a.balance += e.amount
	if e.to.Home() != e.stream {
		a.unconfirmed += e.amount
		if a.watched || r.followsArrivals() {
			r.noteArrival(e, a.watched)
		}
		if a.watched {
			r.watched[e.to].credit(r.reader.position, e.stamp, e.amount)
		}
	}
}

func (r *replay) debit(ctx context.Context, e *record) error {
	a := r.own(e, e.from)
	if a.frozen && !r.forwards(e) && !e.returns() {
		r.fail(RuleAuthority, "%s debits %s, which is frozen", r.id(e), r.network.FormatAccount(e.from))
	} else if a.byOperator && e.returns() && e.extras.Fields().OfBank {
		r.fail(RuleFreeze, "%s is a bank's return from %s, which an operator has frozen", r.id(e), r.network.FormatAccount(e.from))
	}
	a.balance -= e.amount
	switch {
	case a.balance < 0:
		r.fail(RuleOverdraft, "%s leaves %s with %d", r.id(e), r.network.FormatAccount(e.from), a.balance)
	case a.balance < a.dated && r.terms.held[e.from] > 0:
		r.fail(RuleHold, "%s takes %d of %s's money that is on hold or not released", r.id(e), a.dated-a.balance, r.network.FormatAccount(e.from))
	case a.balance < a.dated:
		r.fail(RuleRelease, "%s spends %d of %s's dated payments before their release", r.id(e), a.dated-a.balance, r.network.FormatAccount(e.from))
	case a.balance-a.dated-a.unconfirmed < 0 && e.stream == r.history.Outpost:
		return r.checkSpendable(ctx, e, a)
	}
	return nil
}
