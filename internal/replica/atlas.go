package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
)

// atlas lays the roster's sites over the network file, so that no file has to reach an outpost when another joins, moves or leaves (R22).
// Its number of slots never falls, although the ledger's does while a replica is rebuilt.
type atlas struct {
	home entry.Outpost
	ring *keyring.Ring
	// onAddresses, if set, is given the addresses before anything is sent to them.
	onAddresses func(*network.Network)

	// network lies over the file as it was at the start, and addresses over the file as it is now.
	network, addresses atomic.Pointer[network.Network]

	mu          sync.Mutex
	first, file *network.Network
	roster      roster.Roster
}

func newAtlas(c *Config) *atlas {
	a := &atlas{home: c.Home, ring: c.Keys, onAddresses: c.OnAddresses, first: c.Network}
	a.network.Store(c.Network.UpTo(max(c.Network.Founders(), int(c.Home)+1)))
	a.setFile(c.Network)
	return a
}

// Network has the outposts and links that the replica now knows of.
func (p place) Network() *network.Network {
	if p.atlas == nil {
		return p.net
	}
	return p.atlas.network.Load()
}

// Addresses is Network with the addresses that the network file has now.
func (p place) Addresses() *network.Network { return p.atlas.addresses.Load() }

// FollowFile takes up the addresses of a network file that has changed.
func (r *Replica) FollowFile(file *network.Network) { r.atlas.setFile(file) }

func (a *atlas) setFile(file *network.Network) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.file = file
	a.address()
}

func (a *atlas) address() {
	n := a.file.UpTo(len(a.network.Load().Outposts))
	if a.roster.Sites != nil {
		n = a.roster.Over(a.file, a.home)
	}
	if a.addresses.Store(n); a.onAddresses != nil {
		a.onAddresses(n)
	}
}

// follow takes up a roster's sites.
func (a *atlas) follow(r *roster.Roster) {
	if r.Sites == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	same := func(a, b roster.Site) bool { return a.Slot == b.Slot && a.Edition == b.Edition }
	if len(r.Members) < len(a.network.Load().Outposts) || slices.EqualFunc(r.Sites, a.roster.Sites, same) && r.Retired() == a.roster.Retired() {
		return
	}
	for _, site := range r.Sites {
		if site.Card != nil && site.Slot != a.home {
			a.ring.Introduce(site.Name, *site.Card)
		}
	}
	a.roster = *r
	a.address()
	a.network.Store(r.Over(a.first, a.home))
}
