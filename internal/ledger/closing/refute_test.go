package closing

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// Mars's tail begins with its entry 6, which has the stamp 60 and was accepted at 58.
func TestATailIsDroppedOnlyIfASurvivorCanTellThatItWasNeverCommitted(t *testing.T) {
	passed := func(l *Leader) { l.Peers[earth].Relied[mars].Time = 60 }
	earlier := func(remade entry.Number) func(*Leader) {
		return func(l *Leader) {
			passed(l)
			l.Closings = Closings{{ID: 2, Cuts: []Cut{{Stream: mars, Count: 3, Opens: 9, Remade: remade}}}}
			for _, p := range l.Peers {
				p.Closings, p.LastClosing = 1, 2
			}
		}
	}
	for name, c := range map[string]struct {
		given        func(*Leader)
		dropped, bid bool
	}{
		"no watermark has reached it":      {given: func(l *Leader) { l.Peers[earth].Relied[mars].Time, l.Peers[earth].Clocks[mars] = 59, 58 }},
		"a watermark has passed it":        {given: passed, dropped: true},
		"a clock has passed it":            {given: func(l *Leader) { l.Peers[ceres].Clocks[mars] = 59 }, dropped: true},
		"the watermark counts it":          {given: func(l *Leader) { l.Peers[earth].Heard[mars] = entry.Watermark{Count: 6, Time: 70} }},
		"it is left from an earlier life":  {given: earlier(3)},
		"an earlier life's tail has ended": {given: earlier(2), dropped: true},
		"another outpost has proposed": {dropped: true, bid: true, given: func(l *Leader) {
			passed(l)
			proposal := &Proposal{Ballot{Round: 2, Life: 5, Closer: ceres}, marsClosing(8)}
			proposal.Cuts[0].Remade, l.Peers[ceres].Accepted = 2, proposal
			for _, p := range l.Peers {
				p.Promised.Ballot = proposal.Ballot
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			l := promised(mars)
			l.Peers[mars].Tail = Tail{Last: 7}
			l.TailEntry = func(n entry.Number) (entry.Entry, bool) { return entry.Entry{Stamp: 60, AcceptedAt: 58}, n == 6 }
			c.given(l)
			move, wait, err := l.Next()
			if err != nil || move == nil || (move.Uncommitted == 6) != c.dropped || (move.Accept != nil) == c.dropped || (move.Promise != nil) != c.bid {
				t.Errorf("the move is %+v, with %+v and %v", move, wait, err)
			}
		})
	}
}
