package ledger

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/base/entry"
)

// chooseCredit makes the entry that changes when credits from other outposts can be spent here (R21). It needs the lock.
func (l *Ledger) chooseCredit(rule string) (refusal error) {
	onArrival := rule == entry.OnArrival
	switch {
	case !onArrival && rule != entry.OnceFinal:
		return fmt.Errorf("credit is either %s or %s", entry.OnArrival, entry.OnceFinal)
	case onArrival == l.clearer.State.OnArrival(l.Home):
		return nil
	case l.Roster.Left.Has(l.Home):
		return errors.New("this outpost has left the network")
	case l.streams.CommonFormat < Format5:
		return errors.New("credit on arrival needs every outpost to run this release, and this one has yet to hear that they all do")
	}
	e, number := l.own.Append(&Request{Kind: entry.Choice, Memo: rule}, entry.Extras{})
	l.clearer.State.Note(l.Home, number, e)
	if l.own.Flush(); !onArrival && l.format.Get() >= Format6 {
		l.clearer.End()
	} else if !onArrival {
		l.clearer.Withdraw()
	}
	return nil
}
