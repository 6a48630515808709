package clearing

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/ledger/request"
)

// ReasonAmbiguous means that several payments have the references that a return gives.
const ReasonAmbiguous = "ambiguous"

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
	t := &one[0]
	id, answer, err := o.original(ctx, t)
	if err == nil && answer == nil {
		answer, err = o.ReturnPayment(ctx, &api.ReturnPaymentRequest{
			Key: returnKey(t, id), Id: id, Reason: t.Return.Reason.String(), AmountMinor: new(int64(t.Amount)), Memo: t.Text, AllowDuplicate: o.AllowDuplicate,
		})
	}
	if err != nil {
		reason, message := o.Explain(err)
		if !slices.Contains(ownFaults, reason) {
			return nil, err
		}
		answer = invalid(reason, "%s", message)
	}
	return []*api.Answer{answer}, nil
}

// returnKey lets a return that has no RtrId be made once for its payment and amount.
func returnKey(t *iso20022.Transaction, payment string) string {
	if id := identity(t); id != "" {
		return keyOf("pacs.004", id)
	}
	return keyOf("pacs.004-of", fmt.Sprint(payment, " ", int64(t.Amount)))
}

// original gives the id of the payment that a return is of, or else the answer that says why there is none.
func (o *Outpost) original(ctx context.Context, t *iso20022.Transaction) (string, *api.Answer, error) {
	if id := t.Return.ClearingReference; id != "" {
		found, err := o.GetPayment(ctx, &api.GetPaymentRequest{Id: id, Unreleased: true})
		if err == nil && !fits(t, found.Entry) {
			return "", invalid(api.ReasonNotFound, "%s doesn't have the amount, the accounts or the references that the return gives", id), nil
		} else if err == nil {
			return id, nil, nil
		} else if reason, _ := o.Explain(err); reason == api.ReasonLost || reason == api.ReasonRemade { // the return may have outlasted it
			return id, nil, nil
		}
		return "", nil, err
	}
	found, err := o.search(ctx, t)
	switch {
	case err != nil:
		return "", nil, err
	case len(found) == 0:
		return "", invalid(api.ReasonNotFound, "no payment to this token's accounts has those references, amount and accounts, or its references have yet to arrive"), nil
	case len(found) == 1:
		return found[0].Id, nil, nil
	}
	// The return may have been made while there was only one.
	asked := new(api.LookUpKeysRequest)
	for _, e := range found {
		asked.Keys = append(asked.Keys, &api.LookUpKeysRequest_Key{Payer: e.To, Key: returnKey(t, e.Id)})
	}
	earlier, err := o.LookUpKeys(ctx, asked)
	for _, result := range earlier.GetResults() {
		if id := result.GetEntry().GetRefundOf(); id != "" {
			return id, nil, nil
		}
	}
	return "", invalid(ReasonAmbiguous, "%s and %s both have those references; give the payment's id as OrgnlClrSysRef", found[0].Id, found[1].Id), err
}

// mostFound keeps the keys of a search's results within one look-up.
const mostFound = 200

// search lists the credits that a return may be of.
func (o *Outpost) search(ctx context.Context, t *iso20022.Transaction) (found []*api.Entry, _ error) {
	search := &api.FindReferenceRequest{AllAccounts: true, Text: t.UETR}
	if t.UETR == "" {
		search.Text = t.ForPayee()
	}
	for more := true; more && len(found) < mostFound; more = search.Page != "" {
		page, err := o.FindReference(ctx, search)
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			if e.Kind == entry.Payment.String() && e.RefundOf == "" && strings.HasPrefix(e.To, o.Name+":") && fits(t, e) && len(found) < mostFound {
				found = append(found, e)
			}
		}
		search.Page = page.NextPage
	}
	return found, nil
}

// fits reports whether an entry agrees with all that a return says of it, as far as the entry's details are here.
func fits(t *iso20022.Transaction, e *api.Entry) bool {
	same := func(given, actual string) bool {
		return given == "" || actual == "" || strings.EqualFold(given, actual)
	}
	return (t.Return.Paid == 0 || int64(t.Return.Paid) == e.AmountMinor) && same(t.From, e.From) && same(t.To, e.To) && same(t.UETR, e.Uetr) && same(t.ForPayee(), e.EndToEndId)
}
