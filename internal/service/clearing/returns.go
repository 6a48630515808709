package clearing

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/ledger/request"
)

// The reasons that only a message's returns get.
const (
	// ReasonAmbiguous means that several payments fit all that a return says.
	ReasonAmbiguous = "ambiguous"
	// ReasonMatchInDoubt means that a return says too little to tell which payment it is of, with the details that are here.
	ReasonMatchInDoubt = "match_in_doubt"
	// ReasonNeedsReturnID means that only an RtrId can tell a return from an earlier one of its payment.
	ReasonNeedsReturnID = "needs_return_id"
)

// ownFaults are the errors of a call that concern one return, and not the rest of its message.
var ownFaults = []string{
	api.ReasonNotFound, api.ReasonLost, api.ReasonRemade, api.ReasonForbidden, api.ReasonWrongOutpost,
	api.ReasonKeyReused, api.ReasonPossibleDuplicate, api.ReasonPayeeInDoubt, request.NotRefundable.String(),
}

func invalid(reason, format string, args ...any) *api.Answer {
	return &api.Answer{Outcome: api.OutcomeInvalid, Reason: reason, Message: fmt.Sprintf(format, args...)}
}

// giveBack makes one return.
func (o *Outpost) giveBack(ctx context.Context, one []iso20022.Transaction) ([]*api.Answer, error) {
	answer, err := o.settleReturn(ctx, &one[0])
	if err != nil {
		reason, message := o.Explain(err)
		if !slices.Contains(ownFaults, reason) {
			return nil, err
		}
		answer = invalid(reason, "%s", message)
	}
	return []*api.Answer{answer}, nil
}

// settleReturn looks a return's key up as soon as that and its account are known, since what a search or a check finds can change with time.
func (o *Outpost) settleReturn(ctx context.Context, t *iso20022.Transaction) (answer *api.Answer, err error) {
	id, hasID := t.Return.ClearingReference, t.OwnID() != ""
	keyKnown := hasID && t.To != ""
	if keyKnown {
		if answer, err = o.firstAnswer(ctx, t, id, t.To, returnKey(t, id)); answer != nil || err != nil {
			return answer, err
		}
	}
	if id == "" {
		if id, answer, err = o.search(ctx, t); answer != nil || err != nil {
			return answer, err
		}
	}
	key := returnKey(t, id)
	if !hasID && o.made[key] {
		return invalid(ReasonNeedsReturnID, "an earlier return in this message has the same payment and amount; only if they are two returns, give this one an RtrId"), nil
	}
	answer, err = o.returnByID(ctx, t, id, keyKnown)
	o.made[key] = answer.GetOutcome() == api.OutcomeAccepted
	return answer, err
}

// returnByID makes the return of a payment. keyUnused says that its key has been looked up already.
func (o *Outpost) returnByID(ctx context.Context, t *iso20022.Transaction, id string, keyUnused bool) (*api.Answer, error) {
	found, err := o.payment(ctx, id)
	if err != nil {
		return nil, err
	} else if found == nil { // the ledger can only replay this, or say that the id has ended
		return o.send(ctx, t, id)
	}
	paid := found.Entry
	if paid.To == "" {
		return invalid(request.NotRefundable.String(), "%s is no payment", id), nil
	}
	if !keyUnused {
		answer, err := o.firstAnswer(ctx, t, id, paid.To, returnKey(t, id))
		if answer.GetOutcome() == api.OutcomeRefused && t.OwnID() == "" { // it may have been made all the same, under its former key
			if former, err := o.firstAnswer(ctx, t, id, paid.To, formerKey(t, paid)); err != nil || former.GetOutcome() == api.OutcomeAccepted {
				return former, err
			}
		}
		if answer != nil || err != nil {
			return answer, err
		}
	}
	if other := mismatch(t, paid); other != "" {
		return invalid(api.ReasonNotFound, "%s doesn't have the %s that the return gives", id, other), nil
	}
	if paid.LacksDetails() && givesDetails(t) && !namesAccounts(t) {
		return invalid(ReasonMatchInDoubt, "the references of %s are %s, so nothing shows that it is the right payment; give %s", id, paid.Details, bothAccounts), nil
	}
	if t.OwnID() == "" {
		// Payments that are alike share a former key, so another return under it says nothing of this one.
		if answer, err := o.firstAnswer(ctx, t, id, paid.To, formerKey(t, paid)); err != nil || answer != nil && answer.Reason != api.ReasonKeyReused {
			return answer, err
		}
		if found.GetRefundedMinor() > 0 { // a restore may have lost its key, or changed the id in it
			return invalid(ReasonNeedsReturnID, "some of %s has gone back already; look in the statement of %s, and only if this return is not there, give it an RtrId", id, paid.To), nil
		}
	}
	return o.send(ctx, t, id)
}

