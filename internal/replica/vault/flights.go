package vault

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// A store that takes longer than shipEvery has several log objects on their way at once, so that it lags by about one call.
// Each begins right after what the vault is known to have, and so repeats the entries of the others. They may then land in any order,
// or never, and leave no gap. Together they stay within the size of one object.
// On a narrow link the repeats would slow each other, and so grow without end. So unless the flights are small, half of a further one must be new.
// A link that can carry the log lands an object before as much again has been committed, and so gets each entry once.

// mostFlights keeps up the pace at a store that takes a second for each call, since an object needs a put and a probe.
const mostFlights = 8

// smallFlights is how many bytes the slowest link carries between two marks.
const smallFlights = int64(s3SlowestRate * shipEvery / time.Second)

// flight is a log object on its way.
type flight struct {
	name logName
	// markedAt is a time up to which it has every command, or 0.
	markedAt time.Duration
	bytes    int64
}

// newSenders makes a loop for each flight.
func newSenders(runtime loop.Runtime) (idle []loop.Loop) {
	for i := range mostFlights {
		idle = append(idle, runtime.NewLoop(fmt.Sprint("vault-send-", i)))
	}
	return idle
}

// reach is how far the vault will have the log once the flights have landed.
func (r *shipment) reach() uint64 {
	reach := r.has
	for _, f := range r.flights {
		reach = max(reach, f.name.last)
	}
	return reach
}

// flying is how many bytes are on their way.
func (r *shipment) flying() (bytes int64) {
	for _, f := range r.flights {
		bytes += f.bytes
	}
	return bytes
}

// hasRoom reports whether another flight may begin. Otherwise the end of one hurries the shipper.
func (s *shipper) hasRoom() bool { return len(s.idle) > 0 && !s.run.crowded }

// send begins the next object under a mark.
func (s *shipper) send(under shipping.Mark) {
	r := s.run
	first, room := r.has+1, s.Options.LogBytes-r.flying()
	s.Replica.FetchCommitted(first, under.Index, max(room, 1), func(e raftgroup.Extent, read func() ([]*pb.Entry, error)) {
		s.loop.Post(func() {
			switch {
			case r.has+1 != first || e.Open && e.Lineage != r.lineage:
				s.rest(0)
			case read != nil:
				s.launch(under, read)
			case e.Base >= first && len(r.flights) == 0:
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

func (s *shipper) launch(under shipping.Mark, read func() ([]*pb.Entry, error)) {
	r := s.run
	entries, err := read()
	if err != nil { // the log has moved on, or its scrub will find the damage
		s.rest(shipEvery)
		return
	}
	defer s.rest(0)
	f := &flight{name: logName{lineage: r.lineage, mark: mark{under.Index, under.Digest}, first: r.has + 1, last: r.has + uint64(len(entries))}}
	if r.crowded = f.name.last < under.Index; r.crowded && len(r.flights) > 0 {
		return
	}
	if f.name.last == r.marked {
		f.markedAt = r.markedAt
	}
	var repeated int64
	reach := r.reach()
	for _, e := range entries {
		if f.bytes += int64(len(e.Data)); e.GetIndex() <= reach {
			repeated = f.bytes
		}
	}
	if 2*repeated > f.bytes && r.flying()+f.bytes > smallFlights {
		// The next mark may bring enough that is new, but marks must not pile up behind a put that hangs.
		r.passedOver, r.crowded = under.Index, len(s.Replica.View().State.Marks) > 2*mostFlights
		return
	}
	sender := s.idle[len(s.idle)-1]
	s.idle, r.flights = s.idle[:len(s.idle)-1], append(r.flights, f)
	earlier, snapshot := r.restsOn(new(s.Replica.View().State))
	sender.Post(func() {
		size, err := r.vault.putEntries(f.name.String(), entries, earlier...)
		s.loop.Post(func() {
			s.idle = append(s.idle, sender)
			if i := slices.Index(r.flights, f); i >= 0 && s.run == r {
				r.flights, r.crowded, r.passedOver = slices.Delete(r.flights, i, i+1), false, 0
				if r.failure = cmp.Or(r.failure, err); r.failure == nil {
					s.landed(f, snapshot, size)
				}
			}
			if s.run != nil {
				s.job.run()
			}
		})
	})
}

// restsOn names the objects that the vault must still have once the next is put, or else that one lies behind a gap. It also gives the newest snapshot.
func (r *shipment) restsOn(s *shipping.State) (names []string, snapshot SnapshotName) {
	if r.newest != "" {
		names = append(names, r.newest)
	}
	if snapshot = r.snapshot; s.Whole() && snapshot != snapshotName(r.lineage, s.Snapshots[0]) {
		snapshot = snapshotName(r.lineage, s.Snapshots[0])
		names = append(names, snapshot.String())
	}
	return names, snapshot
}

// landed takes a flight that the vault has, beside a snapshot.
func (s *shipper) landed(f *flight, snapshot SnapshotName, size int) {
	r := s.run
	s.mended()
	// A small object counts double, since it takes a whole block of a disk. A quiet outpost then gathers fewer between
	// snapshots, and its manifests still cost no more than half of its log.
	r.bytes += int64(max(size, min(2*size, 4<<10)))
	if f.name.last <= r.has { // a later one has overtaken it
		return
	}
	r.has, r.newest, r.snapshot = f.name.last, f.name.String(), snapshot
	if v := s.Replica.View(); r.has == f.name.mark.Index && v.Leading && v.Term == r.term {
		s.confirm(&v, r.has, f.markedAt)
	}
}
