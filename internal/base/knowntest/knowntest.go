// Package knowntest ties tests to the manual's lists of open bugs and of limits. The README has the losses, wrong answers,
// security holes and hangs, docs/performance.md the slow catch-ups, and docs/known-issues.md the rest, which cost only time or memory.
// docs/promises.md has the limits of physics and of the fault model, and docs/formats/old-data.md those of old data.
package knowntest

import "testing"

// ExpectFailure takes whether the promised behaviour held, and what was seen. It logs a miss, and fails the
// test if there was none.
func ExpectFailure(t testing.TB, held bool, format string, args ...any) {
	t.Helper()
	t.Logf("known issue: "+format, args...)
	if held {
		t.Error("this is expected to fail; if it is fixed, remove the mark and its line in the manual")
	}
}

// Limit requires that the system behaves as a limit in the manual says. The message tells what was seen instead.
func Limit(t testing.TB, asStated bool, format string, args ...any) {
	t.Helper()
	if !asStated {
		t.Errorf("the manual's limit is not what happens: "+format, args...)
	}
}
