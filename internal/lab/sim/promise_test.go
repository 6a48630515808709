package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// These are in mission time. A blackout outlasts the five minutes after which an announcement is overdue.
const (
	notice   = time.Minute
	darkFor  = 9 * time.Minute
	drainFor = 4 * time.Minute
	// noticing is how long a link's return may take to show: the longest pause between laps of a backlog.
	noticing = 90 * time.Second
	fastLink = 2_000_000
)

// plan has an outpost plan a blackout that starts after a while.
func (w *World) plan(home entry.Outpost, after time.Duration) ledger.Plan {
	w.t.Helper()
	p := ledger.NewPlan(w.missionTime().Add(after), darkFor, notice, drainFor)
	w.Must(w.command(home, ledger.Control{Plan: &p}))
	return p
}

// darken schedules an outpost's blackout.
func (w *World) darken(home entry.Outpost, from, to entry.Time) {
	w.Sim.After(w.Net.Wall(from.Sub(w.missionTime())), func() { w.Blackout(home, true) })
	w.Sim.After(w.Net.Wall(to.Sub(w.missionTime())), func() { w.Blackout(home, false) })
}

// plannedWorld is a distant world whose far outpost has a plan. Its links go
// dark and return so much later than planned.
func plannedWorld(t *testing.T, darkLate, backLate time.Duration) (*World, ledger.Plan) {
	w := distantWorld(t, fastLink)
	p := w.plan(Far, 2*notice)
	w.darken(Far, p.Start.Add(darkLate), p.End.Add(backLate))
	return w, p
}

// goesAsPlanned pays on both sides while far's promise is out, and requires that only far's payment waits for its end.
func (w *World) goesAsPlanned(p ledger.Plan) (fromNear, fromFar *trip) {
	w.t.Helper()
	fromNear, fromFar = w.follow(Near), w.follow(Far)
	fromNear.waits(time.Second, Near, Third)
	fromFar.isFinal(p.Until, onTime, Near, Third).isFinal(p.Until.Add(farAway), onTime, Far)
	return fromNear, fromFar
}

// endsAsUsual requires plain waits and right estimates, and checks the whole run.
func (w *World) endsAsUsual() {
	w.t.Helper()
	fromNear, fromFar := w.follow(Near), w.follow(Far)
	fromNear.waits(farAway, Near, Far, Third).asEstimated(onTime)
	fromFar.waits(farAway, Near, Far, Third).asEstimated(onTime)
	w.Finish()
}

func TestUnplannedConjunctionStopsEveryone(t *testing.T) {
	longtest.Slow(t)
	w := distantWorld(t, fastLink)
	back := w.missionTime().Add(darkFor)
	w.darken(Far, w.missionTime(), back)
	w.passUntil(back.Add(-time.Minute))
	fromNear, fromFar := w.follow(Near), w.follow(Far)
	fromNear.isFinal(back.Add(farAway), noticing, Near, Far, Third).blames(Far, Near)
	fromFar.isFinal(back.Add(farAway), noticing, Near, Far, Third).blames(Near, Far)
	w.pass(noticing)
	w.endsAsUsual()
}

func TestPlannedConjunctionStopsOnlyTheDarkOutpost(t *testing.T) {
	longtest.Slow(t)
	w, p := plannedWorld(t, 0, 0)
	w.passUntil(p.Start.Add(time.Minute))
	var trips []*trip
	for w.missionTime() < p.Until.Add(farAway) { // through the blackout, the return and the end of the promise
		w.Submit(w.Bulk(Far, 20))
		trips = append(trips, w.follow(Near), w.follow(Far))
		w.pass(45 * time.Second)
	}
	for _, tr := range trips {
		switch at := tr.row.AcceptedAt; {
		case at > p.Until.Add(-farAway): // far's first watermarks after the promise have a way to go
			tr.isFinal(at, farAway+onTime, Near, Third).asEstimated(onTime)
		case tr.row.Outpost == Far:
			tr.isFinal(p.Until, onTime, Near, Third).asEstimated(onTime)
		default:
			tr.waits(time.Second, Near, Third).isFinal(max(at, p.End).Add(farAway), noticing, Far).asEstimated(noticing)
		}
	}
	w.endsAsUsual()
}

