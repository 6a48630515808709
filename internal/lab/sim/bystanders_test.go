package sim

import (
	"crypto/sha512"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
)

// A loneCopy destroys an outpost whose newest payment only Third holds, and leaves Third dark. It gives that outpost and the payment's number.
type loneCopy func(t *testing.T) (w *World, lost entry.Outpost, paid entry.Number)

func onlyALeaverHolds(t *testing.T) (*World, entry.Outpost, entry.Number) { return leaverHolds(t, 0) }

// leaverHolds puts so many other payments before that one.
func leaverHolds(t *testing.T, backlog int) (*World, entry.Outpost, entry.Number) {
	return leaverHoldsAfter(ringWorld(t, 3, 0), backlog, func() {})
}

// leaverHoldsAfter calls gone once the leaver's last entry is final.
func leaverHoldsAfter(w *World, backlog int, gone func()) (*World, entry.Outpost, entry.Number) {
	w.Retire(Third, w.RichAccount(Near))
	w.awaitRosterAt(Near, "the last entry", func(r *roster.Roster) bool { return r.Left.Has(Third) })
	w.darkenLink(Near, Third, true) // the leaver keeps its links until it hears that its last entry is final at Near
	w.darkenLink(Near, Far, true)
	w.Await(time.Minute, "the last entry to be final", func() bool { return w.summaryAt(Near).Answer.Roster.Gone.Has(Third) })
	gone()

	w.Blackout(Near, true)
	if backlog > 0 {
		b := w.Bulk(Far, backlog)
		for i := range b.Requests { // these can't be compressed
			b.Requests[i].Memo = fmt.Sprintf("%x", sha512.Sum512(fmt.Append(nil, i)))
		}
		w.payUnchecked(Far, b)
	}
	paid := w.payUnchecked(Far, w.fromFar(31)).Number
	w.Await(time.Minute, "the payment to reach the leaver", func() bool { return w.heldAt(Third, Far) >= paid })
	w.destroy(Far)
	w.pass(3 * lightTime)
	w.Require(w.heldAt(Near, Far) < paid, "the payment has reached Near")
	w.Blackout(Near, false)
	w.Blackout(Third, true)
	return w, Far, paid
}

// onlyANewcomerHolds has the sponsor lost, before the other founder has heard of the newcomer. A mute newcomer has no join anywhere.
func onlyANewcomerHolds(mute bool) loneCopy {
	return func(t *testing.T) (*World, entry.Outpost, entry.Number) {
		w := ringWorld(t, 2, 1)
		w.darkenLink(Near, Far, true)
		w.Must(w.seat(Near, Third))
		w.darkenLink(Third, Near, mute)
		w.Restart(Third)
		w.pass(time.Minute)
		paid := w.payUnchecked(Near, &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Near), w.RichAccount(Far), 31)}}).Number
		w.Await(time.Minute, "the payment to reach the newcomer", func() bool { return w.heldAt(Third, Near) >= paid })
		w.Require(w.summaryAt(Near).Roster.Vacant.Has(Third) == mute, "the sponsor's roster is %+v", w.summaryAt(Near).Roster)
		w.destroy(Near)
		w.Blackout(Third, true)
		w.pass(3 * lightTime)
		w.Require(w.heldAt(Far, Near) < paid, "the payment has reached Far")
		w.darkenLink(Near, Far, false)
		return w, Near, paid
	}
}

// excuse does what the alarm says, once a restore waits for a bystander.
func (w *World) excuse(bystander, at entry.Outpost) {
	w.t.Helper()
	w.Await(time.Minute, "the alarm to name the bystander", func() bool {
		return w.Leader(at) != nil && w.Leader(at).alarmSays("meridian outpost excuse "+w.Net.Name(bystander))
	})
	w.Must(w.changeAt(at, roster.Command{Excuse: &bystander}))
}

