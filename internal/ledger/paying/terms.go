package paying

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/holding"
	"meridian.example/meridian/internal/ledger/request"
)

// admit is Authorize for a new request, which a closed account or a limit can stop too. An entry that a restore
// makes again has passed those once. tried is what the payer pays earlier in the same atomic batch.
func (ba *Applier) admit(r *request.Logged, tried entry.Amount) request.Reason {
	if m := ba.Own.Manager; m.Used() {
		if refusal := m.Refuse(&entry.Entry{Kind: r.Kind, From: r.From, To: r.To, Amount: r.Amount}, tried, ba.Stamps.Reading); refusal != 0 {
			return refusal
		}
	}
	return ba.Authorize(r)
}

// AuthorizeAgain is Authorize for an entry that a restore makes again. That may forward a closed account's money, which no freeze stops.
func (ba *Applier) AuthorizeAgain(r *request.Logged) request.Reason {
	reason := ba.Authorize(r)
	if reason != request.Frozen || ba.Format.Get() < formats.V6 || r.Kind != entry.Payment || ba.Own.Manager.ClosedInto(r.From) != r.To {
		return reason
	}
	return ba.despiteFreeze(r)
}

// despiteFreeze finishes the checks of a payment whose payer is frozen, and may pay all the same.
func (ba *Applier) despiteFreeze(r *request.Logged) request.Reason {
	if ba.Accounts.Known(r.From).Available < r.Amount {
		return request.InsufficientFunds
	}
	return 0
}

// decideTerms answers a new request that is not Plain.
func (ba *Applier) decideTerms(r *request.Logged, byBank bool) (request.Answer, error) {
	e, refusal, err := ba.draft(&r.Request)
	if err != nil {
		return request.Answer{}, err
	} else if refusal == request.RequestInDoubt {
		return request.Answer{Outcome: request.Invalid, Reason: refusal}, nil
	}
	if refusal == 0 && byBank {
		refusal = ba.Own.Manager.AdmitForBank(&e)
	}
	if refusal == 0 {
		refusal = ba.Own.Manager.Refuse(&e, 0, ba.Stamps.Reading)
	}
	if refusal == 0 && (e.Kind == entry.Hold || e.Kind == entry.Close || e.Kind == entry.Ask) {
		refusal = ba.checkPayee(*r)
	}
	if refusal = cmp.Or(refusal, ba.Authorize(new(request.Backing(&e)))); refusal != 0 {
		return request.Answer{Outcome: request.Refused, Reason: refusal}, nil
	}
	made := request.For(&e)
	if made.Details, err = ba.detailsOf(&r.Request); err != nil {
		return request.Answer{}, err
	}
	answer := request.Answer{Outcome: request.Accepted}
	_, answer.Number = ba.Own.Append(&made, e.Extras)
	if ba.scratch.operated = ba.scratch.operated || e.Kind >= entry.Close && e.Kind <= entry.Limit; e.Kind == entry.Close {
		err = ba.Forward(e.From)
	}
	return answer, err
}

// checkDuplicate answers a request with a new key if it may repeat an entry that has lost its key. A hold ends once,
// so no request that ends an open one can. The same goes for a request to pay.
func (ba *Applier) checkDuplicate(bank entry.Bank, r *request.Request) (request.Answer, error) {
	answer, err := ba.Keys.CheckDuplicateFor(bank, r)
	if err != nil || answer.Outcome == 0 || r.Kind != entry.Void && r.Kind != request.Capture && !r.AnswersRequest() || ba.Format.Get() < formats.V6 {
		return answer, err
	}
	if _, refusal, err := ba.draft(r); err != nil || refusal == 0 {
		return request.Answer{}, err
	}
	return answer, nil
}

// checkPayee makes the checks that a payment's payee gets.
func (ba *Applier) checkPayee(r request.Logged) request.Reason {
	r.Kind, r.Amount, r.Release = entry.Payment, 0, 0
	if refusal := ba.Authorize(&r); refusal != request.Frozen {
		return refusal
	}
	return 0
}

func (ba *Applier) records() holding.Records {
	return holding.Records{Calendar: ba.Own.Releaser.Calendar().Counting(&ba.Own.Holds.Decoded), Held: ba.Streams.View, Closings: ba.Recovery.Closings}
}

