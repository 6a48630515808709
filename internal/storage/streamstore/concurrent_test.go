package streamstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// TestEveryCallerAtOnce is for the race detector, and uses the real disk.
func TestEveryCallerAtOnce(t *testing.T) {
	o, dir := small, t.TempDir()
	o.Parallel = atOnce
	store, err := Open(vfs.Default, dir, o, nil)
	check(t, err)
	own, far := truths()[0], truths()[1]
	var writers atomic.Int32
	writers.Store(2)
	whileWriting := func(task func() error) func() error {
		return func() (err error) {
			for err == nil && writers.Load() > 0 {
				err = task()
			}
			return err
		}
	}
	checkpoints := make(chan *Checkpoint)
	callers := []func() error{
		func() error {
			defer writers.Add(-1)
			for entries := range slices.Chunk(own.entries, 97) {
				store.Append(own.id, entries)
				if _, err := store.View().Chain(own.id, store.View().Count(own.id)); err != nil {
					return err
				}
			}
			return nil
		},
		func() error {
			defer writers.Add(-1)
			defer close(checkpoints)
			for k := range far.blocks {
				ahead := min(firstOf(uint64(k+2))+9, far.count())
				if _, err := store.Offer([]block.Piece{far.blocks[min(k^1, len(far.blocks)-1)], far.plain(ahead, ahead+50)}, noBudget, 0); err != nil {
					return err
				}
				checkpoints <- store.Checkpoint()
			}
			return nil
		},
		func() (err error) {
			for c := range checkpoints {
				_, _, failure := c.Save()
				err = errors.Join(err, failure, c.Release())
			}
			return err
		},
		whileWriting(func() error { _, err := store.Maintain(); return err }),
		whileWriting(func() error { return scrubAll(store) }),
		whileWriting(func() error { return spotCheck(store.View(), own) }),
		whileWriting(func() error { return spotCheck(store.View(), far) }),
	}
	check(t, store.each(len(callers), func(i int) error { return callers[i]() }))

	manifest := save(t, store)
	check(t, store.Close())
	store, err = Open(vfs.Default, dir, o, manifest)
	check(t, err)
	defer store.Close()
	for s, want := range map[*truth]entry.Number{own: own.count(), far: lastOf(uint64(len(far.blocks) - 1))} {
		if got, err := store.View().Chain(s.id, want); err != nil || got != s.chain(want) {
			t.Errorf("stream %d ends with the wrong chain: %v", s.id, err)
		}
	}
}

func spotCheck(v *View, s *truth) error {
	if v.Count(s.id) == 0 {
		return nil
	}
	n := 1 + rand.N(v.Count(s.id))
	p, err := v.Piece(s.id, n, n, true)
	if err != nil || p.Chain != s.chain(n) {
		return errors.Join(err, fmt.Errorf("wrong chain after %d", n))
	}
	found := false
	for m, err := range v.Postings(s.id, s.entries[n-1].To, everything, true) {
		if err != nil || m.Entry != s.entries[m.Number-1] {
			return errors.Join(err, fmt.Errorf("wrong posting at %d", m.Number))
		}
		found = found || m.Number == n
	}
	if !found {
		return fmt.Errorf("entry %d is not among its payee's postings", n)
	}
	return nil
}
