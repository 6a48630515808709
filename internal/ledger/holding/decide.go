package holding

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/calendar"
)

// Place drafts the entry of a new hold.
func Place(r *request.Request, now entry.Time) (entry.Entry, request.Reason) {
	until, refusal := r.Release.From(now)
	return entry.Entry{Kind: entry.Hold, From: r.From, To: r.To, Memo: r.Memo, Extras: entry.Extra{Sum: r.Amount, Until: until}.Pack()}, refusal
}

// End drafts the capture or the Void of a hold, given its sequels.
func End(r *request.Request, hold *entry.Entry, earlier Sequels, now entry.Time) (_ entry.Entry, refusal request.Reason) {
	switch terms := hold.Extras.Fields(); {
	case hold.Kind != entry.Hold || hold.From != r.From || hold.To != r.To:
		refusal = request.UnknownHold
	case now >= terms.Until && earlier.Amount == 0:
		refusal = request.HoldExpired
	case earlier.Last != 0:
		refusal = request.HoldEnded
	case r.Amount > terms.Sum:
		refusal = request.ExceedsHold
	}
	return ending(*r.Of, hold, r.Amount, r.Memo), refusal
}

func ending(id entry.ID, hold *entry.Entry, captured entry.Amount, memo string) entry.Entry {
	terms, kind := hold.Extras.Fields(), entry.Payment
	if captured == 0 {
		kind = entry.Void
	}
	return entry.Entry{Kind: kind, From: hold.From, To: hold.To, Amount: captured, Memo: memo, Extras: entry.Extra{Other: id, Sum: terms.Sum, Until: terms.Until}.Pack()}
}

// MostRefunds is how many refunds one payment can have. Each new one reads them all, while other payments wait.
const MostRefunds = 1000

// Refund drafts the refund of a payment, given its earlier refunds and whether its payee can spend it.
func Refund(r *request.Request, payment *entry.Entry, earlier Sequels, spendable bool) (_ entry.Entry, refusal request.Reason) {
	left := payment.Amount - earlier.Amount
	switch {
	case payment.Kind != entry.Payment || payment.From != r.To || payment.To != r.From || payment.RefundOf() != entry.ID{}:
		refusal = request.NotRefundable
	case !spendable:
		refusal = request.NotSpendable
	case r.Amount > left || left <= 0:
		refusal = request.ExceedsPayment
	case earlier.Count >= MostRefunds:
		refusal = request.TooManyRefunds
	}
	return entry.Entry{From: r.From, To: r.To, Amount: cmp.Or(r.Amount, left), Memo: r.Memo, Extras: entry.Extra{Other: *r.Of}.Pack()}, refusal
}

// expiriesPerStep keeps a step's work to a few milliseconds (journal/holds.md). It decides entries, so it is part of the format.
const expiriesPerStep = 256

// Expire drafts a Void for the next holds whose time has come. The caller must make them all. more says that it had to stop short.
func (k *Keeper) Expire(r Records, now entry.Time) (voids []entry.Entry, more bool, _ error) {
	if k.unused() {
		return nil, false, nil
	}
	left := expiriesPerStep
	for due, err := range r.Calendar.Scan(calendar.Query{List: expiries, After: k.expired, UpTo: calendar.Place{At: int64(now), Stamp: entry.AnyStamp}}) {
		if left--; err != nil || left < 0 {
			return voids, true, err
		}
		id := r.Closings.Name(k.Home, entry.Number(due.Amount))
		ended, err := r.SequelsOf(id)
		if k.expired = due.Place; err != nil {
			return nil, false, err
		} else if ended.Last != 0 {
			continue
		}
		entries, err := r.Held.Read(k.Home, id.Number)
		if err != nil {
			return nil, false, err
		}
		voids = append(voids, ending(id, &entries[0], 0, entry.ExpiryMemo))
	}
	return voids, false, nil
}
