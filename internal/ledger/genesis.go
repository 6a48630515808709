package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/order"
)

// applyGenesis makes the opening balances the first entries of every stream, and
// final. Every replica of every outpost derives them from the same list, so
// they cross no link.
func (l *Ledger) applyGenesis() error {
	start, end := l.genesis.Reading(), entry.OpeningsEnd(l.genesis)
	l.order.Heard = make([]order.Heard, l.outposts)
	l.format.set(Format1)
	streams := make([][]entry.Entry, l.outposts)
	byAccount := func(a, b network.Opening) int { return cmp.Compare(a.Account, b.Account) }
	for _, o := range slices.SortedFunc(slices.Values(l.config.Openings), byAccount) {
		s := o.Account.Home()
		if int(s) >= l.outposts || o.Account.None() || o.Balance < 0 || l.accounts.Known(o.Account) != nil ||
			s == l.home && l.accounts.AuthorizeDeposit(o.Balance) != 0 {
			return fmt.Errorf("the opening of account %d at outpost %d is repeated or out of range", o.Account.Number(), s)
		}
		e := entry.Entry{
			Stamp: entry.Stamp(start) + entry.Stamp(len(streams[s])), AcceptedAt: start,
			Kind: entry.Open, To: o.Account, Amount: o.Balance, Memo: o.Name,
		}
		streams[s] = append(streams[s], e)
		l.accounts.Pend(&e)
		if s == l.home {
			l.own.book(&e)
		} else {
			l.accounts.Open(&e)
		}
	}
	for s, entries := range streams {
		l.streams.store.Append(entry.Outpost(s), entries)
		l.order.Heard[s].Usable = end
	}
	l.order.Watermark, l.streams.view = end, l.streams.store.View()
	final, err := l.streams.finalizer.Advance(l.streams.view, end, len(l.config.Openings))
	if err != nil {
		return err
	}
	l.settle(final)
	l.ingester.arrivals.Begin(l.accounts.FinalBalances)
	l.publish(0)
	return nil
}
