package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

const (
	openings = 3 * accountsEach
	day      = 24 * time.Hour
)

func TestSlowClockCannotStampBelowAWatermark(t *testing.T) {
	o := newOutpost(t, mars)
	o.tick(time.Hour)
	advertised := o.Summary().Watermark.Time
	o.clock = o.clock.Add(-50 * time.Minute)
	first, second := o.pay(account(mars, 1), account(earth, 1), 1), o.pay(account(mars, 1), account(earth, 1), 1)
	want(t, "first stamp", o.row(mars, first.Number).Stamp, advertised+1)
	want(t, "second stamp", o.row(mars, second.Number).Stamp, advertised+2)
}

func TestWatermarkAheadOfItsEntriesFinalizesNothing(t *testing.T) {
	all := newOutposts(t)
	e, m := all[earth], all[mars]
	m.pay(account(mars, 1), account(earth, 1), 1)
	e.tick(time.Second)
	e.pay(account(earth, 1), account(earth, 2), 1)
	for _, o := range all {
		o.tick(time.Minute)
	}
	e.hear(all[ceres])
	e.step(m.watermark())
	want(t, "final position", e.FinalPosition(), openings)
	want(t, "held back by", e.Summary().HeldBackBy, mars)

	e.step(m.entries(accountsEach + 1))
	rows := e.history(ledger.Period{})[openings:]
	want(t, "final entries", len(rows), 2)
	want(t, "order", [2]entry.Outpost{rows[0].Outpost, rows[1].Outpost}, [2]entry.Outpost{mars, earth})
}

func TestSilenceIsNeverProgress(t *testing.T) {
	all := newOutposts(t)
	all[earth].pay(account(earth, 1), account(earth, 2), 1)
	all[earth].tick(400 * day)
	all[ceres].tick(400 * day)
	all[earth].hear(all[ceres])
	want(t, "final position", all[earth].FinalPosition(), openings)
}

