package sheet

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
)

func TestKnownIssueSomeRarePayDatesAreReadAsEarlierOnes(t *testing.T) {
	era, hour := readPayDate("09年3月15日"), readPayDate("15-Mar-1930")
	knowntest.ExpectFailure(t, era != nil && hour != nil, "the year of an era got %v, and the hour %v", era, hour)
}
