package query

import (
	"cmp"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/request"
)

// about gives an account's name, and the moment at which it was known.
func (qs *Queries) about(id entry.Account) (name string, at moment, err error) {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	a := qs.accounts.Known(id)
	if a == nil {
		return "", qs.moment(), ErrNotFound
	}
	at = qs.moment()
	in, out := qs.accounts.Pending(id)
	total := a.Final + entry.Amount(in.Lo-out.Lo)
	at.cleared, at.standing = qs.clearedFor(id), standing{a.Final, total, total - a.Available - qs.holds.Held(id) - qs.dated.Waiting(id)}
	name, err = qs.accounts.ReadName(a)
	return name, at, err
}

func (m moment) row(s entry.Outpost, n entry.Number, e entry.Entry) Row {
	e.Memo = strings.Clone(e.Memo) // or one row would keep all its block's memos alive
	row := Row{Entry: e, Outpost: s, Number: n, Incarnation: m.closings.Incarnation(s, n), State: StateAccepted}
	if e.Dated() && e.To.Home() == m.home {
		row.Unreleased = s != m.home && n > m.tip.Counts[s] || !m.released.Releases(e.Extras.Fields().Release, e.Stamp, s == m.home)
	}
	switch {
	case n <= m.tip.Counts[s]:
		row.State = StateFinal
	case row.Unreleased:
		row.State = StateIncoming
	case s != m.home && e.Kind < entry.Hold && m.cleared.covers(&row):
		row.State = StateSpendable
	case s != m.home:
		row.State = StateIncoming
	case !e.To.None() && e.To.Home() == m.home && e.Kind < entry.Hold:
		row.State = StateSpendable
	}
	return row
}

// Balance gives an account's running totals.
func (qs *Queries) Balance(id entry.Account) (Balance, error) {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	a := qs.accounts.Known(id)
	if a == nil {
		return Balance{FinalPosition: qs.streams.Tip.Position}, ErrNotFound
	}
	name, err := qs.accounts.ReadName(a)
	heir, heirErr := qs.managed.Heir(id, qs.accounts, qs.streams.View, qs.recovery.Closings)
	if err := cmp.Or(qs.accounts.Verify(id, a), err, heirErr); err != nil {
		return Balance{}, err
	}
	in, out := qs.accounts.Pending(id)
	return Balance{
		Name: name, Final: a.Final, PendingIn: in, PendingOut: out,
		AtHome: id.Home() == qs.Home, Available: a.Available, DatedIn: qs.dated.Waiting(id), Ahead: qs.accounts.Ahead(id), Frozen: a.Frozen,
		Held: qs.holds.Held(id), ClosedInto: heir, HeirLost: heir != qs.managed.ClosedInto(id), Allowance: qs.managed.AllowanceOf(id, qs.order.Reading),
		FinalPosition: qs.streams.Tip.Position,
	}, nil
}

// Payment finds the entry that has a number now.
func (qs *Queries) Payment(s entry.Outpost, n entry.Number) (Found, error) {
	return qs.paymentAt(qs.current(), s, n)
}

// PaymentByKey finds what settled a key. An atomic batch's key gives its first entry.
func (qs *Queries) PaymentByKey(payer entry.Account, key string) (Found, error) {
	found, number, at, err := qs.lookUp(payer, key)
	if err != nil || found.Refusal != 0 {
		return found, err
	}
	return at.payment(qs.Home, number)
}

// paymentAt finds an entry of any stream.
func (qs *Queries) paymentAt(at moment, s entry.Outpost, n entry.Number) (Found, error) {
	found, err := at.payment(s, n)
	rows := []Row{found.Row}
	if err = cmp.Or(err, qs.markCleared(at, rows)); err == nil && rows[0].State != found.Row.State {
		// It may be spendable only because it has become final since the moment.
		if now := qs.current(); n <= now.tip.Counts[s] && now.closings.ID() == at.closings.ID() {
			return now.payment(s, n)
		}
	}
	found.Row = rows[0]
	return found, err
}

// markCleared makes the incoming rows of a moment spendable if their payees can spend them (R15). Only the rows
// tell whose advices matter, so these are read later than the moment, when finality may have taken an advice's place.
func (qs *Queries) markCleared(at moment, rows []Row) error {
	awaited := func(row Row) bool { // the moment has judged the credits of the account that it is about
		return row.State == StateIncoming && !row.Unreleased && row.Kind < entry.Hold && !row.To.None() && row.To.Home() == qs.Home && row.To != at.cleared.account
	}
	if !slices.ContainsFunc(rows, awaited) {
		return nil
	}
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	if qs.recovery.Closings.ID() != at.closings.ID() {
		return nil
	}
	for i, row := range rows {
		if awaited(row) && (row.Number <= qs.streams.Tip.Counts[row.Outpost] || qs.clearedFor(row.To).covers(&row)) {
			rows[i].State = StateSpendable
		}
	}
	return nil
}

func (m moment) payment(s entry.Outpost, n entry.Number) (Found, error) {
	result := Found{FinalPosition: m.tip.Position}
	if int(s) >= len(m.tip.Counts) || n == 0 {
		return result, ErrNotFound
	}
	e, found, err := m.view.Get(s, n)
	if err != nil || !found {
		return result, cmp.Or(err, ErrNotFound)
	}
	if result.Row = m.row(s, n, e); result.Row.State != StateFinal {
		return result, nil
	}
	// Its position is the number of entries that don't sort after it.
	for other := range entry.Outpost(len(m.tip.Counts)) {
		count := n
		if other < s {
			count, err = m.view.CountAt(other, e.Stamp)
		} else if other > s {
			count, err = m.view.CountAt(other, e.Stamp-1)
		}
		if err != nil {
			return result, err
		}
		result.Row.Position += entry.Position(count)
	}
	return result, nil
}

// JudgeNames reaches the verdicts on a proposal's payee names. It is safe beside Apply.
func (qs *Queries) JudgeNames(p *request.Proposal) {
	p.Judge(func(id entry.Account) (string, error) {
		holder, _, err := qs.about(id)
		return holder, err
	})
}
