package replica

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/storage/block"
)

// deliveryRig is a leader whose step never ends, with a backlog that never does.
type deliveryRig struct {
	inbox
	stepClock
	sim     *loop.Sim
	stepper *stepper
	// pending has the callbacks of the commands that were proposed, until the test ends them.
	pending []func(error)
}

func (*deliveryRig) TakeBacklog(int) link.Inbound {
	return link.Inbound{Pieces: []block.Piece{{First: 1, Count: 100, Data: []byte{1}}}}
}
func (*deliveryRig) reading() entry.Time                { return 1 }
func (*deliveryRig) mayPropose() (entry.Time, error)    { return 1, nil }
func (*deliveryRig) ofOutpost() (space raftgroup.Space) { return space }
func (*deliveryRig) summary() *ledger.Summary           { return nil }
func (r *deliveryRig) propose(_ []byte, _ any, ended func(error)) {
	r.pending = append(r.pending, ended)
}

// newDeliveryRig has room for ten deliveries before each step.
func newDeliveryRig(t *testing.T) *deliveryRig {
	r := &deliveryRig{sim: loop.NewSim(1)}
	r.sim.Delay = func(string) time.Duration { return time.Microsecond }
	r.stepper = &stepper{
		state: new(state), loop: r.sim.NewProcess().NewLoop("propose"), now: r.sim.Now, limit: 500,
		links: r, clock: r, control: r, space: r, announcer: r, registrar: new(registrar), group: r,
	}
	r.stepper.state.ledger.Store(ledgertest.NewOutpost(t, ledgertest.Mars).Ledger)
	r.stepper.setLeading(true)
	return r
}

func (r *deliveryRig) wantAfter(t *testing.T, d time.Duration, proposed int) {
	t.Helper()
	if r.sim.Run(d); len(r.pending) != proposed {
		t.Fatalf("at %v, %d deliveries have been proposed, want %d", r.sim.Now(), len(r.pending), proposed)
	}
}

func TestQuickCommitsHaveOneDeliveryInFlight(t *testing.T) {
	r := newDeliveryRig(t)
	for i := range 10 {
		r.wantAfter(t, deliveryGap/2, i+1)
		r.pending[i](nil)
	}
	r.wantAfter(t, time.Second, 10)
}

func TestSlowCommitsHaveAWholeStepsDeliveriesInFlight(t *testing.T) {
	r := newDeliveryRig(t)
	r.wantAfter(t, 3*deliveryGap+deliveryGap/2, 4)
	r.wantAfter(t, time.Second, 10)
}

func TestDeliveriesFollowAStepThatIsInFlight(t *testing.T) {
	r := newDeliveryRig(t)
	r.wantAfter(t, deliveryGap/2, 1)
	r.stepper.inFlight = true
	r.wantAfter(t, time.Second, 10)
}

func TestALeadersLateAnswersDoNotPaceItsNextTerm(t *testing.T) {
	r := newDeliveryRig(t)
	r.wantAfter(t, time.Second, 10)
	r.stepper.setLeading(false)
	r.wantAfter(t, time.Second, 10)
	r.stepper.setLeading(true)
	r.wantAfter(t, deliveryGap/4, 11)
	for _, ended := range r.pending[:10] {
		ended(errors.New("not the leader"))
	}
	r.wantAfter(t, deliveryGap/4, 11)
	r.pending[10](nil)
	r.wantAfter(t, deliveryGap/4, 12)
}
