package keys

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/knowntest"
)

func TestDamageInMemoryReachesNoCheckpoint(t *testing.T) {
	inBothVersions(t, func(t *testing.T, open opener) {
		for name, flip := range map[string]func(*Store){
			"a key":               func(s *Store) { s.active.rows[3].head[0] ^= 1 },
			"the end of a key":    func(s *Store) { s.active.tails[0] ^= 1 << 63 },
			"a key's account":     func(s *Store) { s.active.rows[3].scope ^= 4 },
			"a key's length":      func(s *Store) { s.active.rows[3].form ^= 1 },
			"a fingerprint":       func(s *Store) { s.active.rows[3].fields ^= 1 << 40 },
			"an entry's number":   func(s *Store) { s.active.rows[3].number ^= 1 },
			"a refusal":           func(s *Store) { s.active.rows[3].code ^= 1 },
			"a section's bounds":  func(s *Store) { s.tables[0].chapters[0].sections[0].last.words[3] ^= 1 << 62 },
			"a section's count":   func(s *Store) { s.tables[0].chapters[0].sections[0].keys ^= 64 },
			"the seed of filters": func(s *Store) { s.options.Seed ^= 1 },
		} {
			s, from := open(t, vfs.NewMem(), Options{MemtableKeys: 1024}, nil), newSource(1)
			fill(t, s, from, numbered, 200)
			save(t, s)
			fill(t, s, from, numbered, 20)
			flip(s)
			if _, _, err := s.Checkpoint().Save(); !errors.Is(err, disk.ErrCorrupt) {
				t.Errorf("a flipped bit in %s was saved with %v", name, err)
			}
		}
	})
}

func TestAMergeTakesNoSectionThatChangedInMemory(t *testing.T) {
	inBothVersions(t, func(t *testing.T, open opener) {
		s := open(t, vfs.NewMem(), Options{MemtableKeys: 64}, nil)
		startMerging(t, s, newSource(1))
		waiting := s.merges[0].waiting
		waiting[len(waiting)-1].first.words[0] ^= 1 << 58
		for len(s.merges) > 0 {
			if _, err := s.Maintain(); errors.Is(err, disk.ErrCorrupt) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
		}
		t.Error("the merge ended")
	})
}

// See journal/bugs/damage-in-memory-is-read.md.
func TestLimitALookUpGivesARecordThatChangedInMemory(t *testing.T) {
	s, key, put := open(t, vfs.NewMem(), Options{}, nil), Make(1, "rent"), Record{Fields: 7, Number: 2}
	expectAbsent(t, s.Get, key)
	s.Put(&key, put)
	expectPresent(t, s.Lookup, item{key: key, record: put})
	s.active.rows[0].number ^= 1
	got, _, err := s.Lookup(&key)
	knowntest.Limit(t, err == nil && got != put, "the key of entry %d gave entry %d, and %v", put.Number, got.Number, err)
}
