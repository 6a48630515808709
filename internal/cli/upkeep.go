package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
)

// This file has the helpers that the upkeep commands share.

const (
	// askTimeout is how long a replica gets to answer a request for its status.
	askTimeout = 3 * time.Second
	// electionPatience is how long a replica may be without a majority before it counts as not voting.
	electionPatience = 10 * time.Second
	upkeepPoll       = 100 * time.Millisecond
)

func findReplica(ctx context.Context, l *lab.Lab, name string) (lab.Replica, error) {
	r, err := l.FindReplica(ctx, name)
	if err != nil {
		return r, usagef("%w", err)
	}
	return r, nil
}

// askReplica gives nil if the replica doesn't answer.
func askReplica(ctx context.Context, l *lab.Lab, r lab.Replica) *api.Status {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	status, err := l.Status(ctx, r)
	if err != nil {
		return nil
	}
	return status
}

// askVoters returns the answers of the replicas that vote, by slot. No replica counts as voting during
// an election, so it asks again for a while if some answer and too few vote.
func askVoters(ctx context.Context, replicas []lab.Replica, needed int, ask func(lab.Replica) *api.Status) map[network.Slot]*api.Status {
	for start := time.Now(); ; {
		voters, answered := map[network.Slot]*api.Status{}, false
		for _, r := range replicas {
			s := ask(r)
			if answered = answered || s != nil; votes(s) {
				voters[r.Slot] = s
			}
		}
		if !answered || len(voters) >= min(needed, len(replicas)) || time.Since(start) > electionPatience || !rpc.Pause(ctx, upkeepPoll) {
			return voters
		}
	}
}

// votes reports whether a replica answered as part of a majority.
func votes(s *api.Status) bool {
	role := s.GetReplica().GetRole()
	return s.GetHasMajority() && (role == roleLeader || role == "follower")
}

func printOldData(w io.Writer, aside string) {
	if aside != "" {
		fmt.Fprintf(w, "Its old data is in %s. Delete that once the outpost is well.\n", aside)
	}
	for _, earlier := range folder.SetAsideIn(aside) {
		fmt.Fprintf(w, "First run `meridian backup compare %s`, since that may have payments that the outpost lacks.\n", shellQuote(earlier))
	}
}