func TestReissuedStreamNumberIsCaught(t *testing.T) {
	for name, reissue := range map[string]func(impostor *outpost) ledger.Step{
		"the same number": func(m *outpost) ledger.Step { return m.entries(accountsEach + 1) },
		"the next number": func(m *outpost) ledger.Step { return m.entries(accountsEach + 3) },
		"a watermark alone": func(m *outpost) ledger.Step {
			return ledger.Step{Watermarks: []ledger.StreamWatermark{{Stream: mars, Watermark: entry.Watermark{Count: accountsEach, Time: entry.Stamp(m.clock)}}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			all := newOutposts(t)
			e := all[earth]
			all[mars].pay(account(mars, 1), account(earth, 1), 1)
			all[mars].pay(account(mars, 1), account(earth, 1), 2)
			converge(all)
			before := e.history(ledger.Period{})

			restored := newOutpost(t, mars)
			restored.tick(time.Hour)
			for range 3 {
				restored.pay(account(mars, 2), account(earth, 2), 9)
			}
			restored.tick(time.Hour)
			e.step(reissue(restored))
			want(t, "alarm names Mars", strings.Contains(e.Summary().Fork, "mars"), true)

			e.pay(account(earth, 1), account(earth, 2), 1)
			converge(all)
			e.crash()
			want(t, "history unchanged", slices.Equal(e.history(ledger.Period{}), before), true)
		})
	}
}

func TestEvidenceOfLostEntriesIsCheckedAgainstTheLog(t *testing.T) {
	o := newOutpost(t, mars)
	o.tick(time.Second)
	held := o.Summary().Watermark
	must(t, o.control(ledger.Control{Fork: &ledger.Fork{Why: "stale leader", Own: true, PeerHolds: &held}}))
	o.tick(0)
	want(t, "fork", o.Summary().Fork, "")
	held.Count++
	must(t, o.control(ledger.Control{Fork: &ledger.Fork{Why: "old disks", Own: true, PeerHolds: &held}}))
	o.tick(0)
	want(t, "halted", o.Summary().Halted, true)
}

func TestPlannedConjunction(t *testing.T) {
	all := newOutposts(t)
	e, m, c := all[earth], all[mars], all[ceres]
	plan := ledger.NewPlan(m.clock.Add(time.Hour), 14*day, ledger.DefaultNotice, ledger.DefaultDrain)
	must(t, m.control(ledger.Control{Plan: &plan}))
	must(t, m.control(ledger.Control{Plan: &plan}))
	want(t, "plans", len(m.Plans()), 1)
	m.tick(55 * time.Minute)
	want(t, "promise", m.Summary().Promise.Time, entry.Stamp(plan.Until))
	want(t, "too late to cancel", errors.Is(m.control(ledger.Control{CancelPlan: 1}), ledger.ErrControl), true)
	e.hear(m)

	// A new leader with a slow clock takes over in the dark.
	m.crash()
	m.clock = genesis
	inTheDark := m.pay(account(mars, 1), account(earth, 1), 5)
	opened := m.request(ledger.Request{Kind: entry.Open, To: account(mars, 0)}).Account
	want(t, "paying the new account at home", m.pay(account(mars, 1), opened, 1).Outcome, ledger.Accepted)
	row := m.row(mars, inTheDark.Number)
	want(t, "stamp", row.Stamp, entry.Stamp(plan.Until)+1)
	want(t, "true time", row.AcceptedAt < plan.Start, true)

	e.tick(7 * day)
	meanwhile := e.pay(account(earth, 1), account(ceres, 1), 5)
	e.tick(time.Second)
	c.tick(8 * day)
	e.hear(c)
	want(t, "the others go on", e.row(earth, meanwhile.Number).State, ledger.StateFinal)

	// The link returns early. The new account's opening still sorts later than anything Earth stamps.
	m.tick(0)
	e.hear(m)
	want(t, "paying the new account early", e.pay(account(earth, 1), opened, 1).Reason, ledger.UnknownPayee)
	e.tick(8 * day)
	want(t, "paying it after the promise", e.pay(account(earth, 1), opened, 1).Outcome, ledger.Accepted)
	converge(all)
	want(t, "hashes", e.Summary().Final.Hash(), m.Summary().Final.Hash())
	want(t, "final position", e.FinalPosition(), openings+5)
	want(t, "plans left", len(m.Plans()), 0)
}

func TestPlansAreCappedAndCanBeCancelled(t *testing.T) {
	o := newOutpost(t, mars)
	long, short := ledger.NewPlan(o.clock.Add(day), 30*day, 0, time.Hour), ledger.NewPlan(o.clock.Add(day), day, 0, 0)
	want(t, "over the cap", errors.Is(o.control(ledger.Control{Plan: &long}), ledger.ErrControl), true)
	must(t, o.control(ledger.Control{Plan: &short}))
	must(t, o.control(ledger.Control{CancelPlan: 1}))
	o.tick(day + time.Hour)
	want(t, "watermark", o.Summary().Watermark.Time, entry.Stamp(o.clock)-1)
}

func TestLeadChangesKeepStampsRising(t *testing.T) {
	o := newOutpost(t, mars)
	var last entry.Stamp
	for _, lead := range []time.Duration{22 * time.Minute, 0, time.Hour} {
		o.clock = o.clock.Add(time.Second)
		o.step(ledger.Step{FileLead: lead})
		row := o.row(mars, o.pay(account(mars, 1), account(mars, 2), 1).Number)
		want(t, "stamp", row.Stamp, max(last+1, entry.Stamp(o.clock.Add(lead))))
		want(t, "accepted at", row.AcceptedAt, o.clock)
		last = row.Stamp
	}
}

// The links send from the Summary as soon as a restored replica leads, which is before its first step.
// What lies behind a gap may be the last copy, so it stays until a closing cuts it, unsent and unconfirmed.
func TestARestoreKeepsWhatLiesBehindAGapUntilItIsCut(t *testing.T) {
	for format, kept := range map[ledger.Format]int{ledger.Format3: 0, ledger.NewestFormat: 1} {
		e, m := newOutpost(t, earth), newOutpost(t, mars)
		e.format = format
		payee := account(earth, 1)
		m.pay(account(mars, 1), payee, 1)
		behindTheGap := m.pay(account(mars, 1), payee, 2).Number
		m.pay(account(mars, 1), payee, 3)
		m.tick(time.Second)
		e.step(m.entries(behindTheGap + 1))
		step := m.entries(behindTheGap)
		step.Limit = 700
		e.commit(step.Command(e.format, e.clock), nil) // the backup ends with this step under way
		must(t, e.control(ledger.Control{Restore: &ledger.Restore{Life: 1}}))
		for _, then := range []func(){func() {}, e.crash, func() { e.tick(time.Second) }} {
			then()
			want(t, "ranges behind a gap", len(e.Summary().View.Ahead(mars)), kept)
			want(t, "pending", e.balance(payee).PendingIn, entry.Total{Lo: uint64(5 * kept)})
			want(t, "whether the stream is withheld", e.Summary().Unchecked[mars], true)
		}
		earlier := &closing.Closing{ID: 1, Cuts: []closing.Cut{{Stream: mars, Count: behindTheGap - 1, Opens: 9, Floor: entry.Stamp(e.clock)}}, Needs: make([]closing.Prefix, 3)}
		must(t, e.control(ledger.Control{Move: &closing.Move{Learn: earlier}}))
		want(t, "ranges beyond the cut", len(e.Summary().View.Ahead(mars)), 0)
		want(t, "pending beyond the cut", e.balance(payee).PendingIn, entry.Total{})
	}
}

// A closing can be committed between the leader's gathering a step and proposing it.
func TestAStepFromAnotherLineageBringsNothing(t *testing.T) {
	e, m := newOutpost(t, earth), newOutpost(t, mars)
	paid := m.pay(account(mars, 1), account(earth, 1), 1).Number
	m.tick(time.Second)
	stale := m.entries(paid)
	stale.Limit, stale.Lineage = 700, 1
	e.commit(stale.Command(e.format, e.clock), nil)
	e.tick(time.Second)
	want(t, "entries held", e.Summary().View.Count(mars), paid-1)
	e.step(m.entries(paid))
	want(t, "entries held after a current step", e.Summary().View.Count(mars), paid)
}

// An outpost whose disks are from the past can meet an entry that spends a
// credit which it has forgotten, before a peer's note halts it. A restore
// lifts that alarm, and must not let the history go past the entry.
func TestRestoreDoesNotCarryTheHistoryPastAnOverdraft(t *testing.T) {
	all := newOutposts(t)
	e, m, c := all[earth], all[mars], all[ceres]
	m.pay(account(mars, 1), account(earth, 1), opening)
	converge(all)
	want(t, "spending the credit", e.pay(account(earth, 1), account(earth, 2), 2*opening).Outcome, ledger.Accepted)
	e.pay(account(earth, 2), account(earth, 3), 1)
	converge(all)

	old := newOutpost(t, mars)
	old.tick(m.clock.Sub(old.clock))
	old.hear(e, c)
	want(t, "stopped by the overdraft", old.Summary().Fork != "", true)
	must(t, old.control(ledger.Control{Fork: &ledger.Fork{Own: true, Why: "its disks are from the past"}}))

	must(t, old.control(ledger.Control{Restore: &ledger.Restore{V1ID: 1}}))
	old.step(ledger.Step{})
	want(t, "final position", old.FinalPosition(), openings)
	want(t, "stopped again", old.Summary().Fork != "", true)
}
