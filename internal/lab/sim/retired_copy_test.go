package sim

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

// verdict is why a world would have failed its test.
type verdict string

// verdictCatcher ends a run with its verdict as a panic.
type verdictCatcher struct{ testing.TB }

func (verdictCatcher) Fatalf(format string, args ...any) {
	panic(verdict(fmt.Sprintf(format, args...)))
}

// journal/bugs/seed-27010910.md says what happens in this run.
func TestKnownIssueARestoreDropsWhatOnlyARetiredOutpostHolds(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	defer func() {
		ended := recover()
		if got, _ := ended.(verdict); ended != nil && !strings.Contains(string(got), "entries were safe") {
			t.Fatalf("the run failed for another reason: %v", ended)
		}
		knowntest.ExpectFailure(t, ended == nil, "%v", ended)
	}()
	joinAndLeaveWithRestores(t, Variant{Seed: 27010910, Speed: network.DefaultSpeed}, func(w *World) { w.t = verdictCatcher{t} })
}
