package members

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
	"meridian.example/meridian/internal/upkeep/probe"
)

// takeoverPatience is how long the survivors get to finish. One that is far behind must first fetch the other's snapshot, and goes on with that afterwards.
const takeoverPatience = time.Minute

// Takeover is an order to have some replicas go on without the other half of their outpost (R27). It calls no other replica, since a lost one may be slow to fail.
type Takeover struct {
	Network *network.Network
	Home    entry.Outpost
	// Survivors has the listed replicas of one building, or one replica if Alone is set.
	Survivors network.SlotSet
	Alone     bool
	// Discard does without a vault that gives no answer, and Abort gives up an attempt.
	Discard, Abort bool
	// DiscardHistory removes the other replicas even if they may have the only copies of some history.
	DiscardHistory bool
	// Dial gives a client for one replica, with a token that needs no majority.
	Dial func(network.Slot) (*client.Client, error)
	// DescribeDisk says when a waiting replica last ran.
	DescribeDisk func(*api.ReplicaStatus) string
}

// TakenOver is the outcome of a takeover.
type TakenOver struct {
	Survivors []string `json:"survivors"`
	// Removed names the other replicas, and LostBuildings has the building of each.
	Removed       []string `json:"removed"`
	LostBuildings []string `json:"lost_buildings"`
	Aborted       bool     `json:"aborted"`
	// Absent names the survivors that an abort has not reached.
	Absent []string `json:"absent"`
	// Needed names the other replicas if they may have the only copies of some history. They are then not removed.
	Needed []string `json:"needed"`
	// Network is the file with those replicas marked as removed.
	Network *network.Network `json:"-"`
}

// survivor is one that has answered.
type survivor struct {
	*client.Client
	slot   network.Slot
	name   string
	status *api.Status
}

const wordWarning = `Without the vault, nothing keeps both buildings from taking payments, and those of one
would then be lost. Are the other replicas of %s stopped for good, did they never take over,
and has no copy of %s run elsewhere?`

const vouchWarning = `%s has restarted, and can't tell its disk from an old copy.
Check that this is when it last ran: %s.
If its disk was put back from a copy or a snapshot of the machine, going on
can lose payments that were acknowledged since that copy was made.
Is this the disk as the replica last left it?`

// Run takes over, or finishes a takeover that has begun. It then has the survivors' network files mark the other replicas as removed.
func (c Takeover) Run(ctx context.Context, person operator.Person) (*TakenOver, error) {
	survivors, err := c.reach(ctx)
	defer func() {
		for _, s := range survivors {
			s.Close()
		}
	}()
	if err != nil {
		return nil, err
	}
	result := &TakenOver{Aborted: c.Abort, Removed: []string{}, LostBuildings: []string{}, Needed: []string{}, Absent: []string{}}
	result.Survivors = c.names(slotsOf(survivors))
	if c.Abort {
		result.Absent = c.names(c.Survivors &^ slotsOf(survivors))
	}
	if c.Discard && !c.Abort {
		if err := person.Confirm(ctx, fmt.Sprintf(wordWarning, c.Network.Name(c.Home), strings.Join(result.Survivors, " or "))); err != nil {
			return nil, err
		}
	}
	if c.Abort {
		return result, c.abort(ctx, person, survivors)
	}
	if err := c.vouch(ctx, person, survivors); err != nil {
		return nil, err
	}
	if err := c.order(ctx, survivors); err != nil {
		return result, err
	}
	return result, c.removeTheLost(ctx, survivors, result)
}

// abort takes one survivor after the other, so that none is kept out of its group by what is wrong with its partner.
// Those that wait for a vouch come last, since they may follow the partner's abort without one.
func (c Takeover) abort(ctx context.Context, person operator.Person, survivors []survivor) error {
	var failures []error
	for _, waits := range []bool{false, true} {
		for _, s := range survivors {
			if one := []survivor{s}; waits == s.is(raftgroup.RoleWaiting) {
				err := c.order(ctx, one)
				if err != nil && strings.Contains(err.Error(), takeover.ErrNotCurrent.Error()) && waits {
					if err = c.vouch(ctx, person, one); err == nil {
						err = c.order(ctx, one)
					}
				}
				failures = append(failures, err)
			}
		}
	}
	return errors.Join(failures...)
}

func (s survivor) is(role raftgroup.Role) bool {
	return s.status.GetReplica().GetRole() == string(role)
}

