package service

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/booking"
)

const daysPage, mostDays = 30, 1000

func (s *wording) day(d *ledger.Day) *api.Day {
	return &api.Day{
		Day: d.Day, Id: s.net().FormatID(d.ID), ClosedAt: stamp(d.At), Superseded: d.Superseded,
		Follows: d.Before.Day, OpenedAt: stamp(cmp.Or(d.Before.At, entry.TimeOf(s.net().Genesis).Reading())),
		Books: each(d.Books, func(b *entry.Booking) *api.Day_Booking {
			return &api.Day_Booking{Outpost: b.Name, LastId: s.net().FormatID(b.UpTo), Chain: hex.EncodeToString(b.Chain[:])}
		}),
	}
}

// dayCalls closes days, and lists them.
type dayCalls struct {
	*local
	*reading
	*writing
	*wording
}

func (s *dayCalls) CloseDay(ctx context.Context, in *api.CloseDayRequest) (*api.Day, error) {
	if in.Day == 0 {
		return nil, malformed("give the day to close, which ListDays shows as next_day")
	}
	const procedure = apiconnect.LedgerCloseDayProcedure
	return write(ctx, s.writing, procedure, in, func() (*api.Day, error) {
		if err := s.control(ctx, procedure, in, ledger.Control{CloseDay: &ledger.DayClose{Day: in.Day}}); err != nil {
			return nil, err
		}
		s.node.AwaitVault(ctx) // in a blackout no other copy would bring the close back
		l, err := s.readBack(ctx)
		if err != nil {
			return nil, err
		}
		days := l.Days()
		return s.day(&ledger.Day{Close: days.UpTo(in.Day), Before: days.Before(in.Day)}), nil
	})
}

func (s *dayCalls) ListDays(ctx context.Context, in *api.ListDaysRequest) (*api.DayList, error) {
	limit, err := pageSize(in.Limit, daysPage, mostDays)
	if err != nil {
		return nil, err
	}
	return scan(ctx, s.reading, func(l *ledger.Queries) (*api.DayList, error) {
		days := l.Days()
		out := &api.DayList{NextDay: days.Last().Day + 1}
		for c := days.UpTo(cmp.Or(in.UpTo, math.MaxUint64)); c.Day > 0 && len(out.Days) < limit; c = days.UpTo(c.Day - 1) {
			out.Days = append(out.Days, s.day(&ledger.Day{Close: c, Before: days.Before(c.Day)}))
		}
		return out, nil
	})
}

// booked gives an account's balances as a day shows them, with the money in transit.
func booked(sums ledger.Ends) (opening, closing, wasInTransit, inTransit int64) {
	was, is := booking.InTransit(sums.Opening), booking.InTransit(sums.Closing)
	return int64(sums.Opening + was), int64(sums.Closing + is), int64(was), int64(is)
}

// dayStatement is GetStatement for a day.
func (s *queries) dayStatement(ctx context.Context, in *api.GetStatementRequest, account entry.Account, limit int) (*api.Statement, error) {
	if in.Since != nil || in.Until != nil || in.Incoming || in.Arrivals || account.Home() != s.home {
		return nil, malformed("a day's statement is given only at the account's home, and with no since, until, incoming or arrivals")
	}
	asked := s.ofAccounts(fmt.Sprint("day ", in.Day), entry.AccountRanges{})
	asked.account = account
	at, err := resume(in.Page, asked)
	if err = cmp.Or(err, at.labelled()); err != nil {
		return nil, err
	}
	var day ledger.Day
	page, err := scan(ctx, s.reading, withDetails(ctx, func(l *ledger.Queries) (page ledger.Page, err error) {
		day, page, err = l.DayStatement(account, in.Day, at.place, limit)
		s.dateCredits(l, page.Rows)
		return page, err
	}))
	if errors.Unwrap(err) == nil { // or else it is the day that is not found
		err = s.aboutAccount(in.Account, err)
	}
	if err != nil {
		return nil, err
	}
	out := &api.Statement{Day: s.day(&day), NextPage: cursor{label: at.label, place: page.Next}.encode(), FinalPosition: uint64(page.FinalPosition)}
	opening, closing, wasInTransit, inTransit := booked(*page.Ends)
	out.OpeningMinor, out.ClosingMinor = &opening, &closing
	add := func(e *api.Entry, balance int64) {
		if out.Entries = append(out.Entries, e); balance >= 0 {
			e.BalanceMinor = &balance
		}
	}
	if inTransit > 0 && in.Page == "" {
		add(out.Day.InTransit(s.net().FormatAccount(account), inTransit), closing)
	}
	for i := range page.Rows {
		add(s.entry(&page.Rows[i]), int64(page.Balances[i]))
	}
	if wasInTransit > 0 && out.NextPage == "" {
		add(out.Day.InTransit(s.net().FormatAccount(account), -wasInTransit), int64(page.Ends.Opening))
	}
	out.DetailsPending = countPending(out.Entries)
	return out, nil
}
