//go:build long

package bench

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/trace"
)

func reference(t *testing.T) Options { return Options{Dir: t.TempDir(), Binary: labtest.Binary(t)} }

func TestDemo(t *testing.T) {
	for _, c := range []struct {
		name    string
		planned bool
		credit  string
	}{{"plain", false, ""}, {"planned", true, ""}, {"on arrival", false, entry.OnArrival}} {
		t.Run(c.name, func(t *testing.T) {
			o := reference(t)
			o.Credit = c.credit
			report, err := Demo(t.Context(), o, c.planned)
			got := fields(t, report, err, "catchup_s", "kill_gap_ms", "earth_final_p99_s", "spent_ahead_s")
			// If credits waited for finality, the first would outlast the blackout.
			if trades, _ := got["trades"].(float64); c.credit == entry.OnArrival && trades < 3 {
				t.Errorf("Earth and the Moon traded %v times", trades)
			}
		})
	}
}

func TestConjunctionWithEveryTrouble(t *testing.T) {
	o := reference(t)
	o.Payments, o.Rate = 1_000_000, 20
	report, err := Conjunction(t.Context(), o, ConjunctionOptions{Trouble: []Trouble{KillSender, Blackout, KillReceiver, Wipe}})
	fields(t, report, err, "catchup_s", "rebuild_s")
}

func TestConjunctionOnATroubledLink(t *testing.T) {
	o := small(t, 4, 1)
	o.Payments = 50_000
	report, err := Conjunction(t.Context(), o, ConjunctionOptions{
		Trouble: []Trouble{Drift, Slow, Flap, Hiccup}, TrueDelay: 2 * time.Minute, FlapLit: time.Minute, FlapDark: 20 * time.Second,
	})
	fields(t, report, err, "catchup_s", "catchup_over_floor", "live_excess_p99_s")
	// The network file says 20 s. Nothing can beat light, however the machine is loaded.
	floor, took := report.Figures.Get("catchup_floor_s").(float64), report.Figures.Get("catchup_s").(float64)
	if floor < 120 || took < 120 {
		t.Errorf("with a true delay of 120 s, the floor is %v s and the catch-up took %v s", floor, took)
	}
}

func TestRandomFaults(t *testing.T) {
	dir := t.TempDir()
	recipe := trace.Recipe{Network: network.Reference(), Seed: 1, Accounts: 2000, Rate: 20, Length: time.Hour, FaultEvery: 4 * time.Minute}
	if err := recipe.Write(dir); err != nil {
		t.Fatal(err)
	}
	report, err := Replay(t.Context(), reference(t), dir)
	fields(t, report, err, "linearized_calls")
}

func TestConjunctionOnALossyLinkThatFlapsOneWay(t *testing.T) {
	o := small(t, 4, 1)
	o.Payments = 50_000
	report, err := Conjunction(t.Context(), o, ConjunctionOptions{
		Trouble: []Trouble{Slow, Lossy, Flap}, SlowBy: 20, OneWay: true, FlapLit: time.Minute, FlapDark: 20 * time.Second,
	})
	fields(t, report, err, "catchup_s", "catchup_over_floor")
	// Mars lacks at least 35,000 payments of 2 bytes or more, and 60 kbit/s arrive, 20 s later.
	if floor := report.Figures.Get("catchup_floor_s").(float64); floor < 29 {
		t.Errorf("the floor is %v s", floor)
	}
}
