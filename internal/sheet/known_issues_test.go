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
