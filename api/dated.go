package api

import "slices"

// Reasons for which a dated payment is refused.
const (
	ReasonReleaseInPast = "release_in_past"
	ReasonReleaseTooFar = "release_too_far" // over five years ahead
)

// Dated reports whether the payee is to have the money only at a later time.
func (p *Payment) Dated() bool { return p.GetReleaseAt() != nil || p.GetReleaseAfter() != nil }

// Dated reports whether any of the payments is dated.
func (r *PayBatchRequest) Dated() bool { return slices.ContainsFunc(r.GetPayments(), (*Payment).Dated) }
