package replica

import (
	"cmp"
	"errors"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// Overloaded reports whether a batch would be turned away for lack of room.
func (r *Replica) Overloaded() bool { return r.proposer.full() }

// SubmitAsync settles a batch, or says why it couldn't. It keeps no reference to b.
func (r *Replica) SubmitAsync(b *ledger.Batch, done func(ledger.Receipt, error)) {
	r.submitUntil(b, 0, done)
}

// submitUntil waits for cold data until some time, which is 0 before the first wait.
func (r *Replica) submitUntil(b *ledger.Batch, until time.Duration, done func(ledger.Receipt, error)) {
	err := cmp.Or(r.admit(isUrgent(b)), r.checkIncarnation(b.Incarnation))
	var proposal *ledger.Proposal
	if err == nil {
		proposal, err = ledger.Prepare(b, r.home)
	}
	if l := r.ledger.Load(); err == nil && proposal.HasDetails() && r.proposer.state.format() < ledger.Format7 { // no command could hold it
		err = ledger.ErrDetailsNotUpgraded
	} else if err == nil && l != nil && proposal.Size() > 0 {
		if proposal, err = l.StopOldBatch(b, proposal); err == nil {
			err = r.foretell(l, b, proposal)
		}
	}
	switch {
	case errors.Is(err, disk.ErrCold):
		r.submitOnceFetched(b, err, cmp.Or(until, r.proposer.now()+ColdPatience), done)
	case err != nil:
		done(ledger.Receipt{}, err)
	case proposal.Size() == 0:
		r.answerByReading(proposal.Receipt, done)
	default:
		r.submit(proposal, b.Prompt, isUrgent(b), done)
	}
}

func (r *Replica) submit(p *ledger.Proposal, prompt, urgent bool, done func(ledger.Receipt, error)) {
	done = unknownIfCold(done)
	if p.Size() < leastSharedBytes {
		r.proposer.submit(p, prompt, urgent, done)
	} else {
		r.retries.submit(p, prompt, done)
	}
}

// answerByReading completes the receipt of a batch that has nothing for the log. Its final
// position is that of a read, since a leader that has been deposed may not know it yet (R8).
func (r *Replica) answerByReading(receipt ledger.Receipt, done func(ledger.Receipt, error)) {
	r.ReadAsync(func(l *ledger.Ledger, err error) {
		if err != nil {
			done(ledger.Receipt{}, err)
			return
		}
		receipt.FinalPosition = l.Summary().Final.Position
		r.ConfirmAsync(l, func(err error) { done(receipt, err) })
	})
}

// TakesPayments says why SubmitAsync would now turn away even a freeze, if it would.
func (r *Replica) TakesPayments() error { return r.admit(true) }

// CheckServes says why the outpost answers payments with "halted", if it does. Any replica can tell.
func (r *Replica) CheckServes() error {
	switch l := r.ledger.Load(); {
	case l == nil:
	case !l.Summary().Serves():
		return ErrHalted
	case l.Summary().Unguarded > 0:
		return ledger.ErrGuarding
	}
	return nil
}

// admit says why a batch must be turned away, if it must.
func (r *Replica) admit(urgent bool) error {
	switch {
	case !r.leading.Load():
		if _, err := r.controller.mayPropose(); err != nil {
			return err
		}
	case r.Overloaded() && !urgent:
		return ErrOverloaded
	}
	if err := r.vault.check(); err != nil {
		return err
	}
	switch l := r.ledger.Load(); {
	case r.space.ofOutpost() != raftgroup.SpaceEnough && !urgent:
		return ErrDiskFull
	case l != nil && !l.Summary().Serves():
		return ErrHalted
	}
	return nil
}

// checkIncarnation need not wait for the log. An outpost serves nothing from a restore until its new incarnation begins,
// and only a restore, for which every replica is stopped, can end one.
func (r *Replica) checkIncarnation(wanted *entry.Incarnation) error {
	if wanted == nil {
		return nil
	}
	l := r.ledger.Load()
	if l == nil {
		return ErrNoMajority
	}
	switch s := l.Summary(); {
	case !s.Serves():
		return ErrHalted
	case s.Closings.Current(r.home) != *wanted:
		return ErrRestored
	}
	return nil
}

// isUrgent reports whether a batch only freezes or unfreezes. An operator must be
// able to stop an account whatever its payments have done to the disks or the queue.
func isUrgent(b *ledger.Batch) bool {
	return len(b.Requests) == 1 && (b.Requests[0].Kind == entry.Freeze || b.Requests[0].Kind == entry.Unfreeze)
}
