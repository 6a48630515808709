package streamstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Every entry of a block pays another local account, so 129 blocks list more payees than fit in memory.
func TestLivePiecesAreKeptHoweverManyPayeesTheyHave(t *testing.T) {
	const blocks, beforeLifting = 140, 3
	payees, payer := people.Accounts(0)[0], people.Accounts(1)[0]
	payee := func(n entry.Number) entry.Account { return payees + entry.Account(n%9000) }
	piece := func(k uint64) block.Piece {
		entries := make([]entry.Entry, block.Size)
		for i := range entries {
			n := firstOf(k) + entry.Number(i)
			entries[i] = entry.Entry{Kind: entry.Payment, Stamp: entry.Stamp(testStart) + entry.Stamp(n), From: payer, To: payee(n), Amount: 1}
		}
		return block.Piece{Stream: 1, First: firstOf(k), Count: block.Size, Data: block.Encode(nil, entries, nil)}
	}
	fs := vfs.NewMem()
	store := open(t, fs, small, nil)
	for k := uint64(1); k <= blocks; k++ {
		if k == beforeLifting+1 {
			if version := save(t, store)[0]; version != manifestVersion {
				t.Fatalf("before the caps are lifted, the manifest has version %d", version)
			}
			store.LiftCaps()
		}
		if in := offer(t, store, piece(k)); len(in.Seen) != 1 {
			t.Fatalf("the entries of block %d were not seen", k)
		}
	}
	store = open(t, fs, small, save(t, store))
	inMemory := 0
	for _, p := range store.View().streams[1].parked[early] {
		inMemory += len(p.payees.inMemory)
	}
	if inMemory != beforeLifting*block.Size {
		t.Errorf("%d payees are in memory", inMemory)
	}
	var got, want []entry.Number
	for n := firstOf(1); n <= lastOf(blocks); n++ {
		if payee(n) == payee(5000) {
			want = append(want, n)
		}
	}
	for p, err := range store.View().Postings(1, payee(5000), everything, false) {
		check(t, err)
		got = append(got, p.Number)
	}
	if !slices.Equal(got, want) {
		t.Errorf("a payee finds the entries %v, want %v", got, want)
	}
}
