package members

import (
	"context"
	"fmt"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
	"meridian.example/meridian/internal/upkeep/probe"
)

// resize is what `replica add` and `replica remove` share.
type resize struct {
	*admin.Outpost
	// members has the replicas that the outpost last said it has, and settled those that are neither joining nor leaving.
	members, settled network.SlotSet
	// cancelsAddition says that the replica to remove has not joined. That waits for no replica's log.
	cancelsAddition bool
}

// beginResize asks the outpost which replicas it has.
func beginResize(ctx context.Context, o *admin.Outpost) (*resize, error) {
	ctx, cancel := context.WithTimeout(ctx, probe.ElectionPatience)
	defer cancel()
	z := &resize{Outpost: o}
	return z, z.await(ctx, "nothing has changed, since "+o.Site().Name+" has no leader", func() bool { return true })
}

// look asks the leader for the members, and reports whether it answered.
func (z *resize) look(ctx context.Context) bool {
	for _, r := range z.ReplicasAt(z.Home) {
		s := probe.Status(ctx, z.Lab, r)
		if !probe.Votes(s) || s.Replica.Role != probe.Leader {
			continue
		}
		z.members, z.settled = admin.MembersIn(s)
		return true
	}
	return false
}

func (z *resize) await(ctx context.Context, otherwise string, done func() bool) error {
	for !z.look(ctx) || !done() {
		if !rpc.Pause(ctx, probe.Poll) {
			return operator.Unsettledf("%s; see `meridian status`, and run this again", otherwise)
		}
	}
	return nil
}

func (z *resize) others(slot network.Slot) (others []lab.Replica) {
	for other := range z.Site().Listed().Without(slot).All() {
		others = append(others, z.Replica(z.Home, other))
	}
	return others
}

// requireVoters fails unless, one slot apart, the outpost has just the replicas in the admin folder's file, and they all vote and take entries.
func (z *resize) requireVoters(ctx context.Context, except network.Slot) error {
	listed := z.Site().Listed()
	// An added replica votes a moment before its addition is over.
	for start := time.Now(); (z.members&^z.settled).Without(except) != 0 && time.Since(start) < probe.ElectionPatience && rpc.Pause(ctx, probe.Poll); {
		z.look(ctx)
	}
	if odd := (listed ^ z.settled | (z.members ^ z.settled)).Without(except); odd != 0 {
		return admin.OtherMembers(z.Lab, z.Home, odd)
	}
	others := z.others(except)
	ask := func(r lab.Replica) *api.Status { return probe.Status(ctx, z.Lab, r) }
	voters := probe.Voters(ctx, others, len(others), ask)
	for _, r := range others {
		switch s := voters[r.Slot]; {
		case s == nil:
			return operator.Unsettledf("nothing has changed, since %s is not voting; start it or replace it first", r.Name)
		case s.Replica.LogPaused && !z.cancelsAddition:
			return operator.Unsettledf("nothing has changed, since the disk of %s is too full to store the change; add space there, or remove or replace that replica first", r.Name)
		}
	}
	if z.settled.Has(except) {
		if risk := historyAtRisk(z.Site(), z.Replica(z.Home, except), voters); risk != "" {
			return operator.Unsettledf("nothing has changed, since %s; try again once `meridian status` no longer shows that", risk)
		}
	}
	return nil
}

// tell gives the outpost's replicas in n to all of them but one.
func (z *resize) tell(ctx context.Context, n *network.Network, except network.Slot) error {
	request := setReplicas(&n.Outposts[z.Home])
	for _, r := range z.others(except) {
		c, err := z.Pinned(r)
		if err == nil {
			err = outlastElection(ctx, func() error {
				_, err := c.SetReplicas(ctx, request)
				return err
			})
			c.Close()
		}
		if err != nil {
			return fmt.Errorf("the outpost keeps its replicas until %s has been told, so run this again: %w", r.Name, err)
		}
	}
	return nil
}

func setReplicas(o *network.Outpost) *api.SetReplicasRequest {
	request := &api.SetReplicasRequest{}
	for _, r := range o.Replicas {
		request.Replicas = append(request.Replicas, &api.SetReplicasRequest_Replica{Api: r.API, Raft: r.Raft, Link: r.Link, Building: r.Building, Removed: r.Removed})
	}
	return request
}

// outlastElection repeats a call to one replica while that has no majority, for as long as an election may take.
func outlastElection(ctx context.Context, call func() error) error {
	for start := time.Now(); ; {
		if err := call(); client.Reason(err) != api.ReasonNoMajority || time.Since(start) >= probe.ElectionPatience || !rpc.Pause(ctx, probe.Poll) {
			return err
		}
	}
}

// Resized is the outcome of adding or removing a replica.
type Resized struct {
	Replica string `json:"replica"`
	API     string `json:"api"`
	Dir     string `json:"dir"`
	// Done is false while a new replica has yet to be started. Replicas doesn't count it until then.
	Done        bool   `json:"done"`
	Replicas    int    `json:"replicas"`
	NetworkFile string `json:"network_file"`
	OldData
	// Supervised says that `up` runs the network, so that no file needs copying.
	Supervised bool `json:"-"`
	// Site is the outpost as the admin folder's file now has it.
	Site network.Outpost `json:"-"`
}

func (z *resize) result(r lab.Replica, done bool) *Resized {
	return &Resized{r.Name, r.API, r.Dir, done, z.settled.Count(), z.NetworkFile(), OldData{}, z.Supervised(), z.Admin.Network.Outposts[z.Home]}
}
