package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// controller decides whether this replica may propose commands, and commits control commands:
// those of operators, of the closer and of the auditor.
type controller struct {
	slot    network.Slot
	state   *state
	digests confirmer
	clock   interface{ reading() entry.Time }
	group   controlGroup
	// vault says why nothing may be proposed, if it shows that the disks may be old (R20).
	vault interface{ check() error }
}

// controlGroup is what the controller needs of the Raft group.
type controlGroup interface {
	leader() network.Slot
	proposeUrgent(command []byte, tag any, failed func(error))
}

// confirmer is what the controller needs of digests.
type confirmer interface {
	confirm(l *ledger.Ledger, done func(error))
	stalled() error
}

// mayPropose gives the clock reading for a command, if this replica is the leader.
func (c *controller) mayPropose() (entry.Time, error) {
	if !c.state.leading.Load() {
		if leader := c.group.leader(); leader >= 0 && leader != c.slot {
			return 0, ErrNotLeader
		}
		return 0, ErrNoMajority
	}
	if err := cmp.Or(c.vault.check(), c.digests.stalled()); err != nil {
		return 0, err
	}
	if now := c.clock.reading(); now != 0 {
		return now, nil
	}
	return 0, ErrNoMajority
}

// commit commits a control command. The replica's state is confirmed
// first, since the command may be a conclusion drawn from it, such as a fork.
func (c *controller) commit(control ledger.Control, done func(error)) {
	if _, err := c.mayPropose(); err != nil {
		done(err)
		return
	}
	c.digests.confirm(c.state.ledger.Load(), func(err error) {
		if err != nil {
			done(err)
		} else {
			c.proposeControl(control, done)
		}
	})
}

func (c *controller) proposeControl(control ledger.Control, done func(error)) {
	now, err := c.mayPropose()
	if err != nil {
		done(err)
		return
	}
	command, err := control.Command(c.state.format(), now)
	if err != nil {
		if !errors.Is(err, ledger.ErrControl) {
			err = fmt.Errorf("%w: %w", ledger.ErrControl, err)
		}
		done(err)
		return
	}
	c.group.proposeUrgent(command, func(answer error) { c.confirmOutcome(answer, done) }, done)
}

// unapplied lists the outcomes of a proposal that this replica has not applied.
var unapplied = []error{ErrUnknown, ErrNotLeader, ErrNoMajority, ErrOverloaded, ErrTooLate, errDisputed}

// confirmOutcome passes on the outcome of a proposal. One that comes from applying it must be confirmed first.
func (c *controller) confirmOutcome(outcome error, done func(error)) {
	if slices.ContainsFunc(unapplied, func(e error) bool { return errors.Is(outcome, e) }) {
		done(outcome)
		return
	}
	c.digests.confirm(c.state.ledger.Load(), func(err error) {
		if err != nil {
			outcome = ErrUnknown
		}
		done(outcome)
	})
}
