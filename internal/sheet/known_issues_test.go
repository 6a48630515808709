package sheet

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
)

// The first memo is "Invoices 12,13,and 14", and its row leaves the last two cells out. It should be refused, or pay 1310.00.
// A spreadsheet saves the very same bytes for a payment of 13.00.
func TestKnownIssueCommasInAMemoShiftTheAmountOfARowThatLooksLikeTheOthers(t *testing.T) {
	got, err := billsWith("Invoices 12,13,and 14,1310 / Rent,95,Sales,38")
	knowntest.ExpectFailure(t, err != nil || got[0].Amount == 1310_00, "got %v, %v", got, err)
}

// These are as a spreadsheet saved them, and the third release read them. Each has a row that is, cell for cell, like a slip.
func TestKnownIssueASavedRowThatLooksLikeASlipIsRefused(t *testing.T) {
	var refused []string
	for _, text := range []string{
		"invoice,amount,vat / 4711,734.24,146.85 / INV-12,496.13,99.23",
		"department,amount,cost_centre / Sales,1200,4100 / Sales,1950, / Stores,1310,4200",
		"department,amount,bonus / Sales,882.00,50.00 / Stores,722.00,none",
		"payee_name,amount,memo / Holder 2,880.00,2027.03 / Holder 3,720.00,2027.03",
	} {
		if _, err := columnsAfterAccounts(text); err != nil {
			refused = append(refused, text)
		}
	}
	knowntest.ExpectFailure(t, len(refused) == 0, "refused: %q", refused)
}
