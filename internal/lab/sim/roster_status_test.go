package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica/status"
)

// requireNoOutage fails if any running replica tells of one.
func (w *World) requireNoOutage() {
	w.t.Helper()
	for _, m := range w.Machines() {
		if m.Replica == nil {
			continue
		}
		all := m.Replica.Status()
		for _, o := range all.Outposts {
			w.Require(o.News == api.NewsCurrent, "%v calls %s %s", m, o.Name, o.News)
			for _, a := range o.Alarms {
				w.Require(a.Kind != string(status.AlarmClock), "%v shows the alarm %s at %s", m, a.Kind, o.Name)
			}
		}
		for _, l := range all.LinkStates {
			w.Require(l.State != api.LinkDark, "%v calls the link from %s to %s dark", m, l.From, l.To)
		}
	}
}

func TestAHealthyJoinAndRetirementAreNoOutage(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	n := WithNewcomers(SmallNetwork(3, 1, func() time.Duration { return 7 * time.Minute }), 1, func(entry.Outpost) network.Link {
		return network.Link{To: Far, Delay: 9 * time.Minute, Rate: 2_000_000}
	})
	n.Speed = 60
	w := NewWorld(t, loop.NewSim(1), n)
	w.stopped = 1 << newcomer
	w.Heal()
	w.Sim.Run(2 * time.Minute) // the newcomer's clock is now too far from the genesis to set itself
	watch := func(what string, done func() bool) {
		w.Await(10*time.Minute, what, func() bool {
			w.Sim.Run(200 * ms)
			w.requireNoOutage()
			return done()
		})
	}
	w.Restart(newcomer)
	w.Add(newcomer)
	watch("the newcomer to serve", func() bool { return w.furnished != 0 })

	w.Must(w.changeAt(Third, roster.Command{Leave: w.RichAccount(Near)}))
	watch("the retirement", func() bool { return w.summaryAt(Third).Roster.Retired().Has(Third) })
	later := w.Sim.Now() + time.Minute
	watch("an hour to pass", func() bool { return w.Sim.Now() > later })
}
