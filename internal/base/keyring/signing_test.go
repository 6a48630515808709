package keyring

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
)

func signingRing(a *Admin, grant *Grant) *Ring {
	return must(New(Secrets{Network: a.Network, Outpost: a.Outpost, First: a.First, Grant: grant}))
}

func TestAWarrantCertifiesOneGenerationOfOneOutpost(t *testing.T) {
	a := &Admin{Network: "n", Outpost: "mars", Key: Secret{1}, First: Secret{2}}
	thief := &Admin{Network: "n", Outpost: "mars", Key: Secret{9}, First: a.First}
	keys, message := signingRing(a, a.Grant(a.Card(2, 0), a.Card(2, 0))).View(), []byte("12.50 from mars:1")
	for g := range Generation(3) {
		w, card := a.Warrant(g), a.Card(g, 0)
		if !w.Genuine("n", "mars", card) || !ed25519.Verify(w.Key[:], message, ed25519.Sign(keys.Signer(g), message)) {
			t.Errorf("generation %d: the warrant is not of its key", g)
		}
		if w.Genuine("m", "mars", card) || w.Genuine("n", "earth", card) || w.Genuine("n", "mars", a.Card(g+1, 0)) || thief.Warrant(g).Genuine("n", "mars", card) {
			t.Errorf("generation %d: a warrant fits another network, outpost, generation or admin key", g)
		}
	}
}

func TestOnlyGenerationsInUseAreAnnouncedWithTheirWarrants(t *testing.T) {
	a := &Admin{Network: "n", Outpost: "mars", Key: Secret{1}, First: Secret{2}}
	ring := signingRing(a, a.Grant(a.Card(2, 2), a.Card(1, 0)))
	require := func(want ...Card) {
		t.Helper()
		got := slices.DeleteFunc(ring.View().Cards("mars"), func(c Warranted) bool { return c.Warrant != a.Warrant(c.Card.Generation) })
		if !slices.EqualFunc(got, want, func(c Warranted, card Card) bool { return c.Card == card }) {
			t.Errorf("got %+v", got)
		}
	}
	require(a.Card(0, 0), a.Card(1, 0))
	ring.Introduce("mars", a.Card(2, 2)) // as when another replica has had the second delivery
	require(a.Card(0, 0), a.Card(1, 0), a.Card(2, 2))
}

// A keys file learns that a key has ended only from a later key, and a generation with no warrant is no key.
func TestThePreviousReleaseCannotReplaceKeysThatSignReceipts(t *testing.T) {
	a := &Admin{Network: "n", Outpost: "mars", Key: Secret{1}, First: Secret{2}}
	grant := func(g Generation, warrants bool) *Grant {
		grant := a.Grant(a.Card(g, g), a.Card(g, g))
		if !warrants {
			grant.Warrants = nil
		}
		return grant
	}
	ring := signingRing(a, grant(0, false))
	for _, next := range []*Grant{grant(1, false), grant(2, true)} {
		if err := ring.Take(next); err != nil {
			t.Fatal(err)
		}
	}
	if err := ring.Take(grant(3, false)); err == nil || !strings.Contains(err.Error(), "earlier release") {
		t.Errorf("got %v", err)
	}
}
