package clearing

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/ledger/request"
)

// The reasons that only a message's returns get.
const (
	// ReasonAmbiguous means that several payments have the references that a return gives.
	ReasonAmbiguous = "ambiguous"
	// ReasonMatchInDoubt means that the references may name a payment that no search can find, since its details are awaited or lost.
	ReasonMatchInDoubt = "match_in_doubt"
)

// advice ends the refusal of a return whose references name no one payment.
const advice = "give the payment's id as OrgnlClrSysRef"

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
	settle := o.returnByReference
	if one[0].Return.ClearingReference != "" {
		settle = o.returnByID
	}
	answer, err := settle(ctx, &one[0])
	if err != nil {
		reason, message := o.Explain(err)
		if !slices.Contains(ownFaults, reason) {
			return nil, err
		}
		answer = invalid(reason, "%s", message)
	}
	return []*api.Answer{answer}, nil
}

func (o *Outpost) returnByID(ctx context.Context, t *iso20022.Transaction) (*api.Answer, error) {
	id := t.Return.ClearingReference
	found, err := o.GetPayment(ctx, &api.GetPaymentRequest{Id: id, Unreleased: true})
	switch {
	case o.ended(err): // the return may have outlasted the id
	case err != nil:
		return nil, err
	case !fits(t, found.Entry):
		return invalid(api.ReasonNotFound, "%s doesn't have the amount, the accounts or the references that the return gives", id), nil
	case t.OwnID() == "" && isCredit(found.Entry, o.Name):
		if replay, _, err := o.madeBefore(ctx, t, found.Entry); replay != nil || err != nil {
			return replay, err
		}
	}
	return o.send(ctx, t, id, returnKey(t, id))
}

func (o *Outpost) returnByReference(ctx context.Context, t *iso20022.Transaction) (*api.Answer, error) {
	found, blind, err := o.search(ctx, t)
	if err != nil {
		return nil, err
	}
	replay, keysLost, err := o.madeBefore(ctx, t, found...)
	switch {
	case replay != nil || err != nil:
		return replay, err
	case len(found) == 1:
		return o.returnSole(ctx, t, found[0], blind)
	case keysLost:
		return invalid(ReasonMatchInDoubt, "%d payments have those references, and a restore has lost keys and references, so the return may have been made; %s", len(found), advice), nil
	case len(found) > 1:
		return invalid(ReasonAmbiguous, "%s and %s both have those references; %s", found[0].Id, found[1].Id, advice), nil
	case len(blind.awaited) > 0:
		return invalid(ReasonMatchInDoubt, "no payment has those references, but some have yet to arrive from %s; send it again then, or %s", strings.Join(blind.awaited, ", "), advice), nil
	case len(blind.lost) > 0:
		return invalid(ReasonMatchInDoubt, "no payment has those references, but some from %s may be lost; %s", strings.Join(blind.lost, ", "), advice), nil
	}
	return invalid(api.ReasonNotFound, "no payment to this token's accounts has those references, amount and accounts"), nil
}

func (o *Outpost) send(ctx context.Context, t *iso20022.Transaction, payment, key string) (*api.Answer, error) {
	return o.ReturnPayment(ctx, &api.ReturnPaymentRequest{
		Key: key, Id: payment, Reason: t.Return.Reason.String(), AmountMinor: new(int64(t.Amount)), Memo: t.Text, AllowDuplicate: o.AllowDuplicate,
	})
}

// returnKey lets a return that has no RtrId be made once for its payment and amount.
func returnKey(t *iso20022.Transaction, payment string) string {
	if id := identity(t); id != "" {
		return keyOf("pacs.004", id)
	}
	return keyOf("pacs.004-of", fmt.Sprint(payment, " ", int64(t.Amount)))
}

// traitsOf stands for a payment that a search has found. Its id would not do, since the next search finds a new one if a restore remakes it.
func traitsOf(e *api.Entry) string {
	return fmt.Sprint(e.From, " ", e.AmountMinor, " ", e.Uetr, " ", e.EndToEndId)
}

// ended reports whether a look-up failed since a restore has ended the id.
func (o *Outpost) ended(err error) bool {
	reason, _ := o.Explain(err)
	return reason == api.ReasonLost || reason == api.ReasonRemade
}

// madeBefore gives the answer of a return that has been made of one of some payments. Sending it again would not
// find that answer if the payment has a new id since, has got a twin, or was named in the other way.
func (o *Outpost) madeBefore(ctx context.Context, t *iso20022.Transaction, payments ...*api.Entry) (_ *api.Answer, keysLost bool, _ error) {
	asked := new(api.LookUpKeysRequest)
	for _, e := range payments {
		for _, name := range []string{e.Id, traitsOf(e)} {
			asked.Keys = append(asked.Keys, &api.LookUpKeysRequest_Key{Payer: e.To, Key: returnKey(t, name)})
		}
	}
	earlier, err := o.LookUpKeys(ctx, asked)
	for i, result := range earlier.GetResults() {
		back, paid := result.Entry, payments[i/2]
		if back.GetReturnReason() != t.Return.Reason.String() || back.AmountMinor != int64(t.Amount) || back.To != paid.From {
			continue
		}
		if back.RefundOf != paid.Id { // a return keeps the old id of a payment that another outpost has remade
			if _, err := o.GetPayment(ctx, &api.GetPaymentRequest{Id: back.RefundOf}); err == nil {
				continue
			} else if !o.ended(err) {
				return nil, false, err
			}
		}
		return &api.Answer{Outcome: api.OutcomeAccepted, Id: back.Id, Replayed: true, FinalPosition: earlier.FinalPosition}, false, nil
	}
	return nil, earlier.GetKeysLostUntil() != nil, err
}

// mostFound keeps the keys of a search's results within one look-up.
const mostFound = 200

// search lists the credits that a return may be of, and the outposts from which it may be of others.
func (o *Outpost) search(ctx context.Context, t *iso20022.Transaction) (found []*api.Entry, blind blindSpots, _ error) {
	search := &api.FindReferenceRequest{AllAccounts: true, Text: cmp.Or(t.UETR, t.ForPayee())}
	for more := true; more && len(found) < mostFound; more = search.Page != "" {
		page, err := o.FindReference(ctx, search)
		if err != nil {
			return nil, blind, err
		}
		for _, e := range page.Entries {
			if isCredit(e, o.Name) && fits(t, e) && len(found) < mostFound {
				found = append(found, e)
			}
		}
		if search.Page == "" {
			blind = blindSpots{page.DetailsAwaited, page.DetailsLost, slices.Contains(page.DetailsLost, o.Name)}.from(t.From)
		}
		search.Page = page.NextPage
	}
	return found, blind, nil
}

// isCredit reports whether an entry is a payment that can be returned at an outpost.
func isCredit(e *api.Entry, outpost string) bool {
	return e.Kind == entry.Payment.String() && e.RefundOf == "" && strings.HasPrefix(e.To, outpost+":")
}

// fits reports whether an entry agrees with all that a return says of it, as far as the entry's details are here.
func fits(t *iso20022.Transaction, e *api.Entry) bool {
	same := func(given, actual string) bool {
		return given == "" || actual == "" || strings.EqualFold(given, actual)
	}
	return (t.Return.Paid == 0 || int64(t.Return.Paid) == e.AmountMinor) && same(t.From, e.From) && same(t.To, e.To) && same(t.UETR, e.Uetr) && same(t.ForPayee(), e.EndToEndId)
}