func TestLinkGoesDarkEarly(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	t.Run("within the notice", func(t *testing.T) {
		w, p := plannedWorld(t, -notice/2, 0)
		w.passUntil(p.Start.Add(time.Minute))
		w.goesAsPlanned(p)
		w.endsAsUsual()
	})
	t.Run("before the promise", func(t *testing.T) {
		w, p := plannedWorld(t, -notice-10*time.Second, 0)
		w.passUntil(p.Start.Add(time.Minute))
		fromNear, fromFar := w.follow(Near), w.follow(Far)
		fromNear.isFinal(p.End.Add(farAway), noticing, Near, Far, Third).asEstimated(noticing)
		fromFar.isFinal(p.Until, onTime, Near, Third).asEstimated(onTime)
		w.pass(farAway)
		w.endsAsUsual()
	})
}

func TestLinkReturnsEarlyOrNeverGoesDark(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, dark := range map[string]time.Duration{"early": 3 * time.Minute, "never dark": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w, p := plannedWorld(t, 0, dark-darkFor)
			w.passUntil(p.End.Add(-2 * time.Minute))
			fromNear, fromFar := w.goesAsPlanned(p)
			fromNear.waits(farAway, Far).asEstimated(onTime)
			fromFar.asEstimated(onTime)
			w.endsAsUsual()
		})
	}
}

func TestLinkReturnsLate(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	t.Run("within the drain", func(t *testing.T) {
		w, p := plannedWorld(t, 0, time.Minute)
		w.passUntil(p.End)
		w.goesAsPlanned(p)
		w.endsAsUsual()
	})
	t.Run("after the promise", func(t *testing.T) {
		const late = drainFor + 4*time.Minute
		w, p := plannedWorld(t, 0, late)
		w.passUntil(p.Until.Add(-time.Minute))
		w.follow(Near).waits(time.Second, Near, Third)
		fromFar := w.follow(Far)
		w.passUntil(p.Until.Add(3 * time.Minute))
		w.follow(Near).isFinal(p.End.Add(late+farAway), noticing, Near, Far, Third).blames(Far, Near)
		fromFar.isFinal(p.End.Add(late+farAway), noticing, Near, Far, Third)
		w.pass(noticing)
		w.endsAsUsual()
	})
}

// A promise is usable only with the entries before it, and no report can come back in time to ask for them again.
func TestFirstCopiesOfAPromiseAndOfItsEntriesAreLost(t *testing.T) {
	longtest.Slow(t)
	const longNotice = 3 * time.Minute
	w := distantWorld(t, fastLink)
	p := ledger.NewPlan(w.missionTime().Add(longNotice+time.Minute), darkFor, longNotice, drainFor)
	w.Must(w.command(Far, ledger.Control{Plan: &p}))
	w.darken(Far, p.PromiseAt.Add(-5*time.Second), p.PromiseAt.Add(25*time.Second))
	w.darken(Far, p.Start, p.End)
	w.passUntil(p.PromiseAt.Add(-4 * time.Second))
	last := w.follow(Far)
	w.Require(last.row.Stamp < entry.Stamp(p.Until), "the payment came after the promise")
	last.isFinal(p.PromiseAt, longNotice+farAway, Near, Third)
	w.passUntil(p.Start.Add(time.Minute))
	w.goesAsPlanned(p)
	w.endsAsUsual()
}

func TestPromiseIsPassedOnAfterItsOnlyHearerRestarts(t *testing.T) {
	w := distantWorld(t, fastLink)
	p := w.plan(Far, 2*notice)
	w.Blackout(Third, true)
	w.passUntil(p.Start)
	w.Blackout(Far, true)
	w.pass(2 * farAway)
	for _, m := range w.Outposts[Near] {
		m.Kill()
	}
	w.Revive(Near)
	w.Blackout(Third, false)
	w.Blackout(Far, true)
	w.pass(noticing)
	w.follow(Near).waits(time.Second, Near, Third)
	w.Finish()
}

