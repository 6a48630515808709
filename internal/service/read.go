package service

import (
	"context"
	"errors"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

// reading gives a call the ledger, and checks what its token may see.
type reading struct {
	*local
	verifier *verifier
	failures *failures
}

// read runs f on a ledger that has all that the outpost has acknowledged (R8). It is only for what is
// small and in memory, such as a balance. Whatever may decode a block, or build a page, goes through scan.
func read[T any](ctx context.Context, s *reading, f func(*ledger.Ledger) (T, error)) (none T, _ error) {
	l, err := s.ledgerFrom(ctx, s.node.Read)
	if err != nil {
		return none, err
	}
	callerOf(ctx).caughtUp = true
	return confirmed(ctx, s, l, f)
}

// inspect is read for tokens and plans, which an operator must be able to manage while the outpost recovers.
func inspect[T any](ctx context.Context, s *reading, f func(*ledger.Ledger) (T, error)) (none T, _ error) {
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err == nil { // disks that may be old would list a revoked token as good
		err = s.node.CheckDisks()
	}
	if err != nil {
		return none, err
	}
	return confirmed(ctx, s, l, f)
}

// fromOldCopy reports whether a ledger that inspect has given may have less of the history than the outpost has shown.
func fromOldCopy(l *ledger.Queries) bool { return l.Summary().Recovering || l.Summary().CatchingUp }

// shownPosition is the final position of such a ledger, or 0 if that might be a fall (R8).
func shownPosition(l *ledger.Queries) uint64 {
	if fromOldCopy(l) {
		return 0
	}
	return uint64(l.FinalPosition())
}

func (s *reading) ledgerFrom(ctx context.Context, barrier func(context.Context) (*ledger.Ledger, error)) (*ledger.Ledger, error) {
	who := callerOf(ctx)
	if err := who.AwaitRead(ctx); err != nil {
		return nil, err
	}
	l, err := barrier(ctx)
	if errors.Is(err, replica.ErrNoMajority) && who.Waits() && s.node.LogPaused() { // it began to wait before that, so it wasn't relayed
		return nil, rpc.Problemf(api.ReasonDiskFull, "this replica has run short of disk space; ask again")
	} else if err != nil {
		return nil, err
	}
	// Only l is sure to know of every acknowledged revocation. The replica may have
	// replaced or dropped its ledger since the barrier, so it is not asked.
	if _, problem := s.verifier.verify(who.secret, l); problem != nil {
		return nil, unlessUnread(l, problem)
	}
	return l, nil
}

// confirmed runs f, and gives its result once a majority is known to share the state that it saw (R13).
func confirmed[T any](ctx context.Context, s *reading, l *ledger.Ledger, f func(*ledger.Ledger) (T, error)) (none T, _ error) {
	var result T
	err := s.node.WithCold(ctx, func() (err error) {
		result, err = f(l)
		return err
	})
	if err != nil && !errors.As(err, new(*rpc.Problem)) {
		err = s.node.Check(err)
	}
	if unconfirmed := s.node.Confirm(ctx, l); unconfirmed != nil {
		return none, unconfirmed
	}
	// f may have waited for its turn, and seen what came after the token was ended.
	if l.Revoked(ledger.TokenID(callerOf(ctx).ID)) {
		return none, unlessUnread(l, errRevoked)
	}
	if ended := s.verifier.endedMeanwhile(callerOf(ctx).Claims, l); ended != nil {
		return none, unlessUnread(l, ended)
	}
	return result, err
}

// await calls look until that is done or wait has passed, each time that the topic has changed.
func (s *reading) await(ctx context.Context, wait time.Duration, topic *watch.Topic, look func() (done bool, err error)) error {
	if wait <= 0 {
		_, err := look()
		return err
	}
	return callerOf(ctx).AwaitNews(ctx, s.node.Watches(), s.node.TokenTime, wait, topic, look)
}

// scan is read for work that may be long. Only a few run at once, and fewer for one token.
func scan[T any](ctx context.Context, s *reading, f func(*ledger.Queries) (T, error)) (T, error) {
	return read(ctx, s, gated(ctx, f))
}

// gated makes f wait for its turn and for a slot, and charges the token for its time and for its result. f's searches end with ctx.
func gated[T any](ctx context.Context, f func(*ledger.Queries) (T, error)) func(*ledger.Ledger) (T, error) {
	who := callerOf(ctx)
	who.ReleasePage() // a stream has sent its last page
	return func(l *ledger.Ledger) (result T, err error) {
		refused := who.Scan(ctx, l, func(q *ledger.Queries) (rows int, bytes int64) {
			result, err = f(q)
			return measurePage(result)
		})
		if refused != nil {
			return *new(T), refused
		}
		return result, err
	}
}

// measurePage gives the rows and memory of the result of a scan, if that is a page of entries, and the memory of any other that can be large.
func measurePage(result any) (count int, bytes int64) {
	const textCopies = 3
	var rows []ledger.Row
	var text int
	switch page := result.(type) {
	case ledger.Page:
		if rows = page.Rows; page.LateDetails != nil || page.Expired != nil {
			rows = slices.Concat(rows, page.LateDetails, page.Expired)
		}
	case ledger.BooksPage:
		for i := range page.Accounts {
			text += len(page.Accounts[i].Name)
		}
		if rows = page.Rows; len(page.Accounts) > 0 {
			return len(page.Accounts), int64(admission.PageRowBytes*len(page.Accounts) + textCopies*text)
		}
	case ledger.HistoryPage:
		rows, text = page.Rows, len(page.Packed)
	case contactList:
		return 0, int64(len(page.contacts)) * admission.ContactBytes
	case ledger.Settlement:
		return 0, int64(len(page.Gross)*len(page.Gross)) * admission.ContactBytes
	case ledger.BankSettlement:
		return 0, int64(len(page.Flows)+len(page.Banks)) * admission.ContactBytes
	case *api.ListTokensResponse:
		return 0, int64(len(page.GetTokens())) * admission.PageRowBytes
	case *api.AuditTrail:
		return 0, int64(len(page.GetRecords()))*admission.PageRowBytes + textCopies*int64(page.SizeVT())
	case *api.ApprovalList:
		return 0, textCopies * int64(page.SizeVT())
	case *api.LookUpKeysResponse:
		return 0, int64(len(page.GetResults()))*admission.PageRowBytes + textCopies*int64(page.SizeVT())
	}
	for i := range rows {
		text += len(rows[i].Memo) + len(rows[i].Details.EndToEndID) + len(rows[i].Details.Remittance)
	}
	return len(rows), int64(admission.PageRowBytes*len(rows) + textCopies*text)
}
