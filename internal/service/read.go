package service

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

const statementPage = 50

// read runs f on a ledger that has all that the outpost has acknowledged (R8).
func read[T any](ctx context.Context, s *service, f func(*ledger.Ledger) (T, error)) (none T, _ error) {
	l, err := s.ledgerFrom(ctx, s.node.Read)
	if err != nil {
		return none, err
	}
	return confirmed(ctx, s, l, f)
}

// inspect is read for tokens and plans, which an operator must be able to manage while the outpost recovers.
func inspect[T any](ctx context.Context, s *service, f func(*ledger.Ledger) (T, error)) (none T, _ error) {
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err != nil {
		return none, err
	}
	return confirmed(ctx, s, l, f)
}

func (s *service) ledgerFrom(ctx context.Context, barrier func(context.Context) (*ledger.Ledger, error)) (*ledger.Ledger, error) {
	who := callerOf(ctx)
	if who.reads > 0 && who.share.limits.public { // the gate charged for the first
		if err := who.awaitTurn(ctx, &who.share.work, callCost); err != nil {
			return nil, err
		}
	}
	who.reads++
	l, err := barrier(ctx)
	if err != nil {
		return nil, err
	}
	// Only l is sure to know of every acknowledged revocation. The replica may have
	// replaced or dropped its ledger since the barrier, so it is not asked.
	if _, problem := s.verify(who.secret, l); problem != nil {
		return nil, problem
	}
	return l, nil
}

// confirmed runs f, and gives its result once a majority is known to share the state that it saw (R13).
func confirmed[T any](ctx context.Context, s *service, l *ledger.Ledger, f func(*ledger.Ledger) (T, error)) (none T, _ error) {
	start := time.Now()
	result, err := f(l)
	callerOf(ctx).readTime += time.Since(start)
	if err != nil && !errors.As(err, new(*rpc.Problem)) {
		err = s.node.Check(err)
	}
	if unconfirmed := s.node.Confirm(ctx, l); unconfirmed != nil {
		return none, unconfirmed
	}
	return result, err
}

// scan is read for work that may be long. Only a few run at once, and fewer for one token.
func scan[T any](ctx context.Context, s *service, f func(*ledger.Ledger) (T, error)) (T, error) {
	who := callerOf(ctx)
	who.releasePage() // a stream has sent its last page
	return read(ctx, s, func(l *ledger.Ledger) (none T, _ error) {
		queued := time.Now()
		if !acquire(ctx, who.share.scans) {
			return none, ctx.Err()
		}
		defer func() { <-who.share.scans }()
		if meter := who.share.scanMeter(); s.shares.owes(meter) {
			// One at a time, since what each will cost is not known until it has run.
			if !acquire(ctx, who.share.lateScan) {
				return none, ctx.Err()
			}
			defer func() { <-who.share.lateScan }()
			if err := who.awaitTurn(ctx, meter, 0); err != nil {
				return none, err
			}
		}
		if !acquire(ctx, s.scans) {
			return none, ctx.Err()
		}
		defer func() { <-s.scans }()
		if problem := who.takePage(1); problem != nil {
			return none, problem
		}
		start := time.Now()
		result, err := f(l)
		who.readTime -= start.Sub(queued)
		rows, bytes := measurePage(result)
		who.chargeScan(time.Since(start), rows)
		if problem := who.takePage(bytes); problem != nil {
			return none, problem
		}
		return result, err
	})
}

