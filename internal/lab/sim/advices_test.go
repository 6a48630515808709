package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring/keyringtest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/status"
)

const wage = 7000

// stall keeps an outpost's backlog from reaching it, as one of two weeks would, while the live lane gets through.
func (w *World) stall(home entry.Outpost) {
	for _, l := range w.Net.Links {
		if l.To == home {
			key := frame.Key{Network: w.Net.ID, Link: l.ID(), Secrets: frame.Only(keyringtest.LinkSecret(l.ID()))}
			opener := frame.NewOpener(key, erasure.Loss{}, 0, 1)
			w.stalled[l.ID()] = func(datagram []byte) bool {
				shard, err := opener.Open(slices.Clone(datagram), 0)
				return err != nil || shard.Lane != frame.Live && shard.Lane != frame.Beacon
			}
		}
	}
}

// behind has far miss a backlog from all the others, which ends with a wage from each to its first account.
func (w *World) behind() (earner entry.Account) {
	const home = Far
	earner = entry.NewAccount(home, 1)
	w.Blackout(home, true)
	w.stall(home)
	for payer := range entry.Outpost(len(w.Outposts)) {
		if payer != home {
			b := w.Bulk(payer, 200)
			b.Requests = append(b.Requests, w.Payment(w.RichAccount(payer), earner, wage))
			w.Wait(w.Submit(b))
		}
	}
	w.pass(3 * time.Minute)
	w.Blackout(home, false)
	return earner
}

func (w *World) balanceOf(id entry.Account) (b ledger.Balance) {
	w.look(id.Home(), func(_ *replica.Replica, l *ledger.Ledger) {
		var err error
		b, err = l.Balance(id)
		w.Must(err)
		w.Checker.Cleared(id.Home(), b.Ahead.Through)
	})
	return b
}

// spendAhead waits for all the wages to clear ahead of their entries, and spends them.
func (w *World) spendAhead(earner entry.Account) entry.Number {
	w.t.Helper()
	wages := wage * entry.Amount(len(w.Outposts)-1)
	w.Await(w.Net.Wall(6*time.Minute), "the wages to clear", func() bool { return w.balanceOf(earner).Ahead.Unspent == wages })
	return w.Wait(w.Pay(earner, w.RichAccount((earner.Home()+1)%3), poor+wages))
}

func TestTheLinkGoesDarkAgainStraightAfterAnAdvice(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	earner := w.behind()
	w.Await(time.Minute, "an advice", func() bool { return w.balanceOf(earner).Ahead.Unspent == 2*wage })
	w.Blackout(Far, true)
	w.pass(10 * time.Minute)
	w.Leader(Far).everywhere((*Machine).CutPower)()
	w.Revive(Far)
	w.spendAhead(earner)
	w.Finish()
	w.Require(w.balanceOf(earner).Available == 0, "the wages were counted again")
}

func TestASilentOutpostStopsAdvices(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	earner := w.behind()
	w.spendAhead(earner)
	w.Blackout(Third, true)
	w.Checker.Dark(Third, w.Leader(Third).Own().Watermarks[Third])
	w.pass(time.Second)
	w.Wait(w.Pay(w.RichAccount(Near), earner, wage))
	for range 10 {
		w.pass(time.Minute)
		b := w.balanceOf(earner)
		w.Require(b.Available == 0 && b.Ahead.Through != 0, "with an outpost dark, the account has %+v", b)
	}
	w.Checker.Lit(Third)
	w.Blackout(Third, false)
	w.Await(time.Minute, "the last wage to clear", func() bool { return w.balanceOf(earner).Available == wage })
	w.Finish()
}

// behindRelay has the next to last outpost of a line miss a backlog, which ends with three wages for the last.
func (w *World) behindRelay(relay entry.Outpost) (earner entry.Account) {
	w.Heal()
	w.Converge()
	w.Watch()
	w.pass(5 * time.Minute)
	// The relay's own entries get out, but it takes in nothing.
	into := &w.links[network.LinkID{From: relay - 1, To: relay}].Weather
	into.Dark = true
	w.stall(relay)
	earner = entry.NewAccount(relay+1, 1)
	b := w.Bulk(0, 200)
	b.Requests = append(b.Requests, w.Payment(w.RichAccount(0), earner, 3*wage))
	w.Wait(w.Submit(b))
	w.pass(5 * time.Minute)
	into.Dark = false
	return earner
}

func TestAdvicesPassARelayThatIsBehindToo(t *testing.T) {
	t.Parallel()
	net := SmallNetwork(4, 1, func() time.Duration { return lightTime })
	net.Links = net.Links[:6] // a line
	w := NewWorld(t, loop.NewSim(1), net)
	w.spendAhead(w.behindRelay(2))
	w.Finish()
}

