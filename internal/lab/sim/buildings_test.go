package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
	"meridian.example/meridian/internal/replica/status"
)

// inBuildings gives each outpost a replica for each letter of a layout.
func inBuildings(n *network.Network, layout string) *network.Network {
	for i := range n.Outposts {
		n.Outposts[i].Replicas = network.InBuildings(strings.Split(layout, "")...)
	}
	return n
}

func stormInBuildings(t *testing.T, v Variant, layout string, extra func(*Storm, *Machine) []Fault) {
	sim := loop.NewSim(v.Seed)
	n := SmallNetwork(pick(sim, 2, 3), 1, func() time.Duration { return pick(sim, 1300*ms, 20*time.Second, 70*time.Second) })
	RunStormOn(t, v, sim, inBuildings(n, layout), extra)
}

// TestRandomFaultsAmongAnEvenNumber runs the storm on outposts of two, four and six replicas.
func TestRandomFaultsAmongAnEvenNumber(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) { stormInBuildings(t, v, []string{"ab", "aabbcc", "aabb"}[v.Seed%3], nil) })
}

// TestRandomTakeovers adds buildings that are cut off or lose power, and an operator who takes over at either, or aborts. The old pair then comes back, and is rebuilt.
func TestRandomTakeovers(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) { stormInBuildings(t, v, "aabb", (*Storm).buildingFaults) })
}

// halves gives the machines in m's building, and the others.
func (m *Machine) halves() (inside, outside []*Machine) {
	site := m.w.Net.Outposts[m.Home]
	for _, other := range m.w.Outposts[m.Home] {
		if site.Replicas[other.Slot].Building == site.Replicas[m.Slot].Building {
			inside = append(inside, other)
		} else {
			outside = append(outside, other)
		}
	}
	return inside, outside
}

// giveOrder does what `meridian replica takeover` does, with an operator who vouches for whatever waits. Each survivor's outcome is added as it comes.
func giveOrder(o takeover.Order, survivors ...*Machine) *[]error {
	outcomes := new([]error)
	for _, m := range survivors {
		o.Survivors = o.Survivors.With(m.Slot)
	}
	for _, m := range survivors {
		m.Receive(0, func(r *replica.Replica) {
			give := func(error) { r.Group().TakeOver(o, func(err error) { *outcomes = append(*outcomes, err) }) }
			if r.Standing().Role == raftgroup.RoleWaiting {
				r.VouchAsync(o.OnWord, give)
			} else {
				give(nil)
			}
		})
	}
	return outcomes
}

func (s *Storm) buildingFaults(m *Machine) []Fault {
	s.beforeFinish = s.endTakeovers
	inside, outside := m.halves()
	rest := Fault{"heal all for a while", func() { s.Heal(); s.Sim.Run(s.upTo(3 * time.Second)) }}
	if s.isWhole(m.Home) {
		s.halved &^= 1 << m.Home
	}
	for harmed := range s.harmed {
		if harmed.Home == m.Home { // the operator's vouch must be true
			return []Fault{rest}
		}
	}
	lose := func(how func(*Machine)) func() {
		return func() {
			s.halved |= 1 << m.Home
			s.Revive(m.Home)
			for _, lost := range outside {
				how(lost)
			}
			giveOrder(takeover.Order{}, inside...)
			s.Sim.Run(600*ms + s.upTo(pick(s.Sim, 100*ms, 2*time.Second)))
		}
	}
	return []Fault{
		rest, rest, rest,
		{"the other building loses power, and this one takes over", lose((*Machine).CutPower)},
		{"the other building is cut off, and this one takes over", lose(func(m *Machine) { m.Isolate(true) })},
		{"the other building is paused, and this one takes over", lose(func(m *Machine) { m.Pause(true) })},
		{"abort", func() {
			if s.halved.Has(m.Home) {
				giveOrder(takeover.Order{Abort: true}, m)
			}
		}},
		{"the vault lags, or loses its answers", func() { s.SpoilVault(m.Home, pick(s.Sim, VaultLagging, VaultForgetful)) }},
	}
}

// isWhole reports whether all of an outpost's machines vote in one group, with no takeover under way.
func (w *World) isWhole(home entry.Outpost) bool {
	return !slices.ContainsFunc(w.Outposts[home], func(m *Machine) bool {
		if !m.votes() || m.paused {
			return true
		}
		s := m.Replica.Standing()
		return s.Why != "" || s.Changing != 0 || s.Voters.Count() != len(w.Outposts[home])
	})
}

