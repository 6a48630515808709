package closing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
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

// After every outpost is lost, the closings may have a cut whose entries nobody has. Their covers need the dates before it.
func TestACutInheritsADateOnlyFromTheIncarnationThatItEnds(t *testing.T) {
	for count, want := range map[entry.Number]entry.Time{4: 70, 5: 70, 6: 0} {
		l := promised(mars)
		l.Closings = Closings{{Cuts: []Cut{{Stream: mars, Count: count, Dated: 70}}}}
		if got := l.cut(mars, 5, &entry.Entry{}).Dated; got != want {
			t.Errorf("after a cut at %d, the date is %d", count, got)
		}
	}
}

// Mars and Ceres are lost, and each has one stamp left before the end of the advice on which Earth's accounts spent their money, as soon
// after it as they may. One of those credits may be in Mars's tail.
func TestEveryCoverFindsRoomBesideATail(t *testing.T) {
	const advised, accounts = 51, 1000
	for name, marsLast := range map[string]entry.Number{"both streams end just before the advice": 5, "the tail's ends just before the spending": 100_005} {
		l := promised(mars)
		l.Peers[ceres].Recovering, l.Streams = true, counts{5, marsLast, 5}
		l.Peers[earth].FinalStamp, l.Peers[earth].Spendable = advised, advised
		l.Rehearse = func(r history.Rehearsal) (short []history.Shortfall, _ error) {
			for n := range uint32(accounts) {
				spending := advised + order.RoomForCovers + entry.Stamp(n)
				short = append(short, history.Shortfall{Account: entry.NewAccount(earth, n+1), By: min(spending-1, r.Spendable[earth])})
			}
			return short, nil
		}
		c := &Closing{Cuts: []Cut{{Stream: mars, Count: marsLast, Remade: 1}, {Stream: ceres, Count: 5}}}
		if move, wait, err := l.cover(c); move != nil || wait.Reason != 0 || err != nil || !c.Cuts[0].InPlace || c.Cuts[1].Covers != 0 {
			t.Errorf("if %s, the cuts are %+v: %v, %v, %v", name, c.Cuts, move, wait, err)
		}
	}
}

// Mars and Ceres are lost. Earth spent a credit at the time 40, and its lead stamped that at 1000. Mars has a tail, and its
// clock was heard after the spending. Ceres's was not. If it had a lead too, it has fewer stamps before the spending than Mars.
func TestATailLeavesTheCoversToAStreamThatCanDateThemInTime(t *testing.T) {
	for _, ceresLast := range []entry.Number{5, 9} {
		l := promised(mars)
		l.Peers[ceres].Recovering, l.Streams = true, counts{5, 5, ceresLast}
		l.Rehearse = short(history.Shortfall{Account: entry.NewAccount(earth, 1), By: 999, Spent: 40})
		c := &Closing{Cuts: []Cut{{Stream: mars, Count: 5, Remade: 1, Dated: 45}, {Stream: ceres, Count: ceresLast, Dated: 30}}}
		if move, wait, err := l.cover(c); move != nil || wait.Reason != 0 || err != nil || c.Cuts[0].InPlace || c.Cuts[1].Covers != 1 {
			t.Errorf("the cuts are %+v: %v, %v, %v", c.Cuts, move, wait, err)
		}
	}
}

func TestACoverInsideAnAtomicBatchBecomesPartOfIt(t *testing.T) {
	more := entry.Extra{More: true}.Pack()
	tail := []entry.Entry{{Stamp: 20, Extras: more}, {Stamp: 30}}
	covers := []entry.Entry{{Kind: entry.Cover, Stamp: 15}, {Kind: entry.Cover, Stamp: 25}, {Kind: entry.Cover, Stamp: 35}}
	for i, e := range (Cut{OpensAfter: 10}).Opening(tail, covers) {
		if e.Extras.More() != (i == 1 || i == 2) {
			t.Errorf("entry %d is %+v", i, e)
		}
	}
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

// Mars and Ceres are lost, and each ends just before the advice on which Earth's accounts spent. Only Mars's clock had not passed that spending.
func TestOverAMillionCoversAreDatedInTime(t *testing.T) {
	longtest.Slow(t)
	const advised, spent, accounts = 51, 40, 1_100_000
	l := promised(mars)
	l.Peers[ceres].Recovering, l.Room = true, order.RoomFor(3, accounts)
	l.Peers[earth].FinalStamp, l.Peers[earth].Spendable = advised, advised
	l.Rehearse = func(r history.Rehearsal) ([]history.Shortfall, error) {
		short := make([]history.Shortfall, accounts)
		for n := range uint32(accounts) {
			spending := advised + l.Room.Stamps() + entry.Stamp(n)
			short[n] = history.Shortfall{Account: entry.NewAccount(earth, n+1), By: min(spending-1, r.Spendable[earth]), Spent: spent}
		}
		return short, nil
	}
	c := &Closing{Cuts: []Cut{{Stream: mars, Count: 5}, {Stream: ceres, Count: 5, Dated: spent + 5}}}
	if move, wait, err := l.cover(c); move != nil || wait.Reason != 0 || err != nil || c.Cuts[0].Covers != accounts {
		t.Errorf("the cuts are %+v: %v, %v, %v", c.Cuts, move, wait, err)
	}
}
