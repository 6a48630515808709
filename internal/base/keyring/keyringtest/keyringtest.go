// Package keyringtest makes the keys of a network for tests. They are the same in every run.
package keyringtest

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
)

// LinkSecret is the key that a link is founded with.
func LinkSecret(id network.LinkID) keyring.Secret {
	return keyring.Secret{1, byte(id.From), byte(id.To)}
}

func signer(n *network.Network, home entry.Outpost) *keyring.Admin {
	return &keyring.Admin{Network: n.ID, Outpost: n.Name(home), Key: keyring.Secret{2, byte(home)}, First: keyring.Secret{3, byte(home)}}
}

// Admin is an outpost's admin key, which knows every other outpost.
func Admin(n *network.Network, home entry.Outpost) *keyring.Admin {
	a := signer(n, home)
	for far := range entry.Outpost(len(n.Outposts)) {
		if far != home {
			a.Meet(signer(n, far))
		}
	}
	return a
}

// Ring is a replica's as it starts. With no grant, it is that of a folder from before format 5.
func Ring(n *network.Network, home entry.Outpost, grant *keyring.Grant) *keyring.Ring {
	s := keyring.Secrets{Network: n.ID, Outpost: n.Name(home), First: signer(n, home).First, Links: map[string]keyring.LinkSecrets{}, Grant: grant}
	for far := range (entry.FirstOutposts(len(n.Outposts)) &^ (1 << home)).All() {
		s.Links[n.Name(far)] = keyring.LinkSecrets{To: LinkSecret(network.LinkID{From: home, To: far}), From: LinkSecret(network.LinkID{From: far, To: home})}
	}
	ring, err := keyring.New(s)
	if err != nil {
		panic(err)
	}
	return ring
}