// endTakeovers aborts each that is still under way, unless it can only be finished.
func (s *Storm) endTakeovers() {
	for range 3 {
		s.Sim.Run(3 * time.Second)
		s.Heal()
		for _, m := range s.Machines() {
			if m.process != nil && strings.Contains(m.Replica.Standing().Why, "a takeover") {
				giveOrder(takeover.Order{Abort: true}, m)
			}
		}
	}
}

// splitWorld is CalmWorld with two replicas in each of two buildings. It gives the machines of Near in each.
func splitWorld(t *testing.T) (w *World, a, b []*Machine) {
	t.Parallel()
	w = NewWorld(t, loop.NewSim(1), inBuildings(SmallNetwork(3, 1, func() time.Duration { return lightTime }), "aabb"))
	w.AddVaults()
	a, b = w.begin().Outposts[Near][0].halves()
	w.AwaitVault(Near)
	return w, a, b
}

func (w *World) takeOver(o takeover.Order, survivors ...*Machine) error {
	w.t.Helper()
	outcomes := giveOrder(o, survivors...)
	failed := func(err error) bool { return err != nil }
	w.Await(10*time.Second, "the takeover", func() bool { return len(*outcomes) == len(survivors) || slices.ContainsFunc(*outcomes, failed) })
	if i := slices.IndexFunc(*outcomes, failed); i >= 0 {
		return (*outcomes)[i]
	}
	return nil
}

func each(machines []*Machine, do func(*Machine)) {
	for _, m := range machines {
		do(m)
	}
}

func TestATakeoverUnderLoadInABlackout(t *testing.T) {
	w, _, _ := splitWorld(t)
	w.Watch()
	w.Blackout(Far, true)
	stop := w.Load(100)
	w.Sim.Run(time.Second)
	lost, left := w.Leader(Near).halves()
	each(lost, (*Machine).CutPower)
	w.Sim.Run(time.Second)
	began := w.Sim.Now()
	w.Must(w.takeOver(takeover.Order{}, left...))
	w.Settle(Near)
	w.Require(w.Sim.Now()-began < time.Second, "the first answer took %v", w.Sim.Now()-began)
	w.Await(time.Second, "the alarm", func() bool { return left[0].Alarmed(status.AlarmBuildings) })
	w.Sim.Run(time.Second)
	stop()
	w.Finish()
	w.Require(w.isWhole(Near) && !left[0].Alarmed(status.AlarmBuildings), "the outpost is not back in two buildings")
}

// CLAIM_LATER, RESTATE_THE_CLAIMS and EMPTY_IS_SILENT in model/takeover.
func TestAClaimReachesAVaultThatWasAwayOrIsNew(t *testing.T) {
	for _, fate := range []string{"away", "new"} {
		t.Run(fate, func(t *testing.T) {
			w, a, b := splitWorld(t)
			each(b, (*Machine).CutPower)
			if fate == "away" {
				w.SpoilVault(Near, VaultUnreachable)
			} else {
				w.NewVault(Near)
			}
			err := w.takeOver(takeover.Order{}, a...)
			w.Require(strings.Contains(fmt.Sprint(err), "has not answered"), "without the operator's word, it gave %v", err)
			w.Must(w.takeOver(takeover.Order{OnWord: true}, a...))
			w.Settle(Near)
			w.SpoilVault(Near, VaultWell)
			w.AwaitVault(Near)
			w.NewVault(Near)
			w.Settle(Near)
			w.AwaitVault(Near)

			each(a, (*Machine).Kill)
			each(b, (*Machine).Start)
			w.Sim.Run(time.Second)
			for _, m := range b {
				m.Replica.Group().Vouch(func(error) {}) // past the marks, which would refuse it
			}
			w.Sim.Run(time.Second)
			err = w.takeOver(takeover.Order{}, b...)
			w.Require(strings.Contains(fmt.Sprint(err), "replicas 1 and 2 took over"), "the other building's takeover gave %v", err)
			w.Finish()
		})
	}
}

// The first attempt's claim is still in the vault when that returns, since the operator aborted without it.
func TestAPairIsNotHaltedByItsOwnAbortedClaim(t *testing.T) {
	w, a, b := splitWorld(t)
	each(b, (*Machine).CutPower)
	w.Sim.Run(time.Second)
	writes := 0
	w.Vaults[Near].onPut = func(name string) {
		if strings.Contains(name, "takeovers/") && !strings.HasSuffix(name, "trial") {
			if writes++; writes == len(a)+1 { // each survivor has asked before it left, so this is the claim
				w.SpoilVault(Near, VaultUnreachable)
			}
		}
	}
	err := w.takeOver(takeover.Order{}, a...)
	w.Require(strings.Contains(fmt.Sprint(err), "has not answered") && writes == len(a)+1, "after %d writes, it gave %v", writes, err)
	w.Must(w.takeOver(takeover.Order{Abort: true, OnWord: true}, a...))
	w.Must(w.takeOver(takeover.Order{OnWord: true}, a...))
	w.Settle(Near)
	w.SpoilVault(Near, VaultWell)
	w.AwaitVault(Near)
	w.Finish()
}

