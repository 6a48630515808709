// Package knowntest marks a test of one of the README's known issues as expected to fail.
package knowntest

import "testing"

// ExpectFailure takes whether the promised behaviour held, and what was seen. It logs a miss, and fails the
// test if there was none.
func ExpectFailure(t testing.TB, held bool, format string, args ...any) {
	t.Helper()
	t.Logf("known issue: "+format, args...)
	if held {
		t.Error("this is expected to fail; if it is fixed, remove the mark and the README's line")
	}
}
