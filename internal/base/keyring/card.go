package keyring

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
)

// Generation counts an outpost's rotations. One that is cut off may leave a number unused.
type Generation uint32

// Secret is a key, which files hold in hex.
type Secret [32]byte

// MarshalText implements encoding.TextMarshaler.
func (s Secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Secret) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw) != len(s) {
		return errors.New("a key is 64 hex digits")
	}
	copy(s[:], raw)
	return nil
}

// derive gives the key for one purpose. Names in the purpose must be quoted, so that no two purposes read the same.
func (s Secret) derive(purpose string, args ...any) Secret {
	return Secret(must(hkdf.Key(sha256.New, s[:], nil, "meridian "+fmt.Sprintf(purpose, args...), len(s))))
}

func (s Secret) exchangeKey() *ecdh.PrivateKey {
	key := s.derive("exchange")
	return must(ecdh.X25519().NewPrivateKey(key[:]))
}

// must is for calls that fail only on a wrong size or type.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Card announces a generation of an outpost's keys. It holds no secret.
type Card struct {
	Generation Generation
	// Oldest ends all generations before it at once.
	Oldest    Generation
	Admin     [ed25519.PublicKeySize]byte
	Exchange  [32]byte
	Signature [ed25519.SignatureSize]byte
}

// MarshalText implements encoding.TextMarshaler.
func (c Card) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, encode(nil, c)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Card) UnmarshalText(text []byte) error {
	raw, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil || !decode(raw, c) {
		return errors.New("a card of keys is damaged or cut short")
	}
	return nil
}

// signed is what the signature covers.
func (c Card) signed(network, outpost string) []byte {
	clear(c.Signature[:])
	return encode(fmt.Appendf(nil, "meridian card %q %q ", network, outpost), c)
}

// Genuine reports whether the admin key that the card names has signed it for this outpost.
func (c Card) Genuine(network, outpost string) bool {
	return c.Oldest <= c.Generation && ed25519.Verify(c.Admin[:], c.signed(network, outpost), c.Signature[:])
}

// encode appends a value whose fields all have a fixed size.
func encode(dst []byte, v any) []byte { return must(binary.Append(dst, binary.LittleEndian, v)) }

func decode(data []byte, v any) bool {
	n, err := binary.Decode(data, binary.LittleEndian, v)
	return err == nil && n == len(data)
}
