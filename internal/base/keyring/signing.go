package keyring

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"io"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// A generation signs receipts with its X25519 key, by Signal's XEdDSA. The result is a plain Ed25519 signature.
// So every card that an admin key has ever signed certifies a signing key too, and no folder needs a new secret (journal/signed-receipts.md).

// SigningKey is the Ed25519 key that checks what the card's generation signs: the same point, on the Edwards form of the curve.
func (c Card) SigningKey() ed25519.PublicKey {
	u, one := must(new(field.Element).SetBytes(c.Exchange[:])), new(field.Element).One()
	y := new(field.Element).Add(u, one)
	return y.Multiply(y.Invert(y), new(field.Element).Subtract(u, one)).Bytes()
}

// Signer signs for a generation up to Held.
func (v *View) Signer(g Generation) crypto.Signer {
	secret := v.secrets.secret(g).derive("exchange")
	scalar := must(edwards25519.NewScalar().SetBytesWithClamping(secret[:]))
	public := new(edwards25519.Point).ScalarBaseMult(scalar).Bytes()
	if public[31]&0x80 != 0 { // an X25519 key stands for two points, and SigningKey gives the one whose sign is clear
		public[31] &^= 0x80
		scalar.Negate(scalar)
	}
	return signer{scalar, public}
}

type signer struct {
	scalar *edwards25519.Scalar
	public ed25519.PublicKey
}

func (s signer) Public() crypto.PublicKey { return s.public }

// noncePrefix is XEdDSA's. No point is encoded so, which keeps the nonce's hash apart from the challenge's.
var noncePrefix = append([]byte{0xfe}, slices.Repeat([]byte{0xff}, 31)...)

func (s signer) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	var random [64]byte
	rand.Read(random[:])
	nonce := hashToScalar(noncePrefix, s.scalar.Bytes(), message, random[:])
	point := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	challenge := hashToScalar(point, s.public, message)
	return append(point, challenge.MultiplyAdd(challenge, s.scalar, nonce).Bytes()...), nil
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	sum := sha512.Sum512(slices.Concat(parts...))
	return must(edwards25519.NewScalar().SetUniformBytes(sum[:]))
}

// Cards gives an outpost's cards from the replica's folder, and the newest that it has heard of. Some may have ended.
func (v *View) Cards(outpost string) (cards []Card) {
	if g := v.secrets.Grant; g != nil {
		if cards = append(cards, g.Founders[outpost].Card); outpost == v.secrets.Outpost {
			cards = append(cards, g.InUse)
		}
	}
	return slices.DeleteFunc(append(cards, v.Known[outpost].Newest()), func(c Card) bool { return c == Card{} })
}
