// Package longtest keeps slow simulations out of `go test ./...`, which must be quick on two cores.
// With the build tag "long", which CI sets, they run.
package longtest

import "testing"

// Only skips a test unless the tag is set. It is for the packages that CI runs whole with the tag,
// which are link and lab/sim. Elsewhere, put the test in a file that needs the tag.
func Only(t testing.TB) {
	t.Helper()
	if !Enabled {
		t.Skip("this test is slow, and runs with -tags long")
	}
}
