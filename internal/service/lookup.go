package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/query"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/service/rpc"
)

func (s *queries) GetPayment(ctx context.Context, in *api.GetPaymentRequest) (*api.GetPaymentResponse, error) {
	find, err := s.finder(ctx, in)
	if err != nil {
		return nil, err
	}
	var wait time.Duration
	wanted := api.StateRank(in.WaitFor)
	if wanted >= 0 {
		wait = durationOr(in.Wait, api.MaxWait)
	} else if in.WaitFor != "" {
		return nil, malformed("wait_for is accepted, incoming, spendable or final")
	}

	var found ledger.Found
	var later *ledger.Sequels
	var outcome query.Outcome
	var leaving bool
	visible, topic := false, watch.Anything // a refusal changes no account
	err = s.await(ctx, wait, &topic, func() (done bool, err error) {
		found, err = scan(ctx, s.reading, func(l *ledger.Queries) (ledger.Found, error) {
			found, err := find(l)
			leaving = l.Summary().Roster.Leaving.Has(s.home)
			rows := []ledger.Row{found.Row}
			s.dateCredits(l, rows)
			if err == nil {
				err = addDetails(ctx, l, rows)
			}
			if found.Row = rows[0]; err == nil {
				later, err = l.KnownSequels(&found.Row)
			}
			if err == nil {
				outcome, err = l.OutcomeOf(&found.Row)
			}
			return found, err
		})
		if visible = err == nil; errors.Is(err, ledger.ErrNotFound) {
			return false, nil
		}
		if !found.Row.To.None() {
			topic = watch.Account(found.Row.To)
		}
		hidden := s.hides(callerOf(ctx), in, &found.Row)
		if hidden && found.Row.To.Home() != s.home || found.Row.Unreleased && leaving {
			s.wakeAt(ctx, found.Row.ReleaseAt())
		}
		return found.Refusal != 0 || hasReached(&found.Row, wanted) && !hidden, err
	})
	switch {
	case err != nil:
		return nil, err
	case !visible && in.Key != "":
		return nil, s.keyNotFound(ctx)
	case !visible:
		return nil, s.paymentNotFound()
	case s.hides(callerOf(ctx), in, &found.Row):
		return nil, s.notReleased(&found.Row)
	case found.Refusal != 0:
		return &api.GetPaymentResponse{Outcome: api.OutcomeRefused, Reason: found.Refusal.String(), Clock: stamp(s.node.Now()), FinalPosition: uint64(found.FinalPosition)}, nil
	}
	out := s.describe(found)
	out.RequestState, out.EndedBy = s.outcome(outcome)
	s.addSequels(&found.Row, later, out)
	return out, nil
}

func (s *local) paymentNotFound() error {
	return rpc.Problemf(api.ReasonNotFound, "%s knows of no such payment that this token may see; one from another outpost takes light time to arrive", s.net().Name(s.home))
}

// keyNotFound is the error for a key with no answer, which settles nothing: a paused replica may still hold a request.
func (s *reading) keyNotFound(ctx context.Context) error {
	var restores []ledger.Restoration
	paidUntil, err := scan(ctx, s, func(l *ledger.Queries) (entry.Time, error) {
		restores = l.Summary().Restorations
		return l.KeysLostUntil()
	})
	if err != nil {
		return err
	}
	problem := rpc.Problemf(api.ReasonNotFound, "%s has no answer under that key so far. A request that was sent with it may still be paid, and only sending it again with the same key settles it", s.net().Name(s.home))
	// No restore can know that its copies had the outpost's last answers.
	switch problem.KeyMayBeLost = paidUntil != 0 || len(restores) > 0; {
	case paidUntil != 0:
		problem.Message += fmt.Sprintf(". %s also lost keys in a restore, so a request sent up to %s may have been paid; look in the payer's statement", s.net().Name(s.home), paidUntil.UTC().Format(time.RFC3339Nano))
	case problem.KeyMayBeLost:
		problem.Message += fmt.Sprintf(". %s was also restored, so an answer that it gave up to %s may be lost; such a request has moved no money", s.net().Name(s.home), restores[len(restores)-1].Ended.UTC().Format(time.RFC3339Nano))
	}
	return problem
}

