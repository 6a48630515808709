package members

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
	"meridian.example/meridian/internal/upkeep/probe"
)

// Replaced is the outcome of a replacement.
type Replaced struct {
	Replica string `json:"replica"`
	API     string `json:"api"`
	Dir     string `json:"dir"`
	OldData
	Moved       bool   `json:"moved"`
	NetworkFile string `json:"network_file"`
	Started     bool   `json:"started"`
	// Site is the outpost as the admin folder's file now has it.
	Site network.Outpost `json:"-"`
}

// Replace puts an empty replica in the place of one that has stopped. The outpost need not have a leader.
func Replace(ctx context.Context, o *admin.Outpost, person operator.Person, name string, to Place) (*Replaced, error) {
	l := o.Lab
	old, err := admin.FindReplica(ctx, l, name)
	if err != nil {
		return nil, err
	}
	n := l.Network.Clone()
	place := &n.Outposts[old.Home].Replicas[old.Slot]
	was := *place
	*place = to.addresses(was)
	if err := errors.Join(n.Check(), n.CheckAddresses()); err != nil {
		return nil, operator.Usagef("%w", err)
	}
	if err := retire(ctx, person, l, old); err != nil {
		return nil, err
	}
	result := &Replaced{
		Replica: old.Name, API: place.API, Moved: *place != was, Site: n.Outposts[old.Home],
		Dir: folder.ReplicaDir(l.Dir(), n, old.Home, old.Slot), NetworkFile: o.NetworkFile(),
	}
	if _, err := folder.SetDataAside(result.Dir); err != nil {
		return nil, err
	}
	result.OldData = oldDataIn(result.Dir)
	if err := l.Admin.SetNetwork(n); err != nil {
		return nil, err
	}
	if err := errors.Join(l.Admin.WriteReplica(result.Dir, old.Home, old.Slot), o.ShareNetwork(n)); err != nil {
		return nil, err
	}
	if l.Network = n; l.Supervised() {
		if _, err := l.Fault(ctx, "restart", old.Name, ""); err != nil {
			return nil, err
		}
		result.Started = true
	}
	return result, nil
}

// retire makes sure that the old replica is gone, and that the outpost can do without it.
func retire(ctx context.Context, person operator.Person, l *lab.Lab, old lab.Replica) error {
	if !l.Supervised() && (old.PID() != 0 || probe.Status(ctx, l, old) != nil) {
		return fmt.Errorf("%s is still running at %s; stop it for good first", old.Name, old.API)
	}
	replicas := l.ReplicasAt(old.Home)
	others, needed := slices.DeleteFunc(slices.Clone(replicas), func(r lab.Replica) bool { return r.Slot == old.Slot }), len(replicas)/2+1
	answers := probe.Voters(ctx, others, needed, func(r lab.Replica) *api.Status { return probe.Status(ctx, l, r) })
	if risk := historyAtRisk(l.Network.Outposts[old.Home], old, answers); risk != "" {
		if old.PID() != 0 {
			return operator.Unsettledf("nothing has changed, since %s; try again once `meridian status` no longer shows that", risk)
		}
		if err := person.Confirm(ctx, fmt.Sprintf("Now %s.\nIf its disk is sound, start it again and wait. Otherwise keep that disk, and the vault.\nReplace %s anyway?", risk, old.Name)); err != nil {
			return err
		}
	}
	if voters := len(answers); voters < needed {
		question := fmt.Sprintf(`Only %d of the other replicas answered as voters, and the new one needs %d to join.
If the rest are gone for good, the old one's disk may hold the last copy of acknowledged
payments: keep it, and see 'meridian backup restore'.
Replace %s anyway?`, voters, needed, old.Name)
		if err := person.Confirm(ctx, question); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil || !l.Supervised() {
		return err
	}
	_, err := l.Fault(ctx, "stop", old.Name, "")
	return err
}
