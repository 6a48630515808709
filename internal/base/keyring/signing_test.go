package keyring

import (
	"crypto"
	"crypto/ed25519"
	"testing"
)

// Half of all keys need their sign turned, so 64 generations have both kinds.
func TestACardChecksWhatItsGenerationSignsAndNothingElse(t *testing.T) {
	const newest = 63
	a := &Admin{Network: "n", Outpost: "mars", Key: Secret{1}, First: Secret{2}}
	card := a.Card(newest, 0)
	ring := must(New(Secrets{Network: a.Network, Outpost: a.Outpost, First: a.First, Grant: a.Grant(card, card)}))
	message := []byte("12.50 from mars:1")
	for g := range Generation(newest + 1) {
		signature := must(ring.View().Signer(g).Sign(nil, message, crypto.Hash(0)))
		if key := a.Card(g, 0).SigningKey(); !ed25519.Verify(key, message, signature) {
			t.Errorf("generation %d: the signature is wrong", g)
		} else if ed25519.Verify(key, message[1:], signature) || ed25519.Verify(a.Card(g+1, 0).SigningKey(), message, signature) {
			t.Errorf("generation %d: the signature fits another message or key", g)
		}
	}
	if cards := ring.View().Cards("mars"); cards[0] != a.Card(0, 0) {
		t.Errorf("after rotations, the first of its cards is of generation %d", cards[0].Generation)
	}
}
