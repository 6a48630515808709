package iso20022

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Return is what only a return has.
type Return struct {
	Reason entry.ReturnReason
	// Memo is what it says of its reason.
	Memo string
	// ClearingReference and Paid are the returned payment's id and amount, if they are given.
	ClearingReference string
	Paid              entry.Amount
}

const (
	reasonField, reasonText = "RtrRsnInf/Rsn/Cd", "RtrRsnInf/AddtlInf"
	instructedField         = "OrgnlTxRef/" + amountField
)

// The places in which a return can describe its payment. RtrChain describes the return, so its debtor is the payment's payee.
var (
	payerPlaces      = []string{"OrgnlTxRef/DbtrAcct", "RtrChain/CdtrAcct"}
	payeePlaces      = []string{"OrgnlTxRef/CdtrAcct", "RtrChain/DbtrAcct"}
	paidPlaces       = []string{"OrgnlIntrBkSttlmAmt", "OrgnlTxRef/" + settledField}
	remittancePlaces = within("OrgnlTxRef/", remittanceNames)
)

var returnLayout = partLayout{
	name: returnElement, texts: append([]string{reasonText}, remittancePlaces...),
	fields: slices.Concat(accountFields(payerPlaces...), accountFields(payeePlaces...), paidPlaces,
		[]string{"RtrId", "OrgnlEndToEndId", "OrgnlUETR", "OrgnlClrSysRef", instructedField, returnedField, settlementDate, reasonField}),
}

func within(parent string, names []string) (paths []string) {
	for _, name := range names {
		paths = append(paths, parent+name)
	}
	return paths
}

func returned(message, p *part) (t Transaction, err error) {
	t.UETR, t.Remittance = p.get("OrgnlUETR").text, p.text(remittancePlaces...)
	t.Return = &Return{Memo: p.text(reasonText), ClearingReference: p.get("OrgnlClrSysRef").text}
	err = identifiers(p, map[string]*string{"RtrId": &t.TransactionID, "OrgnlEndToEndId": &t.EndToEndID})
	var bad, badFrom, badTo error
	reason := firstGiven(p.get(reasonField), message.get("OrgnlGrpInf/"+reasonField))
	if t.Return.Reason, bad = entry.ParseReturnReason(reason.text); bad != nil {
		err = cmp.Or(err, mistakef(p.get(reasonField).line, "%s is %.40q, but %v", reasonField, reason.text, bad))
	}
	// Charges can set the instructed amount apart from what was paid, so it counts only if it is the only one.
	if t.Return.Paid, bad = agreed(p, paidPlaces, originalAmount); t.Return.Paid == 0 && bad == nil {
		t.Return.Paid, bad = originalAmount(p, instructedField)
	}
	t.From, badFrom = agreed(p, payerPlaces, originalAccount)
	t.To, badTo = agreed(p, payeePlaces, originalAccount)
	return t, cmp.Or(err, bad, badFrom, badTo)
}

// agreed reads one fact from all its places. read gives the zero value for a place that is empty.
func agreed[T comparable](p *part, places []string, read func(*part, string) (T, error)) (fact T, _ error) {
	var none T
	var source string
	for _, place := range places {
		switch stated, err := read(p, place); {
		case err != nil:
			return none, err
		case stated == none:
		case fact != none && stated != fact:
			return none, mistakef(p.line, "%s and %s contradict each other", source, place)
		default:
			fact, source = stated, place
		}
	}
	return fact, nil
}

func originalAmount(p *part, name string) (entry.Amount, error) {
	switch stated, currency := p.get(name), p.get(returnedField).currency; {
	case !stated.given:
		return 0, nil
	case stated.currency != currency:
		return 0, otherCurrency(stated, currency)
	}
	return amount(p, name)
}

func originalAccount(p *part, name string) (string, error) {
	if !slices.ContainsFunc(accountFields(name), func(field string) bool { return p.get(field).given }) {
		return "", nil
	}
	return account(p, name)
}
