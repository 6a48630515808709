package closing

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// Mars has been restored, and all have promised its ballot and heard of its life. It has yet to check its own stream.
func TestCopiesThatDifferStopAClosing(t *testing.T) {
	trust := &Move{Trust: []entry.Outpost{mars}}
	contradicted, gathering := Wait{Reason: Contradicted, Outposts: []entry.Outpost{ceres}, Stream: mars}, waitFor(Gathering, mars)
	other := func(l *Leader) { l.Peers[ceres].Prefixes[mars] = Evidence{mars, 3, []byte{99}} }
	longer := func(l *Leader) { l.Peers[ceres].Prefixes[mars] = Evidence{mars, 6, []byte{6}} }
	unheard := func(l *Leader) { l.Peers[ceres].Ranks = nil }
	refuted := func(l *Leader) { l.Refuted = 1 << mars }
	teaches := func(o entry.Outpost, id uint64) func(*Leader) {
		return func(l *Leader) {
			p := l.Peers[o]
			p.Recovering, p.Closings, p.LastClosing, p.Teaches = true, 1, id, Closings{marsClosing(id)}
			if o == l.Home {
				l.Closings = p.Teaches
			}
		}
	}
	for name, test := range map[string]struct {
		given []func(*Leader)
		move  *Move
		wait  Wait
	}{
		"all confirm it":                     {move: trust},
		"a report may predate the restore":   {given: []func(*Leader){unheard}, wait: gathering},
		"so it contradicts nothing either":   {given: []func(*Leader){unheard, other}, wait: gathering},
		"a peer holds other entries":         {given: []func(*Leader){other}, wait: contradicted},
		"but it has halted":                  {given: []func(*Leader){other, func(l *Leader) { l.Peers[ceres].Halted = true }}, move: trust},
		"a peer's next piece will tell":      {given: []func(*Leader){longer}, wait: gathering},
		"once it has checked its own backup": {given: []func(*Leader){longer, func(l *Leader) { l.Peers[ceres].Checking = 1 << mars }}, wait: waitFor(Checking, ceres)},
		"its piece doesn't fit":              {given: []func(*Leader){longer, refuted}, wait: contradicted},
		"a stray piece doesn't fit":          {given: []func(*Leader){refuted}, move: trust},
		"another backup knows of a closing":  {given: []func(*Leader){teaches(earth, 3)}, move: &Move{Learn: new(marsClosing(3))}},
		"two others know of different ones":  {given: []func(*Leader){teaches(earth, 3), teaches(ceres, 5)}, wait: waitFor(Unanswered, earth, ceres)},
		"it knows of another than a peer":    {given: []func(*Leader){teaches(earth, 3), teaches(ceres, 5), teaches(mars, 3)}, wait: waitFor(Diverged, ceres)},
	} {
		t.Run(name, func(t *testing.T) {
			l := promised(mars)
			l.Rank, l.Unchecked = 40, []bool{mars: true, ceres: false}
			for _, p := range l.Peers {
				p.Ranks = []uint64{mars: l.Rank, ceres: 0}
			}
			for _, change := range test.given {
				change(l)
			}
			if move, wait, err := l.Next(); err != nil || !reflect.DeepEqual(move, test.move) || !reflect.DeepEqual(wait, test.wait) {
				t.Fatalf("got %+v, %+v, %v; want %+v, %+v", move, wait, err, test.move, test.wait)
			}
		})
	}
}

func TestAClosingIsDatedByItsCloser(t *testing.T) {
	l := promised(mars)
	l.Wall = 1234
	if got := (Closings{marsClosing(9), propose(t, l)}).Extended(); got != l.Wall {
		t.Fatalf("it is dated %d", got)
	}
}
