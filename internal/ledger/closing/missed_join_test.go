package closing

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/base/entry"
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

func TestAClosingStopsForASurvivorThatMissedTheLostOutpostsJoin(t *testing.T) {
	for name, given := range map[string]func(l *Leader){
		"it doesn't report the join yet": func(l *Leader) { l.Peers[ceres].Roster.Vacant = 1 << mars },
		"it has since got the entries":   func(l *Leader) { l.Peers[ceres].Relied[mars] = entry.Watermark{Count: 5, Time: 50} },
		"another has made them final": func(l *Leader) {
			l.Peers[earth].Final[mars], l.Peers[earth].FinalStamp, l.Peers[earth].Frontier = 3, 30, 35
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := missedByCeres()
			given(l)
			if move, wait, err := l.Next(); move != nil || err != nil || !reflect.DeepEqual(wait, waitFor(MissedJoin, ceres)) {
				t.Fatalf("got %+v, %+v, %v; want a stop that names Ceres", move, wait, err)
			}
		})
	}
}

func TestAClosingGoesOnIfNoSurvivorsHistoryMissedAJoin(t *testing.T) {
	for name, test := range map[string]struct {
		given func(l *Leader)
		kept  entry.Number
	}{
		"that outpost is restored too": {func(l *Leader) {
			l.Peers[ceres].Recovering, l.Peers[ceres].Life = true, 8
			for _, p := range l.Peers {
				p.Promised.Lives[ceres] = 8
			}
		}, 5},
		"its history has not reached the first entry": {func(l *Leader) { l.Peers[ceres].FinalStamp, l.Peers[ceres].Frontier = 9, 9 }, 5},
		"the first entry breaks a watermark":          {func(l *Leader) { l.Peers[ceres].Relied[mars].Time = 35 }, 0},
		"only an advice has passed the first entry":   {func(l *Leader) { l.Peers[ceres].Frontier = 9 }, 0},
		"the first entry is from before the join":     {func(l *Leader) { l.Starts[mars] = 40 }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			l := missedByCeres()
			test.given(l)
			if c := propose(t, l); c.Needs[mars].Count != test.kept {
				t.Fatalf("it proposes %+v; want %d entries of Mars kept", c, test.kept)
			}
		})
	}
}
