package keyring

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
)

// Warrant certifies the key with which one generation signs receipts. It holds no secret.
// It is apart from the Card, since a card's size is fixed in the notices that the previous release reads.
type Warrant struct {
	Key       [ed25519.PublicKeySize]byte
	Signature [ed25519.SignatureSize]byte
}

// MarshalText implements encoding.TextMarshaler.
func (w Warrant) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, encode(nil, w)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (w *Warrant) UnmarshalText(text []byte) error {
	raw, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil || !decode(raw, w) {
		return errors.New("the warrant of a signing key is damaged or cut short")
	}
	return nil
}

func (w Warrant) signed(network, outpost string, g Generation) []byte {
	return fmt.Appendf(nil, "meridian warrant %q %q %d %x", network, outpost, g, w.Key)
}

// Genuine reports whether the admin key of a card has signed w for that card's generation.
func (w Warrant) Genuine(network, outpost string, c Card) bool {
	return ed25519.Verify(c.Admin[:], w.signed(network, outpost, c.Generation), w.Signature[:])
}

// Warrant certifies generation g's key for receipts.
func (a *Admin) Warrant(g Generation) (w Warrant) {
	copy(w.Key[:], a.secret(g).receiptKey().Public().(ed25519.PublicKey))
	copy(w.Signature[:], ed25519.Sign(a.Signer(), w.signed(a.Network, a.Outpost, g)))
	return w
}

func (s Secret) receiptKey() ed25519.PrivateKey {
	seed := s.derive("receipts")
	return ed25519.NewKeyFromSeed(seed[:])
}

// Signer signs the receipts of a generation up to Held.
func (v *View) Signer(g Generation) ed25519.PrivateKey { return v.secrets.secret(g).receiptKey() }

// Warranted is a card with its generation's warrant. That is zero if it is unknown, or if the previous release made the card.
type Warranted struct {
	Card    Card    `toml:"card"`
	Warrant Warrant `toml:"warrant"`
}

// Cards gives an outpost's cards from the replica's folder, and the newest that it has heard of. Some may have ended.
func (v *View) Cards(outpost string) (cards []Warranted) {
	newest := Warranted{Card: v.Known[outpost].Newest()}
	if g := v.secrets.Grant; g != nil && outpost != v.secrets.Outpost {
		cards = append(cards, Warranted{g.Founders[outpost].Card, g.Founders[outpost].Warrant})
	} else if g != nil {
		cards = append(cards, Warranted{Card: g.InUse})
		for _, own := range g.Warrants {
			switch own.Card.Generation {
			case newest.Card.Generation:
				newest = Warranted{Card: cmp.Or(newest.Card, own.Card), Warrant: own.Warrant}
			case 0, g.InUse.Generation: // any other has only been offered
				cards = append(cards, own)
			}
		}
	}
	return slices.DeleteFunc(append(cards, newest), func(c Warranted) bool { return c.Card == Card{} })
}
