package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

const (
	openings = 3 * AccountsEach
)

func TestSlowClockCannotStampBelowAWatermark(t *testing.T) {
	o := NewOutpost(t, Mars)
	o.Tick(time.Hour)
	advertised := o.Summary().Watermark.Time
	o.Clock = o.Clock.Add(-50 * time.Minute)
	first, second := o.Pay(Account(Mars, 1), Account(Earth, 1), 1), o.Pay(Account(Mars, 1), Account(Earth, 1), 1)
	Want(t, "first stamp", o.Row(Mars, first.Number).Stamp, advertised+1)
	Want(t, "second stamp", o.Row(Mars, second.Number).Stamp, advertised+2)
}

func TestWatermarkAheadOfItsEntriesFinalizesNothing(t *testing.T) {
	all := NewOutposts(t)
	e, m := all[Earth], all[Mars]
	m.Pay(Account(Mars, 1), Account(Earth, 1), 1)
	e.Tick(time.Second)
	e.Pay(Account(Earth, 1), Account(Earth, 2), 1)
	for _, o := range all {
		o.Tick(time.Minute)
	}
	e.Hear(all[Ceres])
	e.Step(m.Watermark())
	Want(t, "final position", e.FinalPosition(), openings)
	Want(t, "held back by", e.Summary().HeldBackBy, Mars)

	e.Step(m.Entries(AccountsEach + 1))
	rows := e.Rows(ledger.Period{})[openings:]
	Want(t, "final entries", len(rows), 2)
	Want(t, "order", [2]entry.Outpost{rows[0].Outpost, rows[1].Outpost}, [2]entry.Outpost{Mars, Earth})
}

func TestSilenceIsNeverProgress(t *testing.T) {
	all := NewOutposts(t)
	all[Earth].Pay(Account(Earth, 1), Account(Earth, 2), 1)
	all[Earth].Tick(400 * Day)
	all[Ceres].Tick(400 * Day)
	all[Earth].Hear(all[Ceres])
	Want(t, "final position", all[Earth].FinalPosition(), openings)
}

