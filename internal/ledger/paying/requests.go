package paying

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/holding"
	"meridian.example/meridian/internal/ledger/request"
)

// draftRequest is draft for a request to pay. A frozen account can be paid, but can't ask for money.
func (ba *Applier) draftRequest(r *request.Request) (entry.Entry, request.Reason, error) {
	*ba.Work += lookUpWork
	e, refusal, err := ba.records().Ask(r, ba.Stamps.Reading)
	if sender := ba.Accounts.Known(r.From); sender != nil && sender.Frozen {
		refusal = cmp.Or(refusal, request.Frozen)
	}
	return e, refusal, err
}

// draftAnswer is draft for the payment or the decline of a request to pay.
func (ba *Applier) draftAnswer(r *request.Request) (e entry.Entry, refusal request.Reason, _ error) {
	ba.Own.Flush()
	*ba.Work += lookUpWork
	ask, _, err := ba.Find(*r.Of)
	if err != nil {
		return e, 0, err
	}
	earlier, err := ba.records().SequelsOf(*r.Of)
	if e, refusal = holding.Answer(r, &ask, earlier, ba.Stamps.Reading); err != nil || refusal != 0 {
		return e, refusal, err
	}
	if payer := ba.Accounts.Known(r.From); payer != nil && ba.Recovery.Closings.Reopened(r.From, payer.Opened, r.Of.Stream, r.Of.Number, ask.Stamp) {
		return e, request.UnknownRequest, nil
	}
	// If a restore could still lose the request, its sender's retry would make a second one, which could be paid as well.
	if safe, err := ba.heldForGood(*r.Of, &ask); !safe {
		return e, request.RequestInDoubt, err
	}
	return e, 0, nil
}
