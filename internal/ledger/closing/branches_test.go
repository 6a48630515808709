package closing

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// onBranch gives a restored outpost a lineage of one closing that cut every stream.
func onBranch(l *Leader, o entry.Outpost, id uint64, proposed entry.Time) {
	lineage := Lineage{{ID: id, Proposed: proposed}}
	p := l.Peers[o]
	p.Closings, p.Lineage, p.Root, p.Extended, p.Teaches = 1, id, id, proposed, lineage
	if o == l.Home {
		l.Lineage = lineage
	}
}

// allRestored is Mars's leader once all have been restored, and have heard of its life.
func allRestored() *Leader {
	l := atRest(mars)
	l.Rank = 40
	for _, p := range l.Peers {
		p.Recovering, p.Ranks = true, []uint64{0, l.Rank, 0}
	}
	return l
}

func TestWhichBranchGivesWay(t *testing.T) {
	for name, test := range map[string]struct {
		// earths is when Earth's branch was proposed. Mars's was at 20, and Ceres shares it.
		earths   entry.Time
		id       uint64
		given    func(l *Leader)
		givesWay bool
	}{
		"the older, though its ID is higher": {30, 3, func(*Leader) {}, true},
		"not the newer":                      {10, 9, func(*Leader) {}, false},
		"of two of one age, the lower ID":    {20, 9, func(*Leader) {}, true},
		"and not the higher":                 {20, 3, func(*Leader) {}, false},
		"any, to a survivor's":               {10, 3, func(l *Leader) { l.Peers[earth].Recovering = false }, true},
		"none that a survivor shares":        {30, 9, func(l *Leader) { l.Peers[ceres].Recovering = false }, false},
		"none before all are heard":          {30, 9, func(l *Leader) { l.Peers[ceres] = nil }, false},
		"none to a halted outpost's":         {30, 9, func(l *Leader) { l.Peers[earth].Recovering, l.Peers[earth].Halted = false, true }, false},
		"none to what may be a dead life's":  {30, 9, func(l *Leader) { l.Peers[earth].Recovering, l.Peers[earth].Ranks = false, nil }, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := allRestored()
			onBranch(l, mars, 5, 20)
			onBranch(l, ceres, 5, 20)
			onBranch(l, earth, test.id, test.earths)
			test.given(l)
			if move, _, err := l.Next(); err != nil || (move != nil && move.Forget != 0) != test.givesWay {
				t.Fatalf("got %+v, %v", move, err)
			}
		})
	}
}

func TestABranchThatMustGiveWayIsNotLearned(t *testing.T) {
	l := allRestored()
	onBranch(l, earth, 9, 10)
	onBranch(l, ceres, 3, 20)
	newer := l.Peers[ceres].Teaches
	l.Peers[ceres].Teaches = nil
	if move, _, err := l.Next(); err != nil || move.Learn != nil {
		t.Fatalf("got %+v, %v", move, err)
	}
	l.Peers[ceres].Teaches = newer
	if move, _, err := l.Next(); err != nil || !reflect.DeepEqual(move.Learn, &newer[0]) {
		t.Fatalf("got %+v, %v", move, err)
	}
}

func TestAClosingIsDatedByItsCloser(t *testing.T) {
	l := promised(mars)
	l.Wall = 1234
	if got := (Lineage{marsClosing(9), propose(t, l)}).Extended(); got != l.Wall {
		t.Fatalf("it is dated %d", got)
	}
}

func TestOnlyWhatFollowsTheSharedClosingsIsGivenUp(t *testing.T) {
	own := Lineage{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	for name, test := range map[string]struct {
		earths Lineage
		shared int
	}{
		"nothing is shared":  {Lineage{{ID: 7}, {ID: 8}}, 0},
		"Earth's is shorter": {Lineage{{ID: 1}, {ID: 2}, {ID: 7}}, 2},
		"Earth's is longer":  {Lineage{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 7}, {ID: 8}}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			l := allRestored()
			l.Lineage, l.Peers[mars].Closings, l.Peers[mars].Lineage = own, len(own), own.ID()
			p := l.Peers[earth]
			p.Recovering, p.Closings, p.Lineage = false, len(test.earths), test.earths.ID()
			if move, _, err := l.Next(); err != nil || move != nil && move.Forget != 0 {
				t.Fatalf("before it was taught, got %+v, %v", move, err)
			}
			p.Teaches = test.earths[l.self().Knows(test.earths):]
			if move, _, err := l.Next(); err != nil || move == nil || move.Forget == 0 || move.Shared != test.shared {
				t.Fatalf("got %+v, %v", move, err)
			}
		})
	}
}
