package holding

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
)

// Place drafts the entry of a new hold.
func Place(r *request.Request, now entry.Time) (entry.Entry, request.Reason) {
	until, refusal := r.Release.From(now)
	return entry.Entry{Kind: entry.Hold, From: r.From, To: r.To, Memo: r.Memo, Extras: entry.Extra{Sum: r.Amount, Until: until}.Pack()}, refusal
}

// End drafts the capture or the Void of a hold, given its sequels.
func End(r *request.Request, hold *entry.Entry, earlier Sequels, now entry.Time) (_ entry.Entry, refusal request.Reason) {
	terms, kind := hold.Extras.Fields(), entry.Void
	switch {
	case hold.Kind != entry.Hold || hold.From != r.From || hold.To != r.To:
		refusal = request.UnknownHold
	case now >= terms.Until && earlier.Amount == 0:
		refusal = request.HoldExpired
	case earlier.Last != 0:
		refusal = request.HoldEnded
	case r.Amount > terms.Sum:
		refusal = request.ExceedsHold
	}
	if r.Kind == request.Capture {
		kind = entry.Payment
	}
	return entry.Entry{Kind: kind, From: r.From, To: r.To, Amount: r.Amount, Memo: r.Memo, Extras: entry.Extra{Other: *r.Of, Sum: terms.Sum, Until: terms.Until}.Pack()}, refusal
}

// MostRefunds is how many refunds and returns a payment can have before it takes no refund. Each new one reads them all, while other payments wait.
const MostRefunds = 1000

// MostReturns is that limit for a return, from format 8 on. It is higher, so that no holder can block a return with small refunds.
const MostReturns = 2 * MostRefunds

// Refund drafts the refund or the return of a payment, given the earlier ones of both kinds and whether its payee can spend it.
func Refund(r *request.Request, payment *entry.Entry, earlier Sequels, spendable bool, format formats.Format) (_ entry.Entry, refusal request.Reason) {
	left, most := payment.Amount-earlier.Amount, MostRefunds
	if r.Kind == request.Return && format >= formats.V8 {
		most = MostReturns
	}
	switch {
	case payment.Kind != entry.Payment || payment.From != r.To || payment.To != r.From || payment.RefundOf() != entry.ID{}:
		refusal = request.NotRefundable
	case !spendable:
		refusal = request.NotSpendable
	case r.Amount > left || left <= 0:
		refusal = request.ExceedsPayment
	case earlier.Count >= most:
		refusal = request.TooManyRefunds
	}
	return entry.Entry{From: r.From, To: r.To, Amount: cmp.Or(r.Amount, left), Memo: r.Memo, Extras: entry.Returning(*r.Of, r.Why).Pack()}, refusal
}
