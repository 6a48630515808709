package service

import (
	"cmp"
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// ofAccounts is the label of a kind of read about a set of this outpost's accounts.
func (s *wording) ofAccounts(kind string, accounts entry.AccountRanges) label {
	l := s.pageLabel(0)
	l.search = xxh3.HashString(kind + accounts.String())
	return l
}

// booksRequest is what ListAccounts and GetBooks share.
type booksRequest interface {
	GetLimit() uint32
	GetPage() string
}

// readBooks gives a page of the books of the caller's accounts, and its next_page. It calls start for the first page's cursor. day is 0 unless they are a day's.
func (s *queries) readBooks(ctx context.Context, in booksRequest, kind string, within ledger.Period, day uint64, start func(*ledger.Queries) ([]byte, error)) (_ ledger.BooksPage, next string, _ error) {
	accounts := callerOf(ctx).Accounts()
	callerOf(ctx).ChargeAsSweep()
	limit, limitErr := pageSize(in.GetLimit(), api.FeedPage, api.MaxPage)
	if day != 0 {
		kind = fmt.Sprint(kind, " of day ", day, ":")
	}
	asked := s.ofAccounts(kind, accounts)
	asked.period = within
	at, cursorErr := resume(in.GetPage(), asked)
	if err := cmp.Or(limitErr, cursorErr, at.labelled()); err != nil {
		return ledger.BooksPage{}, "", err
	}
	page, err := scan(ctx, s.reading, func(l *ledger.Queries) (page ledger.BooksPage, err error) {
		if at.place == nil {
			if at.place, err = start(l); err != nil {
				return page, err
			}
		}
		if page, err = l.Books(accounts, at.place, day != 0 || at.period.ByAcceptance(), limit); err != nil {
			return page, err
		}
		for _, a := range page.Accounts {
			if day == 0 && !a.Known() {
				return page, fmt.Errorf("%s: %w", s.net().FormatAccount(a.ID), ledger.ErrLateCredit)
			}
		}
		s.dateCredits(l, page.Rows)
		callerOf(ctx).hideFormerKeys(l, page.Rows)
		return page, addDetails(ctx, l, page.Rows)
	})
	return page, cursor{label: at.label, place: page.Next}.encode(), err
}

func (s *queries) ListAccounts(ctx context.Context, in *api.ListAccountsRequest) (*api.AccountList, error) {
	end, err := endBound("as_of", in.AsOf)
	if err != nil {
		return nil, err
	}
	out, last := new(api.AccountList), lastIncluded(end)
	page, next, err := s.readBooks(ctx, in, "accounts", ledger.Period{Until: end}, 0, func(l *ledger.Queries) (_ []byte, err error) {
		if last.Accepted != 0 {
			if out.Coverage, err = s.acceptedCoverage(l, last.Accepted); err != nil {
				return nil, err
			}
		}
		return l.BalancesCursor(last)
	})
	if err != nil {
		return nil, err
	}
	out.NextPage, out.TotalMinor, out.FinalPosition, out.Progress = next, int64(page.Total), uint64(page.FinalPosition), page.Progress
	if in.Page == "" && last.Accepted == 0 {
		out.AsOfPosition = new(uint64(page.Position))
	}
	out.Accounts = each(page.Accounts, func(a *ledger.BookedAccount) *api.AccountList_Account {
		return &api.AccountList_Account{Account: s.net().FormatAccount(a.ID), Name: a.Name, FinalMinor: int64(a.Closing)}
	})
	return out, nil
}

func (s *queries) GetBooks(ctx context.Context, in *api.GetBooksRequest) (*api.Books, error) {
	within, err := period(in.Since, in.Until)
	if err != nil {
		return nil, err
	}
	if in.Day != 0 && within != (ledger.Period{}) {
		return nil, malformed("give a day or a period, and not both")
	}
	out := new(api.Books)
	page, next, err := s.readBooks(ctx, in, "books", within, in.Day, func(l *ledger.Queries) (_ []byte, err error) {
		if in.Day != 0 {
			day, cursor, err := l.DayCursor(in.Day)
			out.Day = s.day(&day)
			return cursor, err
		}
		if out.Coverage, err = s.periodCoverage(l, within); err != nil {
			return nil, err
		}
		return l.BooksCursor(within)
	})
	if err != nil {
		return nil, err
	}
	out.Entries, out.NextPage, out.FinalPosition, out.Progress = s.entries(page.Rows), next, uint64(page.FinalPosition), page.Progress
	out.DetailsPending = countPending(out.Entries)
	out.Accounts = each(page.Accounts, func(a *ledger.BookedAccount) *api.Books_Account {
		out := &api.Books_Account{Account: s.net().FormatAccount(a.ID), Name: a.Name}
		out.OpeningMinor, out.ClosingMinor, out.WasInTransitMinor, out.InTransitMinor = booked(a.Ends)
		return out
	})
	return out, nil
}