func TestReissuedStreamNumberIsCaught(t *testing.T) {
	for name, reissue := range map[string]func(impostor *Outpost) ledger.Step{
		"the same number": func(m *Outpost) ledger.Step { return m.Entries(AccountsEach + 1) },
		"the next number": func(m *Outpost) ledger.Step { return m.Entries(AccountsEach + 3) },
		"a watermark alone": func(m *Outpost) ledger.Step {
			return ledger.Step{Watermarks: []ledger.StreamWatermark{{Stream: Mars, Watermark: entry.Watermark{Count: AccountsEach, Time: entry.Stamp(m.Clock)}}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			all := NewOutposts(t)
			e := all[Earth]
			all[Mars].Pay(Account(Mars, 1), Account(Earth, 1), 1)
			all[Mars].Pay(Account(Mars, 1), Account(Earth, 1), 2)
			Converge(all)
			before := e.Rows(ledger.Period{})

			restored := NewOutpost(t, Mars)
			restored.Tick(time.Hour)
			for range 3 {
				restored.Pay(Account(Mars, 2), Account(Earth, 2), 9)
			}
			restored.Tick(time.Hour)
			e.Step(reissue(restored))
			Want(t, "alarm names Mars", strings.Contains(e.Summary().Fork, "mars"), true)

			e.Pay(Account(Earth, 1), Account(Earth, 2), 1)
			Converge(all)
			e.Crash()
			Want(t, "history unchanged", slices.Equal(e.Rows(ledger.Period{}), before), true)
		})
	}
}

func TestEvidenceOfLostEntriesIsCheckedAgainstTheLog(t *testing.T) {
	o := NewOutpost(t, Mars)
	o.Tick(time.Second)
	held := o.Summary().Watermark
	Must(t, o.Control(ledger.Control{Fork: &ledger.Fork{Why: "stale leader", Own: true, PeerHolds: &held}}))
	o.Tick(0)
	Want(t, "fork", o.Summary().Fork, "")
	held.Count++
	Must(t, o.Control(ledger.Control{Fork: &ledger.Fork{Why: "old disks", Own: true, PeerHolds: &held}}))
	o.Tick(0)
	Want(t, "halted", o.Summary().Halted, true)
}

func TestPlannedConjunction(t *testing.T) {
	all := NewOutposts(t)
	e, m, c := all[Earth], all[Mars], all[Ceres]
	plan := ledger.NewPlan(m.Clock.Add(time.Hour), 14*Day, ledger.DefaultNotice, ledger.DefaultDrain)
	Must(t, m.Control(ledger.Control{Plan: &plan}))
	Must(t, m.Control(ledger.Control{Plan: &plan}))
	Want(t, "plans", len(m.Plans()), 1)
	m.Tick(55 * time.Minute)
	Want(t, "promise", m.Summary().Promise.Time, entry.Stamp(plan.Until))
	Want(t, "too late to cancel", errors.Is(m.Control(ledger.Control{CancelPlan: 1}), ledger.ErrControl), true)
	e.Hear(m)

	// A new leader with a slow clock takes over in the dark.
	m.Crash()
	m.Clock = GenesisTime
	inTheDark := m.Pay(Account(Mars, 1), Account(Earth, 1), 5)
	opened := m.Request(ledger.Request{Kind: entry.Open, To: Account(Mars, 0)}).Account
	Want(t, "paying the new account at home", m.Pay(Account(Mars, 1), opened, 1).Outcome, ledger.Accepted)
	row := m.Row(Mars, inTheDark.Number)
	Want(t, "stamp", row.Stamp, entry.Stamp(plan.Until)+1)
	Want(t, "true time", row.AcceptedAt < plan.Start, true)

	e.Tick(7 * Day)
	meanwhile := e.Pay(Account(Earth, 1), Account(Ceres, 1), 5)
	e.Tick(time.Second)
	c.Tick(8 * Day)
	e.Hear(c)
	Want(t, "the others go on", e.Row(Earth, meanwhile.Number).State, ledger.StateFinal)

	// The link returns early. The new account's opening still sorts later than anything Earth stamps.
	m.Tick(0)
	e.Hear(m)
	Want(t, "paying the new account early", e.Pay(Account(Earth, 1), opened, 1).Reason, ledger.UnknownPayee)
	e.Tick(8 * Day)
	Want(t, "paying it after the promise", e.Pay(Account(Earth, 1), opened, 1).Outcome, ledger.Accepted)
	Converge(all)
	Want(t, "hashes", e.Summary().Final.Hash(), m.Summary().Final.Hash())
	Want(t, "final position", e.FinalPosition(), openings+5)
	Want(t, "plans left", len(m.Plans()), 0)
}

func TestPlansAreCappedAndCanBeCancelled(t *testing.T) {
	o := NewOutpost(t, Mars)
	long, short := ledger.NewPlan(o.Clock.Add(Day), 30*Day, 0, time.Hour), ledger.NewPlan(o.Clock.Add(Day), Day, 0, 0)
	Want(t, "over the cap", errors.Is(o.Control(ledger.Control{Plan: &long}), ledger.ErrControl), true)
	Must(t, o.Control(ledger.Control{Plan: &short}))
	Must(t, o.Control(ledger.Control{CancelPlan: 1}))
	o.Tick(Day + time.Hour)
	Want(t, "watermark", o.Summary().Watermark.Time, entry.Stamp(o.Clock)-1)
}

func TestLeadChangesKeepStampsRising(t *testing.T) {
	o := NewOutpost(t, Mars)
	var last entry.Stamp
	for _, lead := range []time.Duration{22 * time.Minute, 0, time.Hour} {
		o.Clock = o.Clock.Add(time.Second)
		o.Step(ledger.Step{FileLead: lead})
		row := o.Row(Mars, o.Pay(Account(Mars, 1), Account(Mars, 2), 1).Number)
		Want(t, "stamp", row.Stamp, max(last+1, entry.Stamp(o.Clock.Add(lead))))
		Want(t, "accepted at", row.AcceptedAt, o.Clock)
		last = row.Stamp
	}
}

// The links send from the Summary as soon as a restored replica leads, which is before its first step.
// What lies behind a gap may be the last copy, so it stays until a closing cuts it, unsent and unconfirmed.
func TestARestoreKeepsWhatLiesBehindAGapUntilItIsCut(t *testing.T) {
	for format, kept := range map[ledger.Format]int{ledger.Format3: 0, ledger.NewestFormat: 1} {
		e, m := NewOutpost(t, Earth), NewOutpost(t, Mars)
		e.Writes = format
		payee := Account(Earth, 1)
		m.Pay(Account(Mars, 1), payee, 1)
		behindTheGap := m.Pay(Account(Mars, 1), payee, 2).Number
		m.Pay(Account(Mars, 1), payee, 3)
		m.Tick(time.Second)
		e.Step(m.Entries(behindTheGap + 1))
		step := m.Entries(behindTheGap)
		step.Limit = 700
		e.Commit(step.Command(e.Writes, e.Clock), nil) // the backup ends with this step under way
		Must(t, e.Control(ledger.Control{Restore: &ledger.Restore{Life: 1}}))
		for _, then := range []func(){func() {}, e.Crash, func() { e.Tick(time.Second) }} {
			then()
			Want(t, "ranges behind a gap", len(e.Summary().View.Ahead(Mars)), kept)
			Want(t, "pending", e.BalanceOf(payee).PendingIn, entry.Total{Lo: uint64(5 * kept)})
			Want(t, "whether the stream is withheld", e.Summary().Unchecked[Mars], true)
		}
		earlier := &closing.Closing{ID: 1, Cuts: []closing.Cut{{Stream: Mars, Count: behindTheGap - 1, Opens: 9, Floor: entry.Stamp(e.Clock)}}, Needs: make([]closing.Prefix, 3)}
		Must(t, e.Control(ledger.Control{Move: &closing.Move{Learn: earlier}}))
		Want(t, "ranges beyond the cut", len(e.Summary().View.Ahead(Mars)), 0)
		Want(t, "pending beyond the cut", e.BalanceOf(payee).PendingIn, entry.Total{})
	}
}

// A closing can be committed between the leader's gathering a step and proposing it.
func TestAStepFromUnderOtherClosingsBringsNothing(t *testing.T) {
	e, m := NewOutpost(t, Earth), NewOutpost(t, Mars)
	paid := m.Pay(Account(Mars, 1), Account(Earth, 1), 1).Number
	m.Tick(time.Second)
	stale := m.Entries(paid)
	stale.Limit, stale.LastClosing = 700, 1
	e.Commit(stale.Command(e.Writes, e.Clock), nil)
	e.Tick(time.Second)
	Want(t, "entries held", e.Summary().View.Count(Mars), paid-1)
	e.Step(m.Entries(paid))
	Want(t, "entries held after a current step", e.Summary().View.Count(Mars), paid)
}

// An outpost whose disks are from the past can meet an entry that spends a
// credit which it has forgotten, before a peer's note halts it. A restore
// lifts that alarm, and must not let the history go past the entry.
func TestRestoreDoesNotCarryTheHistoryPastAnOverdraft(t *testing.T) {
	all := NewOutposts(t)
	e, m, c := all[Earth], all[Mars], all[Ceres]
	m.Pay(Account(Mars, 1), Account(Earth, 1), OpeningBalance)
	Converge(all)
	Want(t, "spending the credit", e.Pay(Account(Earth, 1), Account(Earth, 2), 2*OpeningBalance).Outcome, ledger.Accepted)
	e.Pay(Account(Earth, 2), Account(Earth, 3), 1)
	Converge(all)

	old := NewOutpost(t, Mars)
	old.Tick(m.Clock.Sub(old.Clock))
	old.Hear(e, c)
	Want(t, "stopped by the overdraft", old.Summary().Fork != "", true)
	Must(t, old.Control(ledger.Control{Fork: &ledger.Fork{Own: true, Why: "its disks are from the past"}}))

	Must(t, old.Control(ledger.Control{Restore: &ledger.Restore{V1ID: 1}}))
	old.Step(ledger.Step{})
	Want(t, "final position", old.FinalPosition(), openings)
	Want(t, "stopped again", old.Summary().Fork != "", true)
}

// An outpost that a closing did without may have made more final than that closing allows for.
func TestAnEntryThatSortsAmongTheFinalOnesIsAFork(t *testing.T) {
	earth, final, late := afterAnEntryBelowTheTip(t, ledger.NewestFormat)
	for range 2 {
		Want(t, "the fork", earth.Summary().Fork, fmt.Sprintf("entry %d of stream 1 sorts before the end of the final history", late))
		Want(t, "the final position", earth.Summary().Final.Position, final)
		earth.Crash()
	}
}

func TestALogOfFormat6ThatMergedSuchAnEntryStillReplays(t *testing.T) {
	earth, final, _ := afterAnEntryBelowTheTip(t, ledger.Format6)
	earth.Crash()
	Want(t, "the final position", earth.Summary().Final.Position, final+1)
}

// afterAnEntryBelowTheTip gives Earth, its final position before that entry came, and the entry's number at Mars.
func afterAnEntryBelowTheTip(t *testing.T, format ledger.Format) (*Outpost, entry.Position, entry.Number) {
	all := NewOutposts(t)
	earth, mars, ceres := all[Earth], all[Mars], all[Ceres]
	earth.Writes = format
	kept, floor := mars.Count(Mars), mars.Summary().Watermark.Time
	mars.Pay(Account(Mars, 1), Account(Mars, 2), 1) // by the life that the closing opens
	mars.Tick(time.Hour)
	earth.Tick(time.Minute)
	earth.Pay(Account(Earth, 1), Account(Earth, 2), 1)
	ceres.Tick(time.Hour)
	earth.Hear(ceres)
	earth.Step(ledger.Step{Watermarks: []ledger.StreamWatermark{{Stream: Mars, Watermark: entry.Watermark{Count: kept, Time: mars.Summary().Watermark.Time}}}})
	earth.Tick(time.Second)
	earth.Tick(time.Second)
	final := earth.Summary().Final
	Want(t, "Earth's final entries", final.Counts[Earth], earth.Count(Earth))

	cut := closing.Cut{Stream: Mars, Count: kept, Opens: 7, Floor: floor}
	Must(t, earth.Control(ledger.Control{Move: &closing.Move{Learn: &closing.Closing{ID: 2, Cuts: []closing.Cut{cut}, Needs: make([]closing.Prefix, 3)}}}))
	next := mars.Entries(kept + 1)
	next.Watermarks, next.LastClosing = mars.Watermark().Watermarks, 2
	earth.Step(next)
	earth.Tick(time.Second)
	earth.Tick(time.Second)
	Want(t, "Mars's entries", earth.Count(Mars), kept+1)
	return earth, final.Position, kept + 1
}
