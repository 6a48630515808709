package tokens

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
)

// See journal/bugs/damage-in-memory-is-read.md.
func TestLimitATokenThatChangedInMemoryIsBelieved(t *testing.T) {
	s := new(Table)
	if s.Revoke(1); !s.Revoked(1) {
		t.Fatal("the token was not revoked")
	}
	digest := s.Digest()
	s.find(1)[8] ^= tokenRevoked
	knowntest.Limit(t, !s.Revoked(1) && s.Err() == nil && s.Digest() == digest, "the flipped bit was noticed")
}
