package ledger

import "meridian.example/meridian/internal/base/entry"

// followTerms takes in other outposts' holds, and the changes to their accounts. It needs the lock.
func (l *Ledger) followTerms(entries entry.Packed) {
	var one []entry.Entry
	for ; len(entries) > 0; entries = entries[entries.First().Size():] {
		one = entries[:entries.First().Size()].Unpack(one[:0])
		l.own.Holds.Book(entries.First().Stream(), 0, &one[0])
		l.own.Manager.Book(entries.First().Stream(), 0, &one[0])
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
