package service

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync/atomic"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service/rpc"
)

// peers is the outpost's other replicas, as this one calls them.
type peers struct {
	*local
	sites atomic.Pointer[sites]
	// unreached says, by slot, whose API this replica can't connect to.
	unreached [len(raftgroup.Status{}.Up)]atomic.Bool
}

// sites is where every replica is, which changes when one is replaced.
type sites struct {
	outposts []network.Outpost
	peers    []routes // this outpost's, by slot
}

// route is a way to call a replica, and to relay whole requests to it.
type route struct {
	*rpc.Peer
	relay http.Handler
}

// routes are the ways to one replica. Calls carry tokens, so it must prove who it is by TLS, even on loopback.
// Only the previous release has no TLS there. Between two addresses on loopback, previous is the way to reach it.
type routes struct{ proved, previous route }

func (r routes) close() {
	r.proved.Close()
	r.previous.Close()
}

func (s *peers) route(slot network.Slot) route {
	r := s.sites.Load().peers[slot]
	if summary := s.node.Summary(); summary != nil && summary.Format < ledger.Format8 {
		return r.previous
	}
	return r.proved
}

func (s *peers) peer(slot network.Slot) *rpc.Peer { return s.route(slot).Peer }

func (s *peers) newRoute(to rpc.Endpoint, config *tls.Config) route {
	return route{rpc.NewPeer(to, config), s.newRelay(to, config)}
}

// move takes up the addresses in n, keeping the connections to peers that have stayed.
func (s *peers) move(n *network.Network, certs *folder.TLS) {
	old, next := s.sites.Load(), &sites{outposts: n.Outposts}
	var replicas [network.MaxReplicas]network.Replica // the leader may be one that the file doesn't list yet
	copy(replicas[:], n.Outposts[s.home].Replicas)
	for slot, replica := range network.Slotted(replicas[:]) {
		if old != nil && old.peers[slot].proved.Address == replica.API {
			next.peers = append(next.peers, old.peers[slot])
			continue
		}
		var r routes
		r.proved = s.newRoute(rpc.Endpoint{Address: replica.API, TLS: true}, certs.PeerClient(slot))
		if r.previous = r.proved; network.IsLoopback(replica.API) && network.IsLoopback(replicas[s.slot].API) {
			r.previous = s.newRoute(rpc.Endpoint{Address: replica.API}, nil)
		}
		if next.peers = append(next.peers, r); old != nil {
			defer old.peers[slot].close()
		}
	}
	s.sites.Store(next)
}

func (s *peers) followMoves(ctx context.Context, moves <-chan *network.Network, certs *folder.TLS) {
	for {
		select {
		case <-ctx.Done():
			return
		case n := <-moves:
			s.move(n, certs)
		}
	}
}
