// Package knowntest marks the test of a known issue as expected to fail. The README lists the issues that
// lose data or give a wrong answer, and docs/known-issues.md lists the others.
package knowntest

import "testing"

// ExpectFailure takes whether the promised behaviour held, and what was seen. It logs a miss, and fails the
// test if there was none.
func ExpectFailure(t testing.TB, held bool, format string, args ...any) {
	t.Helper()
	t.Logf("known issue: "+format, args...)
	if held {
		t.Error("this is expected to fail; if it is fixed, remove the mark and its line in README.md or docs/known-issues.md")
	}
}