func TestPlansOfTwoOutpostsOverlap(t *testing.T) {
	longtest.Only(t)
	const earth, luna, mars, ceres = network.Earth1, network.Luna, network.Mars, network.Ceres
	w := settledWorld(t, SmallNetwork(5, 3, func() time.Duration { return farAway }))
	first, second := w.plan(mars, 2*notice), w.plan(ceres, 2*notice+darkFor/2)
	w.darken(mars, first.Start, first.End)
	w.darken(ceres, second.Start, second.End)
	w.darken(ceres, first.End.Add(ms), second.End) // Mars's return must not light the channel between them
	w.passUntil(second.Start.Add(time.Minute))
	fromEarth, fromMars, fromCeres := w.follow(earth), w.follow(mars), w.follow(ceres)
	fromEarth.waits(time.Second, earth, luna).isFinal(first.End.Add(farAway), noticing, mars).isFinal(second.End.Add(farAway), noticing, ceres)
	fromMars.isFinal(first.Until, onTime, earth, luna).isFinal(first.Until.Add(farAway), onTime, mars)
	fromCeres.isFinal(second.Until.Add(farAway), onTime, earth, luna, mars, ceres)
	for _, tr := range []*trip{fromEarth, fromMars, fromCeres} {
		tr.asEstimated(noticing)
	}
	w.Finish()
}

func TestLeaderFailsOverWithABadClockWhileItsPromiseIsOut(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, offset := range map[string]time.Duration{"behind": -40 * time.Minute, "a decade ahead": decade} {
		t.Run(name, func(t *testing.T) {
			w, p := plannedWorld(t, 0, 0)
			w.passUntil(p.Start.Add(time.Minute))
			before := w.follow(Far)
			leader, second, last := w.Roles(Far)
			second.clockOffset, last.clockOffset = offset, offset
			leader.Kill()
			var after ledger.Found
			number := w.Settle(Far)
			w.look(Far, func(_ *replica.Replica, l *ledger.Ledger) { after, _ = l.Payment(Far, number) })
			w.Require(before.row.Stamp > entry.Stamp(p.Until) && after.Row.Stamp == before.row.Stamp+1,
				"it promised %d, and stamped %d and then %d", p.Until, before.row.Stamp, after.Row.Stamp)
			w.follow(Near).waits(time.Second, Near, Third)
			before.isFinal(p.Until, onTime, Near, Third)
			w.Finish()
		})
	}
}

func TestPlanSurvivesFailoverAndSnapshots(t *testing.T) {
	longtest.Slow(t)
	w := distantWorld(t, fastLink)
	p := w.plan(Far, 6*time.Minute)
	w.darken(Far, p.Start, p.End)
	// The next leader is a replica that lost its disk, and so has the plan only from a snapshot.
	shake := func(promised bool) {
		w.Wait(w.Submit(w.Bulk(Far, 3000)))
		_, rebuilt, _ := w.Roles(Far)
		rebuilt.Kill()
		rebuilt.Wipe()
		rebuilt.Start()
		w.Await(10*time.Second, "the wiped replica to vote", rebuilt.votes)
		w.Await(10*time.Second, "the wiped replica to be elected", func() bool {
			if leader := w.Leader(Far); leader != nil && leader != rebuilt {
				leader.Kill()
				w.Sim.Run(200 * ms)
				leader.Start()
				w.Sim.Run(200 * ms)
			}
			return w.Leader(Far) == rebuilt
		})
		w.look(Far, func(_ *replica.Replica, l *ledger.Ledger) {
			plans := l.Plans()
			w.Require(len(plans) == 1 && p.Repeats(plans[0]) && plans[0].Promised == promised, "the plans are %+v", plans)
		})
	}
	shake(false)
	w.passUntil(p.Start)
	shake(true)
	err := w.command(Far, ledger.Control{CancelPlan: 1})
	w.Require(errors.Is(err, ledger.ErrControl), "cancelling a promise gave %v", err)
	w.goesAsPlanned(p)
	w.endsAsUsual()
}

