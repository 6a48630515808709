package query

import "meridian.example/meridian/internal/base/entry"

// Another outpost's hold or closure can outlast its payee's opening, which a restore has lost. It pays nobody who has that
// number next, so reads about the new account leave it out too. It stays in the history, and in reads about its payer.

// NamesLostPayee reports whether a row is a hold, its release, a closure, a request to pay or its decline for an account whose number has been opened anew.
func (qs *Queries) NamesLostPayee(row *Row) bool {
	return qs.namesLostPayee(new(qs.current()), row.Outpost, row.Number, &row.Entry)
}

func (qs *Queries) namesLostPayee(at *moment, s entry.Outpost, n entry.Number, e *entry.Entry) bool {
	if e.Kind != entry.Hold && e.Kind != entry.Void && e.Kind != entry.Close && e.Kind != entry.Ask && e.Kind != entry.Decline || at.closings.Current(e.To.Home()) == 0 {
		return false
	}
	if e.Kind == entry.Void {
		n = e.EndedHold().Number
	}
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	payee := qs.accounts.Known(e.To)
	return payee != nil && at.closings.Reopened(e.To, payee.Opened, s, n, e.Stamp)
}

// sweptByLostNumber reports whether a sweep has found an entry only by the number of its lost payee.
func (qs *Queries) sweptByLostNumber(w *sweep, s entry.Outpost, e *sweptEntry) bool {
	return s != w.home && qs.namesLostPayee(&w.moment, s, e.number, &e.Entry)
}
