package sim

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// Own is what a running replica says of its outpost.
func (m *Machine) Own() status.Outpost { return m.Replica.Outposts()[m.Home] }

// Alarmed reports whether a running replica shows that alarm for its outpost.
func (m *Machine) Alarmed(kind status.AlarmKind) bool {
	return slices.ContainsFunc(m.Own().Alarms, func(a status.Alarm) bool { return a.Kind == kind })
}

func (m *Machine) alarmSays(text string) bool {
	return slices.ContainsFunc(m.Own().Alarms, func(a status.Alarm) bool { return strings.Contains(a.Detail, text) })
}

func (m *Machine) votes() bool {
	if m.process == nil {
		return false
	}
	role := m.Replica.Group().Status().Role
	return role == raftgroup.RoleLeader || role == raftgroup.RoleFollower
}

// Watch looks at every replica again and again, however cut off it is. No fault
// may make one see a fork, and every hash that one shows must be of the one history.
func (w *World) Watch() {
	for _, m := range w.Machines() {
		if m.process == nil {
			continue
		}
		m.showUpkeep(false)
		own := m.Own()
		if own.FinalPosition > 0 {
			w.Checker.SawHash(m.String(), own.FinalPosition, own.FinalHash)
		}
		for _, alarm := range own.Alarms {
			w.Require(alarm.Kind != status.AlarmFork, "%v sees a fork: %s", m, alarm.Detail)
			w.Require(!strings.Contains(alarm.Detail, "from the past"), "%v is taken for an old disk: %s", m, alarm.Detail)
		}
	}
	w.requireNoFindings()
	w.Sim.After(150*ms, w.Watch)
}

func (w *World) requireNoFindings() {
	w.t.Helper()
	findings := w.Checker.Findings()
	w.Require(len(findings) == 0, "broken promises: %v", findings)
}

// total is the length of a history that holds all that was acknowledged.
func (w *World) total() (total entry.Position) {
	for _, count := range w.count {
		total += entry.Position(count)
	}
	return total
}

// Converge waits until every call is settled, and every replica votes and has it all final.
func (w *World) Converge() {
	w.t.Helper()
	lastDaysDue := w.banks != nil && !w.booksClosed
	w.booksClosed = w.banks != nil
	w.Await(time.Minute, "every call to be settled", func() bool { return w.unsettled == 0 })
	w.awaitRoster()
	w.awaitReleases()
	w.awaitForwards()
	var farthest time.Duration
	for _, l := range w.Net.Links {
		farthest = max(farthest, w.Net.Wall(l.Delay))
	}
	for _, m := range w.staying() {
		w.Await(time.Minute+10*farthest, m.String()+" to converge", func() bool {
			w.Sim.Run(20 * ms)
			return m.votes() && m.Own().FinalPosition >= w.total()
		})
	}
	if lastDaysDue {
		w.closeLastDays()
	}
}

// export reads a replica's whole history. It may find damage, and is then tried again. On a bounded disk the history
// may not fit in the cache, so there it goes on from the last page, as a client does.
func (w *World) export(m *Machine) []byte {
	var packed, pages []byte
	var read entry.Position
	for end := w.Sim.Now() + time.Minute; packed == nil; w.Sim.Run(20 * ms) {
		w.Require(w.Sim.Now() < end, "%v gives no history", m)
		m.Receive(0, func(r *replica.Replica) {
			r.ReadAsync(func(l *ledger.Ledger, err error) {
				if err != nil {
					return
				}
				var rest ledger.Period
				limit := 1 << 30
				if w.Archives != nil {
					rest.Since.Position, limit = read+1, 1000
				} else {
					pages, read = nil, 0
				}
				reader, err := l.History(rest)
				if r.Check(err) != nil {
					return
				}
				for read < w.total() {
					page, err := reader.Packed(limit)
					if r.Check(err) != nil {
						return
					}
					w.Require(page.FinalPosition == w.total(), "%v has %d final entries, and %d were acknowledged", m, page.FinalPosition, w.total())
					pages, read = append(pages, page.Packed...), read+entry.Position(page.Count)
				}
				packed = pages
			})
		})
	}
	return packed
}

// Finish heals everything, requires convergence, and checks every promise.
func (w *World) Finish() entry.Hash {
	w.t.Helper()
	w.Heal()
	w.supervised = true
	w.Sim.After(time.Second, func() { w.supervised = false })
	w.settleStaff()
	w.Converge()
	for home := range w.Vaults {
		if !w.stopped.Has(entry.Outpost(home)) {
			w.AwaitVault(entry.Outpost(home))
		}
		w.CheckVault(entry.Outpost(home))
	}
	for home := range w.Archives {
		w.AwaitStores(entry.Outpost(home))
	}
	var first []byte
	for _, m := range w.staying() {
		packed := w.export(m)
		m.showUpkeep(true)
		if first == nil {
			first = packed
		}
		w.Require(bytes.Equal(packed, first), "the history at %v differs from the first replica's", m)
	}
	w.requireAlike()
	w.settleDetails()
	w.settleExpiries(first)
	w.settleFreezes(first)
	w.requireResumable(first)
	var histories []check.History
	for home := range w.Outposts {
		histories = append(histories, check.History{Outpost: entry.Outpost(home), Length: w.total(), Open: func(context.Context) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(first)), nil
		}})
	}
	w.Must(w.attempts.Settle())
	summaries, err := w.Checker.Histories(context.Background(), histories)
	w.Must(err)
	w.settleBanks(first, summaries)
	for _, m := range w.staying() {
		if w.longTexts {
			w.showSettings(m, &summaries[m.Home].Settings)
		}
	}
	w.Checker.Linearizable(check.SearchSteps)
	w.Checker.Credits()
	w.requireNoFindings()
	if w.readAhead > 0 {
		w.t.Logf("%d reads showed an advice, and %d answers followed spending on one", w.readAhead, w.spentAhead)
	}
	return summaries[0].Hash
}
