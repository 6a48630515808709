package query

import (
	"cmp"
	"errors"
	"iter"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/holding"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Named gives the entry that a request names, or the zero Entry, and whether its payee here can spend it. The caller holds the lock.
func (qs *Queries) Named(id entry.ID) (_ entry.Entry, spendable bool, _ error) {
	at := qs.moment()
	if int(id.Stream) >= at.view.Streams() || at.closings.Name(id.Stream, id.Number) != id {
		return entry.Entry{}, false, nil
	}
	e, _, err := at.view.Get(id.Stream, id.Number)
	e, spendable = qs.NamedAs(id, e)
	return e, spendable, err
}

// NamedAs is Named for a caller that has the entry as its stream does.
func (qs *Queries) NamedAs(id entry.ID, e entry.Entry) (_ entry.Entry, spendable bool) {
	at := qs.moment()
	at.released = qs.dated.Reach() // an answer goes by the entries, and not by what reads show
	if e.Kind == entry.Payment && e.To.Home() == qs.Home && qs.accounts.Known(e.To) != nil {
		at.cleared = qs.clearedFor(e.To)
	}
	row := at.row(id.Stream, id.Number, e)
	return row.Entry, row.State >= StateSpendable && !row.Unreleased
}

// Sequels is what this outpost's later entries have done about a hold or a payment.
type Sequels struct {
	// Last is the entry that ended the hold, or the newest refund. It is the zero Row if there is none.
	Last Row
	// Amount is what was captured, or what has been refunded.
	Amount entry.Amount
}

// SequelsOf finds those of an entry. Only a hold's home knows them, and a payment's payee's home.
func (qs *Queries) SequelsOf(id entry.ID) (Sequels, error) {
	at := qs.current()
	found, err := at.records().SequelsOf(id)
	if found.Last == 0 {
		return Sequels{}, err
	}
	last, rowErr := at.rowStamped(at.home, found.Last)
	return Sequels{last, found.Amount}, errors.Join(err, rowErr)
}

// KnownSequels is SequelsOf if this outpost knows them, and else nil. The payee's home knows how a hold ended once that
// entry has arrived, and every outpost does once the hold's home has left.
func (qs *Queries) KnownSequels(row *Row) (*Sequels, error) {
	switch {
	case row.Kind == entry.Hold && row.Outpost == qs.Home, row.Kind == entry.Payment && !row.To.None() && row.To.Home() == qs.Home:
		found, err := qs.SequelsOf(row.ID())
		return &found, err
	case row.Kind == entry.Hold && (row.To.Home() == qs.Home || qs.Summary().Roster.Left.Has(row.Outpost)):
		return qs.current().endOf(row)
	}
	return nil, nil
}

// endOf searches for the end of another outpost's hold, since only a hold's home has an index of those. The end names both
// accounts, so it reads their later entries in turn, and stops with the account that has fewer.
func (m moment) endOf(hold *Row) (*Sequels, error) {
	later := entry.Range{First: hold.Number + 1, Last: m.view.Count(hold.Outpost)}
	ofPayee, stop := iter.Pull2(m.view.Postings(hold.Outpost, hold.To, later, false))
	defer stop()
	for ofPayer, err := range m.view.Postings(hold.Outpost, hold.From, later, false) {
		other, otherErr, more := ofPayee()
		if err := cmp.Or(err, otherErr); err != nil || !more {
			return nil, err
		}
		for _, found := range []streamstore.Posting{ofPayer, other} {
			if found.Entry.Extras.Fields().Other == hold.ID() {
				return &Sequels{m.row(hold.Outpost, found.Number, found.Entry), found.Entry.Amount}, nil
			}
		}
	}
	return nil, nil
}

func (m moment) records() holding.Records {
	return holding.Records{Calendar: m.calendar, Held: m.view, Closings: m.closings}
}

// SequelByKey finds the refund, the return or the answer that names an id under a key, even if a restore has ended that id.
func (qs *Queries) SequelByKey(of entry.ID, key string) (Row, error) {
	sequels, err := qs.SequelsOf(of)
	if err != nil || sequels.Last.Number == 0 {
		return Row{}, cmp.Or(err, ErrNotFound)
	}
	found, err := qs.PaymentByKey(sequels.Last.From, key)
	if err != nil || found.Row.Extras.Fields().Other != of {
		return Row{}, cmp.Or(err, ErrNotFound)
	}
	return found.Row, nil
}
