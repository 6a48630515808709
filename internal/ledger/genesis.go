package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// genesis makes the opening balances the first entries of every stream, and
// final. Every replica of every outpost derives them from the same list, so
// they cross no link.
func (l *Ledger) genesis() error {
	start, end := l.config.Genesis.Reading(), entry.OpeningsEnd(l.config.Genesis)
	l.state = state{Marks: make([]marks, l.outposts), Tokens: new(tokenTable)}
	l.setFormat(Format1)
	streams := make([][]entry.Entry, l.outposts)
	byAccount := func(a, b network.Opening) int { return cmp.Compare(a.Account, b.Account) }
	for _, o := range slices.SortedFunc(slices.Values(l.config.Openings), byAccount) {
		s := o.Account.Home()
		if int(s) >= l.outposts || o.Account.None() || o.Balance < 0 || l.accounts.known(o.Account) != nil ||
			s == l.home && l.authorizeDeposit(o.Balance) != 0 {
			return fmt.Errorf("the opening of account %d at outpost %d is repeated or out of range", o.Account.Number(), s)
		}
		e := entry.Entry{
			Stamp: entry.Stamp(start) + entry.Stamp(len(streams[s])), AcceptedAt: start,
			Kind: entry.Open, To: o.Account, Amount: o.Balance, Memo: o.Name,
		}
		streams[s] = append(streams[s], e)
		l.accounts.pend(&e)
		if s == l.home {
			l.book(&e)
		} else {
			l.accounts.open(&e)
		}
	}
	for s, entries := range streams {
		l.store.Append(entry.Outpost(s), entries)
		l.state.Marks[s].Usable = end
	}
	l.state.Watermark, l.view = end, l.store.View()
	final, err := l.finalizer.Advance(l.view, end, len(l.config.Openings))
	if err != nil {
		return err
	}
	l.settle(final)
	l.arrivals.Begin(l.accounts.finalBalances)
	l.publish(0)
	return nil
}
