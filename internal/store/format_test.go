package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/block"
	"meridian.example/meridian/internal/entry"
)

// A coded block can't be looked into until its turn comes, so it may have been parked.
func TestAnUnreadableBlockIsDroppedInItsTurn(t *testing.T) {
	right := truths()[1]
	later := right.rival(firstOf(19)+7, func(e *entry.Entry) { e.Kind = 9 })
	for _, parked := range []int{0, 3} {
		s := open(t, vfs.NewMem(), small, nil)
		s.SetReadable(&Readable{BlockVersion: 1, LastKind: entry.Unfreeze})
		pieces := slices.Concat(right.blocks[:19], later.blocks[19:20], right.blocks[20:21])
		offer(t, s, pieces[len(pieces)-parked:]...)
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

// Which pieces are dropped decides what an outpost holds, so replicas of every release must have the same caps (R13).
func TestCapsChangeOnlyWithTheFormat(t *testing.T) {
	if want := (caps{pieces: [lotKinds]int{unseen: 131072, early: 16384}, payees: 524288, joinAt: 128}); productionCaps != want {
		t.Fatalf("got %+v, want %+v; other caps must wait for a new ledger.Format", productionCaps, want)
	}
}
