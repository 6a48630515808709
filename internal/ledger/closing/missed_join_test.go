package closing

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
)

// missedByCeres gives the closer of Mars, which joined at 5 and made its first entry at 10. Ceres has made entries final
// up to 30 without it, and holds neither an entry nor a watermark of Mars. Earth has waited for Mars.
func missedByCeres() *Leader {
	l := promised(mars)
	l.Starts = []entry.Stamp{mars: 5, ceres: 0}
	e, c := l.Peers[earth], l.Peers[ceres]
	e.Final[mars], e.FinalStamp, e.Frontier = 0, 5, 5
	c.Final[mars], c.Relied[mars] = 0, entry.Watermark{}
	return l
}

func TestKnownIssueARestoreDropsTheStreamWhoseJoinASurvivorMissed(t *testing.T) {
	move, _, err := missedByCeres().Next()
	if err != nil {
		t.Fatal(err)
	}
	knowntest.ExpectFailure(t, move == nil || move.Accept.Needs[mars].Count == 5, "the closer proposes to drop Mars's entries")
}

func TestKnownIssueARestoreBlamesTheOutpostsThatDidNotMissAJoin(t *testing.T) {
	l := missedByCeres()
	l.Peers[earth].Final[mars], l.Peers[earth].FinalStamp, l.Peers[earth].Frontier = 3, 30, 35
	_, wait, err := l.Next()
	if err != nil {
		t.Fatal(err)
	}
	knowntest.ExpectFailure(t, !slices.Contains(wait.Outposts, earth), "the closer names %v", wait.Outposts)
}
