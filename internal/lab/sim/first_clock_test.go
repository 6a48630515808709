package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

const quarter = 90 * 24 * time.Hour

// startWithClocks first starts a network, with each outpost's wall clocks that far after the genesis.
func startWithClocks(t *testing.T, offsets ...time.Duration) *World {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(len(offsets), 3, func() time.Duration { return lightTime }))
	for _, m := range w.Machines() {
		m.clockOffset = offsets[m.Home]
		m.Start()
	}
	return w
}

// payLocally gives the entry of a new payment within one outpost.
func (w *World) payLocally(home entry.Outpost) entry.Entry {
	w.t.Helper()
	number := w.Wait(w.Pay(w.RichAccount(home), w.RichAccount(home), 1))
	var found ledger.Found
	leader, _, _ := w.Roles(home)
	leader.Replica.ReadAsync(func(l *ledger.Ledger, err error) {
		w.Must(err)
		found, err = l.Payment(home, number)
		w.Must(err)
	})
	w.Await(5*time.Second, "the payment", func() bool { return found.Row.Number == number })
	return found.Row.Entry
}

// requireTime requires that every outpost's clock and new payments are that far after the genesis, and that those become final.
func (w *World) requireTime(offset time.Duration) {
	w.t.Helper()
	for home := range entry.Outpost(len(w.Outposts)) {
		e := w.payLocally(home)
		for _, shown := range []entry.Time{e.AcceptedAt, entry.Time(e.Stamp), w.Leader(home).Replica.Now()} {
			off := shown.Sub(w.missionTime()) - offset
			w.Require(off <= time.Second && off > -5*lightTime, "outpost %d is off by %v", home, off)
		}
	}
	w.Await(10*time.Second, "finality", func() bool { return w.Leader(Near).Own().FinalPosition == w.total() })
}

func TestFirstStartWithWrongClocks(t *testing.T) {
	longtest.Slow(t)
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
			w.payLocally(Far)
			w.Sim.Run(3 * time.Second)
			w.requireTime(offsets[Near])
			w.Require(w.Leader(Far).Alarmed(status.AlarmClock) && !w.Leader(Near).Alarmed(status.AlarmClock), "the alarm is not at the wrong outpost alone")

			w.Leader(Far).everywhere(func(m *Machine) { m.clockOffset = offsets[Near] })()
			w.Await(2*time.Second, "the alarm to end", func() bool { return !w.Leader(Far).Alarmed(status.AlarmClock) })
			w.requireTime(offsets[Near])
			w.Finish()
		})
	}
}

func TestFirstStartLongAfterTheGenesis(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, offsets := range map[string][]time.Duration{
		"one outpost": {quarter}, "two": {quarter, quarter}, "five": {decade, decade, decade, decade, decade},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWithClocks(t, offsets...)
			w.Sim.Run(3 * time.Second)
			w.requireTime(offsets[Near])
			for _, m := range w.Machines() {
				w.Require(!m.Alarmed(status.AlarmClock), "%v has an alarm", m)
			}
			w.Finish()
		})
	}
}

func TestFirstStartInTheDark(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, wall := range map[string]time.Duration{"with right clocks": quarter, "a decade ahead": decade} {
		t.Run(name, func(t *testing.T) {
			w := startWithClocks(t, quarter, wall, quarter)
			dark := func(is bool) {
				for id, l := range w.links {
					l.Weather.Dark = is && (id.From == Far || id.To == Far)
				}
			}
			dark(true)
			for range 2 { // it must still be waiting after a restart
				w.Sim.Run(2 * time.Second)
				e := w.payLocally(Far)
				w.Require(entry.Time(e.Stamp).Sub(w.missionTime()) < time.Second, "it stamped %v on its own word", entry.Time(e.Stamp).UTC())
				w.Require(w.Leader(Far).Alarmed(status.AlarmClock), "there is no alarm")
				w.Leader(Far).everywhere((*Machine).Kill)()
				w.Revive(Far)
			}
			dark(false)
			w.Sim.Run(3 * time.Second)
			w.requireTime(quarter)
			w.Finish()
		})
	}
}

func TestOperatorAcceptsTheFirstClock(t *testing.T) {
	w := startWithClocks(t, quarter, quarter, quarter)
	for _, l := range w.links {
		l.Weather.Dark = true
	}
	w.payLocally(Far)
	w.Leader(Far).Replica.AcceptClockAsync(ledger.Control{}, func(_ entry.Time, err error) { w.Must(err) })
	off := w.payLocally(Far).AcceptedAt.Sub(w.missionTime()) - quarter
	w.Require(off.Abs() < time.Minute, "its payment is off by %v", off)
	w.Finish()
}

// An outpost that is restored from its peers starts from the genesis again, however old the network is.
func TestRestoreFromPeersWithWrongClocks(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, wall := range map[string]time.Duration{"right": quarter, "a decade ahead": decade, "before the genesis": -decade} {
		t.Run(name, func(t *testing.T) {
			w := startWithClocks(t, quarter, quarter, quarter)
			w.payEverywhere()
			w.Converge()
			w.destroy(Far)
			for _, m := range w.Outposts[Far] {
				m.clockOffset = wall
			}
			w.restore(Far, nil, ledger.Restore{})
			ended := w.recovered(Far).Ended.Sub(w.missionTime()) - quarter
			w.Require(ended.Abs() < 5*lightTime, "it began to accept payments with its clock off by %v", ended)
			w.requireTime(quarter)
			w.Finish()
		})
	}
}

func TestNothingIsDatedBeforeTheGenesis(t *testing.T) {
	w := startWithClocks(t, 0, -30*time.Minute, 0)
	w.Blackout(Far, true)
	early := entry.TimeOf(w.Net.Genesis).Sub(w.payLocally(Far).AcceptedAt)
	w.Require(early <= 0, "a payment is dated %v before the genesis", early)
	w.Blackout(Far, false)
	w.Sim.Run(3 * time.Second)
	w.requireTime(0)
	w.Finish()
}

func TestANewOutpostsFirstPaymentHasTheNewestFormat(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := NewWorld(t, loop.NewSim(seed), SmallNetwork(2, 3, func() time.Duration { return lightTime }))
		for _, m := range w.Machines() {
			m.Start()
		}
		first := w.Payment(w.RichAccount(Far), w.RichAccount(Far), 1)
		edited := first
		edited.Amount++
		var answers []ledger.Answer
		for ; answers == nil; w.Sim.Run(100 * time.Microsecond) {
			w.Require(w.Sim.Now() < 10*time.Second, "no payment was answered")
			if m := w.Leader(Far); m != nil {
				m.Replica.SubmitAsync(&ledger.Batch{Requests: []ledger.Request{first, edited}}, func(r ledger.Receipt, err error) {
					if err == nil && answers == nil {
						answers = r.Answers
					}
				})
			}
		}
		w.Require(answers[1].Number == answers[0].Number, "key_reused names no first answer, as before format 3: %+v", answers)
	}
}
