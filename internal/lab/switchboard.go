package lab

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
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

// Network has the outposts as they are now.
func (s Switchboard) Network() *network.Network { return s.lab.Reread().Network }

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
	for _, replica := range s.lab.Reread().ReplicasAt(home) {
		if replica.PID() == 0 {
			down = append(down, replica.Name)
		}
	}
	return down
}

// statusWait is how long a replica has to answer before it counts as not voting.
const statusWait = 2 * time.Second

// NotVoting names an outpost's replicas that don't say that they vote, or can't reach a majority now.
func (s Switchboard) NotVoting(ctx context.Context, home entry.Outpost) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	replicas := s.lab.Reread().ReplicasAt(home)
	voting := make([]bool, len(replicas))
	var asking sync.WaitGroup
	for slot, r := range replicas {
		asking.Go(func() { voting[slot] = r.PID() != 0 && s.votes(ctx, r) })
	}
	asking.Wait()
	for slot, r := range replicas {
		if !voting[slot] {
			names = append(names, r.Name)
		}
	}
	return names
}

// votes has the replica read something. A status alone would not do, since it takes a while to show a cut.
func (s Switchboard) votes(ctx context.Context, r Replica) bool {
	c, err := s.lab.Pinned(r)
	if err != nil {
		return false
	}
	defer c.Close()
	if _, err := c.ListConjunctions(ctx, &api.ListConjunctionsRequest{}); err != nil {
		return false
	}
	status, _ := c.GetStatus(ctx, &api.GetStatusRequest{}) // no answer is no vote
	role := status.GetReplica().GetRole()
	return role == "leader" || role == "follower"
}

// Leader names an outpost's leader.
func (s Switchboard) Leader(ctx context.Context, home entry.Outpost) (string, error) {
	leader, err := s.lab.Reread().Leader(ctx, home)
	return leader.Name, err
}

// Fault is Lab.Fault, for actions that take no value.
func (s Switchboard) Fault(ctx context.Context, action, target string) ([]string, error) {
	return s.lab.Reread().Fault(ctx, action, target, "")
}
