package lab

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/folder"
)

// Switchboard is the part of a Lab that the console's fault buttons use.
type Switchboard struct{ lab *Lab }

// FindSwitchboard finds the emulated network that runs the replica on this machine, if there is one.
func FindSwitchboard(replica *folder.Replica) (Switchboard, bool) {
	if replica.Network.Emulator == nil {
		return Switchboard{}, false
	}
	l, err := Attach(filepath.Dir(replica.Dir))
	return Switchboard{l}, err == nil && l.Network.ID == replica.Network.ID && l.Supervised()
}

// Dark names the links that are dark.
func (s Switchboard) Dark(ctx context.Context) ([]string, error) {
	links, err := s.lab.Links(ctx)
	var dark []string
	for _, l := range links {
		if l.Dark {
			dark = append(dark, l.Link)
		}
	}
	return dark, err
}

// Down names an outpost's replicas that are not running.
func (s Switchboard) Down(home entry.Outpost) (down []string) {
	for _, replica := range s.lab.ReplicasAt(home) {
		if replica.PID() == 0 {
			down = append(down, replica.Name)
		}
	}
	return down
}

// statusWait is how long a replica has to answer before it counts as not voting.
const statusWait = 2 * time.Second

// NotVoting names an outpost's replicas that don't say that they vote, or of which a leader doesn't say so.
func (s Switchboard) NotVoting(ctx context.Context, home entry.Outpost) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	replicas := s.lab.ReplicasAt(home)
	said := make([]*api.Status, len(replicas))
	var asking sync.WaitGroup
	for slot, r := range replicas {
		asking.Go(func() {
			if r.PID() == 0 {
				return
			}
			if c, err := s.lab.Pinned(r); err == nil {
				defer c.Close()
				said[slot], _ = c.GetStatus(ctx, &api.GetStatusRequest{}) // no answer is no vote
			}
		})
	}
	asking.Wait()
	votes := func(r *api.ReplicaStatus) bool { return r.GetRole() == "leader" || r.GetRole() == "follower" }
	for slot, own := range said {
		denies := func(other *api.Status) bool {
			return other.GetHasMajority() && other.Replica.Role == "leader" && !votes(other.Replicas[slot])
		}
		if !own.GetHasMajority() || !votes(own.Replica) || slices.ContainsFunc(said, denies) {
			names = append(names, replicas[slot].Name)
		}
	}
	return names
}

// Leader names an outpost's leader.
func (s Switchboard) Leader(ctx context.Context, home entry.Outpost) (string, error) {
	leader, err := s.lab.Leader(ctx, home)
	return leader.Name, err
}

// Fault is Lab.Fault, for actions that take no value.
func (s Switchboard) Fault(ctx context.Context, action, target string) ([]string, error) {
	return s.lab.Fault(ctx, action, target, "")
}