func acquire(ctx context.Context, slots chan<- struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// measurePage gives the rows and memory of the result of a scan, if that is a page of entries.
func measurePage(result any) (count int, bytes int64) {
	const textCopies = 3
	var rows []ledger.Row
	var text int
	switch page := result.(type) {
	case ledger.Page:
		rows = page.Rows
	case ledger.HistoryPage:
		rows, text = page.Rows, len(page.Packed)
	}
	for i := range rows {
		text += len(rows[i].Memo)
	}
	return len(rows), int64(pageRowBytes*len(rows) + textCopies*text)
}

// aboutAccount names the account in an error that says it is unknown.
func (s *service) aboutAccount(account string, err error) error {
	if errors.Is(err, ledger.ErrNotFound) {
		return rpc.Problemf(api.ReasonNotFound, "%s knows of no account %s", s.net.Name(s.home), account)
	}
	return err
}

func (s *service) GetBalance(ctx context.Context, in *api.GetBalanceRequest) (*api.Balance, error) {
	account, err := s.readable(ctx, in.Account)
	if err != nil {
		return nil, err
	}
	if in.AsOf != nil {
		return s.pastBalance(ctx, in, account)
	}
	b, err := read(ctx, s, func(l *ledger.Ledger) (ledger.Balance, error) { return l.Balance(account) })
	if err != nil {
		return nil, s.aboutAccount(in.Account, err)
	}
	out := &api.Balance{
		Account: in.Account, Name: b.Name, FinalMinor: int64(b.Final), Frozen: b.Frozen,
		PendingInMinor: b.PendingIn.String(), PendingOutMinor: b.PendingOut.String(), FinalPosition: uint64(b.FinalPosition),
	}
	if b.AtHome {
		out.AvailableMinor = new(int64(b.Available))
	}
	return out, nil
}

func (s *service) pastBalance(ctx context.Context, in *api.GetBalanceRequest, account entry.Account) (*api.Balance, error) {
	at, err := endBound("as_of", in.AsOf)
	if err != nil {
		return nil, err
	}
	out := &api.Balance{Account: in.Account, PendingInMinor: "0", PendingOutMinor: "0"}
	b, err := scan(ctx, s, func(l *ledger.Ledger) (none ledger.PastBalance, err error) {
		if at.Accepted != 0 {
			if out.Coverage, err = s.coverage(l, at.Accepted); err != nil {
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

func (s *service) GetStatement(ctx context.Context, in *api.GetStatementRequest) (*api.Statement, error) {
	account, accountErr := s.readable(ctx, in.Account)
	within, periodErr := period(in.Since, in.Until)
	limit, limitErr := pageSize(in.Limit, statementPage, api.MaxPage)
	cursor, cursorErr := decodeCursor(in.Page)
	if err := errors.Join(accountErr, periodErr, limitErr, cursorErr); err != nil {
		return nil, err
	}
	var coverage *api.Coverage
	page, err := scan(ctx, s, func(l *ledger.Ledger) (none ledger.Page, err error) {
		if cursor == nil { // later pages leave out what has arrived since the first
			if coverage, err = s.periodCoverage(l, within); err != nil {
				return none, err
			}
		}
		return l.Statement(account, within, cursor, limit)
	})
	if err != nil {
		return nil, s.aboutAccount(in.Account, err)
	}
	return &api.Statement{Entries: each(page.Rows, s.entry), NextPage: encodeCursor(page.Next), FinalPosition: uint64(page.FinalPosition), Coverage: coverage}, nil
}

func (s *service) GetHash(ctx context.Context, in *api.GetHashRequest) (*api.GetHashResponse, error) {
	return scan(ctx, s, func(l *ledger.Ledger) (*api.GetHashResponse, error) {
		position := l.FinalPosition()
		if in.Position != nil {
			position = entry.Position(*in.Position)
		}
		hash, final, err := l.HashAt(position)
		if err != nil {
			return nil, fmt.Errorf("position %d: %w", position, err)
		}
		return &api.GetHashResponse{Position: uint64(position), Hash: hash.String(), FinalPosition: uint64(final)}, nil
	})
}

func (s *service) GetSettlement(ctx context.Context, in *api.GetSettlementRequest) (*api.Settlement, error) {
	within, err := period(in.Since, in.Until)
	if err != nil {
		return nil, err
	}
	var coverage *api.Coverage
	sums, err := scan(ctx, s, func(l *ledger.Ledger) (none ledger.Settlement, err error) {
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
		Final: sums.Complete || coverage.GetFinal(), FinalPosition: uint64(sums.FinalPosition), Coverage: coverage,
	}
	for from, row := range sums.Gross {
		for to, gross := range row {
			if from != to {
				out.Flows = append(out.Flows, &api.Settlement_Flow{
					From: s.net.Name(entry.Outpost(from)), To: s.net.Name(entry.Outpost(to)),
					GrossMinor: gross.String(), NetMinor: new(big.Int).Sub(gross.Big(), sums.Gross[to][from].Big()).String(),
				})
			}
		}
	}
	return out, nil
}
