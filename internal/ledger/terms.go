package ledger

import "meridian.example/meridian/internal/ledger/intake"

// followTerms takes in other outposts' holds and requests to pay, and their changes to accounts and to the roster. It needs the lock.
func (l *Ledger) followTerms(in *intake.Result) {
	for id, more := range in.Reserved.All() {
		l.own.Holds.Reserve(id, *more)
	}
	for i := range in.Requests {
		if e := &in.Requests[i]; e.ReturnReason() == 0 || l.own.Format.Get() >= Format8 {
			l.own.Holds.Hear(e)
		}
	}
	for _, e := range in.Events {
		l.Roster.Note(e)
	}
	for _, a := range in.Assignments {
		l.own.Books.Assignments.Add(a)
	}
	for i := range in.Changes {
		l.own.Manager.Book(in.Changes[i].From.Home(), 0, &in.Changes[i])
	}
}

// attend ends the holds that have expired, and forwards the money in closed accounts (R24, R25), after whatever the roster asks (R22). It needs the lock.
func (l *Ledger) attend() error {
	windingUp, err := l.clerk.Attend()
	if err != nil || l.recovery.Unfit() || l.Roster.Left.Has(l.Home) {
		return err
	}
	l.own.Books.RecordOldBanks()
	more, err := l.batches.Attend()
	if more || windingUp {
		l.moreDue.Store(true)
	}
	return err
}
