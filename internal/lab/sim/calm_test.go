package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

// The outposts of a calm world. Tests hurt the far one.
const (
	near entry.Outpost = iota
	far
	third
)

const lightTime = 20 * time.Second

// calmWorld is three outposts that have settled a few payments.
func calmWorld(t *testing.T) *world { return calmWorldOf(t, 1) }

func calmWorldOf(t *testing.T, seed uint64) *world {
	t.Parallel()
	w := newWorld(t, loop.NewSim(seed), smallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.heal()
	w.payEverywhere()
	w.converge()
	return w
}

// settle makes a small payment from home to its neighbour, and waits for it to be accepted.
func (w *world) settle(home entry.Outpost) entry.Number {
	w.t.Helper()
	r := w.payment(w.richAccount(home), w.richAccount((home+1)%3), 1)
	r.Memo = r.Key // or it could look like a retry of a payment whose key was lost
	return w.wait(w.submit(&ledger.Batch{Requests: []ledger.Request{r}}))
}

func (w *world) wait(c *call) entry.Number {
	w.t.Helper()
	w.await(10*time.Second, "an answer", func() bool { return c.answers != nil })
	w.require(c.answers[0].Outcome == ledger.Accepted, "the payment was not accepted: %+v", c.answers[0])
	return c.answers[0].Number
}

func (w *world) payEverywhere() {
	for home := range w.outposts {
		w.settle(entry.Outpost(home))
	}
}

// roles gives an outpost's leader and then its followers.
func (w *world) roles(home entry.Outpost) (leader, second, last *machine) {
	w.await(10*time.Second, "a leader", func() bool { return w.leader(home) != nil })
	leader = w.leader(home)
	all := w.outposts[home]
	n := min(len(all), 3)
	return leader, all[(leader.slot+1)%n], all[(leader.slot+2)%n]
}

// tryOnce sends one attempt at a payment to m and gives its error, which must
// come within two seconds. The payment is then retried in the background.
func (w *world) tryOnce(m *machine) error {
	w.t.Helper()
	b := &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(m.home), w.richAccount(near), 1)}}
	c, answered := w.newCall(b), false
	w.send(m, c, func() { answered = true })
	w.await(2*time.Second, "an answer from "+m.String(), func() bool { return answered })
	w.submit(b)
	return c.lastErr
}

func (w *world) readOnce(m *machine) (err error) {
	w.t.Helper()
	answered := false
	w.read(m, func(e error) { answered, err = true, e })
	w.await(2*time.Second, "a read from "+m.String(), func() bool { return answered })
	return err
}

// finishLoad lets the load run a little longer, and then finishes.
func (w *world) finishLoad(stop func()) {
	if w.t.Failed() {
		return
	}
	w.sim.Run(time.Second)
	stop()
	w.finish()
}
