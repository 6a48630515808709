package keyring

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"encoding/json"
	"errors"
	"slices"
)

// Admin makes the generations of one outpost. It belongs on no replica's machine.
type Admin struct {
	Network, Outpost string
	// Key is the outpost's admin key. Every copy of it makes the same generations.
	Key Secret
	// First is the secret of generation 0, which is also its token key.
	First Secret
	// Founders is as in Grant.
	Founders map[string]Founder
}

// Founder is how an outpost first knows of another.
type Founder struct {
	Card Card `toml:"card"`
	// Warrant is that of the card's generation.
	Warrant Warrant `toml:"warrant,omitzero" json:",omitzero"`
	// Proof convinces the other outpost's replicas of this one's admin key, if their folders are from before format 5 and name none.
	Proof Secret `toml:"proof,omitzero"`
}

// Grant is what an admin key gives to its outpost's replicas. It holds secrets.
type Grant struct {
	Card Card `toml:"card"`
	// Secrets are those of generations 1 to the card's.
	Secrets []Secret `toml:"secrets,omitempty" json:",omitempty"`
	// InUse is the card to announce, and so the generation to sign with. A later generation is only accepted.
	InUse Card `toml:"in_use"`
	// Warrants are those of generation 0, InUse and Card. The previous release gave none.
	Warrants []Warranted `toml:"warrants,omitempty" json:",omitempty"`
	// Founders has, by name, the other outposts that this one knew when its admin key was made.
	Founders map[string]Founder `toml:"founders,omitempty" json:",omitempty"`
}

// Signer is the private key behind the cards' Admin.
func (a *Admin) Signer() ed25519.PrivateKey {
	seed := a.Key.derive("signing")
	return ed25519.NewKeyFromSeed(seed[:])
}

func (a *Admin) secret(g Generation) Secret {
	if g == 0 {
		return a.First
	}
	return a.Key.derive("generation %d", g)
}

// TokenKey signs the tokens of a generation.
func (a *Admin) TokenKey(g Generation) Secret { return tokenKey(a.secret(g), g) }

func tokenKey(secret Secret, g Generation) Secret {
	if g == 0 {
		return secret
	}
	return secret.derive("tokens")
}

// RootKey is the key of the root certificate that the outpost has from when its generations before oldest are ended.
func (a *Admin) RootKey(oldest Generation) *ecdsa.PrivateKey {
	for try := 0; ; try++ { // one number in 2^32 is too large for the curve
		number := a.Key.derive("root %d, try %d", oldest, try)
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), number[:]); err == nil {
			return key
		}
	}
}

// Card announces generation g, and ends those before oldest.
func (a *Admin) Card(g, oldest Generation) Card {
	signer := a.Signer()
	c := Card{Generation: g, Oldest: oldest}
	copy(c.Admin[:], signer.Public().(ed25519.PublicKey))
	copy(c.Exchange[:], a.secret(g).exchangeKey().PublicKey().Bytes())
	copy(c.Signature[:], ed25519.Sign(signer, c.signed(a.Network, a.Outpost)))
	return c
}

// Grant gives a replica the generations up to the newest card's.
func (a *Admin) Grant(newest, inUse Card) *Grant {
	grant := &Grant{Card: newest, InUse: inUse, Founders: a.Founders}
	for _, c := range slices.Compact([]Card{a.Card(0, 0), inUse, newest}) { // no list has generation 0, and its receipts outlast it
		grant.Warrants = append(grant.Warrants, Warranted{c, a.Warrant(c.Generation)})
	}
	for before := range newest.Generation {
		grant.Secrets = append(grant.Secrets, a.secret(before+1))
	}
	return grant
}

// Meet adds another outpost to a's Founders. Only whoever founded both has the two admin keys.
func (a *Admin) Meet(other *Admin) {
	if a.Founders == nil {
		a.Founders = map[string]Founder{}
	}
	own := [ed25519.PublicKeySize]byte(a.Signer().Public().(ed25519.PublicKey))
	a.Founders[other.Outpost] = Founder{Card: other.Card(0, 0), Warrant: other.Warrant(0), Proof: proof(other.First, a.Outpost, own)}
}

// proof rests on the receiver's first token key, since that is on no disk of the outpost that it vouches for.
func proof(receiver Secret, outpost string, admin [ed25519.PublicKeySize]byte) Secret {
	return receiver.derive("admin of %q is %x", outpost, admin)
}

// Signed is a message from an admin key to its outpost's replicas.
type Signed []byte

const signedPrefix = "meridian message "

// Sign encodes a value as JSON, behind its signature.
func (a *Admin) Sign(v any) Signed {
	body := must(json.Marshal(v))
	return append(ed25519.Sign(a.Signer(), append([]byte(signedPrefix), body...)), body...)
}

// Peek decodes the message without checking its signature.
func (s Signed) Peek(v any) error {
	if len(s) < ed25519.SignatureSize || json.Unmarshal(s[ed25519.SignatureSize:], v) != nil {
		return errors.New("it is damaged or cut short")
	}
	return nil
}

// By reports whether the admin key of a card signed the message.
func (s Signed) By(c Card) bool {
	const n = ed25519.SignatureSize
	return len(s) >= n && ed25519.Verify(c.Admin[:], append([]byte(signedPrefix), s[n:]...), s[:n])
}
