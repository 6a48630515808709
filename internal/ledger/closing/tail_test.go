package closing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger/history"
)

// Stamps are so crowded here that covers and the tail keep taking each other's.
func TestATailAndItsCoversFitTogether(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		cut := Cut{OpensAfter: 100, Dated: 90}
		var tail []entry.Entry
		var short []history.Shortfall
		for n, stamp := uint32(1), entry.Stamp(95); n <= 12; n++ {
			stamp += 1 + entry.Stamp(random.IntN(2))
			tail = append(tail, entry.Entry{Stamp: stamp, AcceptedAt: entry.Time(stamp - 10), From: entry.NewAccount(mars, n)})
			if random.IntN(3) == 0 {
				short = append(short, history.Shortfall{Account: entry.NewAccount(mars, n), InTail: int(n)})
			}
			if random.IntN(3) == 0 {
				short = append(short, history.Shortfall{Account: entry.NewAccount(ceres, n), By: 100 + entry.Stamp(n+random.Uint32N(9))})
			}
		}
		covers, ok := cut.coverAround(tail, short)
		opening := cut.Opening(tail, covers)
		if !ok || len(opening) != len(tail)+len(short) {
			t.Fatalf("seed %d: %d entries, %t", seed, len(opening), ok)
		}
		last, made := entry.Entry{Stamp: cut.OpensAfter, AcceptedAt: cut.Dated}, 0
		for _, e := range opening {
			if e.Stamp <= last.Stamp || e.AcceptedAt < last.AcceptedAt || entry.Stamp(e.AcceptedAt) > e.Stamp {
				t.Fatalf("seed %d: %+v follows %+v", seed, e, last)
			}
			if last = e; e.Kind != entry.Cover {
				if e.From != tail[made].From || e.Stamp < tail[made].Stamp {
					t.Fatalf("seed %d: %+v is made as %+v", seed, tail[made], e)
				}
				made++
				continue
			}
			s := short[slices.IndexFunc(short, func(s history.Shortfall) bool { return s.Account == e.To })]
			if s.InTail == 0 && e.Stamp > s.By || s.InTail != 0 && made != s.InTail-1 {
				t.Fatalf("seed %d: %+v is covered by %+v, after %d of the tail", seed, s, e, made)
			}
		}
	}
}

// After every outpost is lost, the lineage may know of a cut whose entries nobody has. Their covers need the dates before it.
func TestACutInheritsADateOnlyFromTheIncarnationThatItEnds(t *testing.T) {
	for count, want := range map[entry.Number]entry.Time{4: 70, 5: 70, 6: 0} {
		l := promised(mars)
		l.Lineage = Lineage{{Cuts: []Cut{{Stream: mars, Count: count, Dated: 70}}}}
		if got := l.cut(mars, 5, &entry.Entry{}).Dated; got != want {
			t.Errorf("after a cut at %d, the date is %d", count, got)
		}
	}
}

// Mars and Ceres are lost, and each has one stamp left before two accounts spend their money. One of those credits may be in Mars's tail.
func TestKnownIssueATailIsCoveredIfNoStreamHasRoomForEveryCover(t *testing.T) {
	l := promised(mars)
	l.Rehearse = short(history.Shortfall{Account: entry.NewAccount(earth, 1), By: 51}, history.Shortfall{Account: entry.NewAccount(earth, 2), By: 51})
	c := &Closing{Cuts: []Cut{{Stream: mars, Count: 5, Remade: 1}, {Stream: ceres, Count: 5}}}
	l.Peers[ceres].Recovering = true
	if move, wait, err := l.cover(c); move != nil || wait.Reason != 0 || err != nil {
		t.Fatal(move, wait, err)
	}
	knowntest.ExpectFailure(t, c.Cuts[0].InPlace, "the cuts are %+v", c.Cuts)
}

func TestANewClosingKnowsOfTails(t *testing.T) {
	for _, random := range []uint64{0, 1, 1000, 1001} {
		l := promised(mars)
		l.Random = func() uint64 { return random }
		if c := propose(t, l); !c.KnowsTails() || c.ID == 0 {
			t.Errorf("it proposes %+v", c)
		}
	}
}
