package ledger

import "meridian.example/meridian/internal/ledger/intake"

// followTerms takes in other outposts' holds, and the changes to their accounts. It needs the lock.
func (l *Ledger) followTerms(in *intake.Result) {
	for id, more := range in.Reserved.All() {
		l.own.Holds.Reserve(id, *more)
	}
	for i := range in.Changes {
		l.own.Manager.Book(in.Changes[i].From.Home(), 0, &in.Changes[i])
	}
}

// attend ends the holds that have expired, and forwards the money in closed accounts (R24, R25). It needs the lock.
func (l *Ledger) attend() error {
	if l.recovery.Unfit() {
		return nil
	}
	more, err := l.batches.Attend()
	if more {
		l.moreDue.Store(true)
	}
	return err
}