// HALT_IF_LOST.
func TestAPairThatTookOverOnAFalseWordHalts(t *testing.T) {
	w, a, b := splitWorld(t)
	each(a, func(m *Machine) { m.Isolate(true); m.VaultFault = VaultUnreachable })
	w.Must(w.takeOver(takeover.Order{}, b...))
	each(b, (*Machine).CutPower) // perhaps before it has shipped anything
	each(a, func(m *Machine) { m.Isolate(false) })
	w.Must(w.takeOver(takeover.Order{OnWord: true}, a...))
	w.SpoilVault(Near, VaultWell)
	w.Await(5*time.Second, "the halt", func() bool { return strings.Contains(fmt.Sprint(a[0].Replica.CheckDisks()), replica.OldDisks) })
}

func TestFourReplicasAndTheirVaultComeBackWithAMachineDown(t *testing.T) {
	w, _, _ := splitWorld(t)
	w.Watch()
	stop := w.Load(100)
	w.Sim.Run(time.Second)
	stop()
	leader, machines := w.Leader(Near), w.Outposts[Near]
	each(machines, (*Machine).CutPower)
	w.SpoilVault(Near, VaultUnreachable)
	each(slices.DeleteFunc(slices.Clone(machines), func(m *Machine) bool { return m == leader }), (*Machine).Start)
	w.Sim.Run(disktrust.FourthPatience + 5*time.Second)
	w.Require(w.Leader(Near) == nil, "three of four went on without the vault")
	w.SpoilVault(Near, VaultWell)
	w.Settle(Near)
	w.Finish()
}

// REACH_THE_MARKS: a building's storage is put back to a snapshot, while the only other holder is down.
func TestThreeOfFourKeepWhatTheVaultHas(t *testing.T) {
	w, a, b := splitWorld(t)
	first, second := a[0].copyDisk(), a[1].copyDisk()
	b[1].Kill()
	w.Settle(Near)
	w.AwaitVault(Near)
	each(w.Outposts[Near], (*Machine).CutPower)
	a[0].disk, a[1].disk = first, second
	each([]*Machine{a[0], a[1], b[1]}, (*Machine).Start)
	w.Sim.Run(disktrust.FourthPatience + 5*time.Second)
	why := a[0].Replica.Standing().Why
	w.Require(w.Leader(Near) == nil && strings.Contains(why, "which these disks lack"), "a replica says: %s", why)
	w.Finish()
}

// Both survivors were rebuilt and relied on the vault for the history, and the vault is lost with the other building's power.
func TestTheOldPairBringsBackHistoryThatOnlyItHad(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w := &aged{World: NewWorld(t, loop.NewSim(1), inBuildings(SmallNetwork(3, 1, func() time.Duration { return lightTime }), "aabb")), earlier: map[*Machine]int64{}}
	w.makeFilesCold(stalledFill)
	w.AddVaults()
	w.begin().Watch()
	for _, batches := range []int{15, 10, 8} {
		w.batches = append(w.batches, w.age(Far, batches)...)
	}
	a, b := w.Outposts[Far][0].halves()
	w.Await(time.Minute, "the vault to have the history", func() bool { return b[0].standing().Holders.Vault })
	for _, m := range a {
		w.rebuild(m)
		w.Converge()
		w.Require(m.standing().Lacking > 0, "%v lacks nothing", m)
	}
	each(b, (*Machine).CutPower)
	w.NewVault(Far)
	w.Must(w.takeOver(takeover.Order{OnWord: true}, a...))
	w.Settle(Far)
	old := w.attempt(one(w.oldRow(0)))
	w.Require(old.lastErr != nil, "with no copy of its key, an old retry got %+v", old.Answers)
	w.Await(2*time.Minute, "the alarm", func() bool { return a[0].Alarmed(status.AlarmHistory) })

	each(b, (*Machine).Start)
	w.Await(time.Minute, "the old pair to vote", func() bool { return w.isWhole(Far) })
	w.finishWhole()
}
