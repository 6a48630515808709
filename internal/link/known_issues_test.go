//go:build long

package link

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
)

// expectMiss runs one of the knownMisses in a process of its own, so that the case and its limit stay in one place.
func expectMiss(t *testing.T, name string, flags ...string) {
	t.Parallel()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
	out, err := exec.CommandContext(t.Context(), self, append(flags, "-test.v", "-test.run", pattern)...).CombinedOutput()
	if t.Logf("%s", out); err != nil || !slices.Contains(knownMisses, name) || !strings.Contains(string(out), "want at most") {
		t.Errorf("%s did not miss its limit as expected: %v", name, err)
	}
}

func TestKnownIssueAFlappingLinkIsFarFromItsFloor(t *testing.T) {
	expectMiss(t, "TestFullFlap/narrow/both/lit=60,dark=30")
}

func TestKnownIssueAShortOutageNearTheEndOfABacklogCostsMuch(t *testing.T) {
	expectMiss(t, "TestFullOutage/narrow/for=2m0s/forward/before=30m0s")
}

func TestKnownIssueALongOutageJustAfterTheFloorHoldsUpTheLastEntries(t *testing.T) {
	expectMiss(t, "TestAnyLinkDeliversNearItsFloor/489", "-link-seeds=490")
}

func TestKnownIssueTwoLinksAreFarFromTheirFloor(t *testing.T) {
	expectMiss(t, "TestFullTrouble/two-links/60-million")
}

func TestKnownIssueASlowLinkIsFarFromItsFloor(t *testing.T) {
	expectMiss(t, "TestFullTrouble/twentieth/60-million")
}

// The senders can't know that the links are back, and are at some point of a lap. The limit is as once they do know.
func TestKnownIssueFinalityStandsStillUntilSendersKnowOfAReturn(t *testing.T) {
	t.Parallel()
	longest := longestStandstillOnTwoNarrowLinks(t, marsLight)
	knowntest.ExpectFailure(t, longest <= standstillLimit, "no more of earth-1's entries came in order for %v, want at most %v", longest, standstillLimit)
}

// An hour is what the alarm "stalled" allows. The limit on live entries is as for the longer rhythms of TestFullTrouble.
func TestKnownIssueALinkThatFlapsOneWayHoldsUpFinalityForHours(t *testing.T) {
	t.Parallel()
	r := rhythm{lit: 7 * time.Minute, dark: 4 * time.Minute, way: forwardOnly}
	o := conjunction{shrink: 1, loss: 0.02, during: r.start}.run(t)
	knowntest.ExpectFailure(t, o.standstill <= time.Hour, "no more of the backlog came in order for %v, want at most an hour", o.standstill)
	limit := 2*marsLight + 2*time.Minute + r.dark
	knowntest.ExpectFailure(t, o.live <= limit, "the live p99 is %v, want at most %v", o.live, limit)
}
