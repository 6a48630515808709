// Package longtest keeps slow tests out of `go test ./...`, which must be quick on two cores.
// CI runs them all, with the build tags "slow" and "long".
package longtest

import "testing"

// Slow skips a test unless either tag is set. It is for a test that takes seconds, and needs only Go.
func Slow(t testing.TB) {
	t.Helper()
	if !SlowEnabled {
		t.Skip("this test takes seconds, and runs with -tags slow")
	}
}

// Only skips a test unless the tag "long" is set. It is for the packages that CI runs whole with the tag,
// which are link and lab/sim. Elsewhere, put the test in a file that needs the tag.
func Only(t testing.TB) {
	t.Helper()
	if !Enabled {
		t.Skip("this test is slow, and runs with -tags long")
	}
}
