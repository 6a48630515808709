package sim

import (
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

// TestRandomBanks has every kind of fault, while a bank at each outpost follows its feed, reads its books and spends its limit.
func TestRandomBanks(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		v.Banks = true
		RunStorm(t, v, []func(*Storm, *Machine) []Fault{(*Storm).roughFaults, (*Storm).diskErrors}[v.Seed%2])
	})
}

// TestRandomBanksThroughRestores loses whole outposts, so that feeds must take entries back.
func TestRandomBanksThroughRestores(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) { runLosses(t, v, nil, func(w *World) { w.AddBanks(true) }) })
}
