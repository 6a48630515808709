package vault

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// Amend changes the register of a lineage's takeovers (R27), and calls done on any goroutine. It doesn't block.
func (k *Keeper) Amend(lineage uint64, change takeover.Amendment, done func(error)) {
	a, commit := k.arbiter, k.Replica.View().Commit
	var try func()
	try = func() {
		switch v := a.Replica.View(); {
		case !v.Open:
			done(errors.New("the replica has no data open to compare with the vault"))
		case v.Applied < min(commit, v.Commit): // the rest of its log may name another decider
			a.loop.After(soon, try)
		default:
			done(a.amend(lineage, change, &v))
		}
	}
	a.loop.Post(try)
}

// Waits is how long Amend's call to the store has been under way, or the call that holds it up.
func (k *Keeper) Waits() time.Duration {
	waited, _ := k.arbiter.calls.longestWaits()
	return waited
}

func (a *arbiter) amend(lineage uint64, change takeover.Amendment, v *View) error {
	e, err := a.gatherFrom(a.open, lineage, confirmed(v))
	if err == nil {
		err = e.emptied(v)
	}
	if err == nil && change.Reaching != nil {
		err = e.reachedBy(*change.Reaching, v)
	}
	if err != nil {
		return err
	}
	return e.vault.amend(lineage, func(r *takeover.Register) error {
		if err := change.Change(r); err != nil || !change.Decides {
			return err
		}
		return a.mayDecide(e.vault, v)
	})
}

// reachedBy refuses a log that lacks something which the vault has.
func (e *evidence) reachedBy(last raftlog.Point, v *View) error {
	if v.State.Ships(e.lineage) { // or else it may be a restore that has yet to be applied
		if later := e.laterLineage(v); later != "" {
			return fmt.Errorf("%w: %s", takeover.ErrRefused, later)
		}
	}
	lacks := e.head() > last.Index
	if !lacks && len(e.log) > 0 {
		entries, err := e.vault.getLog(slices.MaxFunc(e.log, func(a, b logName) int { return int(a.last - b.last) }))
		if err != nil {
			return err
		}
		lacks = last.Less(pointOf(entries[len(entries)-1]))
	}
	if lacks {
		return fmt.Errorf("%w: it has the log up to entry %d, which these disks lack, so they are from the past", takeover.ErrRefused, e.head())
	}
	return nil
}

// restate has the outpost's takeovers stand in the vault, and its aborted ones void, before anything is shipped. The vault may have been
// silent at the time, or be new. If another takeover stands there instead, the outpost halts.
func (s *shipper) restate(e *evidence, v *View) (ok bool) {
	if len(v.Takeovers) == 0 && len(v.Aborted) == 0 {
		return true
	}
	errStands := errors.New("nothing to write")
	err := e.vault.amend(v.Lineage, func(r *takeover.Register) error {
		if news, err := restateIn(r, v); news || err != nil {
			return err
		}
		return errStands
	})
	switch {
	case err == nil || errors.Is(err, errStands):
		return true
	case damaged(err) || errors.Is(err, errUnfit): // no other building can claim there either, and the arbiter tries again
		return true
	case errors.Is(err, takeover.ErrRefused):
		s.guard.haltForRival(err)
		s.rest(0)
	default:
		s.abort(err)
	}
	return false
}

// restateIn adds to a register what it lacks of a leader's takeovers and aborts.
// It leaves a later claim alone. That may yet be voided, and if it isn't the marks will show that.
func restateIn(r *takeover.Register, v *View) (news bool, refusal error) {
	if news = r.Void(v.Aborted...); r.Claims.BeginWith(v.Takeovers) {
		return news, nil
	}
	return true, r.Stand(v.Takeovers)
}

func (g *guard) haltForRival(refusal error) {
	g.halt(fmt.Sprintf("its takeover was made without the vault, and %v", refusal))
}
