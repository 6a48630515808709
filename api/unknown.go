package api

import "slices"

// HasUnknownFields reports whether the payment was decoded from a schema that has more fields than this one.
func (p *Payment) HasUnknownFields() bool { return len(p.unknownFields) > 0 }

// HasUnknownFields reports that of the batch and all its payments.
func (r *PayBatchRequest) HasUnknownFields() bool {
	return len(r.unknownFields) > 0 || slices.ContainsFunc(r.Payments, (*Payment).HasUnknownFields)
}

// HasUnknownFields reports that of the dated payment and the payment in it.
func (p *DatedPayment) HasUnknownFields() bool {
	return len(p.unknownFields) > 0 || p.Payment != nil && p.Payment.HasUnknownFields()
}

// HasUnknownFields reports that of the batch and all its payments.
func (r *PayDatedBatchRequest) HasUnknownFields() bool {
	return len(r.unknownFields) > 0 || slices.ContainsFunc(r.Payments, (*DatedPayment).HasUnknownFields)
}
