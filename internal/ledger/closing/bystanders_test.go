package closing

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// besideALeaver is Mars as the closer, once Earth has promised a ballot that leaves Ceres out.
func besideALeaver() *Leader {
	l := promised(mars)
	for _, p := range l.Peers {
		p.Promised.Absent = 1 << ceres
	}
	l.Rank, l.Peers[earth].Roster.Gone = 4, 1<<ceres
	l.Peers[ceres].State, l.Peers[ceres].Ranks = State{}, []uint64{mars: 4}
	return l
}

func TestTheCloserProposesOnlyOnceNoBystanderCanBringMore(t *testing.T) {
	holds := func(ranges ...entry.Range) func(*Leader) {
		return func(l *Leader) { l.Peers[ceres].Holds[mars] = ranges }
	}
	for name, c := range map[string]struct {
		given func(*Leader)
		waits bool
	}{
		"it holds no more":                   {func(*Leader) {}, false},
		"it has not been heard":              {func(l *Leader) { l.Peers[ceres] = nil }, true},
		"its report is from before the loss": {func(l *Leader) { l.Peers[ceres].Ranks = nil }, true},
		"it lacks an earlier closing":        {func(l *Leader) { l.Peers[ceres].LastClosing = 1 }, true},
		"it holds the next entry":            {holds(entry.Range{First: 1, Last: 6}), true},
		"it holds more only behind a gap":    {holds(entry.Range{First: 1, Last: 5}, entry.Range{First: 7, Last: 9}), false},
		"it has halted":                      {func(l *Leader) { holds(entry.Range{First: 1, Last: 6})(l); l.Peers[ceres].Halted = true }, false},
		"it is excused":                      {func(l *Leader) { l.Peers[ceres], l.Excused = nil, 1<<ceres }, false},
	} {
		l := besideALeaver()
		c.given(l)
		move, wait, err := l.Next()
		if proposes := move != nil && move.Accept != nil; err != nil || proposes == c.waits || c.waits && !reflect.DeepEqual(wait, waitFor(Unasked, ceres)) {
			t.Errorf("%s: got %+v, %+v and %v", name, move, wait, err)
		}
	}
}

// Mars has left, and was restored before anybody knew that its last entry was final. Then it was restored again.
func TestALeaversNextBallotIsPromisedOnlyByThoseWhoWaitForItAlready(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		l, want := atRest(earth), (*Move)(nil)
		if frozen {
			l, want = promised(earth), &Move{Promise: new(marsCall(3))}
		}
		l.Peers[ceres].Roster.Gone, l.Peers[mars].Promised = 1<<mars, marsCall(3)
		if move, _, err := l.Next(); err != nil || !reflect.DeepEqual(move, want) {
			t.Errorf("with an earlier promise (%t), the move is %+v: %v", frozen, move, err)
		}
	}
}
