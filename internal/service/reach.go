package service

import (
	"context"
	"time"

	"connectrpc.com/grpchealth"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/service/rpc"
)

// These trade how long a closed port stops payments against a hand-over for a replica that is only starting or stopping.
const (
	reachEvery  = time.Second
	reachWithin = 3 * time.Second
	reachTries  = 3
)

// watchReach tells the replica whether it can connect to the API of another that it hears.
// Raft has ports of its own, so nothing else shows that no write can be passed to a leader.
func (s *peers) watchReach(ctx context.Context, slot network.Slot) {
	for failed := 0; rpc.Pause(ctx, loop.OnBeat(reachEvery)); {
		was, heard := failed >= reachTries, s.node.Standing().Up[slot]
		if !heard { // its machine may have gone without closing them, and another may come under its name
			s.peer(slot).DropIdle()
		}
		if failed++; !heard || s.connects(ctx, slot) {
			failed = 0
		}
		if is := failed >= reachTries; is != was {
			s.node.SetUnreached(slot, is)
			s.unreached[slot].Store(is)
		}
	}
}

// connects uses a new connection, since an old one may have outlasted a firewall's change, or died in it unseen.
func (s *peers) connects(ctx context.Context, slot network.Slot) bool {
	fresh := s.sites.Load().peers[slot].previous.Another() // it sends no token, and either release answers there
	defer fresh.Close()
	return answers(ctx, fresh)
}

// answers asks for a health check with an empty message. It doesn't mind what the answer is, or how slow.
func answers(ctx context.Context, peer *rpc.Peer) bool {
	_, problem := peer.Do(ctx, &rpc.Call{
		Procedure: "/" + grpchealth.HealthV1ServiceName + "/Check", Request: &api.Done{}, Response: &api.Done{}, Deadline: time.Now().Add(reachWithin),
	})
	return problem == nil || problem.Reason != api.ReasonUnreachable && problem.Reason != rpc.ReasonUntrusted
}
