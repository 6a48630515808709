package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

const quarter = 90 * 24 * time.Hour

// startWithClocks first starts a network, with each outpost's wall clocks that far after the genesis.
func startWithClocks(t *testing.T, offsets ...time.Duration) *world {
	t.Parallel()
	w := newWorld(t, loop.NewSim(1), smallNetwork(len(offsets), 3, func() time.Duration { return lightTime }))
	for _, m := range w.machines() {
		m.clockOffset = offsets[m.home]
		m.start()
	}
	return w
}

// payLocally gives the entry of a new payment within one outpost.
func (w *world) payLocally(home entry.Outpost) entry.Entry {
	w.t.Helper()
	number := w.wait(w.pay(w.richAccount(home), w.richAccount(home), 1))
	var found ledger.Found
	leader, _, _ := w.roles(home)
	leader.replica.ReadAsync(func(l *ledger.Ledger, err error) {
		w.must(err)
		found, err = l.Payment(home, number)
		w.must(err)
	})
	w.await(5*time.Second, "the payment", func() bool { return found.Row.Number == number })
	return found.Row.Entry
}

// requireTime requires that every outpost's clock and new payments are that far after the genesis, and that those become final.
func (w *world) requireTime(offset time.Duration) {
	w.t.Helper()
	for home := range entry.Outpost(len(w.outposts)) {
		e := w.payLocally(home)
		for _, shown := range []entry.Time{e.AcceptedAt, entry.Time(e.Stamp), w.leader(home).replica.Now()} {
			off := shown.Sub(w.missionTime()) - offset
			w.require(off <= time.Second && off > -5*lightTime, "outpost %d is off by %v", home, off)
		}
	}
	w.await(10*time.Second, "finality", func() bool { return w.leader(near).own().FinalPosition == w.total() })
}

func TestFirstStartWithWrongClocks(t *testing.T) {
	t.Parallel()
	for name, offsets := range map[string][]time.Duration{
		"a decade ahead":                    {0, decade, 0},
		"two hours ahead":                   {0, 2 * time.Hour, 0},
		"a decade behind":                   {0, -decade, 0},
		"a decade ahead of its only peer":   {0, decade},
		"a decade ahead in a late network":  {quarter, decade, quarter},
		"a decade behind in a late network": {quarter, -decade, quarter},
		"late, and ahead of its only peer":  {quarter, decade},
		"late, with two of five ahead":      {quarter, decade, decade, quarter, quarter},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWithClocks(t, offsets...)
			w.payLocally(far)
			w.sim.Run(3 * time.Second)
			w.requireTime(offsets[near])
			w.require(w.leader(far).alarmed(replica.AlarmClock) && !w.leader(near).alarmed(replica.AlarmClock), "the alarm is not at the wrong outpost alone")

			w.leader(far).everywhere(func(m *machine) { m.clockOffset = offsets[near] })()
			w.await(2*time.Second, "the alarm to end", func() bool { return !w.leader(far).alarmed(replica.AlarmClock) })
			w.requireTime(offsets[near])
			w.finish()
		})
	}
}

func TestFirstStartLongAfterTheGenesis(t *testing.T) {
	t.Parallel()
	for name, offsets := range map[string][]time.Duration{
		"one outpost": {quarter}, "two": {quarter, quarter}, "five": {decade, decade, decade, decade, decade},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWithClocks(t, offsets...)
			w.sim.Run(3 * time.Second)
			w.requireTime(offsets[near])
			for _, m := range w.machines() {
				w.require(!m.alarmed(replica.AlarmClock), "%v has an alarm", m)
			}
			w.finish()
		})
	}
}

func TestFirstStartInTheDark(t *testing.T) {
	t.Parallel()
	for name, wall := range map[string]time.Duration{"with right clocks": quarter, "a decade ahead": decade} {
		t.Run(name, func(t *testing.T) {
			w := startWithClocks(t, quarter, wall, quarter)
			dark := func(is bool) {
				for id, l := range w.links {
					l.Weather.Dark = is && (id.From == far || id.To == far)
				}
			}
			dark(true)
			for range 2 { // it must still be waiting after a restart
				w.sim.Run(2 * time.Second)
				e := w.payLocally(far)
				w.require(entry.Time(e.Stamp).Sub(w.missionTime()) < time.Second, "it stamped %v on its own word", entry.Time(e.Stamp).UTC())
				w.require(w.leader(far).alarmed(replica.AlarmClock), "there is no alarm")
				w.leader(far).everywhere((*machine).kill)()
				w.revive(far)
			}
			dark(false)
			w.sim.Run(3 * time.Second)
			w.requireTime(quarter)
			w.finish()
		})
	}
}

func TestOperatorAcceptsTheFirstClock(t *testing.T) {
	w := startWithClocks(t, quarter, quarter, quarter)
	for _, l := range w.links {
		l.Weather.Dark = true
	}
	w.payLocally(far)
	w.leader(far).replica.AcceptClockAsync(ledger.Control{}, func(_ entry.Time, err error) { w.must(err) })
	off := w.payLocally(far).AcceptedAt.Sub(w.missionTime()) - quarter
	w.require(off.Abs() < time.Minute, "its payment is off by %v", off)
	w.finish()
}

// An outpost that is restored from its peers starts from the genesis again, however old the network is.
func TestRestoreFromPeersWithWrongClocks(t *testing.T) {
	t.Parallel()
	for name, wall := range map[string]time.Duration{"right": quarter, "a decade ahead": decade, "before the genesis": -decade} {
		t.Run(name, func(t *testing.T) {
			w := startWithClocks(t, quarter, quarter, quarter)
			w.payEverywhere()
			w.converge()
			w.destroy(far)
			for _, m := range w.outposts[far] {
				m.clockOffset = wall
			}
			w.restore(far, nil, ledger.Restore{})
			ended := w.recovered(far).Ended.Sub(w.missionTime()) - quarter
			w.require(ended.Abs() < 5*lightTime, "it began to accept payments with its clock off by %v", ended)
			w.requireTime(quarter)
			w.finish()
		})
	}
}

func TestNothingIsDatedBeforeTheGenesis(t *testing.T) {
	w := startWithClocks(t, 0, -30*time.Minute, 0)
	w.blackout(far, true)
	early := entry.TimeOf(w.net.Genesis).Sub(w.payLocally(far).AcceptedAt)
	w.require(early <= 0, "a payment is dated %v before the genesis", early)
	w.blackout(far, false)
	w.sim.Run(3 * time.Second)
	w.requireTime(0)
	w.finish()
}

func TestANewOutpostsFirstPaymentHasTheNewestFormat(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := newWorld(t, loop.NewSim(seed), smallNetwork(2, 3, func() time.Duration { return lightTime }))
		for _, m := range w.machines() {
			m.start()
		}
		first := w.payment(w.richAccount(far), w.richAccount(far), 1)
		edited := first
		edited.Amount++
		var answers []ledger.Answer
		for ; answers == nil; w.sim.Run(100 * time.Microsecond) {
			w.require(w.sim.Now() < 10*time.Second, "no payment was answered")
			if m := w.leader(far); m != nil {
				m.replica.SubmitAsync(&ledger.Batch{Requests: []ledger.Request{first, edited}}, func(r ledger.Receipt, err error) {
					if err == nil && answers == nil {
						answers = r.Answers
					}
				})
			}
		}
		w.require(answers[1].Number == answers[0].Number, "key_reused names no first answer, as before format 3: %+v", answers)
	}
}
