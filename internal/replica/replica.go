package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/clock"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/notary"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/report"
)

// Replica is the logic of one member of an outpost, which runs in a node.Node or in the simulator.
// Its methods are safe for concurrent use, and their callbacks must not block.
type Replica struct {
	place
	state
	onFatal  func(error)
	onGiveUp func(bool)
	monitor  *health.Monitor

	group      groupRef
	links      linksRef
	proposer   *proposer
	retries    *retries
	stepper    *stepper
	controller *controller
	digests    *digests
	announcer  *announcer
	carrying   *carrying
	closer     *closer
	dismisser  *dismisser
	formats    *peerFormats
	gossip     *gossip
	reporter   *report.Reporter
	time       *timekeeper
	space      *diskSpace
	vault      *vaulting
	keys       *keyKeeper
	notary     *notary.Notary
}

// Group gives the Raft group, for delivering its messages and for upkeep.
func (r *Replica) Group() *raftgroup.Group { return r.group.Load() }

// Leading reports whether the replica believes that it leads its outpost.
func (r *Replica) Leading() bool { return r.leading.Load() }

// DeliverDatagram hands over a datagram from any link, and reports whether it was authentic and new.
func (r *Replica) DeliverDatagram(datagram []byte) bool {
	if isDismissal(datagram) {
		r.dismisser.hear(datagram)
		return false
	}
	return r.links.Deliver(datagram)
}

// Leader is the slot of the outpost's leader, or -1.
func (r *Replica) Leader() network.Slot { return r.group.leader() }

// Standing is this replica's place in its group. Unlike Status, it costs next to nothing.
func (r *Replica) Standing() raftgroup.Status { return r.group.Status() }

// Spent is ledger.Ledger's. It gives nothing while no ledger is open.
func (r *Replica) Spent(yield func(ledger.Stage, time.Duration) bool) {
	if l := r.ledger.Load(); l != nil {
		l.Spent(yield)
	}
}

// Now is the outpost's clock, or 0 if that is not known yet.
func (r *Replica) Now() entry.Time { return r.time.Now() }

// Wall is the machine's wall clock in mission time, corrected if the rest of the outpost disagrees. It takes no lock.
func (r *Replica) Wall() entry.Time { return r.time.wall() }

// TokenTime is the time by which tokens expire. It takes no lock.
func (r *Replica) TokenTime() time.Time {
	now := r.time.wall()
	if r.time.alone() { // TokenDisputed has the caller try again
		now = 0
	}
	return max(now, r.TokenFloor()).UTC()
}

// TokenDisputed reports whether a token that TokenTime lets through may have expired, since the machines disagree on the time or have yet to be heard.
func (r *Replica) TokenDisputed(expires time.Time) bool { return r.time.disputed(expires) }

// AwaitWall blocks briefly until Wall rests on a majority's clocks.
func (r *Replica) AwaitWall(ctx context.Context) error { return r.time.awaitMajority(ctx) }

// Summary is the ledger's, confirmed or not. It is nil while the ledger is being replaced.
func (r *Replica) Summary() *ledger.Summary {
	if l := r.ledger.Load(); l != nil {
		return l.Summary()
	}
	return nil
}

// ReadAsync gives the ledger once it holds all that the outpost had
// acknowledged when the call was made (R8). What is read from it needs ConfirmAsync.
func (r *Replica) ReadAsync(done func(*ledger.Ledger, error)) {
	r.InspectAsync(func(l *ledger.Ledger, err error) {
		if err == nil {
			err = r.vault.check()
		}
		if err == nil && !l.Serves() {
			err = ErrHalted
		}
		done(l, err)
	})
}

// InspectAsync is ReadAsync for upkeep, which goes on while the outpost is
// recovering or halted. Its money and its history may then be from the past.
func (r *Replica) InspectAsync(done func(*ledger.Ledger, error)) {
	r.Group().Read(func(err error) {
		l := r.ledger.Load()
		if err == nil && l == nil {
			err = ErrUnavailable
		}
		done(l, err)
	})
}

// ConfirmAsync calls done once a majority is known to have had the state of l
// as it is now. Call it after reading l, and before passing on what was read.
func (r *Replica) ConfirmAsync(l *ledger.Ledger, done func(error)) { r.digests.confirm(l, done) }

// ControlAsync commits an operator's command. It reports success only once Status shows the result.
func (r *Replica) ControlAsync(c ledger.Control, done func(error)) {
	if err := r.keepsPaths(c.Roster); err != nil {
		done(err)
		return
	}
	r.controller.commit(c, func(err error) {
		if l := r.ledger.Load(); err == nil && l != nil {
			r.announcer.afterPublishing(l.Summary().Index, func() { done(nil) })
		} else {
			done(err)
		}
	})
}

