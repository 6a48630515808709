package check

import (
	"context"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/base/entry"
)

// refunded sums up the refunds of one payment.
type refunded struct {
	payer, payee entry.Account
	amount       entry.Amount
	// first is the position of the first refund.
	first entry.Position
}

func (r *replay) noteRefund(e *record, of entry.ID) {
	sum, seen := r.terms.refunds[of]
	if !seen {
		sum = refunded{payer: e.to, payee: e.from, first: r.reader.position}
	}
	if sum.payer != e.to || sum.payee != e.from {
		r.fail(RuleRefund, "%s refunds %s between other accounts than an earlier refund did", r.id(e), r.network.FormatID(of))
	}
	sum.amount += e.amount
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

// checkRefunds reads the history again if it had refunds, since memory has no room for every payment that might get one.
func (r *replay) checkRefunds(ctx context.Context) error {
	left := r.terms.refunds
	if len(left) == 0 {
		return nil
	}
	source, err := r.history.Open(ctx)
	if err != nil {
		return err
	}
	defer source.Close()
	var counts [256]entry.Number
	covers := map[entry.ID]entry.Number{} // by incarnation, with no number
	var e record
	for reader := newPackedReader(source); len(left) > 0; {
		if err := reader.next(&e); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("second pass: %w", err)
		}
		counts[e.stream]++
		id := r.Closings.Name(e.stream, counts[e.stream])
		life := entry.ID{Stream: id.Stream, Incarnation: id.Incarnation}
		if e.kind == entry.Cover {
			covers[life]++
		}
		if sum, found := left[id]; found {
			sum.amount += r.refundedBeforeRemade(&e, id.Incarnation, id.Number-covers[life])
			if e.kind != entry.Payment || e.from != sum.payer || e.to != sum.payee || e.amount < sum.amount || sum.first <= reader.position {
				r.fail(RuleRefund, "%s is a %s, and %s refunds %d of it to %s, from position %d on", r.network.FormatID(id), r.describe(e.fields()),
					r.network.FormatAccount(sum.payee), sum.amount, r.network.FormatAccount(sum.payer), sum.first)
			}
			delete(left, id)
		}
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
