package streamstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/storage/block"
)

// What was parked in format 1 has not been checked yet.
func TestAnUnreadableBlockIsDroppedInItsTurn(t *testing.T) {
	right := truths()[1]
	later := right.rival(firstOf(19)+7, func(e *entry.Entry) { e.Kind = 9 })
	for _, parked := range []int{0, 3} {
		s := open(t, vfs.NewMem(), small, nil)
		pieces := slices.Concat(right.blocks[:19], later.blocks[19:20], right.blocks[20:21])
		offer(t, s, pieces[len(pieces)-parked:]...)
		s.SetReadable(&Readable{BlockVersion: 1, LastKind: entry.Unfreeze})
		in := offer(t, s, pieces[:len(pieces)-parked]...)
		want := Unreadable{1, firstOf(19) + 7, "an entry of kind 9"}
		if len(in.Forks) > 0 || in.More || len(in.Unreadable) != 1 || in.Unreadable[0] != want || s.View().Count(1) != lastOf(18) {
			t.Fatalf("with %d parked: forks %v, more %v, unreadable %v, %d held", parked, in.Forks, in.More, in.Unreadable, s.View().Count(1))
		}
		if in = offer(t, s, right.blocks[19]); len(in.Forks)+len(in.Unreadable) > 0 || s.View().Count(1) != 21*block.Size {
			t.Fatalf("after a good copy: forks %v, unreadable %v, %d held", in.Forks, in.Unreadable, s.View().Count(1))
		}
		check(t, s.Close())
	}
}

func TestAnUnreadablePieceIsNoForkInAnyOrder(t *testing.T) {
	longtest.Slow(t)
	right := truths()[1]
	const k = 19
	later, rival := right.rival(firstOf(k)+7, func(e *entry.Entry) { e.Kind = 9 }), right.rival(firstOf(k)+7, richer)
	if !block.NeedsModel(later.blocks[k].Data) {
		t.Fatal("the block is not coded")
	}
	unreadable := map[string]block.Piece{
		"coded":         later.blocks[k],
		"plain":         later.plain(firstOf(k), firstOf(k)+20),
		"plain block":   later.plain(firstOf(k), lastOf(k)),
		"longer layout": with(later.blocks[k], func(p *block.Piece) { p.Data = append(p.Data, 1, 2, 3) }),
		"version 0":     with(later.blocks[k], func(p *block.Piece) { p.Data[0] -= 1 << 4 }),
		"version 2":     with(later.blocks[k], func(p *block.Piece) { p.Data[0] += 1 << 4 }),
	}
	type pieces = []block.Piece
	gap, good := right.blocks[:k], right.blocks[k:k+1]
	halves := pieces{right.plain(firstOf(k), firstOf(k)+99), right.plain(firstOf(k)+100, lastOf(k))}
	for what, piece := range unreadable {
		bad := pieces{piece}
		for when, offers := range map[string][]pieces{
			"before a parked copy": {bad, good, gap},
			"after a parked copy":  {good, bad, gap},
			"beside a parked copy": {slices.Concat(bad, good), gap},
			"before early pieces":  {bad, halves, gap},
			"after early pieces":   {halves, bad, gap},
			"overtaken":            {bad, slices.Concat(gap, good)},
			"after it is held":     {gap, good, bad},
		} {
			t.Run(what+" "+when, func(t *testing.T) {
				s := open(t, vfs.NewMem(), small, nil)
				s.SetReadable(&Readable{BlockVersion: 1, LastKind: entry.Unfreeze})
				dropped := 0
				for _, some := range offers {
					in := offer(t, s, some...)
					if dropped += len(in.Unreadable); len(in.Forks) > 0 {
						t.Fatalf("forks: %v", in.Forks)
					}
				}
				held, err := s.View().Chain(1, s.View().Count(1))
				if err != nil || held != good[0].Chain || dropped != 1 {
					t.Fatalf("%d entries are held and %d pieces unreadable: %v", s.View().Count(1), dropped, err)
				}
				if in := offer(t, s, rival.blocks[k]); len(in.Forks) != 1 {
					t.Fatalf("a readable rival gives the forks %v", in.Forks)
				}
				check(t, s.Close())
			})
		}
	}
}

// Which pieces are dropped decides what an outpost holds, so replicas of every release must have the same caps (R13).
func TestCapsChangeOnlyWithTheFormat(t *testing.T) {
	if want := (caps{pieces: [parkedKinds]int{unseen: 131072, early: 16384}, payees: 524288, joinAt: 128}); productionCaps != want {
		t.Fatalf("got %+v, want %+v; other caps must wait for a new ledger.Format", productionCaps, want)
	}
	if want := (caps{pieces: [parkedKinds]int{unseen: 131072, early: 131072}, joinAt: 128}); liftedCaps != want {
		t.Fatalf("got %+v, want %+v; other caps must wait for a new ledger.Format", liftedCaps, want)
	}
}
