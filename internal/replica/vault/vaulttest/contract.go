// Package vaulttest has what the tests of vaults share.
package vaulttest

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/internal/replica/vault"
)

// Contract checks that an empty store behaves as vault.Store says.
func Contract(t *testing.T, s vault.Store) {
	t.Helper()
	owner := vault.Owner{Network: "net", Genesis: 1, Outpost: "mars"}
	if _, err := vault.Open(s, owner); !errors.Is(err, vault.ErrMissing) {
		t.Fatalf("opening an empty store gave %v", err)
	}
	if _, err := vault.Create(s, owner, vault.KindVault); err != nil {
		t.Fatal(err)
	}
	wantList := func(prefix, after string, want ...string) {
		t.Helper()
		if got, err := s.List(prefix, after, func() {}); err != nil || !slices.Equal(got, want) {
			t.Errorf("List(%q, %q) = %q, %v; want %q", prefix, after, got, err, want)
		}
	}
	wantList("o/log/", "")
	large := bytes.Repeat([]byte("meridian"), 1<<20)
	for _, name := range []string{"o/log/b2", "o/log/a1", "o/log/b1", "o/files/b1", "o/log/b1"} {
		if err := s.Put(name, large); err != nil {
			t.Fatalf("Put(%q): %v", name, err)
		}
	}
	if got, err := s.Get("o/log/b1"); err != nil || !bytes.Equal(got, large) {
		t.Errorf("Get gave %d bytes, %v", len(got), err)
	}
	wantList("o/log/", "", "o/log/a1", "o/log/b1", "o/log/b2")
	wantList("o/log/b", "o/log/", "o/log/b1", "o/log/b2")
	wantList("o/log/", "o/log/b1", "o/log/b2")
	for range 2 {
		if err := s.Delete("o/log/b1"); err != nil {
			t.Errorf("Delete: %v", err)
		}
	}
	if _, err := s.Get("o/log/b1"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Get of a deleted object gave %v", err)
	}
	if gone, kept := s.Probe("o/log/b1"), s.Probe("o/log/b2"); !errors.Is(gone, os.ErrNotExist) || kept != nil {
		t.Errorf("Probe gave %v for a deleted object, and %v for another", gone, kept)
	}
	wantList("o/log/b", "", "o/log/b2")
}

// CheckCreate has rivals race for some names, in a store that has passed Contract and has conditional writes.
func CheckCreate(t *testing.T, s vault.Store) {
	t.Helper()
	for _, name := range []string{"o/takeovers/1", "o/takeovers/2", "o/takeovers/3"} {
		var rivals sync.WaitGroup
		outcomes := make([]error, 8)
		for i := range outcomes {
			rivals.Go(func() { outcomes[i] = s.Create(name, []byte{byte(i)}) })
		}
		rivals.Wait()
		kept, err := s.Get(name)
		if err != nil {
			t.Fatal(err)
		}
		for i, err := range outcomes {
			if (err == nil) != (kept[0] == byte(i)) {
				t.Errorf("%s holds the object of rival %d, and rival %d got %v", name, kept[0], i, err)
			}
		}
		if err := s.Create(name, []byte("late")); !errors.Is(err, os.ErrExist) {
			t.Errorf("Create of a name that is taken gave %v", err)
		}
	}
}
