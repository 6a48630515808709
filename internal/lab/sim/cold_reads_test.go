package sim

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/finding"
	"meridian.example/meridian/internal/ledger/query"
)

// Each read is tried on a replica that has no cold byte yet, and again after each extent that it sends for. So it fails once at every place where it can.
func TestAReadOfColdFilesFailsOrIsWhole(t *testing.T) {
	longtest.Slow(t)
	w := coldWorldWith(t, 10, stalledFill, (*World).AddDetails)
	w.Require(len(w.Leader(Far).coldFiles("details/")) > 1, "no details are cold")
	old, period := w.oldRow(1), ledger.Period{Since: ledger.Bound{Position: 2000}, Until: ledger.Bound{Position: 6000}}
	rows := func(l *ledger.Ledger, page ledger.Page, err error) (any, error) {
		if err == nil {
			err = l.AddDetails(page.Rows, nil)
		}
		return []any{page.Rows, page.Next, page.Ends, page.Balances}, err
	}
	early, err := w.ledgerOf(w.Leader(Far)).Payment(Far, 3000)
	w.Must(err)
	since, all := ledger.Bound{Accepted: early.Row.AcceptedAt}, entry.RangesOf(entry.AccountRange{First: 1, Last: 1 << 20})
	for _, read := range []struct {
		name string
		from func(l *ledger.Ledger) (any, error)
	}{
		{"a statement", func(l *ledger.Ledger) (any, error) {
			page, err := l.Statement(old.From, period, nil, 300)
			return rows(l, page, err)
		}},
		{"a statement by acceptance", func(l *ledger.Ledger) (any, error) {
			page, err := l.Statement(old.From, ledger.Period{Since: since}, nil, 300)
			return rows(l, page, err)
		}},
		{"a feed", func(l *ledger.Ledger) (any, error) {
			cursor, err := l.FeedCursor(since)
			if err != nil {
				return nil, err
			}
			page, err := l.FeedWithDetails(w.batches[0].Requests[0].From, cursor, 300, false)
			return page.Rows, err
		}},
		{"a feed of all", func(l *ledger.Ledger) (any, error) {
			cursor, err := l.FeedOfAllCursor(since)
			if err != nil {
				return nil, err
			}
			page, err := l.FeedOfAllWithDetails(all, cursor, 1000)
			return page.Rows, err
		}},
		{"the books", func(l *ledger.Ledger) (any, error) {
			cursor, err := l.BooksCursor(period)
			if err != nil {
				return nil, err
			}
			page, err := l.Books(all, cursor, false, 1000)
			return page.Rows, err
		}},
		{"a key", func(l *ledger.Ledger) (any, error) {
			found, err := l.PaymentByKey(old.From, old.Key)
			return found.Row, err
		}},
		{"a sheet's keys", func(l *ledger.Ledger) (any, error) {
			return l.DecidingKeys(context.Background(), []ledger.Request{old})
		}},
		{"unused keys", func(l *ledger.Ledger) (any, error) { return l.UnusedKeys([]ledger.Request{old}), nil }},
		{"a reference", func(l *ledger.Ledger) (any, error) {
			reference, _ := finding.Parse(w.detailedRow().Details.EndToEndID)
			page, err := l.FindReference(reference, ledger.Period{}, func(*ledger.Row) bool { return true }, nil)
			return page.Rows, err
		}},
		{"a past balance", func(l *ledger.Ledger) (any, error) {
			past, err := l.BalanceAt(old.From, period.Until)
			return past, err
		}},
		{"a settlement", func(l *ledger.Ledger) (any, error) { return l.Settlement(period) }},
		{"a hash", func(l *ledger.Ledger) (any, error) {
			hash, _, err := l.HashAt(3001)
			return hash, err
		}},
		{"the history", func(l *ledger.Ledger) (any, error) {
			history, err := l.History(period)
			if err != nil {
				return nil, err
			}
			return history.Packed(4000)
		}},
	} {
		leader, m, _ := w.Roles(Far)
		w.rebuild(m)
		w.Converge()
		misses := 0
		got, err := read.from(w.ledgerOf(m))
		for ; errors.Is(err, disk.ErrCold) && misses < 2000; got, err = read.from(w.ledgerOf(m)) {
			misses++
			w.Sim.Run(10 * time.Millisecond)
		}
		w.Require(err == nil, "%s gave %v after %d misses", read.name, err, misses)
		want, err := read.from(w.ledgerOf(leader))
		w.Must(err)
		w.Require(reflect.DeepEqual(got, want), "after %d misses, %s gave\n%.900v\nand not\n%.900v", misses, read.name, got, want)
		t.Logf("%s: %d misses", read.name, misses)
	}
	w.finishWhole()
}

func (w *aged) detailedRow() ledger.Request {
	rows := w.batches[1].Requests
	return rows[slices.IndexFunc(rows, func(r ledger.Request) bool { return r.Details != nil && r.Details.EndToEndID != "" })]
}

// The count may be of more entries than the cache holds, so it would never end if it began again after each miss.
func TestACountOfDepositsKeepsItsPlaceAcrossMisses(t *testing.T) {
	longtest.Slow(t)
	w := coldWorldWith(t, 10, stalledFill, func(*World) {})
	leader, m, _ := w.Roles(Far)
	w.rebuild(m)
	w.Converge()
	draft := &banking.Draft{Since: w.ledgerOf(leader).Count(Far), Added: entry.RangesOf(entry.AccountRange{First: 1, Last: 1 << 20})}
	var count query.DepositCount
	places := map[entry.Number]bool{}
	for err := w.ledgerOf(m).CountDeposits(draft, &count); err != nil; err = w.ledgerOf(m).CountDeposits(draft, &count) {
		w.Require(errors.Is(err, disk.ErrCold), "the count gave %v", err)
		places[count.Entries] = true
		w.Sim.Run(10 * time.Millisecond)
	}
	want, err := w.ledgerOf(leader).DepositsBefore(draft)
	w.Must(err)
	w.Require(len(places) > 1 && count.Net == want && count.Entries == draft.Since, "the count stopped at %v, and gave %d in place of %d", places, count.Net, want)
}
