package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
)

// knownMisses are the cases that are expected to miss their limits, each with how many times its limit it may take.
// docs/performance.md lists each kind. Most take minutes, so CI runs a quick one of each kind (known_issues_test.go).
var knownMisses = map[string]float64{
	"TestAnyLinkDeliversNearItsFloor/489":                    1.3,
	"TestFullOutage/reference/for=2m0s/both/before=11m0s":    1.5,
	"TestFullOutage/reference/for=2m0s/forward/before=11m0s": 1.5,
	"TestFullOutage/reference/for=30s/both/before=30m0s":     1.45,
	"TestFullOutage/reference/for=5s/both/before=30m0s":      1.45,
	"TestFullTrouble/drawn/2":                                1.06,
	"TestFullTrouble/drawn/8":                                1.03,
	"TestFullTrouble/drawn/11":                               1.05,
	"TestFullTrouble/relay/left=10h30m0s/planned=false":      1.02,
	"TestFullTrouble/relay/left=10h30m0s/planned=true":       1.02,
}

// withinLimit fails a case that has missed its limit, and a known miss that has not, or that has grown.
func withinLimit(t *testing.T, got, limit time.Duration) {
	t.Helper()
	if times, known := knownMisses[t.Name()]; known {
		knowntest.ExpectFailure(t, got <= limit, "it is %v, want at most %v", got, limit)
		limit = scale(limit, times)
	}
	if got > limit {
		t.Errorf("it is %v, want at most %v", got, limit)
	}
}
