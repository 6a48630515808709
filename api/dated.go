package api

// Reasons for which a dated payment is refused.
const (
	ReasonReleaseInPast = "release_in_past"
	ReasonReleaseTooFar = "release_too_far" // over five years ahead
)

// ReasonClockInDoubt means that the outpost's clock may be behind, so it can't count a hold's or a dated payment's wait.
// The request had no effect, and can be sent again with its key.
const ReasonClockInDoubt = "clock_in_doubt"

// Dated reports whether the payee is to have the money only at a later time.
func (p *DatedPayment) Dated() bool { return p.GetReleaseAt() != nil || p.GetReleaseAfter() != nil }

// WithDates gives the same batch, in which date has set each row's release time.
func (r *PayBatchRequest) WithDates(date func(row int, p *DatedPayment)) *PayDatedBatchRequest {
	dated := &PayDatedBatchRequest{Atomic: r.Atomic, Key: r.Key, NotAfter: r.NotAfter, Incarnation: r.Incarnation, RunKeys: r.RunKeys, FingerprintMasks: r.FingerprintMasks}
	for i, payment := range r.Payments {
		dated.Payments = append(dated.Payments, &DatedPayment{Payment: payment})
		date(i, dated.Payments[i])
	}
	return dated
}
