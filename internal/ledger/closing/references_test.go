package closing

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// Every outpost is recovering. Mars holds five entries of its own stream, and checks them.
func TestWhoseBackupGivesWay(t *testing.T) {
	same := func(count entry.Number) Evidence { return Evidence{mars, count, []byte{byte(count)}} }
	other := func(count entry.Number) Evidence { return Evidence{mars, count, []byte{99}} }
	doubt := func(e Evidence) *Move { return &Move{Doubt: &e} }
	trust := &Move{Trust: []entry.Outpost{mars}}
	for name, test := range map[string]struct {
		home         entry.Outpost
		a, b         Evidence // at the other two outposts, in order
		bIsChecking  bool
		aIsSurvivor  bool
		closingKeeps entry.Number
		want         *Move
	}{
		"the home gives way to a shorter copy":            {home: mars, a: same(2), b: other(3), want: doubt(other(3))},
		"but not before its holder has checked it":        {home: mars, a: same(2), b: other(3), bIsChecking: true},
		"nor if a survivor confirms as much of the home":  {home: mars, a: same(3), aIsSurvivor: true, b: other(3), want: trust},
		"nor if the last closing kept the home's":         {home: mars, a: same(2), b: other(4), closingKeeps: 4, want: trust},
		"the home waits for a longer copy's next piece":   {home: mars, a: same(2), b: other(6)},
		"a copy doesn't give way to the home":             {home: earth, a: other(5), b: same(2), want: trust},
		"of two copies, the longer stands":                {home: ceres, a: other(4), b: same(2), want: trust},
		"of two equally long, the first outpost's stands": {home: ceres, a: other(5), b: same(2), want: doubt(other(5))},
	} {
		t.Run(name, func(t *testing.T) {
			l := atRest(test.home)
			l.Unchecked = []bool{mars: true, ceres: false}
			if test.closingKeeps > 0 {
				c := marsClosing(9)
				c.Needs[mars] = Prefix{test.closingKeeps, [16]byte{byte(test.closingKeeps)}}
				l.Lineage = Lineage{c}
			}
			var others []*Peer
			for _, p := range l.Peers {
				if p.Recovering, p.Lineage = true, l.Lineage.ID(); p != l.self() {
					others = append(others, p)
				}
			}
			others[0].Prefixes[mars], others[0].Recovering = test.a, !test.aIsSurvivor
			if others[1].Prefixes[mars] = test.b; test.bIsChecking {
				others[1].Checking = 1 << mars
			}
			if move, err := l.checkBackup(); err != nil || !reflect.DeepEqual(move, test.want) {
				t.Fatalf("got %+v, %v; want %+v", move, err, test.want)
			}
		})
	}
}