// eachLoneCopy runs a test once the restore waits for the dark bystander, and says so.
func eachLoneCopy(t *testing.T, test func(w *World, lost entry.Outpost, paid entry.Number)) {
	longtest.Slow(t)
	t.Parallel()
	for name, lose := range map[string]loneCopy{
		"a leaver":            onlyALeaverHolds,
		"a newcomer":          onlyANewcomerHolds(false),
		"a newcomer, unheard": onlyANewcomerHolds(true),
		"a leaver, for hours": func(t *testing.T) (*World, entry.Outpost, entry.Number) {
			w, lost, paid := onlyALeaverHolds(t)
			w.pass(90 * time.Minute) // beyond the silence after which the others close a leaver's links
			return w, lost, paid
		},
		"a leaver, for hours that the lost outpost had promised": func(t *testing.T) (*World, entry.Outpost, entry.Number) {
			w := ringWorld(t, 3, 0)
			_, lost, paid := leaverHoldsAfter(w, 0, func() {
				plan := ledger.NewPlan(w.missionTime().Add(3*time.Minute), 3*time.Hour, 2*time.Minute, 0)
				w.Must(w.command(Far, ledger.Control{Plan: &plan}))
				w.passUntil(plan.Start)
			})
			w.pass(90 * time.Minute)
			return w, lost, paid
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, lost, paid := lose(t)
			w.restore(lost, nil, ledger.Restore{})
			w.requireStopped(lost, "meridian outpost excuse "+w.Net.Name(Third)+" --at "+w.Net.Name(lost))
			test(w, lost, paid)
		})
	}
}

func TestARestoreKeepsWhatOnlyABystanderHolds(t *testing.T) {
	eachLoneCopy(t, func(w *World, lost entry.Outpost, paid entry.Number) {
		w.Blackout(Third, false)
		kept := w.recovered(lost).Recovered
		w.Require(kept >= paid, "the restore kept %d entries, and the bystander holds %d", kept, paid)
	})
}

func TestOnlyAnOperatorGivesUpABystander(t *testing.T) {
	eachLoneCopy(t, func(w *World, lost entry.Outpost, paid entry.Number) {
		survivor := Near + Far - lost
		w.requireRefusal(w.changeAt(lost, roster.Command{Excuse: &survivor}), "a restore waits for every other")
		w.requireRefusal(w.changeAt(survivor, roster.Command{Excuse: new(Third)}), "no restore of this outpost")
		w.Must(w.changeAt(lost, roster.Command{Excuse: new(Third)}))
		w.Outposts[lost][0].everywhere(func(m *Machine) { m.Kill(); m.Start() })()
		kept := w.recovered(lost).Recovered
		w.Require(kept < paid, "the restore kept %d entries, though the payment %d is only at a dark outpost", kept, paid)

		w.destroy(lost) // the word was for one restore
		w.restore(lost, nil, ledger.Restore{})
		w.requireStopped(lost, "meridian outpost excuse")
	})
}

// The leaver retires on a report that Far sent before it was destroyed. Its word of that reaches Near before the backlog does.
func TestALeaversWordThatItHasRetiredDoesNotOvertakeALastCopy(t *testing.T) {
	longtest.Slow(t)
	w, lost, paid := leaverHolds(t, 10_000)
	w.links[network.LinkID{From: Third, To: Near}].Weather.Loss = 0.6
	w.darkenLink(Near, Third, false)
	w.pass(2 * lightTime)
	w.retireAtOnce(Third)
	w.pass(10 * time.Minute)
	w.darkenLink(Third, Near, false)
	w.awaitRosterAt(Near, "its links to be closed", func(r *roster.Roster) bool { return r.Retired().Has(Third) })
	w.restore(lost, nil, ledger.Restore{})
	kept := w.recovered(lost).Recovered
	w.Require(kept >= paid, "the restore kept %d entries, and the leaver holds %d", kept, paid)
}

// As above, but the word comes before Far has been silent for five minutes.
func TestALeaverThatRetiresJustAfterALossHandsOverALastCopy(t *testing.T) {
	longtest.Slow(t)
	w, lost, paid := leaverHolds(t, 10_000)
	w.links[network.LinkID{From: Third, To: Near}].Weather.Loss = 0.6
	w.darkenLink(Near, Third, false)
	w.pass(2 * lightTime)
	w.retireAtOnce(Third)
	w.darkenLink(Third, Near, false)
	w.awaitRosterAt(Near, "its links to be closed", func(r *roster.Roster) bool { return r.Retired().Has(Third) })
	w.restore(lost, nil, ledger.Restore{})
	kept := w.recovered(lost).Recovered
	w.Require(kept >= paid, "the restore kept %d entries, and the leaver holds %d", kept, paid)
}