// AcceptClockAsync is how an operator declares that the replicas' wall clocks are
// right. It moves the outpost's clock forward to them, however far, and gives the time.
// A clock that is ahead of them stays where it is, and is no longer in doubt.
// No clock moves until the command is applied. by has only By and Call.
func (r *Replica) AcceptClockAsync(by ledger.Control, done func(entry.Time, error)) {
	if _, err := r.controller.mayPropose(); err != nil {
		done(0, err)
		return
	}
	switch wall, was := r.time.toAccept(); {
	case wall == 0:
		done(0, ErrNoMajority)
	case r.time.split():
		done(0, fmt.Errorf("%w: %s", ledger.ErrControl, explainSplit))
	case was.Sub(wall) > clock.Bound && !r.time.inDoubt():
		done(0, fmt.Errorf("%w: accepting only moves a clock forward, and %s", ledger.ErrControl, explainAhead(was.Sub(wall))))
	default:
		by.AcceptClock, by.Accepted = true, wall
		r.ControlAsync(by, func(err error) {
			if err == nil {
				r.time.accepted()
			}
			done(r.Now(), err)
		})
	}
}

// Revoked reports whether this replica has applied the token's revocation. For a read,
// call it after ReadAsync has answered. Writes are checked again as they are applied.
func (r *Replica) Revoked(id ledger.TokenID) bool {
	l := r.ledger.Load()
	return l != nil && l.Revoked(id) && l.TokensErr() == nil
}

// EndedByRestore is Ledger.EndedByRestore, as far as this replica has applied its log.
func (r *Replica) EndedByRestore(id ledger.TokenID, issuedIn entry.Incarnation) bool {
	l := r.ledger.Load()
	return l != nil && l.EndedByRestore(id, issuedIn)
}

// Debt is the wall time until a token has earned the answers that this replica has applied. It is 0 while readings stand still at the genesis.
func (r *Replica) Debt(id ledger.TokenID) time.Duration {
	if l := r.ledger.Load(); l != nil {
		if paidAt := l.DebtPaidAt(id); paidAt != 0 && !r.time.unconfirmed() {
			return r.net.Wall(max(paidAt.Sub(r.Now()), 0))
		}
	}
	return 0
}

// TokenLife is Ledger.TokenLife, as far as this replica has applied its log.
func (r *Replica) TokenLife() entry.Incarnation {
	if l := r.ledger.Load(); l != nil {
		return l.TokenLife()
	}
	return 0
}

// TokenFloor is Ledger.TokenFloor, as far as this replica has applied its log.
func (r *Replica) TokenFloor() entry.Time {
	if l := r.ledger.Load(); l != nil {
		return l.TokenFloor()
	}
	return 0
}

// AdminLife is Ledger.AdminLife, as far as this replica has applied its log.
func (r *Replica) AdminLife() entry.Incarnation {
	if l := r.ledger.Load(); l != nil {
		return l.AdminLife()
	}
	return 0
}

// Watches has the reads that wait for the ledger to change. All are woken if it is replaced, or can no longer be read.
func (r *Replica) Watches() *watch.Index { return &r.watches }

// LogPaused reports whether this replica has stopped following its leader for
// lack of space. Its ledger is out of date, so it can't answer reads.
func (r *Replica) LogPaused() bool { return r.Group().Status().LogPaused }

// Check classifies the error of a read. An error that answers the question, such as "not found", passes
// through. Any other is this replica's own trouble, and becomes ErrUnavailable so that the client tries another.
func (r *Replica) Check(err error) error {
	for _, answer := range []error{nil, ledger.ErrNotFound, ledger.ErrNotFinal, ledger.ErrLateCredit, ledger.ErrBadCursor, ledger.ErrBackwards, ledger.ErrRestored} {
		if errors.Is(err, answer) {
			return err
		}
	}
	if errors.Is(err, disk.ErrCorrupt) {
		r.fail(err)
	} else if raftgroup.UnreadableFile(err) != "" {
		r.Group().ReadFailed(err, false)
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
}

// StopLinks ends all sending. It is the first step of a stop, while the loops still run.
func (r *Replica) StopLinks() { r.links.Stop() }

// CloseLedger is the last step of a stop, once the loops and the Raft group have stopped.
func (r *Replica) CloseLedger() (err error) {
	if l := r.ledger.Swap(nil); l != nil {
		err = l.Close()
	}
	r.watches.WakeAll()
	return err
}

// fail rebuilds the replica if its data is damaged or stays unreadable, and ends it otherwise.
func (r *Replica) fail(err error) {
	switch {
	case errors.Is(err, disk.ErrCorrupt):
		r.group.rebuild(err)
	case errors.Is(err, disk.ErrCold):
		r.Group().Missed(err)
	case raftgroup.UnreadableFile(err) != "":
		r.Group().ReadFailed(err, true)
	default:
		r.onFatal(err)
	}
}
