package tokens

import (
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// The table is held to a plain map, which is also how a version 1 snapshot has its tokens.
func TestTokenTableAgreesWithAMap(t *testing.T) {
	random, start := rand.New(rand.NewPCG(1, 2)), time.Date(2031, 1, 1, 0, 0, 0, 5, time.UTC)
	s, model := new(Table), map[ID]Token{}
	for i := range 20_000 {
		id, now := ID(random.Uint64N(200)<<56|1+random.Uint64N(40)), start.Add(time.Duration(i)*time.Second)
		switch old, known := model[id]; {
		case i%1000 == 999:
			s.active().dropExpired(now)
			maps.DeleteFunc(model, func(_ ID, t Token) bool { return !t.Revoked && t.Expires.Before(now) })
		case i%5 == 0:
			s.Revoke(id)
			old.ID, old.Revoked = id, true
			model[id] = old
		default:
			issued := Token{
				ID: id, Role: "holder", Account: entry.Account(random.Uint32()), ReadOnly: i%2 == 0, Label: strings.Repeat("水", i%141),
				Issued: now, Expires: now.Add(time.Duration(random.IntN(3000)) * time.Second), Burst: uint64(i % 3), PerSecond: uint64(i % 7),
			}
			if err := s.Issue(&issued, false); err != nil {
				t.Fatal(err)
			}
			if !known {
				model[id] = issued
			}
		}
		if got, found := s.Get(id); got != model[id] || found != (got.ID != 0) || s.Revoked(id) != model[id].Revoked {
			t.Fatalf("step %d: got %+v, want %+v", i, got, model[id])
		}
	}

	snapshot := s.Checkpoint()
	s.Revoke(1 << 63)
	fromJSON := new(Table)
	text, err := json.Marshal(model)
	if err = errors.Join(err, json.Unmarshal(text, fromJSON)); err != nil {
		t.Fatal(err)
	}
	records, _, _, err := snapshot.Save()
	check(t, err)
	ids := slices.Sorted(maps.Keys(model))
	for name, table := range map[string]*Table{"from JSON": fromJSON, "from bytes": Read(&wire.Reader{Rest: wire.Bytes(nil, records)})} {
		if table.active().count != len(model) || table.active().bytes != len(records) {
			t.Errorf("%s: %d tokens in %d bytes, want %d in %d", name, table.active().count, table.active().bytes, len(model), len(records))
		}
		for _, skip := range []int{0, len(ids) / 2, len(ids) - 1} {
			if !slices.EqualFunc(slices.Collect(table.After(ids[skip])), ids[skip+1:], func(t Token, id ID) bool { return t == model[id] }) {
				t.Errorf("%s: the list after %d tokens differs", name, skip+1)
			}
		}
	}
}

func TestTokensAreBoundedByBytes(t *testing.T) {
	s, now := new(Table), time.Now()
	limitBytes := true
	issue := func(at time.Time) error {
		return s.Issue(&Token{ID: ID(rand.Uint64()), Label: strings.Repeat("𠀀", entry.MaxMemoRunes), Issued: at, Expires: at.Add(time.Hour)}, limitBytes)
	}
	for issue(now) == nil {
		if s.active().bytes > MaxBytes+1000 {
			t.Fatalf("%d tokens take %d bytes", s.active().count, s.active().bytes)
		}
	}
	if s.active().count < 100_000 {
		t.Errorf("only %d tokens fit", s.active().count)
	}
	if s.Revoke(7); !s.Revoked(7) {
		t.Error("a full table took no revocation")
	}
	if limitBytes = false; issue(now) != nil {
		t.Error("format 1 has no such bound, and its replicas must agree")
	}
	if limitBytes = true; issue(now.Add(2*time.Hour)) != nil || s.active().count != 2 {
		t.Errorf("once they have expired, %d are left", s.active().count)
	}
}

func TestDamageInMemoryOutlastsLaterChanges(t *testing.T) {
	s := new(Table)
	s.Revoke(1)
	if _, _, _, err := s.Checkpoint().Save(); err != nil {
		t.Fatal(err)
	}
	s.find(1)[8] ^= tokenRevoked
	s.Revoke(2)
	if _, _, _, err := s.Checkpoint().Save(); err == nil {
		t.Error("a revocation vanished unnoticed")
	}
}

// A full table is asked to forget at every IssueToken, under the ledger's lock.
func TestForgettingNothingCopiesNothing(t *testing.T) {
	now := time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	var s Table
	for i := range uint64(1000) {
		s.Put(&Token{ID: ID(i<<52 | 1), Expires: now.Add(time.Hour), Revoked: i%2 == 0})
	}
	if copies := testing.AllocsPerRun(1, func() { s.ForgetBefore(entry.TimeOf(now)) }); copies > 0 || s.active().count != 1000 {
		t.Errorf("it made %v allocations, and kept %d tokens", copies, s.active().count)
	}
	if s.ForgetBefore(entry.TimeOf(now.Add(2 * time.Hour))); s.active().count != 0 {
		t.Errorf("%d expired tokens are kept", s.active().count)
	}
}
