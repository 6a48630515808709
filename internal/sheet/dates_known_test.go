package sheet

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
)

func TestKnownIssueSomePayDatesAreReadAsEarlierOnes(t *testing.T) {
	for _, cell := range []string{"15 March 9.30 am", "15 Mar 12 (UTC)", "1 Apr (Mar 2027)"} {
		text, _ := withColumn("pay_date / " + cell)
		got, _ := readWith(text, Options{Now: march10})
		knowntest.ExpectFailure(t, len(got) == 0, "%s: %d rows would be paid", cell, len(got))
	}
}
