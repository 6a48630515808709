package vault

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger/shipping"
)

const shipperName = "log"

// shipper sends the committed log to the vault. It commits a mark, sends all up to it, and confirms that with the next mark.
type shipper struct {
	*job
	guard *guard
	// hurry has it ship now. wanted is the highest index that somebody waits for.
	hurry  func()
	wanted atomic.Uint64
	// progress is nil while it has not found its place in the vault.
	progress atomic.Pointer[progress]

	// run is nil until it has compared the vault with the log, and again after any failure.
	run *shipment
	// idle has the loops that no flight is using.
	idle     []loop.Loop
	lateness lateness
}

// progress says that the vault has the log after from, up to has.
type progress struct{ from, has uint64 }

// shipment is one spell of shipping.
type shipment struct {
	vault   *Vault
	lineage uint64
	term    uint64
	progress
	// confirmed is the last mark up to which all was sent, and bytes what has been sent since the last mark.
	confirmed uint64
	bytes     int64
	// spent is a mark under which nothing more may be sent, because one of its objects is damaged and names aren't used twice.
	spent uint64
	// marked is the last mark that this shipment committed, at the time markedAt.
	marked   uint64
	markedAt time.Duration
	// newest names the last log object that was put or found, if any, and snapshot the last manifest that was seen beside the log.
	// Any copy of the vault that has the one has all that was seen before it was put.
	newest   string
	snapshot SnapshotName
	// flights are the objects on their way. crowded says that no other fits beside them, and failure is why any has failed.
	flights []*flight
	crowded bool
	failure error
	// passedOver is a mark whose object would mostly repeat the flights. It waits until one has ended.
	passedOver uint64
}

func newShipper(s *site, g *guard) *shipper {
	sh := &shipper{guard: g, idle: newSenders(s.Runtime)}
	sh.job = s.newJob(shipperName, sh.step)
	sh.hurry = loop.Trigger(sh.loop, sh.job.run)
	return sh
}

func (s *shipper) step() {
	v := s.Replica.View()
	if r := s.run; r != nil && (!v.Leading || v.Term != r.term || s.verified.Load() == nil || !s.passed()) {
		s.stop()
	}
	switch why := cmp.Or(v.State.Halt, s.guard.reason()); {
	case !v.Leading:
		s.lateness.end()
		s.follow(&v, why != "")
	case why != "" && v.State.Halt == "" && v.Ships:
		s.commit(shipping.Command{Halt: why})
	case why != "" || !v.Ships && s.passed():
		s.rest(shipEvery)
	case s.run == nil:
		s.lateness.begin(s.Runtime.Now() - s.Replica.Lacks())
		s.begin(&v)
	case errors.Is(s.run.failure, errLost): // begin finds how much is lost
		s.Log.Warn("the log is sent again", "err", s.run.failure)
		s.lost.CompareAndSwap(0, s.run.has)
		s.run = nil
		s.progress.Store(nil)
		s.rest(shipEvery)
	case s.run.failure != nil:
		s.abort(s.run.failure)
	default:
		s.ship(&v)
	}
}

// follow is the job at a replica that doesn't lead, which has only its check to make. Whoever makes it the leader hurries it.
func (s *shipper) follow(v *View, halted bool) {
	switch {
	case s.passed() || halted:
		s.mended()
		s.rest(retryEvery)
	case v.Open && v.Leader >= 0 && v.Leader != s.Slot:
		s.guard.look(s.job, v)
	default:
		s.mended()
		s.rest(soon)
	}
}

func (s *shipper) stop() {
	s.run = nil
	s.progress.Store(nil)
	s.verified.Store(nil)
}

func (s *shipper) abort(err error) {
	s.stop()
	s.fail(err)
}

