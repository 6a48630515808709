package link

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
)

// knownMisses are the cases that are expected to miss their limits. The README lists each kind under "Known issues".
// Most take minutes, so CI runs one of each kind (known_issues_test.go).
var knownMisses = []string{
	"TestAnyLinkDeliversNearItsFloor/489",
	"TestFullFlap/narrow/both/lit=60,dark=30",
	"TestFullFlap/narrow/forward/lit=60,dark=30",
	"TestFullFlap/reference/both/lit=60,dark=30",
	"TestFullFlap/reference/forward/lit=60,dark=30",
	"TestFullOutage/narrow/for=2m0s/forward/before=30m0s",
	"TestFullOutage/reference/for=2m0s/both/before=11m0s",
	"TestFullOutage/reference/for=2m0s/forward/before=11m0s",
	"TestFullOutage/reference/for=2m0s/forward/before=30m0s",
	"TestFullOutage/reference/for=30s/both/before=30m0s",
	"TestFullOutage/reference/for=30s/forward/before=30m0s",
	"TestFullOutage/reference/for=5s/both/before=1h0m0s",
	"TestFullOutage/reference/for=5s/both/before=30m0s",
	"TestFullOutage/reference/for=5s/forward/before=30m0s",
	"TestFullTrouble/dip/484-million",
	"TestFullTrouble/twentieth/60-million",
	"TestFullTrouble/two-links/484-million",
	"TestFullTrouble/two-links/60-million",
}

// withinLimit fails a case that has missed its limit, or a known miss that has not.
func withinLimit(t *testing.T, within bool, format string, args ...any) {
	t.Helper()
	if slices.Contains(knownMisses, t.Name()) {
		knowntest.ExpectFailure(t, within, format, args...)
	} else if !within {
		t.Errorf(format, args...)
	}
}
