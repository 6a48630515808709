package members

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
	"meridian.example/meridian/internal/upkeep/probe"
)

// removeTheLost ends a takeover. It goes by what the survivors say now, since one may have taken the other's snapshot in the takeover.
func (c Takeover) removeTheLost(ctx context.Context, survivors []survivor, result *TakenOver) error {
	ctx, cancel := context.WithTimeout(ctx, takeoverPatience)
	defer cancel()
	result.Network = c.Network.Clone()
	o := &result.Network.Outposts[c.Home]
	lost := o.Listed() &^ slotsOf(survivors)
	if !c.DiscardHistory {
		if held, err := c.awaitHistory(ctx, survivors); err != nil {
			return errors.Join(operator.Unsettledf("the survivors have taken over, but have removed nobody; see `meridian status`, and run this again"), err)
		} else if !held { // a listed replica that returns is admitted afresh, and keeps its cold files
			result.Needed = c.names(lost)
			return nil
		}
	}
	for slot := range lost.All() {
		o.Replicas[slot].Removed, result.LostBuildings = true, append(result.LostBuildings, o.Replicas[slot].Building)
	}
	request := setReplicas(o)
	err := each(ctx, survivors, func(ctx context.Context, s survivor) error {
		return outlastElection(ctx, func() error {
			_, err := s.SetReplicas(ctx, request)
			return err
		})
	})
	if err != nil {
		return errors.Join(operator.Unsettledf("the survivors have taken over, but their network files still list the others; see `meridian status`, and run this again"), err)
	}
	if err := c.awaitRemoval(ctx, survivors, *o); err != nil {
		return err
	}
	result.Removed = c.names(lost)
	return nil
}

// refresh asks the survivors for their status again.
func refresh(ctx context.Context, survivors []survivor) (err error) {
	for i := 0; i < len(survivors) && err == nil; i++ {
		s := &survivors[i]
		if s.status, err = s.GetStatus(ctx, &api.GetStatusRequest{}); err != nil {
			err = fmt.Errorf("%s: %w", s.name, err)
		}
	}
	return err
}

// awaitHistory reports whether a survivor or the vault is known to have every cold file (R28). It gives a survivor that is catching up time to find out.
func (c Takeover) awaitHistory(ctx context.Context, survivors []survivor) (held bool, _ error) {
	for start := time.Now(); ; {
		if err := refresh(ctx, survivors); err != nil {
			return false, err
		}
		held = c.holdHistory(survivors)
		unsure := slices.ContainsFunc(survivors, func(s survivor) bool { return !holdersIn(s.status).Filling.Has(s.slot) })
		if held || !unsure || time.Since(start) >= probe.ElectionPatience || !rpc.Pause(ctx, probe.Poll) {
			return held, nil
		}
	}
}

// holdHistory takes each survivor's word for itself alone. To lack no bytes is not enough, since nor does a replica with no snapshot.
func (c Takeover) holdHistory(survivors []survivor) bool {
	return slices.ContainsFunc(survivors, func(s survivor) bool {
		holders := holdersIn(s.status)
		return holders.Vault && !c.Discard || holders.Replicas.Has(s.slot)
	})
}

// awaitRemoval returns once the survivors are the only members. An old replica that runs may have been admitted again before their
// files changed. It is then removed as any other is, which takes the files of all the other members.
func (c Takeover) awaitRemoval(ctx context.Context, survivors []survivor, o network.Outpost) error {
	for {
		err := refresh(ctx, survivors)
		var readmitted network.SlotSet
		for _, s := range survivors {
			members, _ := admin.MembersIn(s.status)
			readmitted |= members &^ slotsOf(survivors)
		}
		if err == nil && readmitted == 0 {
			return nil
		}
		for slot := range readmitted.All() {
			err = errors.Join(err, c.tell(ctx, slot, o))
		}
		if !rpc.Pause(ctx, probe.Poll) {
			return errors.Join(operator.Unsettledf("the survivors have taken over, but the removal of the others is not over, so leave them running; "+
				"see `meridian status`, and run this again; the members beyond the survivors are: %s", strings.Join(c.names(readmitted), " and ")), err)
		}
	}
}

// tell has an old replica mark the others as removed. Its own file must go on listing it.
func (c Takeover) tell(ctx context.Context, slot network.Slot, o network.Outpost) error {
	o.Replicas = slices.Clone(o.Replicas)
	o.Replicas[slot].Removed = false
	replica, err := c.Dial(slot)
	if err != nil {
		return err
	}
	defer replica.Close()
	ctx, cancel := context.WithTimeout(ctx, probe.Timeout)
	defer cancel()
	_, err = replica.SetReplicas(ctx, setReplicas(&o))
	return err
}
