package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/replica"
)

const wage = 7000

// stall keeps an outpost's backlog from reaching it, as one of two weeks would, while the live lane gets through.
func (w *world) stall(home entry.Outpost) {
	for _, l := range w.net.Links {
		if l.To == home {
			key := frame.Key{Network: w.net.ID, Link: l.ID(), Secret: linkSecret(l.ID())}
			opener := frame.NewOpener(key, erasure.Loss{}, 0, 1)
			w.stalled[l.ID()] = func(datagram []byte) bool {
				shard, err := opener.Open(slices.Clone(datagram), 0)
				return err != nil || shard.Lane != frame.Live && shard.Lane != frame.Beacon
			}
		}
	}
}

// behind has far miss a backlog from all the others, which ends with a wage from each to its first account.
func (w *world) behind() (earner entry.Account) {
	const home = far
	earner = entry.NewAccount(home, 1)
	w.blackout(home, true)
	w.stall(home)
	for payer := range entry.Outpost(len(w.outposts)) {
		if payer != home {
			b := w.bulk(payer, 200)
			b.Requests = append(b.Requests, w.payment(w.richAccount(payer), earner, wage))
			w.wait(w.submit(b))
		}
	}
	w.pass(3 * time.Minute)
	w.blackout(home, false)
	return earner
}

func (w *world) balanceOf(id entry.Account) (b ledger.Balance) {
	w.look(id.Home(), func(_ *replica.Replica, l *ledger.Ledger) {
		var err error
		b, err = l.Balance(id)
		w.must(err)
		w.checker.Cleared(id.Home(), b.Ahead.Through)
	})
	return b
}

// spendAhead waits for all the wages to clear ahead of their entries, and spends them.
func (w *world) spendAhead(earner entry.Account) entry.Number {
	w.t.Helper()
	wages := wage * entry.Amount(len(w.outposts)-1)
	w.await(w.net.Wall(6*time.Minute), "the wages to clear", func() bool { return w.balanceOf(earner).Ahead.Unspent == wages })
	return w.wait(w.pay(earner, w.richAccount((earner.Home()+1)%3), poor+wages))
}

func TestTheLinkGoesDarkAgainStraightAfterAnAdvice(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	earner := w.behind()
	w.await(time.Minute, "an advice", func() bool { return w.balanceOf(earner).Ahead.Unspent == 2*wage })
	w.blackout(far, true)
	w.pass(10 * time.Minute)
	w.leader(far).everywhere((*machine).cutPower)()
	w.revive(far)
	w.spendAhead(earner)
	w.finish()
	w.require(w.balanceOf(earner).Available == 0, "the wages were counted again")
}

func TestASilentOutpostStopsAdvices(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	earner := w.behind()
	w.spendAhead(earner)
	w.blackout(third, true)
	w.checker.Dark(third, w.leader(third).own().Watermarks[third])
	w.pass(time.Second)
	w.wait(w.pay(w.richAccount(near), earner, wage))
	for range 10 {
		w.pass(time.Minute)
		b := w.balanceOf(earner)
		w.require(b.Available == 0 && b.Ahead.Through != 0, "with an outpost dark, the account has %+v", b)
	}
	w.checker.Lit(third)
	w.blackout(third, false)
	w.await(time.Minute, "the last wage to clear", func() bool { return w.balanceOf(earner).Available == wage })
	w.finish()
}

// behindRelay has the next to last outpost of a line miss a backlog, which ends with three wages for the last.
func (w *world) behindRelay(relay entry.Outpost) (earner entry.Account) {
	w.heal()
	w.converge()
	w.watch()
	w.pass(5 * time.Minute)
	// The relay's own entries get out, but it takes in nothing.
	into := &w.links[network.LinkID{From: relay - 1, To: relay}].Weather
	into.Dark = true
	w.stall(relay)
	earner = entry.NewAccount(relay+1, 1)
	b := w.bulk(0, 200)
	b.Requests = append(b.Requests, w.payment(w.richAccount(0), earner, 3*wage))
	w.wait(w.submit(b))
	w.pass(5 * time.Minute)
	into.Dark = false
	return earner
}

func TestAdvicesPassARelayThatIsBehindToo(t *testing.T) {
	t.Parallel()
	net := smallNetwork(4, 1, func() time.Duration { return lightTime })
	net.Links = net.Links[:6] // a line
	w := newWorld(t, loop.NewSim(1), net)
	w.spendAhead(w.behindRelay(2))
	w.finish()
}

