package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/outlook"
)

// In mission time.
const (
	// farAway is the far outpost's light time, the least at which links treat it as far.
	farAway = time.Minute
	// onTime is how far a wait may be from what light times, leads and plans dictate.
	onTime = 10 * time.Second
)

// distantWorld has near and third side by side, and far a long way from both.
func distantWorld(t *testing.T, farRate int64) *World {
	net := SmallNetwork(3, 3, func() time.Duration { return farAway })
	for i := range net.Links {
		if l := &net.Links[i]; l.From == Far || l.To == Far {
			l.Rate = farRate
		} else {
			l.Delay, l.Jitter = time.Second, 0
		}
	}
	return settledWorld(t, net)
}

// settledWorld has run for long enough that announcements are flowing, and is being watched.
func settledWorld(t *testing.T, net *network.Network) *World {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), net)
	w.Heal()
	w.payEverywhere()
	w.Converge()
	w.pass(farAway)
	w.Watch()
	return w
}

func (w *World) pass(mission time.Duration) { w.Sim.Run(w.Net.Wall(mission)) }

func (w *World) passUntil(t entry.Time) { w.pass(max(t.Sub(w.missionTime()), 0)) }

// command gives an operator's command to an outpost's leader, and returns its answer.
func (w *World) command(home entry.Outpost, c ledger.Control) (err error) {
	w.t.Helper()
	leader, _, _ := w.Roles(home)
	answered := false
	leader.Replica.ControlAsync(c, func(e error) { answered, err = true, e })
	w.Await(2*time.Second, "an answer to the operator", func() bool { return answered })
	return err
}

// look runs f on an outpost's current ledger.
func (w *World) look(at entry.Outpost, f func(*replica.Replica, *ledger.Ledger)) {
	w.t.Helper()
	done := false
	w.Await(10*time.Second, "a read at "+w.Net.Name(at), func() bool {
		if leader := w.Leader(at); leader != nil && !done {
			r := leader.Replica
			r.ReadAsync(func(l *ledger.Ledger, err error) {
				if err == nil && !done {
					done = true
					f(r, l)
				}
			})
		}
		return done
	})
}

// trip follows one payment to finality everywhere. Its slices are by outpost.
type trip struct {
	w   *World
	row ledger.Row
	// estimates are those that its home gave on accepting it.
	estimates []outlook.Estimate
	final     []entry.Time
}

// follow makes a payment at home, and records from then on where it is final.
func (w *World) follow(home entry.Outpost) *trip {
	w.t.Helper()
	sent := w.missionTime()
	number := w.Settle(home)
	tr := &trip{w: w, final: make([]entry.Time, len(w.Outposts))}
	w.look(home, func(r *replica.Replica, l *ledger.Ledger) {
		found, err := l.Payment(home, number)
		w.Must(err)
		tr.row = found.Row
		for at := range entry.Outpost(len(w.Outposts)) {
			tr.estimates = append(tr.estimates, r.Estimate(tr.row, at))
		}
	})
	w.Require(tr.row.AcceptedAt > sent.Add(-time.Second) && tr.row.AcceptedAt <= w.missionTime(),
		"a payment sent at %v shows as accepted at %v", sent.UTC(), tr.row.AcceptedAt.UTC())
	for at := range entry.Outpost(len(w.Outposts)) {
		tr.poll(at)
	}
	return tr
}

func (tr *trip) poll(at entry.Outpost) {
	w := tr.w
	if tr.final[at] != 0 {
		return
	}
	w.Sim.After(w.Net.Wall(time.Second), func() { tr.poll(at) })
	if leader := w.Leader(at); leader != nil {
		leader.Replica.ReadAsync(func(l *ledger.Ledger, err error) {
			if err != nil {
				return
			}
			if found, err := l.Payment(tr.row.Outpost, tr.row.Number); err == nil && found.Row.State == ledger.StateFinal && tr.final[at] == 0 {
				w.Require(found.Row.Entry == tr.row.Entry, "%+v became %+v", tr.row.Entry, found.Row.Entry)
				tr.final[at] = w.missionTime()
			}
		})
	}
}

// finalAt lets time pass until the payment is final at an outpost, and says when that was.
func (tr *trip) finalAt(at entry.Outpost) entry.Time {
	tr.w.t.Helper()
	tr.w.Await(time.Minute, "finality at "+tr.w.Net.Name(at), func() bool { return tr.final[at] != 0 })
	return tr.final[at]
}

// isFinal requires the payment to become final at some outposts no sooner than from, and at most slack later.
func (tr *trip) isFinal(from entry.Time, slack time.Duration, outposts ...entry.Outpost) *trip {
	tr.w.t.Helper()
	for _, at := range outposts {
		late := tr.finalAt(at).Sub(from)
		tr.w.Require(late > -time.Second && late <= slack, "a payment from %s was final at %s %v after it was due",
			tr.w.Net.Name(tr.row.Outpost), tr.w.Net.Name(at), late)
	}
	return tr
}

// waits requires the payment to become final at some outposts so long after it was accepted.
func (tr *trip) waits(wait time.Duration, outposts ...entry.Outpost) *trip {
	tr.w.t.Helper()
	return tr.isFinal(tr.row.AcceptedAt.Add(wait), onTime, outposts...)
}

// asEstimated requires the estimate for every outpost to come true, and to have raised no doubt.
func (tr *trip) asEstimated(slack time.Duration) {
	tr.w.t.Helper()
	for at, e := range tr.estimates {
		off := tr.finalAt(entry.Outpost(at)).Sub(e.At)
		tr.w.Require(off.Abs() <= slack && len(e.Silent) == 0, "a payment from %s was final at %s %v after the estimate, which had %v silent",
			tr.w.Net.Name(tr.row.Outpost), tr.w.Net.Name(entry.Outpost(at)), off, e.Silent)
	}
}

// blames requires the estimate for an outpost to have given no time, and to have named a silent one.
func (tr *trip) blames(silent, at entry.Outpost) {
	tr.w.t.Helper()
	e := tr.estimates[at]
	tr.w.Require(slices.Contains(e.Silent, silent) && e.At == 0, "the estimate was %+v, and it was final at %v", e, tr.finalAt(at))
}
