package clearing

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/iso20022"
)

// The ways to say more of a payment.
const (
	itsID        = "the payment's id as OrgnlClrSysRef"
	bothAccounts = "both its accounts in OrgnlTxRef or RtrChain"
)

func namesAccounts(t *iso20022.Transaction) bool { return t.From != "" && t.To != "" }

func givesDetails(t *iso20022.Transaction) bool {
	return t.UETR != "" || t.ForPayee() != "" || t.Remittance != ""
}

// mismatch names something that a return says and that is untrue of an entry, or gives "". Details that are not here can't contradict it.
func mismatch(t *iso20022.Transaction, e *api.Entry) string {
	differs := func(given, actual string) bool {
		return given != "" && !strings.EqualFold(given, strings.TrimSpace(actual))
	}
	switch words := strings.Fields(t.Remittance); {
	case t.Return.Paid != 0 && int64(t.Return.Paid) != e.AmountMinor:
		return "amount"
	case differs(t.From, e.From), differs(t.To, e.To):
		return "accounts"
	case e.LacksDetails():
	case differs(t.UETR, e.Uetr):
		return "UETR"
	case differs(t.ForPayee(), e.EndToEndId):
		return "end-to-end id"
	// A statement gives the memo as a further text.
	case len(words) > 0 && !slices.Equal(words, strings.Fields(e.Remittance)) && !slices.Equal(words, strings.Fields(e.Remittance+" "+e.Memo)):
		return "remittance text"
	}
	return ""
}

// search turns a return's reference into its payment's id, or else gives the answer that says why it can't.
// A payer chooses its own references, and another's payment with the same one may be on a link. So they count only between two accounts.
func (o *Outpost) search(ctx context.Context, t *iso20022.Transaction) (id string, _ *api.Answer, _ error) {
	if !namesAccounts(t) {
		return "", invalid(ReasonMatchInDoubt, "other payers may use the same references; give %s, or %s", itsID, bothAccounts), nil
	}
	var found *api.Entry
	var blind bool
	asked := &api.FindReferenceRequest{Account: t.To, Payer: t.From, Text: cmp.Or(t.UETR, t.ForPayee()), Unreleased: true}
	for more := true; more; more = asked.Page != "" {
		page, err := o.FindReference(ctx, asked)
		if err != nil {
			return "", nil, err
		}
		for _, e := range page.Entries {
			switch {
			case e.Kind != entry.Payment.String() || mismatch(t, e) != "":
			case e.LacksDetails():
				return "", invalid(ReasonMatchInDoubt, "it may be of %s, whose references are %s; give %s", e.Id, e.Details, itsID), nil
			case found != nil && found.Id != e.Id:
				return "", invalid(ReasonAmbiguous, "%s and %s both fit it; give %s", found.Id, e.Id, itsID), nil
			default:
				found = e
			}
		}
		blind = blind || asked.Page == "" && slices.Contains(slices.Concat(page.DetailsAwaited, page.DetailsLost), homeOf(t.From))
		asked.Page = page.NextPage
	}
	switch {
	case blind:
		return "", invalid(ReasonMatchInDoubt, "some references from %s are pending or lost, and it may be of one of those payments; give %s", homeOf(t.From), itsID), nil
	case found == nil:
		return "", invalid(api.ReasonNotFound, "no payment from %s to %s that has arrived has the references and the amount that the return gives", t.From, t.To), nil
	}
	return found.Id, nil, nil
}