func TestAdvicesWithLeadsAndPlans(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*world){
		"leads": func(w *world) {
			for home := range entry.Outpost(3) {
				w.must(w.command(home, ledger.Control{Lead: new(time.Duration(1+home) * lightTime)}))
			}
		},
		"a planned conjunction": func(w *world) {
			plan := ledger.NewPlan(w.missionTime().Add(time.Minute), 3*time.Minute, time.Minute, 20*time.Minute)
			w.must(w.command(far, ledger.Control{Plan: &plan}))
			w.pass(time.Minute)
		},
		"a contact plan": func(w *world) {
			var list []contacts.Contact
			for _, l := range w.net.Links {
				if l.From == far || l.To == far {
					list = append(list, contacts.Contact{Link: l.ID(), Start: w.missionTime().Add(5 * time.Minute), End: contacts.Forever, Rate: l.Rate, Delay: l.Delay})
				}
			}
			plan, err := contacts.New(w.missionTime(), list)
			w.must(err)
			w.keepTo(plan)
			for home := range entry.Outpost(3) {
				w.must(w.command(home, ledger.Control{LoadContacts: plan.Encoded()}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.watch()
			prepare(w)
			w.spendAhead(w.behind())
			w.finish()
		})
	}
}

func TestOutpostsAreLostJustAfterAnAdviceWasSpent(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]entry.Outpost{{near}, {far}, {third}, {near, far}, {far, third}, {near, third}} {
		t.Run(fmt.Sprintf("%d", lost), func(t *testing.T) {
			w := calmWorld(t)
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
			if len(lost) == 2 && !slices.Contains(lost, far) { // both holders of the wages
				owed = 2 * wage
			}
			w.requireCovered(owed)
			b := w.balanceOf(earner)
			w.require(w.count[far] == debit && b.Final == 0 && b.Available == 0, "the spending of the wages was lost, or they were counted twice: %+v", b)
		})
	}
}

// requireCovered requires one ledger, whose covers come to so much, with an alarm at the outposts that made them.
func (w *world) requireCovered(amount entry.Amount) {
	w.t.Helper()
	for home := range entry.Outpost(len(w.outposts)) {
		s := w.ledgerOf(w.leader(home)).Summary()
		w.count[home], amount = s.View.Count(home), amount-s.Owed
		w.require(w.leader(home).alarmed(replica.AlarmCovered) == (s.Owed > 0), "outpost %d owes %d, and has the alarms %v", home, s.Owed, w.leader(home).own().Alarms)
	}
	w.require(amount == 0, "the covers are short by %d", amount)
	w.requireOneLedger()
	w.requireVerified()
	w.requireSettled()
}

// Both holders of the wages are lost, and one of them again at some point of their closing.
func TestCoversOutlastTheOutpostThatMakesThem(t *testing.T) {
	t.Parallel()
	for name, reached := range map[string]func(*ledger.Summary) bool{
		"once accepted": func(s *ledger.Summary) bool { return s.Answer.Accepted != nil },
		"once decided":  func(s *ledger.Summary) bool { return len(s.Lineage) > 0 },
		"once final":    func(s *ledger.Summary) bool { return len(s.Lineage) > 0 && s.Final.Counts[far] == s.View.Count(far) },
	} {
		for _, again := range []entry.Outpost{near, far, third} {
			t.Run(fmt.Sprint(name, again), func(t *testing.T) {
				w := calmWorld(t)
				w.opened = nil
				earner := w.behind()
				debit := w.spendAhead(earner)
				w.destroy(near)
				w.destroy(third)
				w.pass(2 * lightTime)
				clear(w.stalled)
				w.restore(near, nil, ledger.Restore{})
				w.restore(third, nil, ledger.Restore{})
				l := w.inspect(w.leader(far))
				w.await(time.Minute, "far to follow", func() bool { return reached(l.Summary()) })
				w.destroy(again)
				w.restore(again, nil, ledger.Restore{})
				for _, home := range []entry.Outpost{near, third, again} {
					w.recovered(home)
				}
				w.requireCovered(2 * wage)
				b := w.balanceOf(earner)
				w.require(w.count[far] == debit && b.Final == 0 && b.Available == 0, "the earner has %+v", b)
			})
		}
	}
}

