package service

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/notary"
	"meridian.example/meridian/internal/service/rpc"
)

// receiptCalls answers the calls that sign, and gives the keys that check them (R35).
type receiptCalls struct {
	*local
	reading *reading
}

const (
	// copyWait is enough for a healthy vault to take a payment, and for a follower to learn that.
	copyWait = 3 * time.Second
	// copyPoll is how often a held call looks again, since nothing announces a second copy.
	copyPoll = 200 * time.Millisecond
)

func (s *receiptCalls) GetReceipt(ctx context.Context, in *api.GetReceiptRequest) (*api.SignedReceipt, error) {
	if in.Id == "" {
		return nil, malformed("give the payment's id")
	}
	find, err := s.reading.finder(ctx, &api.GetPaymentRequest{Id: in.Id})
	if err != nil {
		return nil, err
	}
	return signOnceSafe(ctx, s, durationOr(in.Wait, copyWait), func(l *ledger.Queries) (*api.SignedReceipt, error) {
		found, err := find(l)
		rows := []ledger.Row{found.Row}
		switch {
		case errors.Is(err, ledger.ErrNotFound):
			return nil, s.paymentNotFound()
		case err != nil:
			return nil, err
		case found.Row.Kind != entry.Payment:
			return nil, rpc.Problemf(api.ReasonRejected, "only a payment has a receipt, and %s is of the kind %q", in.Id, found.Row.Kind)
		}
		if err := addDetails(ctx, l, rows); err != nil {
			return nil, err
		}
		return s.node.Notary().Receipt(l, &rows[0])
	})
}

func (s *receiptCalls) GetCheckpoint(ctx context.Context, in *api.GetCheckpointRequest) (*api.SignedCheckpoint, error) {
	return signOnceSafe(ctx, s, durationOr(in.Wait, copyWait), s.node.Notary().Checkpoint)
}

// signOnceSafe calls sign until what it is to sign has a second copy, or wait has passed.
func signOnceSafe[T any](ctx context.Context, s *receiptCalls, wait time.Duration, sign func(*ledger.Queries) (T, error)) (signed T, _ error) {
	var last error
	topic := watch.Account(0) // no account, so only the time wakes it
	err := s.reading.await(ctx, wait, &topic, func() (done bool, _ error) {
		var alone bool // no second copy will come
		signed, last = scan(ctx, s.reading, func(l *ledger.Queries) (T, error) {
			signed, err := sign(l)
			alone = errors.Is(err, notary.ErrNoHolder)
			return signed, refusalToSign(err)
		})
		if problem, _ := errors.AsType[*rpc.Problem](last); problem != nil && problem.Reason == api.ReasonOneCopy && !alone {
			if who := callerOf(ctx); who.Waits() {
				who.WakeBy(time.Now().Add(copyPoll))
			}
			return false, nil
		}
		return true, last
	})
	if err == nil {
		err = last
	}
	return signed, err
}

func refusalToSign(err error) error {
	switch {
	case errors.Is(err, notary.ErrOneCopy), errors.Is(err, notary.ErrNoHolder):
		return rpc.Problemf(api.ReasonOneCopy, "%v", err)
	case errors.Is(err, notary.ErrChanging):
		return rpc.Problemf(api.ReasonNoMajority, "%v", err)
	case errors.Is(err, notary.ErrOldFormat), errors.Is(err, notary.ErrNoWarrant), errors.Is(err, notary.ErrLeft):
		return rpc.Problemf(api.ReasonRejected, "%v", err)
	}
	return err
}

func (s *receiptCalls) GetReceiptKeys(ctx context.Context, _ *api.GetReceiptKeysRequest) (*api.ReceiptKeys, error) {
	return scan(ctx, s.reading, func(l *ledger.Queries) (*api.ReceiptKeys, error) {
		keys, err := s.node.Notary().Keys(l)
		if err != nil {
			return nil, rpc.Problemf(api.ReasonRejected, "%v", err)
		}
		text, err := json.MarshalIndent(keys, "", "  ")
		return &api.ReceiptKeys{Jwks: string(text)}, err
	})
}
