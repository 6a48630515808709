package ledger_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/order"
)

func TestALateAttemptUndoesNoLaterChange(t *testing.T) {
	empty, err := contacts.New(0, nil)
	Must(t, err)
	other, err := contacts.New(GenesisTime, nil)
	Must(t, err)
	plan := ledger.NewPlan(GenesisTime.Add(Day), Day, 0, 0)
	for name, pair := range map[string][2]ledger.Control{
		"a lead":         {{Lead: new(time.Hour)}, {Lead: new(time.Second)}},
		"a conjunction":  {{Plan: &plan}, {CancelPlan: 1}},
		"a contact plan": {{LoadContacts: empty.Encoded()}, {LoadContacts: other.Encoded()}},
	} {
		for _, key := range []string{"first", ""} {
			t.Run(fmt.Sprintf("%s with the key %q", name, key), func(t *testing.T) {
				o, first, second := NewOutpost(t, Earth), pair[0], pair[1]
				settings := func() string {
					s := o.Summary()
					return fmt.Sprint(s.Lead, s.Plans, s.Contacts.Version())
				}
				first.Call, second.Call = &ledger.Call{Key: key, Fields: 1}, &ledger.Call{Fields: 2}
				Must(t, o.Control(first))
				Must(t, o.Control(first))
				Must(t, o.Control(second))
				o.Tick(time.Second)
				o.Crash()
				before := settings()
				Want(t, "the late attempt is turned down", errors.Is(o.Control(first), ledger.ErrControl), key == "")
				Want(t, "the settings", settings(), before)
				first.Call = &ledger.Call{Key: "new", Fields: 3}
				Must(t, o.Control(first))
				Want(t, "a new call changes them", settings() != before, true)
			})
		}
	}
}

func TestARefusedCallWithNoKeyCanBeMadeAgain(t *testing.T) {
	o := NewOutpost(t, Earth)
	plan := ledger.NewPlan(GenesisTime.Add(Day), Day, 0, 0)
	for i := range order.MaxPlans {
		Must(t, o.Control(ledger.Control{Plan: new(ledger.NewPlan(GenesisTime.Add(time.Duration(i+3)*Day), time.Hour, 0, 0))}))
	}
	call := ledger.Control{Call: &ledger.Call{Fields: 1}, Plan: &plan}
	Want(t, "with too many plans", errors.Is(o.Control(call), ledger.ErrControl), true)
	Must(t, o.Control(ledger.Control{CancelPlan: 1}))
	Must(t, o.Control(call))
	Must(t, o.Control(ledger.Control{CancelPlan: order.MaxPlans + 1}))
	Want(t, "its late attempt, once it is cancelled", errors.Is(o.Control(call), ledger.ErrControl), true)
}

func TestACommandsKeyHasOneAnswer(t *testing.T) {
	o := NewOutpost(t, Earth)
	plan := ledger.NewPlan(GenesisTime.Add(Day), Day, 0, 0)
	cancel := ledger.Control{Call: &ledger.Call{Key: "cancel", Fields: 1}, CancelPlan: 1}
	Want(t, "with no such plan", errors.Is(o.Control(cancel), ledger.ErrControl), true)
	Must(t, o.Control(ledger.Control{Plan: &plan}))
	Want(t, "its late attempt", errors.Is(o.Control(cancel), ledger.ErrControl), true)
	Want(t, "the plans", len(o.Plans()), 1)
	cancel.Call.Fields++
	Want(t, "with other fields", errors.Is(o.Control(cancel), ledger.ErrKeyReused), true)
}

func TestAClockIsAcceptedOnce(t *testing.T) {
	for _, format := range []ledger.Format{ledger.Format3, ledger.Format4} {
		o := NewOutpost(t, Earth)
		o.Writes = format
		accept := ledger.Control{Call: &ledger.Call{Key: "accept"}, AcceptClock: true, Accepted: o.Clock.Add(Day)}
		Must(t, o.Control(accept))
		first := accept.Accepted
		if accept.Accepted = first.Add(Day); format >= ledger.Format4 {
			Must(t, o.Control(accept))
		}
		o.Tick(0)
		Want(t, "the reading", o.Summary().Reading, first)
	}
}
