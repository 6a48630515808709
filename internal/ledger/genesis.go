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
	end := entry.OpeningsEnd(l.genesis)
	l.order.Heard = make([]order.Heard, l.outposts)
	l.format.set(Format1)
	streams, err := l.config.openingEntries()
	if err != nil {
		return err
	}
	for s, entries := range streams {
		own := entry.Outpost(s) == l.home
		for i := range entries {
			e := &entries[i]
			if l.accounts.Known(e.To) != nil || own && l.accounts.AuthorizeDeposit(e.Amount) != 0 {
				return badOpening(e.To)
			}
			l.accounts.Pend(e)
			if own {
				l.own.book(e)
			} else {
				l.accounts.Open(e)
			}
		}
		l.streams.store.Append(entry.Outpost(s), entries)
		l.order.Heard[s].Usable = end
	}
	l.order.Watermark, l.streams.view = end, l.streams.store.View()
	final, err := l.streams.finalizer.Advance(l.streams.view, end, len(l.config.Openings), 0)
	if err != nil {
		return err
	}
	l.settle(final)
	l.ingester.arrivals.Begin(l.accounts.FinalBalances)
	l.publish(0)
	return nil
}

// openingEntries gives the entries that each stream begins with.
func (c *Config) openingEntries() ([][]entry.Entry, error) {
	start, streams := c.Genesis.Reading(), make([][]entry.Entry, len(c.Names))
	byAccount := func(a, b network.Opening) int { return cmp.Compare(a.Account, b.Account) }
	for _, o := range slices.SortedFunc(slices.Values(c.Openings), byAccount) {
		s := o.Account.Home()
		if int(s) >= len(streams) || o.Account.None() || o.Balance < 0 {
			return nil, badOpening(o.Account)
		}
		streams[s] = append(streams[s], entry.Entry{
			Stamp: entry.Stamp(start) + entry.Stamp(len(streams[s])), AcceptedAt: start,
			Kind: entry.Open, To: o.Account, Amount: o.Balance, Memo: o.Name,
		})
	}
	return streams, nil
}

func badOpening(a entry.Account) error {
	return fmt.Errorf("the opening of account %d at outpost %d is repeated or out of range", a.Number(), a.Home())
}
