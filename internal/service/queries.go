package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

// queries answers the calls that read accounts, payments and the history.
type queries struct {
	*local
	*reading
	*wording
}

const statementPage = 50

// aboutAccount names the account in an error that says it is unknown.
func (s *wording) aboutAccount(account string, err error) error {
	if errors.Is(err, ledger.ErrNotFound) {
		return rpc.Problemf(api.ReasonNotFound, "%s knows of no account %s", s.net().Name(s.home), account)
	}
	return err
}

func (s *queries) GetBalance(ctx context.Context, in *api.GetBalanceRequest) (*api.Balance, error) {
	account, err := s.readable(ctx, in.Account)
	if err != nil {
		return nil, err
	}
	if in.AsOf != nil {
		return s.pastBalance(ctx, in, account)
	}
	b, err := read(ctx, s.reading, func(l *ledger.Ledger) (ledger.Balance, error) { return l.Balance(account) })
	if err != nil {
		return nil, s.aboutAccount(in.Account, err)
	}
	out := &api.Balance{
		Account: in.Account, Name: b.Name, FinalMinor: int64(b.Final), Frozen: b.Frozen, ForwardLost: b.HeirLost,
		PendingInMinor: b.PendingIn.String(), PendingOutMinor: b.PendingOut.String(), FinalPosition: uint64(b.FinalPosition),
	}
	if b.Allowance.Limited && b.ClosedInto.None() && !b.HeirLost {
		out.PerDayMinor, out.PaidTodayMinor = new(int64(b.Allowance.PerDay)), int64(b.Allowance.Paid)
	}
	if out.ForwardTo = s.net().FormatAccount(b.ClosedInto); b.AtHome {
		out.HeldMinor = int64(b.Held)
		out.AvailableMinor, out.DatedInMinor = new(int64(b.Available)), int64(b.DatedIn)
		out.ClearedAheadMinor, out.SpentAheadMinor, out.ClearedThrough = int64(b.Ahead.Unspent), sumOrEmpty(b.Ahead.Spent), stamp(b.Ahead.Through)
	}
	return out, nil
}

func sumOrEmpty(t entry.Total) string {
	if t == (entry.Total{}) {
		return ""
	}
	return t.String()
}

func (s *queries) pastBalance(ctx context.Context, in *api.GetBalanceRequest, account entry.Account) (*api.Balance, error) {
	at, err := endBound("as_of", in.AsOf)
	if err != nil {
		return nil, err
	}
	at = lastIncluded(at)
	out := &api.Balance{Account: in.Account, PendingInMinor: "0", PendingOutMinor: "0"}
	b, err := scan(ctx, s.reading, func(l *ledger.Queries) (none ledger.PastBalance, err error) {
		if at.Accepted != 0 {
			if out.Coverage, err = s.acceptedCoverage(l, at.Accepted); err != nil {
				return none, err
			}
		}
		return l.BalanceAt(account, at)
	})
	if err != nil {
		return nil, s.aboutAccount(in.Account, err)
	}
	out.Name, out.FinalMinor, out.FinalPosition = b.Name, int64(b.Final), uint64(b.FinalPosition)
	if at.Accepted == 0 {
		out.AsOfPosition = new(uint64(b.Position))
	}
	return out, nil
}

