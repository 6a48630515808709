package vault

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var markedOwner = Owner{Network: "0123456789abcdef", Genesis: 1924992000e9, Outpost: "mars"}

func mustCreate(t *testing.T, s Store) *Vault {
	v, err := Create(s, markedOwner, KindVault)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestAFlippedBitInTheMarkerIsCalledDamage(t *testing.T) {
	s := Folder(vfs.NewMem(), "vault")
	sound := mustCreate(t, s)
	text, _ := s.Get(markerName)
	for bit := range 8 * len(text) {
		flipped := bytes.Clone(text)
		flipped[bit/8] ^= 1 << (bit % 8)
		if err := s.Put(markerName, flipped); err != nil {
			t.Fatal(err)
		}
		if v, err := Open(s, markedOwner); !damaged(err) && (err != nil || v.Kind != sound.Kind || v.making != sound.making) {
			t.Fatalf("%s gives %v", flipped, err)
		}
	}
}

func TestAMarkerWithNoChecksumMayBeDamagedIfItNamesAnother(t *testing.T) {
	s := Folder(vfs.NewMem(), "vault")
	err := s.Put(markerName, []byte(`{"version":1,"kind":"vault","network":"0123456789abcdef","genesis":"1924992000000000000","outpost":"mars","making":"A"}`))
	if _, opening := Open(s, markedOwner); err != nil || opening != nil {
		t.Fatal(err, opening)
	}
	later := markedOwner
	later.Genesis++
	if _, err := Open(s, later); !errors.Is(err, ErrForeign) || !strings.Contains(err.Error(), "another genesis") || !strings.Contains(err.Error(), "keeps its content") {
		t.Errorf("it gives %v", err)
	}
}

// slowStore takes 200 ms for each read and write.
type slowStore struct {
	Store
	now time.Duration
}

func (s *slowStore) Get(name string) ([]byte, error) {
	s.now += 200 * time.Millisecond
	return s.Store.Get(name)
}

func (s *slowStore) Put(name string, data []byte) error {
	s.now += 200 * time.Millisecond
	return s.Store.Put(name, data)
}

func TestOneLookAtASlowStoresMarkerServesTwoObjects(t *testing.T) {
	s := &slowStore{Store: Folder(vfs.NewMem(), "vault")}
	v := mustCreate(t, &watchedStore{Store: s, now: func() time.Duration { return s.now }})
	for _, c := range []struct{ pause, takes time.Duration }{{0, 600}, {20, 400}, {20, 400}, {250, 600}} {
		s.now += c.pause * time.Millisecond
		began := s.now
		if err := v.put("object", nil); err != nil || s.now-began != c.takes*time.Millisecond {
			t.Errorf("after a pause of %d ms, an object took %v: %v", c.pause, s.now-began, err)
		}
	}
}
