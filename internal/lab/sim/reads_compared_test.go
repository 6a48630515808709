package sim

import (
	"errors"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// account compares each read about an account with the model.
func (x *examination) account(id entry.Account) {
	got, err := x.l.Balance(id)
	if errors.Is(err, ledger.ErrNotFound) { // it is none, or its opening is still on its way
		return
	}
	x.must(err)
	m, ahead := x.model.listed(id), entry.Amount(got.Ahead.Total().Lo)
	want := x.model.of(id).balance(id, ahead)
	x.Require(got.Final == want.Final && got.PendingIn == want.PendingIn && got.PendingOut == want.PendingOut && got.AtHome == want.AtHome &&
		(!got.AtHome || got.Available == want.Available && got.Available >= 0 && got.DatedIn == want.DatedIn && got.Held == want.Held && got.Frozen == want.Frozen),
		"the balance of %v at %v is %+v, and the model's %+v", id, x.at, got, want)
	x.statement(id, m)
	x.pastBalances(id, m)
	if !got.AtHome {
		return
	}
	x.books(id, m.where(m.isUnbroken))
	x.credits(id, m, ahead)
	open := m.unended().where(func(r *ledger.Row) bool { return r.Extras.Fields().Until > m.now })
	listed := x.pages(nil, func(cursor []byte, limit int) (ledger.Page, error) { return x.l.OpenHolds(id, cursor, 1+limit%3) }).Rows
	slices.SortFunc(listed, func(a, b ledger.Row) int { return byStamp(&a, &b) })
	x.same("the list of holds", listed, open.rows)
}

func (x *examination) statement(id entry.Account, m *readModel) {
	period, before, within := x.period(m)
	got := x.pages(nil, func(cursor []byte, limit int) (ledger.Page, error) { return x.l.Statement(id, period, cursor, limit) })
	slices.Reverse(within.rows)
	x.same("a statement", got.Rows, within.rows)
	balance := before.sum(id) + within.sum(id)
	x.Require(got.Ends.Opening == before.sum(id) && got.Ends.Closing == balance, "a statement at %v has the ends %v, and the model %d and %d", x.at, got.Ends, before.sum(id), balance)
	for i, r := range within.rows {
		x.Require(got.Balances[i] == balance, "a statement at %v has a running balance of %d, and the model %d", x.at, got.Balances[i], balance)
		balance -= r.Change(id)
	}
	x.l.DateCredits(got.Rows, m.now, 0)
	for _, r := range got.Rows {
		spendable := r.To.Home() == m.home && r.State >= ledger.StateSpendable && !r.Unreleased
		if r.SpendableBy != 0 && (!spendable || r.SpendableBy < max(r.AcceptedAt, r.ReleaseAt())) {
			x.Require(false, "a statement at %v dates %+v", x.at, r)
		}
	}
}

func (x *examination) pastBalances(id entry.Account, m *readModel) {
	at := x.chance.IntN(len(x.model.rows))
	last := x.model.rows[at]
	want := m.where(func(r *ledger.Row) bool { return r.AcceptedAt <= last.AcceptedAt }).sum(id)
	if got, err := x.l.BalanceAt(id, ledger.Bound{Accepted: last.AcceptedAt}); want >= 0 || !errors.Is(err, ledger.ErrLateCredit) {
		x.must(err)
		x.Require(got.Final == want && want >= 0, "a balance by date at %v is %d, and the model's %d", x.at, got.Final, want)
	}
	want = m.where(func(r *ledger.Row) bool { return byStamp(r, last) <= 0 }).sum(id)
	if got, err := x.l.BalanceAt(id, ledger.Bound{Position: entry.Position(at + 1)}); m.isFinal(last) || !errors.Is(err, ledger.ErrNotFinal) {
		x.must(err)
		x.Require(got.Final == want && want >= 0 && m.isFinal(last), "a balance by position at %v is %d, and the model's %d", x.at, got.Final, want)
	}
}

func (x *examination) books(id entry.Account, m *readModel) {
	period, before, within := x.period(m)
	cursor, err := x.l.BooksCursor(period)
	x.must(err)
	var opening, closing entry.Amount
	got := x.pages(cursor, func(cursor []byte, limit int) (ledger.Page, error) {
		page, err := x.l.Books(only(id), cursor, period.ByAcceptance(), limit)
		for _, a := range page.Accounts {
			opening, closing = opening+a.Opening, closing+a.Closing
		}
		return page.Page, err
	})
	x.same("the books", got.Rows, within.rows)
	x.Require(opening == before.sum(id) && closing == opening+within.sum(id), "the books at %v go from %d to %d, and the model from %d by %d", x.at, opening, closing, before.sum(id), within.sum(id))
}

func only(id entry.Account) entry.AccountRanges {
	return entry.RangesOf(entry.AccountRange{First: id.Number(), Last: id.Number()})
}

// credits requires that each credit that is dated or from another outpost is either incoming or an arrival, and that the balance has every arrival that is not final.
func (x *examination) credits(id entry.Account, m *readModel, ahead entry.Amount) {
	incoming, err := x.l.Incoming(id, math.MaxInt, true)
	x.must(err)
	arrivals, err := x.l.Arrivals(id, math.MaxInt)
	x.must(err)
	for _, r := range incoming.Rows {
		x.Require(r.State == ledger.StateIncoming || r.Unreleased, "%v lists %+v as incoming", x.at, r)
	}
	for _, r := range arrivals.Rows {
		if r.State == ledger.StateSpendable && r.Outpost != m.home {
			ahead -= r.Amount
		}
		if r.State < ledger.StateSpendable || r.Unreleased || ahead < 0 {
			x.Require(false, "%v lists %+v as an arrival, which leaves %d cleared ahead", x.at, r, ahead)
		}
	}
	both := slices.Concat(incoming.Rows, arrivals.Rows)
	slices.SortFunc(both, func(a, b ledger.Row) int { return byStamp(&a, &b) })
	x.same("the lists of credits", both, m.where(func(r *ledger.Row) bool {
		return r.To == id && r.Kind < entry.Hold && (r.Outpost != m.home || r.Dated())
	}).rows)
}

// lookUp compares the reads about one entry.
func (x *examination) lookUp(r *ledger.Row) {
	m := x.model
	found, err := x.l.PaymentByID(r.ID())
	x.must(err)
	x.same("a look-up", []ledger.Row{found.Row}, []*ledger.Row{r})
	x.Require(!m.isFinal(r) || m.rows[found.Row.Position-1] == r, "%v gives %+v another entry's position", x.at, found.Row)
	sequels, err := x.l.KnownSequels(&found.Row)
	if x.must(err); sequels != nil {
		var want ledger.Sequels
		for _, later := range m.sequelsOf(r.ID()).rows {
			want.Last, want.Amount = *later, want.Amount+later.Amount
		}
		x.Require(sequels.Amount == want.Amount && sequels.Last.ID() == want.Last.ID(), "at %v, %+v has the sequels %+v, and in the model %+v", x.at, r, sequels, want)
	}
	if r.Kind != entry.Payment {
		return
	}
	search := ledger.Search{Stream: r.Outpost, Sees: func(entry.Account) bool { return true }}
	search.Like(r.From, r.To, r.Amount)
	got := x.pages(nil, func(cursor []byte, limit int) (ledger.Page, error) { return x.l.FindPayments(search, cursor, limit) })
	x.same("a search", got.Rows, m.where(func(other *ledger.Row) bool {
		return m.isUnbroken(other) && other.Kind == entry.Payment && other.From == r.From && other.To == r.To && other.Amount == r.Amount
	}).rows)
}

func (x *examination) settlement() {
	period, _, within := x.period(x.model.where(x.model.isFinal))
	got, err := x.l.Settlement(period)
	x.must(err)
	want := map[[2]entry.Outpost]entry.Amount{}
	for _, r := range within.rows {
		if !r.To.None() {
			want[[2]entry.Outpost{r.Outpost, r.To.Home()}] += r.Amount
		}
	}
	for from, row := range got.Gross {
		for to, gross := range row {
			want := want[[2]entry.Outpost{entry.Outpost(from), entry.Outpost(to)}]
			x.Require(from == to || gross.Lo == uint64(want), "a settlement at %v has %v from %d to %d, and the model %d", x.at, gross, from, to, want)
		}
	}
}