// finder returns the look-up that a request asks for. Other people's payments
// are "not found", so that a token learns nothing of them, not even by waiting.
func (s *reading) finder(ctx context.Context, in *api.GetPaymentRequest) (func(*ledger.Queries) (ledger.Found, error), error) {
	switch {
	case in.Id != "" && in.Payer == "" && in.Key == "":
		id, problem := parseName(ctx, s, (*network.Network).ParseID, in.Id, api.ReasonMalformed)
		if problem != nil {
			return nil, problem
		}
		who := callerOf(ctx)
		return func(l *ledger.Queries) (ledger.Found, error) {
			found, err := l.PaymentByID(id)
			if errors.Is(err, ledger.ErrLost) || errors.Is(err, ledger.ErrRemade) {
				return found, s.endedID(id, err)
			}
			if err == nil && !who.isParty(l, &found.Row) {
				return ledger.Found{}, ledger.ErrNotFound
			}
			return found, err
		}, nil
	case in.Id == "" && in.Payer != "" && in.Key != "":
		payer, err := s.keyScope(ctx, in.Payer, in.Key)
		if err != nil {
			return nil, err
		}
		return func(l *ledger.Queries) (ledger.Found, error) { return l.PaymentByKey(payer, in.Key) }, nil
	}
	return nil, malformed("give an id, or else a payer and a key")
}

// endedID is the error for an id that a restore has ended. It never says that no money moved: a
// restore from a last disk keeps payments under new ids, and those of format 3 told no other outpost so.
func (s *reading) endedID(id entry.ID, err error) error {
	if errors.Is(err, ledger.ErrRemade) {
		return rpc.Problemf(api.ReasonRemade, "%s was ended when %s was restored from its last disk, and its payment may have been kept under a new id; "+
			"look it up by its key, or send it again with that key, which pays at most once", s.net().FormatID(id), s.net().Name(id.Stream))
	}
	return rpc.Problemf(api.ReasonLost, "%s was lost when %s was restored, if it was ever given out; that id is in no history, but its payment may have been kept under a new id; "+
		"send it again with its key, which pays at most once", s.net().FormatID(id), s.net().Name(id.Stream))
}

// keyScope checks that the caller may look a payer's key up here.
func (s *reading) keyScope(ctx context.Context, account, key string) (entry.Account, error) {
	payer, err := s.readable(ctx, account)
	switch {
	case err != nil:
		return 0, err
	case payer.Home() != s.home:
		return 0, rpc.Problemf(api.ReasonWrongOutpost, "keys are kept only at the payer's home, %s", s.net().Name(payer.Home()))
	case !ledger.ValidKey(key):
		return 0, rpc.Problemf(ledger.InvalidKey.String(), "%s", advice[ledger.InvalidKey])
	}
	return payer, nil
}

