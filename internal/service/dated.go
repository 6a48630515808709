package service

import (
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

func releaseOf(p *api.Payment) (ledger.ReleaseTime, *rpc.Problem) {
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

// Dated payments have procedures of their own, from the caller and on to the leader, since a replica of
// the last release would ignore their times in Pay, and pay at once. It refuses a procedure that it lacks.

func (s *service) PayDated(ctx context.Context, payment *api.Payment) (*api.Answer, error) {
	return s.pay(ctx, apiconnect.LedgerPayDatedProcedure, payment)
}

func (s *service) PayDatedBatch(ctx context.Context, in *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	return s.payBatch(ctx, apiconnect.LedgerPayDatedBatchProcedure, in)
}

// hasReached reports whether a row has come as far as the state of that rank. A dated payment can be final before it is spendable.
func hasReached(row *ledger.Row, rank int) bool {
	return api.StateRank(row.State.String()) >= rank && (!row.Unreleased || rank != api.StateRank(api.StateSpendable))
}

// expectRelease corrects what out says of when the payee can spend a payment, if that is dated. No advice clears one ahead.
func (s *service) expectRelease(row *ledger.Row, out *api.GetPaymentResponse) {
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
