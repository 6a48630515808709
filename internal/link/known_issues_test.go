//go:build long

package link

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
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

func TestAShortOutageNearTheEndOfABacklogCostsLittle(t *testing.T) {
	t.Parallel()
	out := runFull(t, "TestFullOutage/narrow/for=2m0s/forward/before=30m0s")
	found := regexp.MustCompile(`costs (\S+) min`).FindStringSubmatch(out)
	if found == nil {
		t.Fatal("it gave no cost")
	}
	if cost, err := time.ParseDuration(found[1] + "m"); err != nil || cost > 5*time.Minute {
		t.Errorf("it costs %s minutes, want at most 5", found[1])
	}
}

func TestKnownIssueALongOutageJustAfterTheFloorHoldsUpTheLastEntries(t *testing.T) {
	expectMiss(t, "TestAnyLinkDeliversNearItsFloor/489", "-link-seeds=490")
}

func TestKnownIssueTwoLinksAreFarFromTheirFloor(t *testing.T) {
	t.Parallel() // TestFullTrouble has the full rate, which takes ten minutes
	o := conjunction{shrink: 1, thin: 8, loss: 0.02, lightTimes: 1.3, farOnly: true, returning: []entry.Outpost{earth1, ceres}}.run(t)
	knowntest.ExpectFailure(t, o.overFloor() <= 1.08, "it took %.2f times the floor, want at most 1.08", o.overFloor())
	atMost(t, "catch-up", o.took, scale(o.trueFloor, 1.15))
}

func TestKnownIssueASlowLinkIsFarFromItsFloor(t *testing.T) {
	t.Parallel()
	const thin = 8
	o := conjunction{shrink: 1, thin: thin, loss: 0.02, payments: 134e6, lightTimes: 1.8, farOnly: true, inBlackout: marsLinksBecome(0, 750_000/thin)}.run(t)
	knowntest.ExpectFailure(t, o.overFloor() <= 1.12, "it took %.2f times the floor, want at most 1.12", o.overFloor())
	atMost(t, "catch-up", o.took, scale(o.trueFloor, 1.35))
}

// A steep rise in loss is counted on only once it has lasted a round trip, so the first top-ups fall short too.
func TestKnownIssueASlowLinkHoldsUpFinalityForTwoRoundTrips(t *testing.T) {
	t.Parallel()
	const thin = 8
	o := conjunction{shrink: 1, thin: thin, loss: 0.02, seed: 5, payments: 134e6, lightTimes: 1.3, farOnly: true, inBlackout: marsLinksBecome(0, 540_000/thin)}.run(t)
	knowntest.ExpectFailure(t, o.standstill <= time.Hour, "no more of the backlog came in order for %v, want at most an hour", o.standstill)
	atMost(t, "the longest standstill", o.standstill, 100*time.Minute)
}

func TestASmallBacklogIsNearItsFloorOnASlowLinkAndOnTwoLinks(t *testing.T) {
	t.Parallel()
	for i, name := range []string{"TestFullTrouble/half/60-million", "TestFullTrouble/two-links/60-million"} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			runFull(t, name)
		})
	}
}

// The senders can't know that the links are back, and are at some point of a lap. News of the return takes a light time, and no sender that wastes nothing is quicker.
func TestFinalityStandsStillOnlyUntilSendersKnowOfAReturn(t *testing.T) {
	t.Parallel()
	atMost(t, "the longest standstill", longestStandstillOnTwoNarrowLinks(t, marsLight), marsLight)
	atMost(t, "the mean lag", narrowGains.lag, 39*time.Minute)
}

// onlyCeresReturns is a small conjunction after which Earth's channel with Mars stays dark.
var onlyCeresReturns = conjunction{
	shrink: 16, loss: 0.02, lightTimes: 1.3, farOnly: true, returning: []entry.Outpost{ceres},
	options: Options{GroupBlocks: 1, Intake: Options{}.withDefaults().Intake / 16},
}

func TestALesserChannelAloneCarriesABacklogWithoutDelay(t *testing.T) {
	t.Parallel()
	o := onlyCeresReturns.run(t)
	atMost(t, "catch-up", o.took, scale(o.trueFloor, 1.5)) // groups of one block need wide margins
}

// No report tells Ceres that Earth's link is dark, so it never stops sending a sheaf.
func TestALesserLinkAloneReachesAMuteOutpostWithoutDelay(t *testing.T) {
	t.Parallel()
	c := onlyCeresReturns
	c.during = func(w *world) { w.model(mars, ceres).Weather.Dark = true }
	o := c.run(t)
	t.Log(o)
	atMost(t, "catch-up", o.took, scale(o.trueFloor, 1.7)) // 1.5 is what the same link is allowed with reports
}
