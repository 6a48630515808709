package frame

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
)

// Key is a link's secrets and what its datagrams are bound to.
type Key struct {
	Network string
	Link    network.LinkID
	// Secrets is called for each datagram, and what it has returned must not change.
	// A Sealer uses the first secret, and an Opener accepts them all.
	Secrets func() []keyring.Secret
}

// Only is the Secrets of a link whose key never changes.
func Only(secret keyring.Secret) func() []keyring.Secret {
	secrets := []keyring.Secret{secret}
	return func() []keyring.Secret { return secrets }
}

func (k Key) session(secret keyring.Secret, id uint64) cipher.AEAD {
	info := "meridian link 1 " + string([]byte{byte(k.Link.From), byte(k.Link.To)}) + k.Network
	key := must(hkdf.Key(sha256.New, secret[:], binary.LittleEndian.AppendUint64(nil, id), info, 32))
	return must(cipher.NewGCM(must(aes.NewCipher(key))))
}

// session is one run of a sender, as an Opener knows it.
type session struct {
	id uint64
	// aeads go with the Opener's secrets, as far as those have been tried.
	aeads []cipher.AEAD
	// newestUnder sealed the datagram that moved the window last.
	newestUnder keyring.Secret
	window
}

// followKeys takes up a change of the link's secrets. It forgets a session whose window an
// ended secret moved last, since a thief may have moved it past the true sender's counter.
func (o *Opener) followKeys() {
	secrets := o.key.Secrets()
	if slices.Equal(secrets, o.secrets) {
		return
	}
	o.secrets = secrets
	o.sessions = slices.DeleteFunc(o.sessions, func(s *session) bool { return !slices.Contains(secrets, s.newestUnder) })
	for _, s := range o.sessions {
		s.aeads = nil
	}
}
