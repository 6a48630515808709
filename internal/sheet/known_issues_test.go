package sheet

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
)

// The memo is "Invoices 12, 13, and 14", and the last two cells are left out. Each row should be refused, or pay 1310.00.
func TestKnownIssueCommasInAMemoShiftTheAmountOfAnEvenlySpacedRow(t *testing.T) {
	for _, row := range []string{"b, mars:1, mars:2, Invoices 12, 13, and 14, 1310.00", "b,mars:1,mars:2,Invoices 12,13,and 14,1310.00"} {
		got, err := read("reference,from,to,memo,amount,department,hours\n" + row + "\n")
		knowntest.ExpectFailure(t, err != nil || got[0].Amount == 1310_00, "%q gave %v, %v", row, got, err)
	}
}
