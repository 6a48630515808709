package ledger

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/storage/streamstore"
)

// openingsAtOnce bounds the memory that genesis takes beyond the accounts themselves.
const openingsAtOnce = 1 << 16

// applyGenesis makes the opening balances the first entries of every stream, and
// final. Every replica of every outpost derives them from the same list, so
// they cross no link.
func (l *Ledger) applyGenesis() error {
	end := entry.OpeningsEnd(l.Genesis)
	l.order.Heard = make([]order.Heard, l.Outposts)
	l.format.Set(Format1)
	if err := l.config.eachOpeningRun(l.openRun); err != nil {
		return err
	}
	for s := range l.order.Heard {
		l.order.Heard[s].Usable = end
	}
	l.order.Watermark, l.streams.View = end, l.streams.Store.View()
	l.streams.StartFinalizer(l.accounts) // it sums in another way if the accounts are many
	for more := true; more; {
		final, err := l.streams.Finalizer.Advance(l.streams.View, end, openingsAtOnce, 0)
		if err != nil {
			return err
		}
		l.settle(final)
		l.accounts.Hash() // so that the list of changed accounts stays short
		more = final.More
	}
	l.ingester.Arrivals.Begin(l.accounts, l.config.Runtime.Parallel)
	founded := l.config.Founded
	if l.config.Joined != nil { // no outpost joins until all read that format
		founded = max(founded, Format5)
	}
	if founded != 0 {
		if _, err := formats.Read("the network", byte(founded)); err != nil {
			return err
		}
		if err := l.foundRoster(); err != nil {
			return err
		}
		l.format.Set(founded)
		l.accounts.FollowFormat()
		l.streams.CommonFormat = founded
		l.followFormat()
	}
	l.publish(0)
	return nil
}

// openRun does the two halves of the work side by side.
func (l *Ledger) openRun(s entry.Outpost, entries []entry.Entry) error {
	halves := []func() error{
		func() error { return storeOpenings(l.streams.Store, l.maintainStreams, s, entries) },
		func() error { return l.openAccounts(s, entries) },
	}
	errs := make([]error, len(halves))
	l.config.Runtime.Parallel(len(halves), func(i int) { errs[i] = halves[i]() })
	return errors.Join(errs...)
}

func (l *Ledger) openAccounts(s entry.Outpost, entries []entry.Entry) error {
	for i := range entries {
		e := &entries[i]
		if s == l.Home && l.accounts.AuthorizeDeposit(e.Amount) != 0 {
			return badOpening(e.To)
		}
		if l.accounts.Pend(e); s == l.Home {
			l.own.Book(0, e) // an opening's number matters to nothing
		} else {
			l.accounts.Open(e)
		}
	}
	l.accounts.Hash()
	return nil
}

// storeOpenings seals long runs at once, since entries take over ten times as much memory as their blocks.
func storeOpenings(store *streamstore.Store, maintain func() (more bool, _ error), s entry.Outpost, entries []entry.Entry) (err error) {
	store.Append(s, entries)
	for more := len(entries) == openingsAtOnce; more && err == nil; {
		more, err = maintain()
	}
	return err
}

// eachOpeningRun gives the entries that each stream begins with, in order. They are valid only during the call.
func (c *Config) eachOpeningRun(visit func(entry.Outpost, []entry.Entry) error) error {
	if c.Openings == nil {
		return nil
	}
	start := c.Genesis.Reading()
	var run []entry.Entry
	var counts [entry.MaxOutposts]entry.Stamp
	var last entry.Account
	for o, err := range c.Openings {
		s := o.Account.Home()
		if err != nil {
			return errors.New(err.Error()) // damage to that list must not pass for damage to the ledger's own data
		} else if int(s) >= len(c.Names) || o.Account.None() || o.Account <= last || o.Balance < 0 {
			return badOpening(o.Account)
		}
		if len(run) == openingsAtOnce || len(run) > 0 && s != last.Home() {
			if err := visit(last.Home(), run); err != nil {
				return err
			}
			run = run[:0]
		}
		run = append(run, entry.Entry{Stamp: entry.Stamp(start) + counts[s], AcceptedAt: start, Kind: entry.Open, To: o.Account, Amount: o.Balance, Memo: o.Name})
		last = o.Account
		counts[s]++
	}
	if len(run) == 0 {
		return nil
	}
	return visit(last.Home(), run)
}

func badOpening(a entry.Account) error {
	return fmt.Errorf("the opening of account %d at outpost %d is repeated or out of range", a.Number(), a.Home())
}
