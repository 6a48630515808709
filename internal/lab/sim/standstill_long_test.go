//go:build long

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

func TestOnlyAnOverrunRaisesTheAlarmInAPlannedSilence(t *testing.T) {
	const silence = 3 * time.Hour
	gap := func(favor contacts.Favor) func(*World, entry.Time) {
		return func(w *World, start entry.Time) {
			end := start.Add(silence)
			var list []contacts.Contact
			for _, peer := range []entry.Outpost{Near, Third} {
				list = slices.Concat(list, channel(peer, Far, w.missionTime(), start), channel(peer, Far, end, end.Add(30*time.Hour)))
			}
			w.loadContacts(list, favor)
		}
	}
	for name, plan := range map[string]func(*World, entry.Time){
		"a gap":              gap(contacts.Favor{}),
		"a gap with a favor": gap(contacts.Favor{Outpost: Near, Notice: 10 * time.Minute, Drain: drainFor}),
		"a conjunction": func(w *World, start entry.Time) {
			w.Must(w.command(Far, ledger.Control{Plan: new(ledger.NewPlan(start, silence, 10*time.Minute, drainFor))}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := hastyWorld(t, 1, fastLink)
			start := w.missionTime().Add(30 * time.Minute)
			plan(w, start)
			w.darken(Far, start, start.Add(silence+100*time.Minute))
			w.passUnalarmed(start.Sub(w.missionTime()) + silence + 50*time.Minute)
			w.pass(40 * time.Minute)
			w.Require(w.Leader(Near).Alarmed(status.AlarmStalled) && w.Leader(Far).Alarmed(status.AlarmStalled), "the overrun raised no alarm")
			w.pass(40 * time.Minute)
			w.passUnalarmed(time.Minute)
			w.Finish()
		})
	}
}

func TestTheAlarmOfAMissedPassStaysThroughTheNextGap(t *testing.T) {
	w := hastyWorld(t, 1, fastLink)
	start := w.missionTime().Add(30 * time.Minute)
	next := start.Add(4 * time.Hour)
	var list []contacts.Contact
	for _, peer := range []entry.Outpost{Near, Third} {
		list = slices.Concat(list, channel(peer, Far, w.missionTime(), start.Add(2*time.Hour)), channel(peer, Far, next, next.Add(30*time.Hour)))
	}
	w.loadContacts(list, contacts.Favor{})
	w.darken(Far, start, next)
	w.passUntil(start.Add(3 * time.Hour))
	w.Require(w.Leader(Near).Alarmed(status.AlarmStalled), "there is no alarm in the gap")
	w.passUntil(next.Add(30 * time.Minute))
	w.passUnalarmed(time.Minute)
	w.Finish()
}

// Nothing of a group is final until all of it has come, and on this link that takes over an hour.
func TestALongCatchUpRaisesNoAlarm(t *testing.T) {
	w := hastyWorld(t, 1, 1000)
	start := w.missionTime().Add(30 * time.Minute)
	w.Must(w.command(Far, ledger.Control{Plan: new(ledger.NewPlan(start, 2*time.Hour, 10*time.Minute, drainFor))}))
	w.darken(Far, start, start.Add(2*time.Hour))
	w.passUntil(start)
	for range 5 {
		b := w.Bulk(Near, 10_000)
		for i := range b.Requests {
			b.Requests[i].Memo = fmt.Sprintf("%x%x%x%x", w.rand.Uint64(), w.rand.Uint64(), w.rand.Uint64(), w.rand.Uint64())
		}
		w.Wait(w.Submit(b))
	}
	for w.Leader(Far).Own().FinalPosition < 50_000 {
		w.Require(w.missionTime() < start.Add(12*time.Hour), "the backlog never came")
		w.passUnalarmed(time.Minute)
	}
	w.Require(w.missionTime() > start.Add(4*time.Hour), "the catch-up took under two hours")
}
