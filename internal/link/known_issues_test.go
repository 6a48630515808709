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

	"meridian.example/meridian/internal/base/entry"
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
	expectMiss(t, "TestFullTrouble/half/60-million")
}

// The limit is TestFullTrouble's.
func TestKnownIssueLiveEntriesWaitOnAVerySlowLink(t *testing.T) {
	const limit = 2*marsLight + 2*time.Minute
	late := liveWaitOnAVerySlowLink(t)
	knowntest.ExpectFailure(t, late <= limit, "the live p99 is %v beyond light time, want at most %v", late, limit)
}

// A paused process reads the beacons that waited. If it stalls again between two, the second seems to be on time.
func TestKnownIssueABeaconThatWaitedCountsAfterASecondStall(t *testing.T) {
	const delay, pause = 5 * time.Minute, 20 * time.Minute
	w := newWorld(t, pair(delay, 2e6), 1, 1, Options{})
	w.run(3 * delay)
	far := w.outposts[earth2].leader
	r, paused := far.in[earth1], far.Clock().Add(-delay)
	w.setChannelDark(bothWays, true)
	w.run(pause)
	r.ahead = nil // as after any silence
	for i := range time.Duration(2) {
		waited := beacon{clock: paused.Add(i * far.timing.round), pace: 2e6}
		if err := r.hearBeacon(waited.shard(), w.now()); err != nil {
			t.Fatal(err)
		}
		w.run(far.timing.round)
	}
	knowntest.ExpectFailure(t, r.delay < 2*delay, "the delay is measured as %v, where it is %v", r.delay, delay)
}

// The limit is about what one link needs for a group of each of the four streams.
func TestKnownIssueFinalityStandsStillWithTwoNarrowLinks(t *testing.T) {
	t.Parallel()
	const limit = 10 * time.Minute
	var longest time.Duration
	c := conjunction{shrink: 1, loss: 0.02, rate: 250_000, payments: 60e6, lightTimes: 1.3, farOnly: true, returning: []entry.Outpost{earth1, ceres}}
	c.inBlackout = func(w *world) { w.advise(earth1, mars, 1<<40, marsAccounts) }
	c.during = func(w *world) {
		w.rate = peakRate / 20
		inOrder, since := w.outposts[mars].streams().Count(earth1), w.now()+marsLight
		var each func()
		each = func() {
			if n := w.outposts[mars].streams().Count(earth1); n > inOrder {
				longest, inOrder, since = max(longest, w.now()-since), n, w.now()
			}
			w.after(time.Second, each)
		}
		each()
	}
	c.run(t)
	knowntest.ExpectFailure(t, longest <= limit, "no more of earth-1's entries came in order for %v, want at most %v", longest, limit)
}
