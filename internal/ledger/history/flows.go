package history

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// Flow is what some entries moved into and out of one account.
type Flow struct {
	Account entry.Account
	In, Out entry.Total
	// RemoteIn is the part of In that came as a RemoteCredit.
	RemoteIn entry.Total
}

// Net is the change to the account's balance.
func (f *Flow) Net() entry.Amount { return entry.Amount(f.In.Lo - f.Out.Lo) }

// Flows sums any number of entries, in memory that follows their accounts. It is for rare work such as
// a rewind, since a step has Moves. The zero Flows is empty.
type Flows struct {
	places table.Table[struct{}]
	list   []Flow
}

// Add counts entries of a stream.
func (fs *Flows) Add(stream entry.Outpost, entries []entry.Entry) {
	for i := range entries {
		e := &entries[i]
		amount := entry.Total{Lo: uint64(e.Amount)}
		fs.add(e.From, Debit, amount)
		fs.add(e.To, creditKind(e.Kind, e.From, e.To, stream, e.Dated()), amount)
	}
}

// creditKind is the kind of an entry's move to its payee.
func creditKind(kind entry.Kind, from, to entry.Account, stream entry.Outpost, dated bool) MoveKind {
	if !from.None() && from.Home() != to.Home() && !dated || kind == entry.Cover && stream != to.Home() {
		return RemoteCredit
	}
	return Credit
}

func (fs *Flows) add(a entry.Account, kind MoveKind, amount entry.Total) {
	if a.None() {
		return
	}
	place := fs.places.Index(a)
	if place == len(fs.list) {
		fs.list = append(fs.list, Flow{Account: a})
	}
	switch f := &fs.list[place]; kind {
	case Debit:
		f.Out = f.Out.Plus(amount)
	case RemoteCredit:
		f.In, f.RemoteIn = f.In.Plus(amount), f.RemoteIn.Plus(amount)
	default:
		f.In = f.In.Plus(amount)
	}
}

// Take gives the flows since the last call, one for each account.
func (fs *Flows) Take() []Flow {
	list := fs.list
	*fs = Flows{}
	return list
}

// Flows sums the moves by account.
func (ms *Moves) Flows() []Flow {
	var fs Flows
	for a, m := range ms.All {
		fs.add(a, m.Kind(), m.Amount())
	}
	return fs.list
}
