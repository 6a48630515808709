//go:build long

package bench

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/trace"
)

func reference(t *testing.T) Options { return Options{Dir: t.TempDir(), Binary: labtest.Binary(t)} }

func TestDemo(t *testing.T) {
	for _, planned := range []bool{false, true} {
		t.Run(fmt.Sprint("planned=", planned), func(t *testing.T) {
			report, err := Demo(t.Context(), reference(t), planned)
			fields(t, report, err, "catchup_s", "kill_gap_ms", "earth_final_p99_s")
		})
	}
}

func TestConjunctionWithEveryTrouble(t *testing.T) {
	o := reference(t)
	o.Payments, o.Rate = 1_000_000, 20
	report, err := Conjunction(t.Context(), o, ConjunctionOptions{Trouble: []Trouble{KillSender, Blackout, KillReceiver, Wipe}})
	fields(t, report, err, "catchup_s", "rebuild_s")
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
