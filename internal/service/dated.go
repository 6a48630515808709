package service

import (
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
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

// checkDated comes before a call is forwarded, since a leader of the last release would ignore the times, and pay at once.
func (s *service) checkDated(requests ...ledger.Request) error {
	if s.net.Format >= int(ledger.Format5) || !slices.ContainsFunc(requests, func(r ledger.Request) bool { return r.Release != 0 }) {
		return nil
	}
	switch status := s.node.Status(); {
	case status.DatedPayments:
		return nil
	case !status.HasMajority:
		return replica.ErrNoMajority
	}
	return ledger.ErrNoDatedPayments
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