func TestAdvicesWithLeadsAndPlans(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, prepare := range map[string]func(*World){
		"leads": func(w *World) {
			for home := range entry.Outpost(3) {
				w.Must(w.command(home, ledger.Control{Lead: new(time.Duration(1+home) * lightTime)}))
			}
		},
		"a planned conjunction": func(w *World) {
			plan := ledger.NewPlan(w.missionTime().Add(time.Minute), 3*time.Minute, time.Minute, 20*time.Minute)
			w.Must(w.command(Far, ledger.Control{Plan: &plan}))
			w.pass(time.Minute)
		},
		"a contact plan": func(w *World) {
			var list []contacts.Contact
			for _, l := range w.Net.Links {
				if l.From == Far || l.To == Far {
					list = append(list, contacts.Contact{Link: l.ID(), Start: w.missionTime().Add(5 * time.Minute), End: contacts.Forever, Rate: l.Rate, Delay: l.Delay})
				}
			}
			plan, err := contacts.New(w.missionTime(), list)
			w.Must(err)
			w.keepTo(plan)
			for home := range entry.Outpost(3) {
				w.Must(w.command(home, ledger.Control{LoadContacts: plan.Encoded()}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Watch()
			prepare(w)
			w.spendAhead(w.behind())
			w.Finish()
		})
	}
}

func TestOutpostsAreLostJustAfterAnAdviceWasSpent(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, lost := range [][]entry.Outpost{{Near}, {Far}, {Third}, {Near, Far}, {Far, Third}, {Near, Third}} {
		t.Run(fmt.Sprintf("%d", lost), func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			earner := w.behind()
			debit := w.spendAhead(earner)
			w.pass(2 * lightTime) // the debit reaches the others
			for _, home := range lost {
				w.destroy(home)
			}
			w.pass(2 * lightTime)
			clear(w.stalled)
			for _, home := range lost {
				w.restore(home, nil, ledger.Restore{})
			}
			for _, home := range lost {
				w.count[home] = w.recovered(home).Recovered
			}
			var owed entry.Amount
			if len(lost) == 2 && !slices.Contains(lost, Far) { // both holders of the wages
				owed = 2 * wage
			}
			w.requireCovered(owed)
			b := w.balanceOf(earner)
			w.Require(w.count[Far] == debit && b.Final == 0 && b.Available == 0, "the spending of the wages was lost, or they were counted twice: %+v", b)
		})
	}
}

// requireCovered requires one ledger, whose covers come to so much, with an alarm at the outposts that made them.
func (w *World) requireCovered(amount entry.Amount) {
	w.t.Helper()
	for home := range entry.Outpost(len(w.Outposts)) {
		s := w.ledgerOf(w.Leader(home)).Summary()
		w.count[home], amount = s.View.Count(home), amount-s.Owed
		w.Require(w.Leader(home).Alarmed(status.AlarmCovered) == (s.Owed > 0), "outpost %d owes %d, and has the alarms %v", home, s.Owed, w.Leader(home).Own().Alarms)
	}
	w.Require(amount == 0, "the covers are short by %d", amount)
	w.requireOneLedger()
	w.requireVerified()
	w.requireSettled()
}

// Both holders of the wages are lost, and one of them again at some point of their closing.
func TestCoversOutlastTheOutpostThatMakesThem(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, reached := range map[string]func(*ledger.Summary) bool{
		"once accepted": func(s *ledger.Summary) bool { return s.Answer.Accepted != nil },
		"once decided":  func(s *ledger.Summary) bool { return len(s.Closings) > 0 },
		"once final":    func(s *ledger.Summary) bool { return len(s.Closings) > 0 && s.Final.Counts[Far] == s.View.Count(Far) },
	} {
		for _, again := range []entry.Outpost{Near, Far, Third} {
			t.Run(fmt.Sprint(name, again), func(t *testing.T) {
				w := CalmWorld(t)
				w.opened = nil
				earner := w.behind()
				debit := w.spendAhead(earner)
				w.destroy(Near)
				w.destroy(Third)
				w.pass(2 * lightTime)
				clear(w.stalled)
				w.restore(Near, nil, ledger.Restore{})
				w.restore(Third, nil, ledger.Restore{})
				l := w.inspect(w.Leader(Far))
				w.Await(time.Minute, "far to follow", func() bool { return reached(l.Summary()) })
				w.destroy(again)
				w.restore(again, nil, ledger.Restore{})
				for _, home := range []entry.Outpost{Near, Third, again} {
					w.recovered(home)
				}
				w.requireCovered(2 * wage)
				b := w.balanceOf(earner)
				w.Require(w.count[Far] == debit && b.Final == 0 && b.Available == 0, "the earner has %+v", b)
			})
		}
	}
}

// backlogFaults leaves an outpost behind for long enough that advices reach it, under the run's load.
func (s *Storm) backlogFaults(m *Machine) []Fault {
	if s.rand.IntN(8) != 0 {
		return []Fault{{"nothing", func() {}}}
	}
	return []Fault{{"its backlog stalls", func() {
		s.Heal()
		s.Blackout(m.Home, true)
		s.stall(m.Home)
		s.Sim.Run(500*ms + s.upTo(time.Second))
		s.Blackout(m.Home, false)
		s.pass(time.Minute + s.upTo(4*time.Minute))
	}}}
}

// TestRandomBacklogs adds outposts that spend on advices while the other faults strike.
func TestRandomBacklogs(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachSeedAt60x(t, func(t *testing.T, v Variant) { RunStorm(t, v, (*Storm).backlogFaults) })
}

// TestRandomRestoresBehindBacklogs adds those to the random restores.
func TestRandomRestoresBehindBacklogs(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachSeedAt60x(t, func(t *testing.T, v Variant) { t.Logf("%+v", runLosses(t, v, (*Storm).backlogFaults)) })
}

// TestRandomLossesOfEveryHolder aims at covers, which the other runs seldom need. All outposts but one
// that is behind are lost together, and often some outpost again during their closing.
func TestRandomLossesOfEveryHolder(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachSeedAt60x(t, func(t *testing.T, v Variant) { loseEveryHolder(t, v, func(*lossStorm) {}) })
}

// TestRandomCoversUnderLeads gives the outposts different leads, promises and clocks first, so that dates and stamps part.
func TestRandomCoversUnderLeads(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachTenthSeed(t, func(t *testing.T, v Variant) {
		if v.Speed != network.DefaultSpeed {
			t.Skip("minutes of mission time must pass")
		}
		loseEveryHolder(t, v, func(s *lossStorm) {
			s.Sim.Run(time.Second)
			for home := range entry.Outpost(len(s.Outposts)) {
				if m := s.Leader(home); m != nil {
					s.strike(m, s.operatorActions(m)[:2])
					offset := pick(s.Sim, 0, 0, time.Minute, -time.Minute, 2*time.Hour)
					m.everywhere(func(m *Machine) { m.clockOffset = offset })()
				}
			}
		})
	})
}

// loseEveryHolder has two rounds, and calls prepare before each.
func loseEveryHolder(t *testing.T, v Variant, prepare func(*lossStorm)) {
	s, stop := beginLosses(t, v)
	for range 2 {
		prepare(s)
		behind := s.anyOutpost()
		s.Blackout(behind, true)
		s.stall(behind)
		s.Sim.Run(500*ms + s.upTo(time.Second))
		s.Blackout(behind, false)
		s.pass(2*time.Minute + s.upTo(3*time.Minute))
		for _, machines := range s.Outposts {
			if m := pick(s.Sim, machines...); m.Home != behind {
				s.lose(m)
			}
		}
		s.Heal()
		for range s.rand.IntN(3) {
			s.Sim.Run(s.upTo(6 * time.Second))
			s.lose(pick(s.Sim, s.Machines()...))
		}
		s.recover()
	}
	stop()
	t.Logf("%+v", s.judge())
}

// eachSeedAt60x is for runs in which minutes of mission time must pass under load. Each costs as much as several others.
func eachSeedAt60x(t *testing.T, run func(*testing.T, Variant)) {
	for seed := *firstSeed; seed <= *firstSeed+(*seeds-1)/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, Variant{Seed: seed, Speed: network.DefaultSpeed})
		})
	}
}

