package service

import (
	"context"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

func releaseOf(p *api.DatedPayment) (ledger.ReleaseTime, *rpc.Problem) {
	switch {
	case p.ReleaseAt != nil && p.ReleaseAfter != nil:
		return 0, malformed("a payment has release_at or release_after, and not both")
	case p.ReleaseAt.IsValid():
		return ledger.ReleaseAt(missionTime(p.ReleaseAt)), nil
	case p.ReleaseAfter.IsValid():
		return ledger.ReleaseAfter(p.ReleaseAfter.AsDuration()), nil
	}
	return 0, malformed("the payment's release_at or release_after is out of range")
}

// datedRequest is paymentRequest for a payment that may have a release time.
func (s *payments) datedRequest(ctx context.Context, who *caller, p *api.DatedPayment) (ledger.Request, *rpc.Problem) {
	if p.Payment == nil {
		return ledger.Request{}, malformed(`a dated payment has its key, accounts and amount in the field "payment"`)
	}
	request, problem := s.paymentRequest(ctx, who, p.Payment)
	if problem == nil && p.Dated() {
		if request.Release, problem = releaseOf(p); problem != nil {
			request.From, request.To = 0, 0
		}
	}
	return request, problem
}

// requestedDated undoes datedRequest.
func (s *payments) requestedDated(r *ledger.Request) *api.DatedPayment {
	at, after := r.Release.Fields()
	return &api.DatedPayment{Payment: s.requestedPayment(r), ReleaseAt: at, ReleaseAfter: after}
}

func (s *payments) PayDated(ctx context.Context, in *api.DatedPayment) (*api.Answer, error) {
	if !in.Dated() {
		return nil, malformed("give release_at or release_after, or call Pay to pay at once")
	}
	request, problem := s.datedRequest(ctx, callerOf(ctx), in)
	return s.pay(ctx, apiconnect.LedgerPayDatedProcedure, in, request, problem)
}

func (s *payments) PayDatedBatch(ctx context.Context, in *api.PayDatedBatchRequest) (*api.PayBatchResponse, error) {
	return payBatch(ctx, s, apiconnect.LedgerPayDatedBatchProcedure, in, batchRows[*api.DatedPayment]{&in.Payments, s.datedRequest, s.requestedDated})
}

// unreleased reports whether a row is a dated payment that waits. Away from the payee's home, that goes by the clock.
// A program that knows of no dates takes every credit that it sees for paid, so reads show these only to a caller that asks.
func (s *wording) unreleased(row *ledger.Row) bool {
	return row.Unreleased || row.Dated() && row.To.Home() != s.home && row.ReleaseAt() > s.node.Now()
}

func (s *wording) dateCredits(l *ledger.Queries, rows []ledger.Row) {
	tick := s.net().Tick()
	l.DateCredits(rows, network.OnTick(s.node.Now(), tick, 0), tick)
}

// leastAlarm spaces out the runs of a feed that waits for the committed clock, which follows this replica's by a step.
const leastAlarm = 100 * time.Millisecond

// wakeAt has a waiting call look again at a release time, unless that is 0. Away from the payee's home, and at a leaver, a release changes no account, so nothing else would wake the call.
func (s *queries) wakeAt(ctx context.Context, release entry.Time) {
	if who := callerOf(ctx); who.Waits() && release != 0 {
		left := min(release.Sub(s.node.Now()), s.net().Mission(api.MaxWait))
		who.WakeBy(time.Now().Add(max(s.net().Wall(left), leastAlarm)))
	}
}

// hides reports whether GetPayment must keep a row from its caller for now.
func (s *wording) hides(who *caller, in *api.GetPaymentRequest, row *ledger.Row) bool {
	payer := in.Key != "" || who.Role == token.Holder && who.Reads(row.From)
	return !in.Unreleased && !payer && s.unreleased(row)
}

func (s *wording) notReleased(row *ledger.Row) error {
	return rpc.Problemf(api.ReasonNotFound, "%s has not paid its payee yet: it is dated %s, and waits for its release. Ask for unreleased payments to see it",
		s.net().FormatID(row.ID()), words.Time(row.ReleaseAt().UTC()))
}

// hasReached reports whether a row has come as far as the state of that rank. A dated payment can be final before it is spendable.
func hasReached(row *ledger.Row, rank int) bool {
	return api.StateRank(row.State.String()) >= rank && (!row.Unreleased || rank != api.StateRank(api.StateSpendable))
}

// expectRelease corrects what out says of when the payee can spend a payment, if that is dated. No advice clears one ahead.
func (s *wording) expectRelease(row *ledger.Row, out *api.GetPaymentResponse) {
	if !row.Dated() {
		return
	}
	release := row.Extras.Fields().Release
	waits := row.Unreleased || row.To.Home() != s.home && (!out.FinalAtPayee || release > s.node.Now())
	out.ClearedAtPayee, out.ExpectedSpendableAt = false, nil
	switch final := out.ExpectedFinalAtPayee; {
	case !waits:
	case out.FinalAtPayee || row.Outpost == row.To.Home():
		out.ExpectedSpendableAt = stamp(release)
	case final != nil:
		out.ExpectedSpendableAt = stamp(max(release, entry.TimeOf(final.AsTime())))
	}
}
