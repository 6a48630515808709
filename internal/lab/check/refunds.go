package check

import (
	"context"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// refunded sums up the refunds of one payment.
type refunded struct {
	payer, payee entry.Account
	amount       entry.Amount
	// first and last are the positions of the first refund and the last.
	first, last entry.Position
}

// returns reports whether an entry is a refund that has a reason (R31). It is held to every rule of refunds.
func (r *record) returns() bool {
	x := r.extras.Fields()
	return r.kind == entry.Payment && x.Other != entry.ID{} && x.Sum == 0 && x.Until == 0 && x.Last != 0
}

func (r *replay) noteRefund(e *record, of entry.ID) {
	sum, seen := r.terms.refunds[of]
	if !seen {
		sum = refunded{payer: e.to, payee: e.from, first: r.reader.position}
	}
	if sum.payer != e.to || sum.payee != e.from {
		r.fail(RuleRefund, "%s refunds %s between other accounts than an earlier refund did", r.id(e), r.network.FormatID(of))
	}
	sum.amount, sum.last = sum.amount+e.amount, r.reader.position
	r.terms.refunds[of] = sum
}

// refundedBeforeRemade sums the refunds that name a payment by the number that it had on a last disk, if a restore made it again.
func (r *replay) refundedBeforeRemade(payment *record, life entry.Incarnation, number entry.Number) (amount entry.Amount) {
	former := entry.ID{Stream: payment.stream, Number: number}
	for i := range r.Closings {
		cut, found := r.Closings[i].Cut(payment.stream)
		if !found {
			continue
		}
		if sum := r.terms.refunds[former]; sum.payer == payment.from && sum.payee == payment.to {
			amount += sum.amount
		}
		if cut.Opens == life && number <= cut.Count+cut.Remade {
			return amount
		}
		former.Incarnation = cut.Opens
	}
	return 0
}

// checkRefunds reads the stretches again whose payments have had new refunds, since memory has no room for every payment that might get one.
func (r *replay) checkRefunds(ctx context.Context) error {
	left, w := map[entry.ID]refunded{}, r.wanted()
	for id, sum := range r.terms.refunds {
		if sum.last > r.summary.ResumedAt {
			left[id] = sum
			w.number(id.Stream, id.Number)
		}
	}
	err := w.read(ctx, func(at *packedReader, e *record, n entry.Number) {
		id := r.Closings.Name(e.stream, n)
		sum, found := left[id]
		if !found {
			return
		}
		covers, _ := slices.BinarySearch(r.terms.covers[entry.ID{Stream: id.Stream, Incarnation: id.Incarnation}], n+1)
		sum.amount += r.refundedBeforeRemade(e, id.Incarnation, n-entry.Number(covers))
		if e.kind != entry.Payment || e.from != sum.payer || e.to != sum.payee || e.amount < sum.amount || sum.first <= at.position {
			r.fail(RuleRefund, "%s is a %s, and %s refunds %d of it to %s, from position %d on", r.network.FormatID(id), r.describe(e.fields()),
				r.network.FormatAccount(sum.payee), sum.amount, r.network.FormatAccount(sum.payer), sum.first)
		}
		delete(left, id)
	})
	if err != nil {
		return err
	}
	for id, sum := range left {
		// A restore may have lost the payment, but not one from earlier in the refund's own stream.
		// If every outpost was lost, no closing may name its incarnation any more.
		if len(r.Closings) == 0 || sum.payee.Home() == id.Stream || sum.payer.Home() != id.Stream || r.Closings.Name(id.Stream, id.Number) == id {
			r.fail(RuleRefund, "the entry at position %d refunds %s, which is not in the history", sum.first, r.network.FormatID(id))
		}
	}
	return nil
}
