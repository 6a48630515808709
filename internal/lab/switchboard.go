package lab

import (
	"context"
	"path/filepath"
	"slices"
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

// Voters sorts the replicas of which an outpost needs a majority into those that vote now and the rest, running or not.
func (s Switchboard) Voters(ctx context.Context, home entry.Outpost) (voting, absent []string) {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	l := s.lab.Reread()
	replicas := l.ReplicasAt(home)
	statuses := make([]*api.Status, len(replicas))
	var asking sync.WaitGroup
	for i, r := range replicas {
		if r.PID() != 0 {
			asking.Go(func() { statuses[i] = l.statusWithMajority(ctx, r) })
		}
	}
	asking.Wait()
	for i, r := range replicas {
		beingAdded := slices.ContainsFunc(statuses, func(other *api.Status) bool {
			return slices.ContainsFunc(other.GetReplicas(), func(m *api.ReplicaStatus) bool {
				return m.Number == uint32(r.Slot+1) && m.Changing && (m.Role == "learner" || m.Role == "rejoining")
			})
		})
		switch role := statuses[i].GetReplica().GetRole(); {
		case role == "leader" || role == "follower":
			voting = append(voting, r.Name)
		case !beingAdded:
			absent = append(absent, r.Name)
		}
	}
	return voting, absent
}

// statusWithMajority is nil unless the replica can read something. A status alone would not do, since it takes a while to show a cut.
func (l *Lab) statusWithMajority(ctx context.Context, r Replica) *api.Status {
	c, err := l.Pinned(r)
	if err != nil {
		return nil
	}
	defer c.Close()
	if _, err := c.ListConjunctions(ctx, &api.ListConjunctionsRequest{}); err != nil {
		return nil
	}
	status, _ := c.GetStatus(ctx, &api.GetStatusRequest{}) // no answer is no vote
	return status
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
