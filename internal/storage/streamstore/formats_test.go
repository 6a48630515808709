package streamstore

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
)

func habitualStream(blocks int) []entry.Entry {
	p := workload.NewPopulation(workload.Config{Seed: 1, Accounts: 600, Outposts: 3, Habits: []workload.Habit{workload.Wages}})
	return p.Stream(1, blocks*block.Size+100, testStart, workload.PeakRate)
}

func pieceOf(t *testing.T, s *Store, first, last entry.Number, plain bool) block.Piece {
	t.Helper()
	p, err := s.View().Piece(1, first, last, plain)
	check(t, err)
	return p
}

// The switch falls after the first model's training and within its epoch, so version 2 blocks use
// a model of each version.
func TestEveryHolderCodesTheBytesThatTheHomeChose(t *testing.T) {
	longtest.Slow(t)
	const blocks, second = 34, 20
	entries := habitualStream(blocks)
	home := open(t, vfs.NewMem(), small, nil)
	home.Append(1, entries[:firstOf(second-1)+9])
	home.SetWritable(block.Format2)
	home.Append(1, entries[firstOf(second-1)+9:firstOf(second)])
	home.SetWritable(block.Format1) // a version never falls
	home.Append(1, entries[firstOf(second):])
	settle(t, home)

	var live, backlog []block.Piece
	for first := entry.Number(1); int(first) <= len(entries); first = live[len(live)-1].Last() + 1 {
		live = append(live, pieceOf(t, home, first, first+1500, true))
	}
	for k := range uint64(blocks + 1) {
		backlog = append(backlog, pieceOf(t, home, firstOf(k), lastOf(k), false))
		if want := block.Format(1 + k/second); block.FormatOf(backlog[k].Data) != want {
			t.Fatalf("block %d has version %d, want %d", k, block.FormatOf(backlog[k].Data), want)
		}
	}
	backwards := slices.Clone(live)
	slices.Reverse(backwards)
	for name, pieces := range map[string][]block.Piece{"live": live, "backlog": backlog, "parked": backwards} {
		fs, options := vfs.NewMem(), small
		peer := open(t, fs, options, nil)
		for some := range slices.Chunk(pieces, len(pieces)/4) {
			if in := offer(t, peer, some...); len(in.Forks) > 0 {
				t.Fatalf("%s: %v", name, in.Forks)
			}
			manifest := save(t, peer)
			check(t, peer.Close())
			peer = open(t, fs, options, manifest)
		}
		settle(t, peer)
		for k, want := range backlog {
			if got := pieceOf(t, peer, want.First, want.Last(), false); !bytes.Equal(got.Append(nil), want.Append(nil)) {
				t.Fatalf("%s: block %d differs from the home's", name, k)
			}
		}
		check(t, peer.Close())
	}
	check(t, home.Close())
}

func TestARewindForgetsTheVersionOfTheBlocksThatItDrops(t *testing.T) {
	entries := habitualStream(3)
	for count, want := range map[entry.Number]block.Format{lastOf(0): block.Format1, firstOf(1): block.Format2} {
		s := open(t, vfs.NewMem(), small, nil)
		s.Append(1, entries[:10])
		if version := save(t, s)[0]; version != manifestVersion {
			t.Fatalf("a store without blocks of version 2 has a manifest of version %d", version)
		}
		s.SetWritable(block.Format2)
		s.Append(1, entries[10:])
		check(t, s.Rewind(1, count))
		s.SetWritable(block.Format1)
		s.Append(1, entries[count:])
		if got := block.FormatOf(pieceOf(t, s, firstOf(2), lastOf(2), false).Data); got != want {
			t.Errorf("after a rewind to %d, the stream goes on in version %d, want %d", count, got, want)
		}
		check(t, s.Close())
	}
}
