package payrun

import (
	"cmp"
	"fmt"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/sheet"
)

// paidText is sheet.Payment.Text for a payment that has been made.
type paidText struct {
	text string
	// unknown says that it has no memo, and details that the outpost lacks. Such a text may be any row's.
	unknown bool
}

func textOf(e *api.Entry) paidText {
	return paidText{cmp.Or(e.GetMemo(), e.GetRemittance()), e.GetMemo() == "" && e.LacksDetails()}
}

// mayBe reports whether a row with this text may repeat the payment.
func (t paidText) mayBe(text string) bool { return t.unknown || sameMemo(t.text, text) }

func detailsOf(e *api.Entry) *entry.Details {
	uetr, _ := entry.ParseUETR(e.GetUetr()) // the ledger has checked it
	return entry.Details{UETR: uetr, EndToEndID: e.GetEndToEndId(), Remittance: e.GetRemittance()}.OrNil()
}

// otherWords says how the words of the entry that paid a row's reference are not the row's.
// The UETR doesn't count, since a file that is made again may have new ones. Nor does an id that only one of the two has.
func otherWords(row *Row, e *api.Entry) (differences []string) {
	differ := func(paid, now string) bool { return paid != now && sheet.Identity(paid) != sheet.Identity(now) }
	paid := textOf(e)
	switch {
	case paid.unknown || !differ(paid.text, row.Text()):
	case e.GetMemo() == "" && paid.text != "":
		return []string{fmt.Sprintf("with the remittance text %q", paid.text)}
	default:
		differences = append(differences, fmt.Sprintf("with the memo %q", paid.text))
	}
	if row.Details == nil {
		return differences
	}
	if id := e.GetEndToEndId(); id != "" && row.Details.EndToEndID != "" && differ(id, row.Details.EndToEndID) {
		differences = append(differences, fmt.Sprintf("with the end-to-end id %q", id))
	}
	if text := e.GetRemittance(); text != "" && row.Details.Remittance != "" && differ(text, row.Details.Remittance) {
		differences = append(differences, fmt.Sprintf("with the remittance text %q", text))
	}
	return differences
}
