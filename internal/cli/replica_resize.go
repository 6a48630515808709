package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/probe"
)

// resize is what `replica add` and `replica remove` share.
type resize struct {
	*lab.Lab
	home entry.Outpost
	// members has the replicas that the outpost last said it has, and settled those that are neither joining nor leaving.
	members, settled network.SlotSet
	// cancelsAddition says that the replica to remove has not joined. That waits for no replica's log.
	cancelsAddition bool
}

// beginResize locks the admin folder, and asks the outpost which replicas it has.
func beginResize(ctx context.Context, env *Env, outpost string) (_ *resize, unlock func(), err error) {
	z := new(resize)
	if z.Lab, z.home, err = env.adminFor(outpost); err != nil {
		return nil, nil, err
	}
	if unlock, err = lockAdmin(ctx, z.Lab); err != nil {
		return nil, nil, err
	}
	z.Lab = z.Reread() // another command may have had the lock
	if err := requireNewestNetwork(z.Lab); err != nil {
		unlock()
		return nil, nil, err
	}
	if err := followRotations(ctx, z.Lab, z.home); err != nil {
		unlock()
		return nil, nil, err
	}
	asking, cancel := context.WithTimeout(ctx, probe.ElectionPatience)
	defer cancel()
	if err := z.await(asking, "nothing has changed, since "+outpost+" has no leader", func() bool { return true }); err != nil {
		unlock()
		return nil, nil, err
	}
	return z, unlock, nil
}

func (z *resize) outpost() network.Outpost { return z.Network.Outposts[z.home] }

// look asks the leader for the members, and reports whether it answered.
func (z *resize) look(ctx context.Context) bool {
	for _, r := range z.ReplicasAt(z.home) {
		s := probe.Status(ctx, z.Lab, r)
		if !probe.Votes(s) || s.Replica.Role != roleLeader {
			continue
		}
		z.members, z.settled = membersIn(s)
		return true
	}
	return false
}

// membersIn gives an outpost's replicas as one of them knows them, and those that are neither joining nor leaving.
func membersIn(s *api.Status) (members, settled network.SlotSet) {
	for _, member := range s.Replicas {
		slot := network.SlotNumbered(member.Number)
		if members = members.With(slot); !member.Changing {
			settled = settled.With(slot)
		}
	}
	return members, settled
}

func errOtherMembers(l *lab.Lab, home entry.Outpost, odd network.SlotSet) error {
	return fmt.Errorf("nothing has changed, since the outpost and this admin folder's %s disagree about %s; finish adding or removing it, or copy the file from the admin folder that did",
		folder.NetworkFile, l.Network.ReplicaName(home, odd.Last()))
}

func (z *resize) await(ctx context.Context, otherwise string, done func() bool) error {
	for !z.look(ctx) || !done() {
		if !rpc.Pause(ctx, probe.Poll) {
			return &exitError{exitUnsettled, fmt.Errorf("%s; see `meridian status`, and run this again", otherwise)}
		}
	}
	return nil
}

func (z *resize) others(slot network.Slot) (others []lab.Replica) {
	for other := range z.outpost().Listed().Without(slot).All() {
		others = append(others, z.Replica(z.home, other))
	}
	return others
}

