package disktrust_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// replica plays the replica in slot 0 through a script. Each event advances the machine, as raftgroup does.
type replica struct {
	*disktrust.Machine
	t     *testing.T
	group disktrust.Group
	log   disktrust.Log
	// did has what the machine has asked for since the script last looked.
	did []string
}

// oldPlacement is the one under which the replica last ran.
const oldPlacement = 100

func at(term, index uint64) raftlog.Point { return raftlog.Point{Term: term, Index: index} }

// newReplica is one of a number, and its log ends at entry 10 of term 2.
func newReplica(t *testing.T, replicas int) *replica {
	var draws uint64
	r := &replica{t: t, Machine: disktrust.New(0, func() uint64 { draws += 8; return draws })}
	r.log = disktrust.Log{Term: 2, Last: at(2, 10), JustRestored: func() bool { return false }}
	r.seats(disktrust.Seats{Staying: network.FirstSlots(replicas)})
	return r
}

func (r *replica) seats(s disktrust.Seats) { r.group.Seats, r.group.Awaited = s, s.All().Without(0) }

// restarted has kept its witness.
func restarted(t *testing.T, replicas int) *replica {
	r := newReplica(t, replicas)
	r.opens(witness.Record{Placements: witness.Placements{oldPlacement}, Placed: true}, true)
	return r
}

// rebooted has lost it.
func rebooted(t *testing.T, replicas int) *replica {
	r := newReplica(t, replicas)
	r.opens(witness.Record{}, false)
	return r
}

func (r *replica) opens(saw witness.Record, matches bool) {
	r.Open(witness.Placements{oldPlacement}, saw, matches)
	r.advance()
}

func (r *replica) advance() {
	s := r.Advance(&r.group, r.log)
	if s.SpendVote && disktrust.LeapBetween(s.Term, r.log.Term) {
		r.did = append(r.did, "leaps")
	} else if s.SpendVote {
		r.did = append(r.did, fmt.Sprint("spends its vote in term ", s.Term))
	}
	if s.Join {
		r.did = append(r.did, "joins")
	}
	if s.CaughtUp {
		r.did = append(r.did, "has caught up")
	}
}

// quirk changes a report.
type quirk func(*disktrust.Report)

func term(n uint64) quirk              { return func(p *disktrust.Report) { p.Term = n } }
func ends(index uint64) quirk          { return func(p *disktrust.Report) { p.Last.Index = index } }
func knows(slot int, n uint64) quirk   { return func(p *disktrust.Report) { p.Placements[slot] = n } }
func leading(p *disktrust.Report)      { p.Leading = true }
func learner(p *disktrust.Report)      { p.Votes = false }
func late(p *disktrust.Report)         { p.Echo-- }
func alsoRebooted(p *disktrust.Report) { p.Standing, p.Informed = disktrust.Unsure, false }
func wiped(p *disktrust.Report)        { *p = disktrust.Report{Echo: p.Echo} }

// hears has a peer report. But for its quirks, it is a current voter with the same log, and has stored all placements that the replica knows.
func (r *replica) hears(slot network.Slot, quirks ...quirk) {
	p := disktrust.Report{Echo: r.Run(), Standing: disktrust.Current, Term: 2, Last: at(2, 10), Votes: true, Placements: r.Known(), Informed: true}
	for _, q := range quirks {
		q(&p)
	}
	r.group.Peers[slot] = p
	switch r.Learn(p.Placements) {
	case disktrust.Deposed:
		r.did = append(r.did, "is deposed")
		return
	case disktrust.Displaced:
		r.did = append(r.did, "is displaced")
	case disktrust.Harmless:
	}
	if r.Hear(slot, p) {
		r.advance()
	}
}

// isKeptBy has peers repeat their last reports, with the replica's new placement.
func (r *replica) isKeptBy(slots ...network.Slot) {
	for _, slot := range slots {
		r.hears(slot, func(p *disktrust.Report) {
			*p = r.group.Peers[slot]
			p.Placements[0] = r.Own()
		})
	}
}

func (r *replica) stores(last raftlog.Point) {
	r.log.Last = last
	r.advance()
}

func (r *replica) then(want ...string) {
	r.t.Helper()
	if got, want := strings.Join(r.did, ", "), strings.Join(want, ", "); got != want {
		r.t.Fatalf("it did %q, and not %q", got, want)
	}
	r.did = nil
}

func (r *replica) waits() {
	r.t.Helper()
	r.then()
	r.must(!r.Current(), "not be current")
}

func (r *replica) must(ok bool, what string) {
	r.t.Helper()
	if !ok {
		r.t.Fatal("it should " + what)
	}
}

func (r *replica) votesFor(last raftlog.Point) bool { return r.MayVoteFor(r.group.Awaited, last) }