func (o *Outpost) send(ctx context.Context, t *iso20022.Transaction, payment string) (*api.Answer, error) {
	return o.ReturnPayment(ctx, &api.ReturnPaymentRequest{
		Key: returnKey(t, payment), Id: payment, Reason: t.Return.Reason.String(), AmountMinor: new(int64(t.Amount)), Memo: t.Return.Memo, AllowDuplicate: o.AllowDuplicate,
	})
}

// returnKey lets a return that has no RtrId be made once for its payment and amount.
func returnKey(t *iso20022.Transaction, payment string) string {
	if id := identity(t); id != "" {
		return keyOf("pacs.004", id)
	}
	return keyOf("pacs.004-of", fmt.Sprint(payment, " ", int64(t.Amount)))
}

// formerKey is where the release of format 7 recorded a return with no RtrId, if a search had found its payment. It is only read.
func formerKey(t *iso20022.Transaction, paid *api.Entry) string {
	return returnKey(t, fmt.Sprint(paid.From, " ", paid.AmountMinor, " ", paid.Uetr, " ", paid.EndToEndId))
}

// payment gives nil if a restore has ended the id.
func (o *Outpost) payment(ctx context.Context, id string) (*api.GetPaymentResponse, error) {
	found, err := o.GetPayment(ctx, &api.GetPaymentRequest{Id: id, Unreleased: true})
	if reason, _ := o.Explain(err); reason == api.ReasonLost || reason == api.ReasonRemade {
		return nil, nil
	}
	return found, err
}

// firstAnswer gives what the ledger has recorded under an account's key, or nil. id is that of the return's payment, or "" if it is not known yet.
func (o *Outpost) firstAnswer(ctx context.Context, t *iso20022.Transaction, id, account, key string) (*api.Answer, error) {
	earlier, err := o.LookUpKeys(ctx, &api.LookUpKeysRequest{Keys: []*api.LookUpKeysRequest_Key{{Payer: account, Key: key}}})
	if err != nil {
		return nil, err
	}
	first := earlier.Results[0]
	answer := &api.Answer{Outcome: first.Outcome, Id: first.Entry.GetId(), Reason: first.Reason, Replayed: true, FinalPosition: earlier.FinalPosition}
	switch first.Outcome {
	case "":
		return nil, nil
	case api.OutcomeRefused:
		answer.Message = "it was refused when it first came"
		return answer, nil
	}
	how := "with other fields"
	if first.Inherited && t.OwnID() != "" { // any other key names its payment, whoever used it
		how = "by the account's former bank"
	} else if same, err := o.repeats(ctx, t, id, first.Entry); same || err != nil {
		return answer, err
	}
	answer = invalid(api.ReasonKeyReused, "its id was used %s, so nothing was done; that request was accepted as %s, and a new id would carry this one out as well", how, first.Entry.Id)
	answer.FirstAnswer = &api.FirstAnswer{Outcome: api.OutcomeAccepted, Id: first.Entry.Id}
	return answer, nil
}

// repeats reports whether a return is the one that made an entry. Sending it again would not tell, if a restore has given its payment another id.
func (o *Outpost) repeats(ctx context.Context, t *iso20022.Transaction, id string, back *api.Entry) (bool, error) {
	if back.ReturnReason != t.Return.Reason.String() || back.AmountMinor != int64(t.Amount) {
		return false, nil
	}
	returned, err := o.payment(ctx, back.RefundOf)
	if err == nil && id != "" && id != back.RefundOf {
		var named *api.GetPaymentResponse
		if named, err = o.payment(ctx, id); named != nil { // it can be that payment only under a new id, which keeps the count of its returns
			if returned != nil || named.GetRefundedMinor() < back.AmountMinor {
				return false, nil
			}
			returned = named
		}
	}
	if err != nil {
		return false, err
	}
	paid := returned.GetEntry()
	if paid == nil {
		paid = &api.Entry{AmountMinor: int64(t.Return.Paid), Details: cmp.Or(back.Details, api.DetailsLost), Uetr: back.Uetr, EndToEndId: back.EndToEndId, Remittance: t.Remittance}
		paid.From, paid.To = back.To, back.From
	}
	return paid.From == back.To && paid.To == back.From && mismatch(t, paid) == "", nil
}
