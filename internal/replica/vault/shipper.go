package vault

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica/raftgroup"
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
	// wholeAt is the time up to which the vault is known to have every command. It is set only while this replica leads.
	wholeAt atomic.Pointer[time.Duration]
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
}

func newShipper(s *site, g *guard) *shipper {
	sh := &shipper{guard: g}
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
		s.wholeAt.Store(nil)
		s.idle(&v, why != "")
	case why != "" && v.State.Halt == "" && v.Ships:
		s.commit(shipping.Command{Halt: why})
	case why != "" || !v.Ships && s.passed():
		s.rest(shipEvery)
	case s.run == nil:
		s.wholeAt.CompareAndSwap(nil, new(s.Runtime.Now()-s.Replica.Lacks()))
		s.begin(&v)
	default:
		s.ship(&v)
	}
}

// idle is the job at a replica that doesn't lead, which has only its check to make. Whoever makes it the leader hurries it.
func (s *shipper) idle(v *View, halted bool) {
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
	var last shipping.Mark
	if marks := v.State.Marks; len(marks) > 0 {
		last = marks[len(marks)-1]
	}
	if r.has < last.Index && last.Index > r.spent {
		s.send(last)
		return
	}
	if r.has >= last.Index {
		s.confirm(v, last, now)
	}
	due := r.markedAt + shipEvery - now
	if r.marked == 0 || s.wanted.Load() > r.has {
		due = 0
	}
	switch {
	case v.Applied <= r.has:
		s.rest(shipEvery / 5)
	case due > 0:
		s.rest(due)
	default:
		s.Replica.Commit(shipping.Command{Mark: &shipping.Progress{From: r.from, Confirmed: r.confirmed, Bytes: r.bytes}}, s.then(func() {
			if marks := s.Replica.View().State.Marks; len(marks) > 0 {
				r.marked, r.markedAt, r.bytes = marks[len(marks)-1].Index, now, 0
			}
			s.rest(0)
		}))
	}
}

// confirm notes that the vault has all up to a mark.
func (s *shipper) confirm(v *View, last shipping.Mark, now time.Duration) {
	r := s.run
	r.confirmed = last.Index
	s.progress.Store(new(r.progress))
	switch {
	case !r.continues(&v.State):
	case v.Applied <= r.has:
		s.wholeAt.Store(&now)
	case r.marked == last.Index && r.markedAt > *s.wholeAt.Load():
		s.wholeAt.Store(new(r.markedAt))
	}
}

// continues reports whether this much of the log continues a snapshot that the vault has.
func (p progress) continues(s *shipping.State) bool {
	return s.Whole() && s.Snapshots[0].Index >= p.from
}

// send sends the next object under a mark.
func (s *shipper) send(under shipping.Mark) {
	r := s.run
	first := r.has + 1
	s.Replica.FetchCommitted(first, under.Index, s.Options.LogBytes, func(e raftgroup.Extent, read func() ([]*pb.Entry, error)) {
		s.loop.Post(func() {
			switch {
			case r.has+1 != first || e.Open && e.Lineage != r.lineage:
				s.rest(0)
			case read != nil:
				s.put(under, read)
			case e.Base >= first:
				s.Log.Warn("the replica no longer has the log that the vault lacks, so the vault resumes from a snapshot", "lacks", first)
				r.progress = progress{e.Base, e.Base}
				s.progress.Store(nil)
				s.rest(0)
			default:
				s.rest(soon)
			}
		})
	})
}

func (s *shipper) put(under shipping.Mark, read func() ([]*pb.Entry, error)) {
	r := s.run
	entries, err := read()
	if err != nil { // the log has moved on, or its scrub will find the damage
		s.rest(shipEvery)
		return
	}
	name := logName{lineage: r.lineage, mark: mark{under.Index, under.Digest}, first: r.has + 1, last: r.has + uint64(len(entries))}
	size, err := r.vault.putEntries(name.String(), entries, r.restsOn(new(s.Replica.View().State))...)
	if errors.Is(err, errLost) { // begin finds how much is lost
		s.Log.Warn("the log is sent again", "err", err)
		s.lost.CompareAndSwap(0, r.has)
		s.run = nil
		s.progress.Store(nil)
		s.rest(shipEvery)
		return
	} else if err != nil {
		s.abort(err)
		return
	}
	s.mended()
	r.newest = name.String()
	// A small object counts double, since it takes a whole block of a disk. A quiet outpost then gathers fewer between
	// snapshots, and its manifests still cost no more than half of its log.
	r.has, r.bytes = name.last, r.bytes+int64(max(size, min(2*size, 4<<10)))
	s.rest(0)
}

// restsOn names the objects that the vault must still have once the next is put, or else that one lies behind a gap.
func (r *shipment) restsOn(s *shipping.State) (names []string) {
	if r.newest != "" {
		names = append(names, r.newest)
	}
	if s.Whole() && r.snapshot != snapshotName(r.lineage, s.Snapshots[0]) {
		r.snapshot = snapshotName(r.lineage, s.Snapshots[0])
		names = append(names, r.snapshot.String())
	}
	return names
}

// rewind has the log after an index sent again, under a new mark.
func (s *shipper) rewind(index uint64) {
	s.loop.Post(func() {
		if r, marks := s.run, s.Replica.View().State.Marks; r != nil && index < r.has && len(marks) > 0 {
			r.has, r.spent = max(index, r.from), marks[len(marks)-1].Index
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