// requireVoters fails unless, one slot apart, the outpost has just the replicas in the admin folder's file, and they all vote and take entries.
func (z *resize) requireVoters(ctx context.Context, except network.Slot) error {
	listed := z.outpost().Listed()
	// An added replica votes a moment before its addition is over.
	for start := time.Now(); (z.members&^z.settled).Without(except) != 0 && time.Since(start) < probe.ElectionPatience && rpc.Pause(ctx, probe.Poll); {
		z.look(ctx)
	}
	if odd := (listed ^ z.settled | (z.members ^ z.settled)).Without(except); odd != 0 {
		return errOtherMembers(z.Lab, z.home, odd)
	}
	others := z.others(except)
	ask := func(r lab.Replica) *api.Status { return probe.Status(ctx, z.Lab, r) }
	voters := probe.Voters(ctx, others, len(others), ask)
	for _, r := range others {
		switch s := voters[r.Slot]; {
		case s == nil:
			return &exitError{exitUnsettled, fmt.Errorf("nothing has changed, since %s is not voting; start it or replace it first", r.Name)}
		case s.Replica.LogPaused && !z.cancelsAddition:
			return &exitError{exitUnsettled, fmt.Errorf("nothing has changed, since the disk of %s is too full to store the change; add space there, or remove or replace that replica first", r.Name)}
		case s.Keys == nil: // only an earlier release leaves these out
			return fmt.Errorf("nothing has changed; upgrade every replica of %s first", z.outpost().Name)
		}
	}
	return awaitResizingFormat(ctx, others, ask)
}

// awaitResizingFormat waits for replicas that run this release, since each reports an earlier format until it has applied its log.
func awaitResizingFormat(ctx context.Context, replicas []lab.Replica, ask func(lab.Replica) *api.Status) error {
	for _, r := range replicas {
		for s := ask(r); s == nil || s.Outposts[r.Home].ReadsFormat < resizingFormat; s = ask(r) {
			if !rpc.Pause(ctx, probe.Poll) {
				return &exitError{exitUnsettled, fmt.Errorf("nothing has changed, since %s has not yet shown format %d; see `meridian status`, and run this again", r.Name, resizingFormat)}
			}
		}
	}
	return nil
}

// resizingFormat is the first in which an outpost's size can change.
const resizingFormat = 5

// tell gives the outpost's replicas in n to all of them but one.
func (z *resize) tell(ctx context.Context, n *network.Network, except network.Slot) error {
	request := &api.SetReplicasRequest{}
	for _, r := range n.Outposts[z.home].Replicas {
		request.Replicas = append(request.Replicas, &api.SetReplicasRequest_Replica{Api: r.API, Raft: r.Raft, Link: r.Link, Removed: r.Removed})
	}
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

// outlastElection repeats a call to one replica while that has no majority, for as long as an election may take.
func outlastElection(ctx context.Context, call func() error) error {
	for start := time.Now(); ; {
		if err := call(); client.Reason(err) != api.ReasonNoMajority || time.Since(start) >= probe.ElectionPatience || !rpc.Pause(ctx, probe.Poll) {
			return err
		}
	}
}

type resizeResult struct {
	Replica string `json:"replica"`
	API     string `json:"api"`
	Dir     string `json:"dir"`
	// Done is false while a new replica has yet to be started. Replicas doesn't count it until then.
	Done        bool   `json:"done"`
	Replicas    int    `json:"replicas"`
	NetworkFile string `json:"network_file"`
}

func (z *resize) result(r lab.Replica, done bool) resizeResult {
	return resizeResult{r.Name, r.API, r.Dir, done, z.settled.Count(), filepath.Join(z.Admin.Dir, folder.NetworkFile)}
}

func (z *resize) advise(w io.Writer, r resizeResult) {
	switch {
	case z.Supervised():
	case z.outpost().Receiver == "":
		fmt.Fprintf(w, "Copy %s to the other outposts before the next change, since they send only to the replicas that they know of. None needs a restart.\n", r.NetworkFile)
	default:
		fmt.Fprintf(w, "Copy %s to the outpost's receiver now, and to the other outposts when you can. None needs a restart.\n", r.NetworkFile)
	}
	if r.Done && r.Replicas%2 == 0 {
		fmt.Fprintf(w, "%d replicas outlast no more failures than %d, so add or remove one more.\n", r.Replicas, r.Replicas-1)
	}
}

func (r *statusReport) resizeNotes() (notes []string) {
	for _, o := range r.Outposts {
		for _, replica := range o.Replicas {
			if replica.Changing {
				notes = append(notes, replica.Name+" is being added or removed. That waits until every replica that stays is up, and has caught up.")
			}
		}
	}
	return notes
}