// draft gives the entry that a request asks for, without its stamp and its date.
func (ba *Applier) draft(r *request.Request) (e entry.Entry, refusal request.Reason, _ error) {
	switch now := ba.Stamps.Reading; {
	case r.Kind == entry.Hold:
		e, refusal = holding.Place(r, now)
	case r.Kind == entry.Ask:
		return ba.draftRequest(r)
	case r.AnswersRequest():
		return ba.draftAnswer(r)
	case r.Of == nil:
		e = entry.Entry{Kind: r.Kind, From: r.From, To: r.To, Memo: r.Memo, Extras: entry.Extra{Sum: r.Amount}.Pack()}
	default:
		ba.Own.Flush()
		*ba.Work += lookUpWork
		named, spendable, err := ba.Find(*r.Of)
		if err == nil && spendable && ba.Format.Get() >= formats.V6 {
			spendable, err = ba.heldForGood(*r.Of, &named)
		}
		if err != nil {
			return e, 0, err
		}
		earlier, err := ba.records().SequelsOf(*r.Of)
		if r.Kind == request.Refund || r.Kind == request.Return {
			e, refusal = holding.Refund(r, &named, earlier, spendable, ba.Format.Get())
		} else {
			e, refusal = holding.End(r, &named, earlier, now)
		}
		if err == nil && refusal == 0 && r.Kind == request.Capture && ba.Accounts.Known(r.To) != nil {
			if reused, err := ba.openedAfter(r.To, named.Stamp, r.Of.Number); reused || err != nil {
				return e, request.UnknownPayee, err
			}
		}
		return e, refusal, err
	}
	return e, refusal, nil
}

// heldForGood reports whether an entry outlasts the loss of every other outpost. A closing keeps only the whole
// batches that are held with no gap, and one that is under way may have chosen its cut before the entry came.
func (ba *Applier) heldForGood(id entry.ID, e *entry.Entry) (bool, error) {
	if id.Stream == ba.Streams.Home || id.Number <= ba.Streams.Tip.Counts[id.Stream] {
		return true, nil
	}
	whole, _, err := ba.Streams.View.Whole(id.Stream, ba.Streams.View.Count(id.Stream))
	return id.Number <= whole && !ba.Recovery.MayCut(id.Stream, e.Stamp, ba.Streams.Tip.Stamp), err
}

// lookUpWork is what it costs to find an earlier entry and its sequels, in the units of request.Work.
const lookUpWork = 256

// Attend makes a step's share of the entries that nobody asks for: it ends the holds that have
// expired, and forwards the money in closed accounts. more says that holds are left to end.
func (ba *Applier) Attend() (more bool, err error) {
	more, err = ba.EndHolds(ba.Stamps.Reading, entry.ExpiryMemo)
	for id := range ba.Own.Manager.Sweep() {
		err = cmp.Or(err, ba.Forward(id))
	}
	if ba.Own.Flush(); more {
		*ba.Work += lookUpWork * lookUpWork
	}
	return more, err
}

// EndHolds ends a step's share of the holds that expire by some time. more says that some are left.
func (ba *Applier) EndHolds(by entry.Time, memo string) (more bool, err error) {
	voids, more, err := ba.Own.Holds.Expire(ba.records(), by)
	for i := range voids {
		voids[i].Memo = memo
		ba.Own.appendDraft(&voids[i])
	}
	return more, err
}

// Forward pays on what is available in a closed account, if it may go.
func (ba *Applier) Forward(closed entry.Account) (err error) {
	for _, e := range ba.Own.Manager.Forward(closed, ba.Streams.Names[ba.Streams.Home], ba.mayStillPay(&err)) {
		ba.Own.appendDraft(&e)
	}
	return err
}

// Forwards reports whether a closed account's money can go on.
func (ba *Applier) Forwards(closed entry.Account) (ok bool, err error) {
	ok = ba.Own.Manager.Forwards(closed, ba.mayStillPay(&err))
	return ok, err
}

// mayStillPay gives the test of a Close's payee, which keeps its error in failure.
func (ba *Applier) mayStillPay(failure *error) func(entry.Account, entry.Stamp) bool {
	return func(payee entry.Account, named entry.Stamp) bool {
		if !ba.knownForGood(payee) {
			return false
		}
		reused, err := ba.openedAfter(payee, named, 0)
		*failure = err
		return !reused && err == nil
	}
}

// MayForwardTo reports whether an account could be closed into another now.
func (ba *Applier) MayForwardTo(payee entry.Account) bool {
	return ba.knownForGood(payee) && ba.Own.Manager.Receives(payee)
}

// knownForGood reports whether the next entry may pay an account, whose opening no closing under way can drop.
func (ba *Applier) knownForGood(payee entry.Account) bool {
	a := ba.Accounts.Known(payee)
	return a != nil && a.Opened < ba.Stamps.NextStamp() && !ba.Recovery.MayCut(payee.Home(), a.Opened, ba.Streams.Tip.Stamp)
}

func (own *OwnStream) appendDraft(e *entry.Entry) entry.Number {
	_, number := own.Append(new(request.For(e)), e.Extras)
	return number
}
