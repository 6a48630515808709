package api

import "slices"

// HasUnknownFields reports whether the payment was decoded from a schema that has more fields than this one.
func (p *Payment) HasUnknownFields() bool { return len(p.unknownFields) > 0 }

// HasUnknownFields reports that of the batch and all its payments.
func (r *PayBatchRequest) HasUnknownFields() bool {
	return len(r.unknownFields) > 0 || slices.ContainsFunc(r.Payments, (*Payment).HasUnknownFields)
}
