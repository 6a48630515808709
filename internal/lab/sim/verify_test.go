package sim

import (
	"bytes"
	"context"
	"io"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// own is what a running replica says of its outpost.
func (m *machine) own() replica.OutpostStatus { return m.replica.Outposts()[m.home] }

func (m *machine) alarmed(kind replica.AlarmKind) bool {
	return slices.ContainsFunc(m.own().Alarms, func(a replica.Alarm) bool { return a.Kind == kind })
}

func (m *machine) votes() bool {
	if m.process == nil {
		return false
	}
	role := m.replica.Group().Status().Role
	return role == raftgroup.RoleLeader || role == raftgroup.RoleFollower
}

// watch looks at every replica again and again, however cut off it is. No fault
// may make one see a fork, and every hash that one shows must be of the one history.
func (w *world) watch() {
	for _, m := range w.machines() {
		if m.process == nil {
			continue
		}
		own := m.own()
		if own.FinalPosition > 0 {
			w.checker.SawHash(m.String(), own.FinalPosition, own.FinalHash)
		}
		for _, alarm := range own.Alarms {
			w.require(alarm.Kind != replica.AlarmFork, "%v sees a fork: %s", m, alarm.Detail)
		}
	}
	w.requireNoFindings()
	w.sim.After(150*ms, w.watch)
}

func (w *world) requireNoFindings() {
	w.t.Helper()
	findings := w.checker.Findings()
	w.require(len(findings) == 0, "broken promises: %v", findings)
}

// total is the length of a history that holds all that was acknowledged.
func (w *world) total() (total entry.Position) {
	for _, count := range w.count {
		total += entry.Position(count)
	}
	return total
}

// converge waits until every call is settled, and every replica votes and has it all final.
func (w *world) converge() {
	w.t.Helper()
	w.await(time.Minute, "every call to be settled", func() bool { return w.unsettled == 0 })
	var farthest time.Duration
	for _, l := range w.net.Links {
		farthest = max(farthest, w.net.Wall(l.Delay))
	}
	for _, m := range w.machines() {
		w.await(time.Minute+10*farthest, m.String()+" to converge", func() bool {
			w.sim.Run(20 * ms)
			return m.votes() && m.own().FinalPosition >= w.total()
		})
	}
}

// export reads a replica's whole history. It may find damage, and is then tried again.
func (w *world) export(m *machine) []byte {
	var packed []byte
	for end := w.sim.Now() + time.Minute; packed == nil; w.sim.Run(20 * ms) {
		w.require(w.sim.Now() < end, "%v gives no history", m)
		m.receive(0, func(r *replica.Replica) {
			r.ReadAsync(func(l *ledger.Ledger, err error) {
				if err != nil {
					return
				}
				reader, err := l.History(ledger.Period{})
				if r.Check(err) != nil {
					return
				}
				var pages []byte
				for read := entry.Position(0); read < w.total(); {
					page, err := reader.Packed(1 << 30)
					if r.Check(err) != nil {
						return
					}
					w.require(page.FinalPosition == w.total(), "%v has %d final entries, and %d were acknowledged", m, page.FinalPosition, w.total())
					pages, read = append(pages, page.Packed...), read+entry.Position(page.Count)
				}
				packed = pages
			})
		})
	}
	return packed
}

// finish heals everything, requires convergence, and checks every promise.
func (w *world) finish() entry.Hash {
	w.t.Helper()
	w.heal()
	w.supervised = true
	w.sim.After(time.Second, func() { w.supervised = false })
	w.converge()
	var first []byte
	for _, m := range w.machines() {
		packed := w.export(m)
		if first == nil {
			first = packed
		}
		w.require(bytes.Equal(packed, first), "the history at %v differs from the first replica's", m)
	}
	var histories []check.History
	for home := range w.outposts {
		histories = append(histories, check.History{Outpost: entry.Outpost(home), Length: w.total(), Open: func(context.Context) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(first)), nil
		}})
	}
	w.must(w.attempts.Settle())
	summaries, err := w.checker.Histories(context.Background(), histories)
	w.must(err)
	w.checker.Linearizable(check.SearchSteps)
	w.requireNoFindings()
	if w.readAhead > 0 {
		w.t.Logf("%d reads showed an advice, and %d answers followed spending on one", w.readAhead, w.spentAhead)
	}
	return summaries[0].Hash
}
