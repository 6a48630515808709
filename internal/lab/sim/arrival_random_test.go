package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

// creditFaults has most outposts spend on arrival most of the time, and keeps their credits far from final.
func (s *Storm) creditFaults(m *Machine) []Fault {
	choose := func(rule string) Fault { return Fault{"credit " + rule, func() { s.ChooseCredit(m.Home, rule) }} }
	return append(s.operatorActions(m)[:2], choose(entry.OnArrival), choose(entry.OnArrival), choose(entry.OnArrival), choose(entry.OnceFinal), s.backlogFaults(m)[0])
}

// eachHundredthSeed runs one seed for each hundred that -seeds asks for, since these runs are among the longest.
func eachHundredthSeed(t *testing.T, run func(*testing.T, Variant)) {
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		if uint64(uint32(v.Seed-*firstSeed)) < max(*seeds/100, 1) {
			run(t, v)
		}
	})
}

func TestRandomFaultsWithCreditOnArrival(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) { RunStorm(t, v, (*Storm).creditFaults) })
}

func TestRandomRestoresWithCreditOnArrival(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) { t.Logf("%+v", runLosses(t, v, (*Storm).creditFaults)) })
}

// Advices are spent beside arrived credits, and all who held their entries are lost.
func TestRandomCoversWithCreditOnArrival(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) {
		loseEveryHolder(t, v, func(s *lossStorm) {
			s.Sim.Run(time.Second)
			for _, machines := range s.Outposts {
				s.strike(machines[0], s.creditFaults(machines[0])[2:6])
				if m := s.Leader(machines[0].Home); m != nil {
					s.strike(m, s.operatorActions(m)[:2])
				}
			}
		})
	})
}

// arrivalConditions keep a credit from being final when it is spent, or part it from what it depends on.
var arrivalConditions = []struct {
	name string
	set  func(*World)
}{
	{"lit", func(*World) {}},
	{"third is deaf", func(w *World) { w.darkenLink(Near, Third, true); w.darkenLink(Far, Third, true) }},
	{"far hears only near", func(w *World) { w.darkenLink(Third, Far, true); w.stall(Far) }},
	{"leads", func(w *World) {
		for i, home := range []entry.Outpost{Near, Far} {
			w.Must(w.command(home, ledger.Control{Lead: new(8*time.Minute + time.Duration(i)*time.Second)}))
		}
	}},
	{"promises, and third hears only far", func(w *World) {
		for i, home := range []entry.Outpost{Near, Far} {
			w.Must(w.command(home, ledger.Control{Plan: new(ledger.NewPlan(w.missionTime(), 12*time.Minute+time.Duration(i)*time.Second, 0, 0))}))
		}
		w.darkenLink(Near, Third, true)
		w.stall(Third)
	}},
	{"a gap", func(w *World) {
		w.stall(Far)
		w.darkenLink(Near, Third, true)
		w.Sim.After(w.Net.Wall(lightTime+8*time.Second), func() { w.darkenLink(Near, Far, true) })
		w.Sim.After(w.Net.Wall(2*lightTime), func() { w.darkenLink(Near, Far, false) })
	}},
}

// Third pays near, near pays far and far pays third, again and again, each more than its account began with. Any one outpost
// or any two are lost, at each moment from before the first credit until its last spending has arrived everywhere.
// All 288 cases run with -seeds 1500, and a share of them with fewer.
func TestOutpostsAreLostAtEveryMomentAroundACreditOnArrival(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	seed, oneIn := *firstSeed<<32, min(max(1500 / *seeds, 1), 29)
	for _, condition := range arrivalConditions {
		for _, lost := range [][]entry.Outpost{{Near}, {Far}, {Third}, {Near, Far}, {Near, Third}, {Far, Third}} {
			for moment := time.Duration(0); moment < 4*lightTime; moment += lightTime / 2 {
				seed++
				if seed := seed; seed%oneIn == 0 {
					t.Run(fmt.Sprintf("%s/%d/%v", condition.name, lost, moment), func(t *testing.T) {
						t.Parallel()
						loseAroundArrival(t, seed, condition.set, lost, moment)
					})
				}
			}
		}
	}
}

func loseAroundArrival(t *testing.T, seed uint64, condition func(*World), lost []entry.Outpost, moment time.Duration) {
	sim := loop.NewSim(seed)
	s := newLossStorm(NewWorld(t, sim, SmallNetwork(3, pick(sim, 1, 1, 3), func() time.Duration { return lightTime })))
	s.Heal()
	s.watch()
	s.choose(Near, entry.OnArrival)
	s.choose(Far, entry.OnArrival)
	s.pass(2 * lightTime)
	s.backups(nil)[1].Do()
	condition(s.World)

	chain := []entry.Account{s.RichAccount(Third), entry.NewAccount(Near, 1), farEarner, entry.NewAccount(Third, 1)}
	for at := time.Duration(0); at < 10*lightTime; at += 4 * time.Second {
		sim.After(s.Net.Wall(at), func() {
			for i, from := range chain[:3] {
				if s.waiting[from.Home()] == 0 {
					s.users.begin(&ledger.Batch{Requests: []ledger.Request{s.Payment(from, chain[i+1], wage)}})
				}
				s.users.lookAt(pick(sim, s.Outposts[chain[i+1].Home()]...), chain[i+1])
			}
		})
	}
	s.pass(moment + s.upTo(lightTime/2))
	if s.rand.IntN(4) == 0 {
		s.backups(nil)[1].Do()
	}
	for _, home := range lost {
		s.lose(pick(sim, s.Outposts[home]...))
	}
	s.pass(s.upTo(lightTime))
	s.recover()
	s.pass(10 * lightTime)
	t.Logf("%+v", s.judge())
}