func (s *queries) GetStatement(ctx context.Context, in *api.GetStatementRequest) (*api.Statement, error) {
	account, accountErr := s.readable(ctx, in.Account)
	within, periodErr := period(in.Since, in.Until)
	limit, limitErr := pageSize(in.Limit, statementPage, api.MaxPage)
	if in.Day != 0 && accountErr == nil && limitErr == nil {
		return s.dayStatement(ctx, in, account, limit)
	}
	asked := s.pageLabel(account)
	asked.period = within
	at, cursorErr := resume(in.Page, asked)
	if err := cmp.Or(accountErr, periodErr, limitErr, cursorErr); err != nil {
		return nil, err
	}
	if (in.Incoming || in.Arrivals) && (in.Incoming == in.Arrivals || in.Since != nil || in.Until != nil || in.Page != "" || account.Home() != s.home) {
		return nil, rpc.Problemf(api.ReasonMalformed, "incoming payments or arrivals are listed one at a time, only at the account's home, and with no since, until or page")
	}
	var coverage *api.Coverage
	var next string
	var opening, closing *int64
	page, err := scan(ctx, s.reading, withDetails(ctx, func(l *ledger.Queries) (none ledger.Page, err error) {
		if err := at.trusted(); err != nil {
			return none, err
		}
		if in.Incoming {
			return l.Incoming(account, limit, in.Unreleased)
		}
		if in.Arrivals {
			page, err := l.Arrivals(account, limit)
			s.dateCredits(l, page.Rows)
			return page, err
		}
		if at.place == nil { // later pages leave out what has arrived since the first
			if coverage, err = s.periodCoverage(l, at.period); err != nil {
				return none, err
			}
		}
		page, err := l.Statement(account, at.period, at.place, limit)
		s.dateCredits(l, page.Rows)
		next = cursor{label: at.label, place: page.Next}.encode()
		if page.Ends != nil && page.Ends.Known() {
			opening, closing = new(int64(page.Ends.Opening)), new(int64(page.Ends.Closing))
		}
		return page, err
	}))
	if err != nil {
		return nil, s.aboutAccount(in.Account, err)
	}
	var entries []*api.Entry
	for i := range page.Rows {
		if row := &page.Rows[i]; in.Unreleased || row.From == account || !s.unreleased(row) {
			e := s.entry(row)
			if entries = append(entries, e); page.Balances != nil && page.Balances[i] >= 0 {
				e.BalanceMinor = (*int64)(&page.Balances[i])
			}
		}
	}
	return &api.Statement{
		UnreleasedLeftOut: uint32(page.UnreleasedLeftOut + len(page.Rows) - len(entries)),
		Entries:           entries, NextPage: next, FinalPosition: uint64(page.FinalPosition), Coverage: coverage,
		OpeningMinor: opening, ClosingMinor: closing, DetailsPending: countPending(entries),
		AdvisedMinor: sumOrEmpty(page.Ahead.Total()), ClearedThrough: stamp(page.Ahead.Through),
	}, nil
}

func (s *queries) GetHash(ctx context.Context, in *api.GetHashRequest) (*api.GetHashResponse, error) {
	return scan(ctx, s.reading, func(l *ledger.Queries) (*api.GetHashResponse, error) {
		position := l.FinalPosition()
		if in.Position != nil {
			position = entry.Position(*in.Position)
		}
		hash, final, err := l.HashAt(position)
		if err != nil {
			return nil, fmt.Errorf("position %d: %w", position, err)
		}
		if in.Position == nil { // more may have become final meanwhile, and the answer is of one moment
			final = position
		}
		return &api.GetHashResponse{Position: uint64(position), Hash: hash.String(), FinalPosition: uint64(final)}, nil
	})
}

func (s *queries) GetSettlement(ctx context.Context, in *api.GetSettlementRequest) (*api.Settlement, error) {
	within, err := period(in.Since, in.Until)
	if err != nil {
		return nil, err
	}
	var coverage *api.Coverage
	sums, err := scan(ctx, s.reading, func(l *ledger.Queries) (none ledger.Settlement, err error) {
		if coverage, err = s.periodCoverage(l, within); err != nil {
			return none, err
		}
		return l.Settlement(within)
	})
	if err != nil {
		return nil, err
	}
	out := &api.Settlement{
		FirstPosition: uint64(sums.First), LastPosition: uint64(sums.Last),
		Final: settled(&sums, coverage), FinalPosition: uint64(sums.FinalPosition), Coverage: coverage,
	}
	for from, row := range sums.Gross {
		for to, gross := range row {
			if from != to {
				out.Flows = append(out.Flows, flow(s.net().Name(entry.Outpost(from)), s.net().Name(entry.Outpost(to)), gross, sums.Gross[to][from]))
			}
		}
	}
	return out, nil
}
