package check

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// apply gives an entry its effect on the accounts.
func (r *replay) apply(ctx context.Context, e *record) error {
	switch e.kind {
	case entry.Payment:
		r.summary.Payments++
		if err := r.debit(ctx, e); err != nil {
			return err
		}
		r.credit(e)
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
	case entry.Withdrawal:
		r.summary.Money -= e.amount
		return r.debit(ctx, e)
	case entry.Freeze, entry.Unfreeze:
		r.own(e, e.from).frozen = e.kind == entry.Freeze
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
	return home != e.stream && int(home) < len(r.streams) && r.Lineage.Incarnation(home, r.streams[home].count+1) != 0
}

func (r *replay) credit(e *record) {
	a := r.accounts.at(e.to)
	if !a.open && !r.mayHaveLostOpening(e) {
		r.fail(RuleAuthority, "%s credits %q, which is not open", r.id(e), r.network.FormatAccount(e.to))
	}
	a.balance += e.amount
	if e.to.Home() != e.stream {
		a.unconfirmed += e.amount
		if a.watched {
			r.watched[e.to].credit(r.reader.position, e.amount)
		}
	}
}

func (r *replay) debit(ctx context.Context, e *record) error {
	a := r.own(e, e.from)
	if a.frozen {
		r.fail(RuleAuthority, "%s debits %s, which is frozen", r.id(e), r.network.FormatAccount(e.from))
	}
	a.balance -= e.amount
	switch {
	case a.balance < 0:
		r.fail(RuleOverdraft, "%s leaves %s with %d", r.id(e), r.network.FormatAccount(e.from), a.balance)
	case a.balance-a.unconfirmed < 0 && e.stream == r.history.Outpost:
		return r.checkSpendable(ctx, e, a)
	}
	return nil
}

// spending tests that an outpost spent other outposts' credits only once they
// were final there. Credits can stay pending for half a billion entries, which
// is too many to queue. A second reader therefore trails through the history,
// and moves only when a debit turns out to depend on such credits.
type spending struct {
	bounds  []finalBound
	source  io.Closer
	trailer *packedReader
}

// finalBound says that entries up to number were accepted while the final
// position was at most final.
type finalBound struct {
	final  entry.Position
	number entry.Number
}

func newSpending(acceptedBy map[entry.Position]entry.Number) spending {
	var s spending
	for _, final := range slices.Sorted(maps.Keys(acceptedBy)) {
		if n := acceptedBy[final]; len(s.bounds) == 0 || n > s.bounds[len(s.bounds)-1].number {
			s.bounds = append(s.bounds, finalBound{final, n})
		}
	}
	return s
}

func (s *spending) close() {
	if s.source != nil {
		s.source.Close()
	}
}

func (r *replay) checkSpendable(ctx context.Context, debit *record, payer *account) error {
	s := &r.spending
	i, _ := slices.BinarySearchFunc(s.bounds, r.streams[debit.stream].count,
		func(b finalBound, n entry.Number) int { return cmp.Compare(b.number, n) })
	if i == len(s.bounds) {
		return nil // no answer says how much was final then
	}
	if s.trailer == nil {
		source, err := r.history.Open(ctx)
		if err != nil {
			return err
		}
		s.source, s.trailer = source, newPackedReader(source)
	}
	final := min(s.bounds[i].final, r.reader.position-1)
	var e record
	for s.trailer.position < final {
		if err := s.trailer.next(&e); err != nil {
			return fmt.Errorf("second pass: %w", err)
		}
		if e.kind == entry.Payment && e.to.Home() != e.stream {
			r.accounts.at(e.to).unconfirmed -= e.amount
		}
	}
	if short := payer.unconfirmed - payer.balance; short > 0 {
		r.fail(RuleSpendable, "%s spends %d that %s got after position %d, which was then the end of the final history",
			r.id(debit), short, r.network.FormatAccount(debit.from), final)
	}
	return nil
}
