package ledger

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
	s, model := &state{Tokens: new(tokenTable)}, map[TokenID]Token{}
	for i := range 20_000 {
		id, now := TokenID(random.Uint64N(200)<<56|1+random.Uint64N(40)), start.Add(time.Duration(i)*time.Second)
		switch old, known := model[id]; {
		case i%1000 == 999:
			s.Tokens.dropExpired(now)
			maps.DeleteFunc(model, func(_ TokenID, t Token) bool { return !t.Revoked && t.Expires.Before(now) })
		case i%5 == 0:
			s.revoke(id)
			old.ID, old.Revoked = id, true
			model[id] = old
		default:
			issued := Token{
				ID: id, Role: "holder", Account: entry.Account(random.Uint32()), ReadOnly: i%2 == 0, Label: strings.Repeat("水", i%141),
				Issued: now, Expires: now.Add(time.Duration(random.IntN(3000)) * time.Second), Burst: uint64(i % 3), PerSecond: uint64(i % 7),
			}
			if err := s.issue(&issued); err != nil {
				t.Fatal(err)
			}
			if !known {
				model[id] = issued
			}
		}
		if got, found := s.Tokens.get(id); got != model[id] || found != (got.ID != 0) || s.revoked(id) != model[id].Revoked {
			t.Fatalf("step %d: got %+v, want %+v", i, got, model[id])
		}
	}

	snapshot := s.Tokens.clone()
	s.revoke(1 << 63)
	asMap, fromJSON := map[TokenID]Token{}, new(tokenTable)
	text, err := json.Marshal(snapshot)
	if err = errors.Join(err, json.Unmarshal(text, &asMap), json.Unmarshal(text, fromJSON)); err != nil || !maps.Equal(asMap, model) {
		t.Fatalf("the JSON is not the map's: %v", err)
	}
	ids := slices.Sorted(maps.Keys(model))
	for name, table := range map[string]*tokenTable{"cloned": snapshot, "from JSON": fromJSON, "from bytes": readTokenTable(&wire.Reader{Rest: snapshot.append(nil)})} {
		if table.count != len(model) || table.bytes != snapshot.bytes {
			t.Errorf("%s: %d tokens in %d bytes, want %d in %d", name, table.count, table.bytes, len(model), snapshot.bytes)
		}
		for _, skip := range []int{0, len(ids) / 2, len(ids) - 1} {
			if !slices.EqualFunc(slices.Collect(table.after(ids[skip])), ids[skip+1:], func(t Token, id TokenID) bool { return t == model[id] }) {
				t.Errorf("%s: the list after %d tokens differs", name, skip+1)
			}
		}
	}
}

func TestTokensAreBoundedByBytes(t *testing.T) {
	s, now := &state{Format: Format2, Tokens: new(tokenTable)}, time.Now()
	issue := func(at time.Time) error {
		return s.issue(&Token{ID: TokenID(rand.Uint64()), Label: strings.Repeat("𠀀", entry.MaxMemoRunes), Issued: at, Expires: at.Add(time.Hour)})
	}
	for issue(now) == nil {
		if s.Tokens.bytes > MaxTokenBytes+1000 {
			t.Fatalf("%d tokens take %d bytes", s.Tokens.count, s.Tokens.bytes)
		}
	}
	if s.Tokens.count < 100_000 {
		t.Errorf("only %d tokens fit", s.Tokens.count)
	}
	if s.revoke(7); !s.revoked(7) {
		t.Error("a full table took no revocation")
	}
	if s.Format = Format1; issue(now) != nil {
		t.Error("format 1 has no such bound, and its replicas must agree")
	}
	if s.Format = Format2; issue(now.Add(2*time.Hour)) != nil || s.Tokens.count != 2 {
		t.Errorf("once they have expired, %d are left", s.Tokens.count)
	}
}