func TestCancelledPlanMakesNoPromise(t *testing.T) {
	w := distantWorld(t, fastLink)
	p := w.plan(Far, 2*notice)
	w.Must(w.command(Far, ledger.Control{CancelPlan: 1}))
	w.passUntil(p.Start.Add(time.Minute))
	w.endsAsUsual()
}

func TestSameBlackoutWithALongerDrainExtendsThePromise(t *testing.T) {
	longtest.Slow(t)
	w, p := plannedWorld(t, 0, drainFor)
	w.passUntil(p.PromiseAt.Add(10 * time.Second))
	p.Until = p.Until.Add(drainFor)
	w.Must(w.command(Far, ledger.Control{Plan: &p}))
	w.passUntil(p.End.Add(drainFor + 30*time.Second))
	w.goesAsPlanned(p)
	w.endsAsUsual()
}

func TestAccountOpenedWhileAPromiseIsOut(t *testing.T) {
	longtest.Slow(t)
	w, p := plannedWorld(t, 0, 0)
	w.passUntil(p.Start.Add(time.Minute))
	opening := w.Submit(&ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: entry.NewAccount(Far, 0), Amount: 9, Memo: "Newcomer", Key: w.newKey()}}})
	number := w.Wait(opening)
	account := opening.Answers[0].Account
	w.Wait(w.Pay(w.RichAccount(Far), account, 5))
	w.Wait(w.Pay(account, w.RichAccount(Near), 14))

	// Held at near, the opening still sorts after whatever near can stamp.
	w.Await(time.Minute, "the opening to arrive", func() bool { return w.Leader(Near).Own().Held[Far] >= number })
	early := w.Pay(w.RichAccount(Near), account, 1)
	w.Await(time.Second, "an answer", func() bool { return early.Answers != nil })
	w.Require(w.missionTime() < p.Until && early.Answers[0].Reason == ledger.UnknownPayee, "a payment ahead of the opening got %+v", early.Answers[0])
	w.passUntil(p.Until.Add(time.Second))
	w.Wait(w.Pay(w.RichAccount(Near), account, 1))
	w.endsAsUsual()
}

func TestStatementsAndExportsShowWhenAPaymentWasAccepted(t *testing.T) {
	longtest.Slow(t)
	w, p := plannedWorld(t, 0, 0)
	w.passUntil(p.Start.Add(time.Minute))
	_, paid := w.goesAsPlanned(p)
	for at := range entry.Outpost(len(w.Outposts)) {
		w.look(at, func(_ *replica.Replica, l *ledger.Ledger) {
			statement, err := l.Statement(paid.row.To, ledger.Period{}, nil, 100)
			w.Must(err)
			reader, err := l.History(ledger.Period{})
			w.Must(err)
			export, err := reader.Rows(1000)
			w.Must(err)
			same := func(row ledger.Row) bool { return row.Entry == paid.row.Entry }
			w.Require(slices.ContainsFunc(statement.Rows, same) && slices.ContainsFunc(export.Rows, same), "%s doesn't show %+v", w.Net.Name(at), paid.row)
		})
	}
	w.Finish()
}

func TestEstimateAllowsForABacklog(t *testing.T) {
	longtest.Slow(t)
	const slowLink = 8_000
	w := distantWorld(t, slowLink)
	p := ledger.NewPlan(w.missionTime().Add(2*notice), darkFor, notice, time.Hour)
	w.Must(w.command(Far, ledger.Control{Plan: &p}))
	w.darken(Far, p.Start, p.End)
	w.passUntil(p.Start)
	for range 20 {
		b := w.Bulk(Near, 2000)
		for i := range b.Requests { // so that they take about as many bytes as real payments
			b.Requests[i].Memo = fmt.Sprint(w.rand.IntN(1_000_000))
		}
		w.Wait(w.Submit(b))
		w.pass(10 * time.Second)
	}
	tr := w.follow(Near)
	queued, estimated := tr.finalAt(Far).Sub(p.End.Add(farAway)), tr.estimates[Far].At.Sub(p.End.Add(farAway))
	w.Require(queued > 2*time.Minute && (queued-estimated).Abs() < queued/2, "it queued for %v, and the estimate was %v", queued, estimated)
	w.Finish()
}
