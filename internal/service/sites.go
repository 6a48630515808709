package service

import (
	"context"
	"net/http"
	"sync/atomic"

	"meridian.example/meridian/internal/base/network"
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
	peers    []*rpc.Peer    // this outpost's, by slot
	relays   []http.Handler // the same
}

func (s *peers) peer(slot network.Slot) *rpc.Peer { return s.sites.Load().peers[slot] }

// move takes up the addresses in n, keeping the connections to peers that have stayed.
func (s *peers) move(n *network.Network, tls *folder.TLS) {
	old, next := s.sites.Load(), &sites{outposts: n.Outposts}
	var replicas [network.MaxReplicas]network.Replica // the leader may be one that the file doesn't list yet
	copy(replicas[:], n.Outposts[s.home].Replicas)
	for slot, replica := range network.Slotted(replicas[:]) {
		next.relays = append(next.relays, s.newRelay(replica.API, tls.PeerClient(slot)))
		if old != nil && old.peers[slot].Address == replica.API {
			next.peers = append(next.peers, old.peers[slot])
			continue
		}
		next.peers = append(next.peers, rpc.NewPeer(rpc.EndpointAt(replica.API), tls.PeerClient(slot)))
		if old != nil {
			defer old.peers[slot].Close()
		}
	}
	s.sites.Store(next)
}

func (s *peers) followMoves(ctx context.Context, moves <-chan *network.Network, tls *folder.TLS) {
	for {
		select {
		case <-ctx.Done():
			return
		case n := <-moves:
			s.move(n, tls)
		}
	}
}