// backlogFaults leaves an outpost behind for long enough that advices reach it, under the run's load.
func (s *storm) backlogFaults(m *machine) []fault {
	if s.rand.IntN(8) != 0 {
		return []fault{{"nothing", func() {}}}
	}
	return []fault{{"its backlog stalls", func() {
		s.heal()
		s.blackout(m.home, true)
		s.stall(m.home)
		s.sim.Run(500*ms + s.upTo(time.Second))
		s.blackout(m.home, false)
		s.pass(time.Minute + s.upTo(4*time.Minute))
	}}}
}

// TestRandomBacklogs adds outposts that spend on advices while the other faults strike.
func TestRandomBacklogs(t *testing.T) {
	t.Parallel()
	eachSeedAt60x(t, func(t *testing.T, v variant) { runStorm(t, v, (*storm).backlogFaults) })
}

// TestRandomRestoresBehindBacklogs adds those to the random restores.
func TestRandomRestoresBehindBacklogs(t *testing.T) {
	t.Parallel()
	eachSeedAt60x(t, func(t *testing.T, v variant) { t.Logf("%+v", runLosses(t, v, (*storm).backlogFaults)) })
}

// TestRandomLossesOfEveryHolder aims at covers, which the other runs seldom need. All outposts but one
// that is behind are lost together, and often some outpost again during their closing.
func TestRandomLossesOfEveryHolder(t *testing.T) {
	t.Parallel()
	eachSeedAt60x(t, func(t *testing.T, v variant) {
		s, stop := beginLosses(t, v)
		for range 2 {
			behind := s.anyOutpost()
			s.blackout(behind, true)
			s.stall(behind)
			s.sim.Run(500*ms + s.upTo(time.Second))
			s.blackout(behind, false)
			s.pass(2*time.Minute + s.upTo(3*time.Minute))
			for _, machines := range s.outposts {
				if m := pick(s.sim, machines...); m.home != behind {
					s.lose(m)
				}
			}
			s.heal()
			for range s.rand.IntN(3) {
				s.sim.Run(s.upTo(6 * time.Second))
				s.lose(pick(s.sim, s.machines()...))
			}
			s.recover()
		}
		stop()
		t.Logf("%+v", s.judge())
	})
}

// eachSeedAt60x is for runs in which minutes of mission time must pass under load. Each costs as much as several others.
func eachSeedAt60x(t *testing.T, run func(*testing.T, variant)) {
	for seed := *firstSeed; seed <= *firstSeed+(*seeds-1)/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, variant{seed, network.DefaultSpeed})
		})
	}
}

// A leader that lasts a few seconds has no time to find things out again, so it must go on from where the last one was.
func TestAdvicesOutlastLeaders(t *testing.T) {
	t.Parallel()
	const author, relay, last entry.Outpost = 1, 2, 3
	for name, home := range map[string]entry.Outpost{"author": author, "relay": relay, "receiver": last} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := smallNetwork(4, 3, func() time.Duration { return time.Second })
			net.Links, net.Speed = net.Links[:6], 10 // a line, with elections that are short beside a leader's time
			w := newWorld(t, loop.NewSim(1), net)
			earner := w.behindRelay(relay)
			w.await(time.Minute, "an advice", func() bool { return w.balanceOf(earner).Ahead.Through != 0 })
			for wages := entry.Amount(1); wages <= 3; wages++ {
				w.wait(w.pay(w.richAccount(0), earner, wage))
				paid := w.missionTime()
				for w.balanceOf(earner).Ahead.Unspent != (3+wages)*wage {
					w.require(w.missionTime().Sub(paid) < 50*time.Second, "wage %d has not cleared", wages)
					leader, _, _ := w.roles(home)
					leader.kill()
					w.pass(2 * time.Second)
					w.revive(home)
					w.pass(4 * time.Second)
				}
			}
			w.finish()
		})
	}
}

func TestAuthorsThatRestartInTheDarkGoOnAdvising(t *testing.T) {
	w := calmWorld(t)
	earner := w.behind()
	w.blackout(far, true)
	w.pass(2 * time.Minute)
	for _, home := range []entry.Outpost{near, third} {
		w.leader(home).everywhere((*machine).cutPower)()
	}
	w.revive(near)
	w.revive(third)
	w.wait(w.pay(w.richAccount(near), earner, wage))
	for _, l := range w.net.Links { // nothing is heard from it, as for a light time after a conjunction
		w.links[l.ID()].Weather.Dark = l.From == far
	}
	w.await(w.net.Wall(4*time.Minute), "the wages to clear", func() bool { return w.balanceOf(earner).Ahead.Unspent == 3*wage })
	w.finish()
}
