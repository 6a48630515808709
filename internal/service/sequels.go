package service

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

// namedEntry is the entry that a request names, with its details, and how long it took to find with its sequels.
type namedEntry struct {
	ledger.Row
	took time.Duration
}

// named finds that entry, if the caller may see it. An entry never changes, so every retry gets the same fields from it.
func (s *payments) named(ctx context.Context, id string) (e namedEntry, _ error) {
	if id == "" {
		return e, malformed("give the id of the hold, the payment or the request to pay")
	}
	find, err := s.finder(ctx, &api.GetPaymentRequest{Id: id})
	if err != nil {
		return e, err
	}
	e, err = scan(ctx, s.reading, func(l *ledger.Queries) (namedEntry, error) {
		began := time.Now()
		found, err := find(l)
		if err == nil {
			_, err = l.SequelsOf(found.Row.ID())
		}
		took, rows := time.Since(began), []ledger.Row{found.Row}
		err = cmp.Or(err, l.AddDetails(rows, nil))
		return namedEntry{rows[0], took}, err
	})
	if errors.Is(err, ledger.ErrNotFound) {
		err = rpc.Problemf(api.ReasonNotFound, "%s knows of no entry %s that this token may see; one from another outpost takes light time to arrive", s.net().Name(s.home), id)
	}
	return e, err
}

// namedAgain finds the payment that a refund or a return names, or the request to pay that an answer does. If a restore has
// ended that id and kept the later entry, that one gives the fields, so that a retry still gets the first answer.
func (s *payments) namedAgain(ctx context.Context, text, key string, kind entry.Kind) (namedEntry, error) {
	paid, ended := s.named(ctx, text)
	if problem, ok := errors.AsType[*rpc.Problem](ended); !ok || problem.Reason != api.ReasonLost && problem.Reason != api.ReasonRemade {
		return paid, ended
	}
	id, err := s.net().ParseID(text)
	if err != nil {
		return paid, err
	}
	refund, err := scan(ctx, s.reading, func(l *ledger.Queries) (ledger.Row, error) { return l.SequelByKey(id, key) })
	if errors.Is(err, ledger.ErrNotFound) || err == nil && !callerOf(ctx).Reads(refund.From) {
		return paid, ended
	}
	paid.Outpost, paid.Number, paid.Incarnation = id.Stream, id.Number, id.Incarnation
	paid.Entry = entry.Entry{Kind: kind, From: refund.To, To: refund.From, Memo: refund.Memo, Extras: entry.Extra{Sum: refund.Amount}.Pack()}
	return paid, err
}

// submitSequel is submitStrictly for a request whose look-up took so long.
func (s *payments) submitSequel(ctx context.Context, procedure string, in proto.Message, took time.Duration, r ledger.Request) (*api.Answer, error) {
	done, err := callerOf(ctx).AwaitLookUp(ctx, took)
	if err != nil {
		return nil, err
	}
	defer done()
	return s.submitStrictly(ctx, procedure, in, r)
}
