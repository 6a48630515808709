package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// ColdPatience is how long one request may wait for old data that the replica has yet to fetch (R28). A look-up
// of an old key reads up to three extents, one after another.
const ColdPatience = 5 * time.Second

// AwaitColdAsync reports whether err is that of a read which lacked old data, and may now be tried again.
func (r *Replica) AwaitColdAsync(err error, patience time.Duration, done func(again bool)) {
	if miss, ok := errors.AsType[*disk.ColdRead](err); ok && patience > 0 {
		r.Group().AwaitCold(miss, patience, done)
	} else {
		done(false)
	}
}

// foretell is Ledger.Foretell. Any error but a lack of old data is this replica's own trouble.
func (r *Replica) foretell(l *ledger.Ledger, b *ledger.Batch, p *ledger.Proposal) error {
	err := l.Foretell(b, p)
	if errors.Is(err, disk.ErrCold) {
		return err
	}
	return r.Check(err)
}

// submitOnceFetched prepares a batch again when the old data that it needs is here. Until then it holds up no other request.
func (r *Replica) submitOnceFetched(b *ledger.Batch, miss error, until time.Duration, done func(ledger.Receipt, error)) {
	kept := *b
	kept.Requests, kept.Masks = slices.Clone(b.Requests), slices.Clone(b.Masks)
	r.AwaitColdAsync(miss, until-r.proposer.now(), func(again bool) {
		if again {
			r.proposer.chores.Post(func() { r.submitUntil(&kept, until, done) })
		} else {
			done(ledger.Receipt{}, fmt.Errorf("%w: the request needs old data that this replica is still fetching, and no other copy answers", ErrUnavailable))
		}
	})
}

// holds gives raftgroup.Config's VaultHolds.
func (v *vaulting) holds() func([]transfer.File, func(bool)) {
	if v.keeper == nil {
		return nil
	}
	return v.keeper.Holds
}

// buildings is raftgroup.Config's Buildings.
func (c *Config) buildings() (all []network.SlotSet) {
	n := c.Network
	if c.Addresses != nil {
		n = c.Addresses()
	}
	return n.Outposts[c.Home].ByBuilding()
}

// unknownIfCold covers a batch that has been applied, but whose receipt needs old data. That has been sent for, and a retry gets the receipt.
func unknownIfCold(done func(ledger.Receipt, error)) func(ledger.Receipt, error) {
	return func(receipt ledger.Receipt, err error) {
		if errors.Is(err, disk.ErrCold) {
			err = ErrUnknown
		}
		done(receipt, err)
	}
}