// begin compares the vault with the log, and finds where to go on.
func (s *shipper) begin(v *View) {
	from := confirmed(v)
	e, err := s.gather(v.Lineage, from)
	if err == nil && from > 0 && !slices.ContainsFunc(e.log, func(n logName) bool { return n.last == from }) {
		// The vault has lost what it once confirmed, or its listing lags.
		from = v.State.From
		if kept := v.State.Snapshots; len(kept) > 0 {
			from = max(from, kept[0].Index)
		}
		e.log, err = e.vault.listLog(v.Lineage, 0)
	}
	if err != nil {
		s.abort(err)
		return
	}
	s.guard.compareAsLeader(s.job, e, func(v View) {
		switch {
		case !v.Ships:
			s.rest(shipEvery)
			return
		case !s.restate(e, &v):
			return
		case !v.State.Ships(v.Lineage):
			if lineage, err := e.beginning(&v); err != nil {
				s.abort(err)
			} else {
				s.commit(shipping.Command{Begin: lineage, Slot: s.Slot})
			}
			return
		case !e.recorded[v.Lineage]:
			if err := e.vault.putLineage(*v.State.Lineage, v.Applied); err != nil {
				s.abort(err)
				return
			}
		}
		if v.State.Whole() { // the state may speak of a vault that has since been made again
			if _, err := e.vault.getManifest(snapshotName(v.Lineage, v.State.Snapshots[0])); damaged(err) {
				s.commit(*damageReport(&v.State, &shipping.Damage{What: err.Error()}))
				return
			} else if err != nil {
				s.abort(err)
				return
			}
		}
		s.run = &shipment{vault: e.vault, lineage: v.Lineage, term: v.Term}
		s.run.progress = progress{v.State.From, reach(e.log, max(from, v.State.From))}
		var relied []string // a listing that lags may still show what the vault has lost
		for _, n := range e.log {
			if min(s.run.has, v.State.Confirmed) <= n.last && n.last <= s.run.has {
				relied = append(relied, n.String())
			}
			if n.last == s.run.has {
				s.run.newest = n.String()
			}
		}
		if err := e.vault.checkInPlace(relied...); err != nil {
			s.abort(err)
			return
		}
		if s.run.has < v.State.Confirmed {
			s.run.spent = v.State.Confirmed
		}
		s.verified.Store(&v.Lineage)
		s.rest(0)
	})
}

func (s *shipper) ship(v *View) {
	r, now := s.run, s.Runtime.Now()
	s.lateness.expect(r.continues(&v.State), now)
	var last shipping.Mark
	if marks := v.State.Marks; len(marks) > 0 {
		last = marks[len(marks)-1]
	}
	switch {
	case r.has >= last.Index && v.Applied <= r.has:
		s.confirm(v, last.Index, now)
	case r.has >= last.Index:
		s.confirm(v, last.Index, 0)
	case !s.hasRoom():
		s.rest(shipEvery)
		return
	case r.reach() < last.Index && last.Index > max(r.spent, r.passedOver):
		s.send(last)
		return
	}
	due := r.markedAt + shipEvery - now
	if r.marked == 0 || s.wanted.Load() > r.has && len(r.flights) == 0 {
		due = 0
	}
	switch {
	case v.Applied <= r.reach():
		s.rest(shipEvery / 5)
	case due > 0:
		s.rest(due)
	default:
		progress := &shipping.Progress{From: r.from, Confirmed: r.confirmed, Bytes: r.bytes}
		s.Replica.Commit(shipping.Command{Mark: progress}, s.then(func() {
			if marks := s.Replica.View().State.Marks; len(marks) > 0 {
				r.marked, r.markedAt, r.bytes = marks[len(marks)-1].Index, now, r.bytes-progress.Bytes
			}
			s.rest(0)
		}))
	}
}

// confirm notes that the vault has all up to a mark, and so every command up to a time, unless that is 0.
func (s *shipper) confirm(v *View, mark uint64, wholeAt time.Duration) {
	r := s.run
	r.confirmed = mark
	s.progress.Store(new(r.progress))
	if wholeAt > 0 && r.continues(&v.State) {
		s.lateness.advance(wholeAt, s.Runtime.Now())
	}
}

// continues reports whether this much of the log continues a snapshot that the vault has.
func (p progress) continues(s *shipping.State) bool {
	return s.Whole() && s.Snapshots[0].Index >= p.from
}

// rewind has the log after an index sent again, under a new mark.
func (s *shipper) rewind(index uint64) {
	s.loop.Post(func() {
		if r, marks := s.run, s.Replica.View().State.Marks; r != nil && index < r.has && len(marks) > 0 {
			r.has, r.spent = max(index, r.from), marks[len(marks)-1].Index
			r.flights, r.crowded = nil, false // they begin after the gap
			s.progress.Store(new(r.progress))
		}
	})
}

// Lead tells the Keeper that its replica has become the leader.
func (k *Keeper) Lead() { k.shipper.hurry() }

// Has reports whether a restore from the vault would have the command at an index.
func (k *Keeper) Has(index uint64) bool {
	v := k.Replica.View()
	p := progress{v.State.From, v.State.Confirmed}
	if own := k.shipper.progress.Load(); own != nil && v.Leading {
		p = *own
	}
	return v.shipping() && p.continues(&v.State) && p.has >= index
}

// Await says whether the vault has the command at an index: as soon as it has, or else after the limit.
func (k *Keeper) Await(index uint64, limit time.Duration, done func(stored bool)) {
	for was := k.shipper.wanted.Load(); was < index && !k.shipper.wanted.CompareAndSwap(was, index); {
		was = k.shipper.wanted.Load()
	}
	k.shipper.hurry()
	end := k.Runtime.Now() + limit
	var look func()
	look = func() {
		if stored := k.Has(index); stored || k.Runtime.Now() >= end {
			done(stored)
		} else {
			k.Timers.After(soon/2, look)
		}
	}
	look()
}
