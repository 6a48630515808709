// Package probe asks an outpost's replicas how they are, before upkeep changes anything. Silence is an answer here, and not an error.
package probe

import (
	"context"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/hosts"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// Timeout is how long a replica gets to answer a request for its status.
	Timeout = 3 * time.Second
	// ElectionPatience is how long a replica may be without a majority before it counts as not voting.
	ElectionPatience = 10 * time.Second
	// Poll is the pause between two questions to one replica.
	Poll = 100 * time.Millisecond
)

// AwaitNames keeps a slow name server from passing for some outposts' silence. Call it before a short time limit starts.
func AwaitNames(ctx context.Context, l *lab.Lab, homes ...entry.Outpost) {
	var addresses []string
	for _, home := range homes {
		for _, r := range l.ReplicasAt(home) {
			addresses = append(addresses, r.API)
		}
	}
	hosts.AwaitFirst(ctx, addresses...)
}

// Status gives nil if the replica doesn't answer.
func Status(ctx context.Context, l *lab.Lab, r lab.Replica) *api.Status {
	AwaitNames(ctx, l, r.Home)
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	status, err := l.Status(ctx, r)
	if err != nil {
		return nil
	}
	return status
}

// Voters returns the answers of the replicas that vote, by slot. No replica counts as voting during
// an election, so it asks again for a while if some answer and too few vote.
func Voters(ctx context.Context, replicas []lab.Replica, needed int, ask func(lab.Replica) *api.Status) map[network.Slot]*api.Status {
	for start := time.Now(); ; {
		voters, answered := map[network.Slot]*api.Status{}, false
		for _, r := range replicas {
			s := ask(r)
			if answered = answered || s != nil; Votes(s) {
				voters[r.Slot] = s
			}
		}
		if !answered || len(voters) >= min(needed, len(replicas)) || time.Since(start) > ElectionPatience || !rpc.Pause(ctx, Poll) {
			return voters
		}
	}
}

// Leader is the role of an outpost's leader in a status.
const Leader = "leader"

// Votes reports whether a replica answered as part of a majority.
func Votes(s *api.Status) bool {
	role := s.GetReplica().GetRole()
	return s.GetHasMajority() && (role == Leader || role == "follower")
}