func slotsOf(survivors []survivor) (slots network.SlotSet) {
	for _, s := range survivors {
		slots = slots.With(s.slot)
	}
	return slots
}

func (c Takeover) names(slots network.SlotSet) []string {
	names := []string{}
	for slot := range slots.All() {
		names = append(names, c.Network.ReplicaName(c.Home, slot))
	}
	return names
}

// reach gives the survivors that are members. A takeover needs them all, and an abort only one that has its data.
func (c Takeover) reach(ctx context.Context) (reached []survivor, err error) {
	var silent network.SlotSet
	for slot := range c.Survivors.All() {
		s := survivor{slot: slot, name: c.Network.ReplicaName(c.Home, slot)}
		if s.Client, err = c.Dial(slot); err != nil {
			return reached, err
		}
		asking, cancel := context.WithTimeout(ctx, probe.Timeout)
		s.status, err = s.GetStatus(asking, &api.GetStatusRequest{})
		cancel()
		if members, _ := admin.MembersIn(s.status); err == nil && members.Has(slot) && (!c.Abort || !s.is(raftgroup.RoleRejoining)) {
			reached = append(reached, s)
			continue
		}
		if s.Close(); err != nil && !client.Unsettled(err) && ctx.Err() == nil && asking.Err() == nil {
			return reached, err
		}
		silent = silent.With(slot)
	}
	if len(reached) > 0 {
		members, _ := admin.MembersIn(reached[0].status)
		if silent&members == 0 || c.Abort {
			return reached, nil
		}
	}
	if c.Abort {
		return reached, operator.Unsettledf("nothing has changed, since no survivor answers that has its data; start %s", strings.Join(c.names(silent), " or "))
	}
	return reached, operator.Unsettledf("nothing has changed, since %s doesn't answer, and a takeover needs every replica of its building; "+
		"start it, or if its disk is gone too, see `meridian backup restore`", c.Network.ReplicaName(c.Home, silent.First()))
}

// vouch takes the operator's word for each survivor that has restarted. Half of a group can't tell that for itself.
func (c Takeover) vouch(ctx context.Context, person operator.Person, survivors []survivor) error {
	var waiting []survivor
	for _, s := range survivors {
		switch self := s.status.GetReplica(); raftgroup.Role(self.GetRole()) {
		case raftgroup.RoleRejoining:
			return fmt.Errorf("%s has given its data up: %s; if that is intact, restart the replica and run this again", s.name, self.GetWhy())
		case raftgroup.RoleWaiting:
			if err := person.Confirm(ctx, fmt.Sprintf(vouchWarning, s.name, c.DescribeDisk(self))); err != nil {
				return err
			}
			waiting = append(waiting, s)
		default:
		}
	}
	return each(ctx, waiting, func(ctx context.Context, s survivor) error {
		_, err := s.Vouch(ctx, &api.VouchRequest{DiscardVault: c.Discard})
		return err
	})
}

func (c Takeover) order(ctx context.Context, survivors []survivor) error {
	give := func(patience time.Duration, request *api.TakeOverRequest) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return each(ctx, survivors, func(ctx context.Context, s survivor) error {
			_, err := s.TakeOver(ctx, request)
			return err
		})
	}
	err := give(takeoverPatience, &api.TakeOverRequest{Alone: c.Alone, Abort: c.Abort, DiscardVault: c.Discard})
	switch {
	case err == nil:
	case client.Reason(err) != api.ReasonRejected:
		return operator.Unsettledf("the survivors have not finished; see `meridian status`, and run this again, with --abort if one of them is gone for good: %w", err)
	case strings.Contains(err.Error(), takeover.ErrSilent.Error()):
		return fmt.Errorf("%w; mend that and run this again, or, if the vault is gone, add `--discard vault`; "+
			"a survivor that `meridian status` shows to have begun stays out of the old group until then, or until `--abort`", err)
	case !c.Abort: // one survivor may have left before the other refused
		_ = give(probe.Timeout, &api.TakeOverRequest{Alone: c.Alone, Abort: true, DiscardVault: c.Discard}) // `status` shows one that is still out
	}
	return err
}

// each calls the survivors at once, and gives the first failure.
func each(ctx context.Context, survivors []survivor, call func(context.Context, survivor) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, s := range survivors {
		calls.Go(func() error {
			if err := call(ctx, s); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			return nil
		})
	}
	return calls.Wait()
}
