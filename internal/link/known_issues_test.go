//go:build long

package link

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
)

// runFull runs a case that CI would skip in a process of its own, so that the case and its limit stay in one place.
func runFull(t *testing.T, name string, flags ...string) string {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
	out, err := exec.CommandContext(t.Context(), self, append(flags, "-test.v", "-test.run", pattern)...).CombinedOutput()
	if t.Logf("%s", out); err != nil || !strings.Contains(string(out), "PASS: "+name) {
		t.Errorf("%s did not pass: %v", name, err)
	}
	return string(out)
}

func expectMiss(t *testing.T, name string, flags ...string) {
	t.Parallel()
	if out := runFull(t, name, flags...); knownMisses[name] == 0 || !strings.Contains(out, "want at most") {
		t.Errorf("%s did not miss its limit as expected", name)
	}
}

func TestKnownIssueAShortOutageNearTheEndOfABacklogCostsMuch(t *testing.T) {
	expectMiss(t, "TestFullOutage/narrow/for=2m0s/forward/before=30m0s")
}

func TestKnownIssueALongOutageJustAfterTheFloorHoldsUpTheLastEntries(t *testing.T) {
	expectMiss(t, "TestAnyLinkDeliversNearItsFloor/489", "-link-seeds=490")
}

func TestKnownIssueTwoLinksAreFarFromTheirFloor(t *testing.T) {
	expectMiss(t, "TestFullTrouble/two-links/484-million")
}

func TestASmallBacklogIsNearItsFloorOnASlowLinkAndOnTwoLinks(t *testing.T) {
	t.Parallel()
	runFull(t, "TestFullTrouble/half/60-million")
	runFull(t, "TestFullTrouble/two-links/60-million")
}

// The senders can't know that the links are back, and are at some point of a lap. The limit is as once they do know.
func TestKnownIssueFinalityStandsStillUntilSendersKnowOfAReturn(t *testing.T) {
	t.Parallel()
	longest := longestStandstillOnTwoNarrowLinks(t, marsLight)
	knowntest.ExpectFailure(t, longest <= standstillLimit, "no more of earth-1's entries came in order for %v, want at most %v", longest, standstillLimit)
	atMost(t, "the longest standstill", longest, marsLight)
}
