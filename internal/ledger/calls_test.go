package ledger_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/order"
)

func TestALateAttemptUndoesNoLaterChange(t *testing.T) {
	empty, err := contacts.New(0, nil)
	must(t, err)
	other, err := contacts.New(genesis, nil)
	must(t, err)
	plan := ledger.NewPlan(genesis.Add(day), day, 0, 0)
	for name, pair := range map[string][2]ledger.Control{
		"a lead":         {{Lead: new(time.Hour)}, {Lead: new(time.Second)}},
		"a conjunction":  {{Plan: &plan}, {CancelPlan: 1}},
		"a contact plan": {{LoadContacts: empty.Encoded()}, {LoadContacts: other.Encoded()}},
	} {
		for _, key := range []string{"first", ""} {
			t.Run(fmt.Sprintf("%s with the key %q", name, key), func(t *testing.T) {
				o, first, second := newOutpost(t, earth), pair[0], pair[1]
				settings := func() string {
					s := o.Summary()
					return fmt.Sprint(s.Lead, s.Plans, s.Contacts.Version())
				}
				first.Call, second.Call = &ledger.Call{Key: key, Fields: 1}, &ledger.Call{Fields: 2}
				must(t, o.control(first))
				must(t, o.control(first))
				must(t, o.control(second))
				o.tick(time.Second)
				o.crash()
				before := settings()
				want(t, "the late attempt is turned down", errors.Is(o.control(first), ledger.ErrControl), key == "")
				want(t, "the settings", settings(), before)
				first.Call = &ledger.Call{Key: "new", Fields: 3}
				must(t, o.control(first))
				want(t, "a new call changes them", settings() != before, true)
			})
		}
	}
}

func TestARefusedCallWithNoKeyCanBeMadeAgain(t *testing.T) {
	o := newOutpost(t, earth)
	plan := ledger.NewPlan(genesis.Add(day), day, 0, 0)
	for i := range order.MaxPlans {
		must(t, o.control(ledger.Control{Plan: new(ledger.NewPlan(genesis.Add(time.Duration(i+3)*day), time.Hour, 0, 0))}))
	}
	call := ledger.Control{Call: &ledger.Call{Fields: 1}, Plan: &plan}
	want(t, "with too many plans", errors.Is(o.control(call), ledger.ErrControl), true)
	must(t, o.control(ledger.Control{CancelPlan: 1}))
	must(t, o.control(call))
	must(t, o.control(ledger.Control{CancelPlan: order.MaxPlans + 1}))
	want(t, "its late attempt, once it is cancelled", errors.Is(o.control(call), ledger.ErrControl), true)
}

func TestACommandsKeyHasOneAnswer(t *testing.T) {
	o := newOutpost(t, earth)
	plan := ledger.NewPlan(genesis.Add(day), day, 0, 0)
	cancel := ledger.Control{Call: &ledger.Call{Key: "cancel", Fields: 1}, CancelPlan: 1}
	want(t, "with no such plan", errors.Is(o.control(cancel), ledger.ErrControl), true)
	must(t, o.control(ledger.Control{Plan: &plan}))
	want(t, "its late attempt", errors.Is(o.control(cancel), ledger.ErrControl), true)
	want(t, "the plans", len(o.Plans()), 1)
	cancel.Call.Fields++
	want(t, "with other fields", errors.Is(o.control(cancel), ledger.ErrKeyReused), true)
}

func TestAClockIsAcceptedOnce(t *testing.T) {
	for _, format := range []ledger.Format{ledger.Format3, ledger.Format4} {
		o := newOutpost(t, earth)
		o.format = format
		accept := ledger.Control{Call: &ledger.Call{Key: "accept"}, AcceptClock: true, Accepted: o.clock.Add(day)}
		must(t, o.control(accept))
		first := accept.Accepted
		if accept.Accepted = first.Add(day); format >= ledger.Format4 {
			must(t, o.control(accept))
		}
		o.tick(0)
		want(t, "the reading", o.Summary().Reading, first)
	}
}
