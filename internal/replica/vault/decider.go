package vault

import (
	"fmt"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// Two vaults can't decide between two buildings. So the log names the one vault that may, and a move takes two commands:
//
//  1. Once every replica has found the new vault, it becomes the pending decider. No vault decides then.
//  2. Once that is committed, it decides.
//
// If the second is committed, each building has a disk with it, which therefore knows the first to be committed. That building's
// claim comes from its furthest log, which is such a disk's. So it can't be made in the old vault.
// model/vaults.pml checks that.

// mayDecide fails unless this is the vault that a replica's log names.
func (v *Vault) mayDecide(view *View) error {
	if d := view.State.Decider; d != nil && view.State.Ships(view.Lineage) && (d.Pending || d.Making != v.making) {
		return fmt.Errorf("the vault is being moved, and not every replica is known to use %s, so the other building may ask another vault", v)
	}
	return nil
}

// nextDecider gives the command that a leader with some vault is to commit, if any. Otherwise it gives the replicas that keep that vault from deciding for all.
func nextDecider(v *View, making string, reports network.BySlot[Report]) (_ *shipping.Decider, awaited network.SlotSet) {
	d := v.State.Decider
	switch {
	case !v.NamesDecider:
		return nil, 0
	case d == nil:
		return &shipping.Decider{Making: making}, 0
	case d.Making == making && d.Pending:
		return &shipping.Decider{Making: making, At: d.At}, 0
	case d.Making == making:
		return nil, v.Members & reports.Where(func(r Report) bool { return r.Making != "" && r.Making != making })
	}
	if awaited = v.Members &^ reports.Where(func(r Report) bool { return r.Making == making }); awaited != 0 {
		return nil, awaited
	}
	return &shipping.Decider{Making: making, Pending: true, At: d.At}, 0
}

func halfMoved(awaited network.SlotSet) error {
	return fmt.Errorf("the leader's vault is not known to be that of %s; give every replica the same vault and restart it, or remove one that is gone", takeover.Describe(awaited))
}
