package ledger

import (
	"cmp"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/streamstore"
)

// moment is one consistent state, which a read can use without a lock.
type moment struct {
	home    entry.Outpost
	view    *streamstore.View
	tip     history.Tip
	archive *history.Archive
	lineage closing.Lineage
}

func (l *Ledger) current() moment {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.moment()
}

// moment needs the lock.
func (l *Ledger) moment() moment { return moment{l.home, l.view, l.tip, l.archive, l.state.Lineage} }

// about gives an account's name, and the moment at which it was known.
func (l *Ledger) about(id entry.Account) (name string, at moment, err error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	a := l.accounts.known(id)
	if a == nil {
		return "", l.moment(), ErrNotFound
	}
	return l.accounts.names[a.name], l.moment(), nil
}

func (m moment) row(s entry.Outpost, n entry.Number, e entry.Entry) Row {
	e.Memo = strings.Clone(e.Memo) // or one row would keep all its block's memos alive
	row := Row{Entry: e, Outpost: s, Number: n, Incarnation: m.lineage.Incarnation(s, n), State: StateAccepted}
	switch {
	case n <= m.tip.Counts[s]:
		row.State = StateFinal
	case s != m.home:
		row.State = StateIncoming
	case !e.To.None() && e.To.Home() == m.home:
		row.State = StateSpendable
	}
	return row
}

// FinalPosition is the length of the final history.
func (l *Ledger) FinalPosition() entry.Position { return l.current().tip.Position }

// Balance gives an account's running totals.
func (l *Ledger) Balance(id entry.Account) (Balance, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	a := l.accounts.known(id)
	if a == nil {
		return Balance{FinalPosition: l.tip.Position}, ErrNotFound
	}
	if err := a.verify(id); err != nil {
		return Balance{}, err
	}
	return Balance{
		Name: l.accounts.names[a.name], Final: a.final, PendingIn: a.in, PendingOut: a.out,
		AtHome: id.Home() == l.home, Available: a.available, Frozen: a.frozen, FinalPosition: l.tip.Position,
	}, nil
}

// Payment finds the entry that has a number now.
func (l *Ledger) Payment(s entry.Outpost, n entry.Number) (Found, error) {
	return l.current().payment(s, n)
}

// PaymentByKey finds what settled a key. An atomic batch's key gives its first entry.
func (l *Ledger) PaymentByKey(payer entry.Account, key string) (Found, error) {
	found, number, at, err := l.lookUp(payer, key)
	if err != nil || found.Refusal != 0 {
		return found, err
	}
	return at.payment(l.home, number)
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

// Lead is how far ahead of its clock this outpost stamps.
func (l *Ledger) Lead() time.Duration {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.state.Lead
}

// Plans lists this outpost's planned conjunctions that are not over.
func (l *Ledger) Plans() []Plan {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.state.Plans
}
