package vault

import (
	"fmt"

	"github.com/zeebo/xxh3"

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

// identify names a vault by its marker's making and its place, since a copy has the same marker. It is empty if the making is.
func (s *site) identify(making string) string {
	if making == "" {
		return ""
	}
	return making + "-" + join(xxh3.HashString(s.Place))
}

// mayDecide fails unless a vault is the one that the replica's log names.
func (s *site) mayDecide(v *Vault, view *View) error {
	if d := view.State.Decider; d != nil && view.State.Ships(view.Lineage) && (d.Pending || d.Vault != s.identify(v.making)) {
		return fmt.Errorf("the vault is being moved, and not every replica is known to use %s, so the other building may ask another vault", v)
	}
	return nil
}

// nextDecider gives the command that a leader with some vault is to commit, if any. Otherwise it gives the replicas that keep that vault from deciding for all.
func nextDecider(v *View, own string, reports network.BySlot[Report]) (_ *shipping.Decider, awaited network.SlotSet) {
	d := v.State.Decider
	switch {
	case !v.NamesDecider:
		return nil, 0
	case d == nil:
		return &shipping.Decider{Vault: own}, 0
	case d.Vault == own && d.Pending:
		return &shipping.Decider{Vault: own, At: d.At}, 0
	case d.Vault == own:
		return nil, v.Members & reports.Where(func(r Report) bool { return r.Vault != "" && r.Vault != own })
	}
	if awaited = v.Members &^ reports.Where(func(r Report) bool { return r.Vault == own }); awaited != 0 {
		return nil, awaited
	}
	return &shipping.Decider{Vault: own, Pending: true, At: d.At}, 0
}

func halfMoved(awaited network.SlotSet) error {
	return fmt.Errorf("the leader's vault is not known to be that of %s; give every replica the same vault and restart it, or remove one that is gone", takeover.Describe(awaited))
}
