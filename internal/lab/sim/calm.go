package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

// The outposts of a calm world. Tests hurt the far one.
const (
	Near entry.Outpost = iota
	Far
	Third
)

const lightTime = 20 * time.Second

// CalmWorld is three outposts that have settled a few payments.
func CalmWorld(t *testing.T) *World { return CalmWorldOf(t, 1) }

// CalmWorldOf is CalmWorld with a seed of the caller's choice.
func CalmWorldOf(t *testing.T, seed uint64) *World {
	t.Parallel()
	return NewWorld(t, loop.NewSim(seed), SmallNetwork(3, 3, func() time.Duration { return lightTime })).begin()
}

// begin starts a new world, and waits until a payment from each outpost is final.
func (w *World) begin() *World {
	w.Heal()
	w.payEverywhere()
	w.Converge()
	return w
}

// Settle makes a small payment from home to its neighbour, and waits for it to be accepted.
func (w *World) Settle(home entry.Outpost) entry.Number {
	w.t.Helper()
	r := w.Payment(w.RichAccount(home), w.RichAccount((home+1)%3), 1)
	r.Memo = r.Key // or it could look like a retry of a payment whose key was lost
	return w.Wait(w.Submit(&ledger.Batch{Requests: []ledger.Request{r}}))
}

// Wait lets time pass until the call's first row is accepted, and gives its entry's number.
func (w *World) Wait(c *Call) entry.Number {
	w.t.Helper()
	w.Await(10*time.Second, "an answer", func() bool { return c.Answers != nil })
	w.Require(c.Answers[0].Outcome == ledger.Accepted, "the payment was not accepted: %+v", c.Answers[0])
	return c.Answers[0].Number
}

func (w *World) payEverywhere() {
	for home := range w.Outposts {
		w.Settle(entry.Outpost(home))
	}
}

// Roles gives an outpost's leader and then its followers.
func (w *World) Roles(home entry.Outpost) (leader, second, last *Machine) {
	w.Await(10*time.Second, "a leader", func() bool { return w.Leader(home) != nil })
	leader = w.Leader(home)
	all := w.Outposts[home]
	at, n := slices.Index(all, leader), min(len(all), 3)
	return leader, all[(at+1)%n], all[(at+2)%n]
}

// tryOnce sends one attempt at a payment to m and gives its error, which must
// come within two seconds. The payment is then retried in the background.
func (w *World) tryOnce(m *Machine) error {
	w.t.Helper()
	b := &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(m.Home), w.RichAccount(Near), 1)}}
	c, answered := w.newCall(b), false
	w.send(m, c, func() { answered = true })
	w.Await(2*time.Second, "an answer from "+m.String(), func() bool { return answered })
	w.Submit(b)
	return c.lastErr
}

func (w *World) readOnce(m *Machine) (err error) {
	w.t.Helper()
	answered := false
	w.read(m, func(e error) { answered, err = true, e })
	w.Await(2*time.Second, "a read from "+m.String(), func() bool { return answered })
	return err
}

// finishLoad lets the load run a little longer, and then finishes.
func (w *World) finishLoad(stop func()) {
	if w.t.Failed() {
		return
	}
	w.Sim.Run(time.Second)
	stop()
	w.Finish()
}