func (s *queries) LookUpKeys(ctx context.Context, in *api.LookUpKeysRequest) (_ *api.LookUpKeysResponse, err error) {
	if len(in.Keys)+len(in.References) > api.MaxLookUps {
		return nil, rpc.Problemf(api.ReasonTooLarge, "one call looks up at most %d keys", api.MaxLookUps)
	}
	requests := make([]ledger.Request, len(in.Keys))
	for i, k := range in.Keys {
		if requests[i], err = s.lookUpRequest(ctx, k); err != nil {
			return nil, err
		}
	}
	return scan(ctx, s.reading, func(l *ledger.Queries) (*api.LookUpKeysResponse, error) {
		lostUntil, err := l.KeysLostUntil()
		if err != nil {
			return nil, err
		}
		out, reader := &api.LookUpKeysResponse{FinalPosition: uint64(l.FinalPosition()), KeysLostUntil: stamp(lostUntil)}, l.KeyReader()
		results, unused := make([]api.LookUpKeysResponse_Result, len(in.Keys)), l.UnusedKeys(requests)
		out.Results = make([]*api.LookUpKeysResponse_Result, len(in.Keys))
		handovers := callerOf(ctx).handovers(l)
		for i, k := range in.Keys {
			result := &results[i]
			if out.Results[i] = result; unused[i] && k.To == "" {
				continue
			}
			switch found, err := reader.Find(requests[i].From, k.Key); {
			case errors.Is(err, ledger.ErrNotFound):
				result.InDoubt, result.Fingerprint = found.InDoubt, found.Fingerprint
				if k.To == "" {
					break
				}
				matches, err := l.Matches(&requests[i])
				if err != nil {
					return nil, err
				}
				result.DuplicateOf, result.Matches = s.matches(matches)
			case err != nil:
				return nil, err
			case found.Refusal != 0:
				result.Outcome, result.Reason, result.Fingerprint = api.OutcomeRefused, found.Refusal.String(), found.Fingerprint
			default:
				result.Outcome, result.Fingerprint = api.OutcomeAccepted, found.Fingerprint
				result.Inherited = handovers.Before(found.Row.Number, requests[i].From)
				if result.Entry, err = s.detailedEntry(ctx, l, &found.Row); err != nil {
					return nil, err
				}
			}
		}
		if in.RunKeys {
			deciding, err := l.DecidingKeys(ctx, requests)
			if err != nil {
				return nil, err
			}
			for i, key := range deciding {
				results[i].DecidingKey = key
			}
		}
		out.PaidReferences, err = s.paidReferences(ctx, l, in.References)
		return out, err
	})
}

// lookUpRequest converts a key, with as much of its payment as the caller gave.
func (s *queries) lookUpRequest(ctx context.Context, k *api.LookUpKeysRequest_Key) (r ledger.Request, err error) {
	r = ledger.Request{Kind: entry.Payment, Key: k.Key, Amount: entry.Amount(k.AmountMinor), Memo: k.Memo}
	r.Details = entry.Details{Remittance: k.Remittance}.OrNil()
	if r.From, err = s.keyScope(ctx, k.Payer, k.Key); err != nil || k.To == "" {
		return r, err
	}
	var problem *rpc.Problem
	if r.To, problem = s.account(ctx, k.To); problem != nil {
		return r, problem
	}
	return r, nil
}

func (s *wording) describe(found ledger.Found) *api.GetPaymentResponse {
	row := found.Row
	out := &api.GetPaymentResponse{
		Outcome: api.OutcomeAccepted, State: row.State.String(), Entry: s.entry(&row),
		Clock: stamp(s.node.Now()), FinalPosition: uint64(found.FinalPosition),
	}
	final := row.State == ledger.StateFinal
	var silent []entry.Outpost
	var here outlook.Estimate
	if !final {
		here = s.node.Estimate(row, s.home)
		out.ExpectedFinalAt, silent = stamp(here.At), here.Silent
	}
	switch payee := row.To.Home(); {
	case row.To.None(), row.Kind >= entry.Hold:
	case payee == s.home:
		out.ExpectedFinalAtPayee, out.FinalAtPayee = out.ExpectedFinalAt, final
		if row.State == ledger.StateIncoming {
			out.ExpectedSpendableAt = stamp(here.Spendable)
		}
	default: // with a lead or a plan, what is final here may have minutes or weeks to go there
		there := s.node.Estimate(row, payee)
		out.ExpectedFinalAtPayee, out.FinalAtPayee, silent = stamp(there.At), there.Final, append(silent, there.Silent...)
		out.ExpectedSpendableAt, out.ClearedAtPayee = stamp(there.Spendable), there.Cleared
	}
	s.expectRelease(&row, out)
	slices.Sort(silent)
	out.Silent = each(slices.Compact(silent), func(o *entry.Outpost) string { return s.net().Name(*o) })
	return out
}