// A leader that lasts a few seconds has no time to find things out again, so it must go on from where the last one was.
func TestAdvicesOutlastLeaders(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const author, relay, last entry.Outpost = 1, 2, 3
	for name, home := range map[string]entry.Outpost{"author": author, "relay": relay, "receiver": last} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := SmallNetwork(4, 3, func() time.Duration { return time.Second })
			net.Links, net.Speed = net.Links[:6], 10 // a line, with elections that are short beside a leader's time
			w := NewWorld(t, loop.NewSim(1), net)
			earner := w.behindRelay(relay)
			w.Await(time.Minute, "an advice", func() bool { return w.balanceOf(earner).Ahead.Through != 0 })
			for wages := entry.Amount(1); wages <= 3; wages++ {
				w.Wait(w.Pay(w.RichAccount(0), earner, wage))
				paid := w.missionTime()
				for w.balanceOf(earner).Ahead.Unspent != (3+wages)*wage {
					w.Require(w.missionTime().Sub(paid) < 50*time.Second, "wage %d has not cleared", wages)
					leader, _, _ := w.Roles(home)
					leader.Kill()
					w.pass(2 * time.Second)
					w.Revive(home)
					w.pass(4 * time.Second)
				}
			}
			w.Finish()
		})
	}
}

func TestAuthorsThatRestartInTheDarkGoOnAdvising(t *testing.T) {
	w := CalmWorld(t)
	earner := w.behind()
	w.Blackout(Far, true)
	w.pass(2 * time.Minute)
	for _, home := range []entry.Outpost{Near, Third} {
		w.Leader(home).everywhere((*Machine).CutPower)()
	}
	w.Revive(Near)
	w.Revive(Third)
	w.Wait(w.Pay(w.RichAccount(Near), earner, wage))
	for _, l := range w.Net.Links { // nothing is heard from it, as for a light time after a conjunction
		w.links[l.ID()].Weather.Dark = l.From == Far
	}
	w.Await(w.Net.Wall(4*time.Minute), "the wages to clear", func() bool { return w.balanceOf(earner).Ahead.Unspent == 3*wage })
	w.Finish()
}
