package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed of the tests of random faults")
	seeds       = flag.Uint64("seeds", defaultSeeds, "how many seeds each of them runs at 60x")
	speed1Seeds = flag.Uint64("speed1-seeds", min(defaultSeeds, 10), "how many seeds each of them runs at speed 1")
)

// EachSeed runs the seeds at 60x, and the first of them at speed 1 too.
func EachSeed(t *testing.T, run func(*testing.T, Variant)) {
	start := func(count uint64, speed float64, name string) {
		for seed := *firstSeed; seed < *firstSeed+count; seed++ {
			t.Run(fmt.Sprintf(name, seed), func(t *testing.T) {
				t.Parallel()
				run(t, Variant{Seed: seed, Speed: speed})
			})
		}
	}
	if testing.Short() {
		start(1, network.DefaultSpeed, "%d")
		return
	}
	start(*seeds, network.DefaultSpeed, "%d")
	start(*speed1Seeds, 1, "%d-speed1")
}

// Variant chooses one run of a random test.
type Variant struct {
	Seed  uint64
	Speed float64 // at 1, every timer is production's
	// NoVaults runs a storm as in a network whose operator has named no vault.
	NoVaults bool
	// Dated has a storm's clients date some of their payments.
	Dated bool
	// Banks gives each outpost of a storm a bank.
	Banks bool
	// Staff gives each one operators, who need each other's approval for some of the time.
	Staff bool
	// Shops has them place and end holds, refund, cancel keys, and close, rename and limit accounts.
	Shops bool
	// Scheme, beside Shops, has banks and operators freeze accounts and return their credits, and holders send and answer requests to pay.
	Scheme bool
	// LongTexts has them send the longest memos and names.
	LongTexts bool
	// Cold begins a storm with a history that is long enough to have cold files, which are slow to fetch.
	Cold bool
	// Bounded has those files leave the disks too.
	Bounded bool
	// Details has them give most payments details.
	Details bool
}

// paced turns a mission time that was chosen for the default speed into one that takes as much wall
// time at n's speed. Limits on waiting are in wall time, so whatever holds up finality is paced.
func paced(n *network.Network, d time.Duration) time.Duration {
	return time.Duration(float64(d) * n.Speed / network.DefaultSpeed)
}
