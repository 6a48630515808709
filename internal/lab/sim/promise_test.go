package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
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
func (w *world) plan(home entry.Outpost, after time.Duration) ledger.Plan {
	w.t.Helper()
	p := ledger.NewPlan(w.missionTime().Add(after), darkFor, notice, drainFor)
	w.must(w.command(home, ledger.Control{Plan: &p}))
	return p
}

// darken schedules an outpost's blackout.
func (w *world) darken(home entry.Outpost, from, to entry.Time) {
	w.sim.After(w.net.Wall(from.Sub(w.missionTime())), func() { w.blackout(home, true) })
	w.sim.After(w.net.Wall(to.Sub(w.missionTime())), func() { w.blackout(home, false) })
}

// plannedWorld is a distant world whose far outpost has a plan. Its links go
// dark and return so much later than planned.
func plannedWorld(t *testing.T, darkLate, backLate time.Duration) (*world, ledger.Plan) {
	w := distantWorld(t, fastLink)
	p := w.plan(far, 2*notice)
	w.darken(far, p.Start.Add(darkLate), p.End.Add(backLate))
	return w, p
}

// goesAsPlanned pays on both sides while far's promise is out, and requires that only far's payment waits for its end.
func (w *world) goesAsPlanned(p ledger.Plan) (fromNear, fromFar *trip) {
	w.t.Helper()
	fromNear, fromFar = w.follow(near), w.follow(far)
	fromNear.waits(time.Second, near, third)
	fromFar.isFinal(p.Until, onTime, near, third).isFinal(p.Until.Add(farAway), onTime, far)
	return fromNear, fromFar
}

// endsAsUsual requires plain waits and right estimates, and checks the whole run.
func (w *world) endsAsUsual() {
	w.t.Helper()
	fromNear, fromFar := w.follow(near), w.follow(far)
	fromNear.waits(farAway, near, far, third).asEstimated(onTime)
	fromFar.waits(farAway, near, far, third).asEstimated(onTime)
	w.finish()
}

func TestUnplannedConjunctionStopsEveryone(t *testing.T) {
	w := distantWorld(t, fastLink)
	back := w.missionTime().Add(darkFor)
	w.darken(far, w.missionTime(), back)
	w.passUntil(back.Add(-time.Minute))
	fromNear, fromFar := w.follow(near), w.follow(far)
	fromNear.isFinal(back.Add(farAway), noticing, near, far, third).blames(far, near)
	fromFar.isFinal(back.Add(farAway), noticing, near, far, third).blames(near, far)
	w.pass(noticing)
	w.endsAsUsual()
}

func TestPlannedConjunctionStopsOnlyTheDarkOutpost(t *testing.T) {
	w, p := plannedWorld(t, 0, 0)
	w.passUntil(p.Start.Add(time.Minute))
	var trips []*trip
	for w.missionTime() < p.Until.Add(farAway) { // through the blackout, the return and the end of the promise
		w.submit(w.bulk(far, 20))
		trips = append(trips, w.follow(near), w.follow(far))
		w.pass(45 * time.Second)
	}
	for _, tr := range trips {
		switch at := tr.row.AcceptedAt; {
		case at > p.Until.Add(-farAway): // far's first watermarks after the promise have a way to go
			tr.isFinal(at, farAway+onTime, near, third).asEstimated(onTime)
		case tr.row.Outpost == far:
			tr.isFinal(p.Until, onTime, near, third).asEstimated(onTime)
		default:
			tr.waits(time.Second, near, third).isFinal(max(at, p.End).Add(farAway), noticing, far).asEstimated(noticing)
		}
	}
	w.endsAsUsual()
}

func TestLinkGoesDarkEarly(t *testing.T) {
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
		fromNear, fromFar := w.follow(near), w.follow(far)
		fromNear.isFinal(p.End.Add(farAway), noticing, near, far, third).asEstimated(noticing)
		fromFar.isFinal(p.Until, onTime, near, third).asEstimated(onTime)
		w.pass(farAway)
		w.endsAsUsual()
	})
}

func TestLinkReturnsEarlyOrNeverGoesDark(t *testing.T) {
	t.Parallel()
	for name, dark := range map[string]time.Duration{"early": 3 * time.Minute, "never dark": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w, p := plannedWorld(t, 0, dark-darkFor)
			w.passUntil(p.End.Add(-2 * time.Minute))
			fromNear, fromFar := w.goesAsPlanned(p)
			fromNear.waits(farAway, far).asEstimated(onTime)
			fromFar.asEstimated(onTime)
			w.endsAsUsual()
		})
	}
}

func TestLinkReturnsLate(t *testing.T) {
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
		w.follow(near).waits(time.Second, near, third)
		fromFar := w.follow(far)
		w.passUntil(p.Until.Add(3 * time.Minute))
		w.follow(near).isFinal(p.End.Add(late+farAway), noticing, near, far, third).blames(far, near)
		fromFar.isFinal(p.End.Add(late+farAway), noticing, near, far, third)
		w.pass(noticing)
		w.endsAsUsual()
	})
}

// A promise is usable only with the entries before it, and no report can come back in time to ask for them again.
func TestFirstCopiesOfAPromiseAndOfItsEntriesAreLost(t *testing.T) {
	const longNotice = 3 * time.Minute
	w := distantWorld(t, fastLink)
	p := ledger.NewPlan(w.missionTime().Add(longNotice+time.Minute), darkFor, longNotice, drainFor)
	w.must(w.command(far, ledger.Control{Plan: &p}))
	w.darken(far, p.PromiseAt.Add(-5*time.Second), p.PromiseAt.Add(25*time.Second))
	w.darken(far, p.Start, p.End)
	w.passUntil(p.PromiseAt.Add(-4 * time.Second))
	last := w.follow(far)
	w.require(last.row.Stamp < entry.Stamp(p.Until), "the payment came after the promise")
	last.isFinal(p.PromiseAt, longNotice+farAway, near, third)
	w.passUntil(p.Start.Add(time.Minute))
	w.goesAsPlanned(p)
	w.endsAsUsual()
}

func TestPromiseIsPassedOnAfterItsOnlyHearerRestarts(t *testing.T) {
	w := distantWorld(t, fastLink)
	p := w.plan(far, 2*notice)
	w.blackout(third, true)
	w.passUntil(p.Start)
	w.blackout(far, true)
	w.pass(2 * farAway)
	for _, m := range w.outposts[near] {
		m.kill()
	}
	w.revive(near)
	w.blackout(third, false)
	w.blackout(far, true)
	w.pass(noticing)
	w.follow(near).waits(time.Second, near, third)
	w.finish()
}

func TestPlansOfTwoOutpostsOverlap(t *testing.T) {
	const earth, luna, mars, ceres = network.Earth1, network.Luna, network.Mars, network.Ceres
	w := settledWorld(t, smallNetwork(5, 3, func() time.Duration { return farAway }))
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
	w.finish()
}

func TestLeaderFailsOverWithABadClockWhileItsPromiseIsOut(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]time.Duration{"behind": -40 * time.Minute, "a decade ahead": decade} {
		t.Run(name, func(t *testing.T) {
			w, p := plannedWorld(t, 0, 0)
			w.passUntil(p.Start.Add(time.Minute))
			before := w.follow(far)
			leader, second, last := w.roles(far)
			second.clockOffset, last.clockOffset = offset, offset
			leader.kill()
			var after ledger.Found
			number := w.settle(far)
			w.look(far, func(_ *replica.Replica, l *ledger.Ledger) { after, _ = l.Payment(far, number) })
			w.require(before.row.Stamp > entry.Stamp(p.Until) && after.Row.Stamp == before.row.Stamp+1,
				"it promised %d, and stamped %d and then %d", p.Until, before.row.Stamp, after.Row.Stamp)
			w.follow(near).waits(time.Second, near, third)
			before.isFinal(p.Until, onTime, near, third)
			w.finish()
		})
	}
}

func TestPlanSurvivesFailoverAndSnapshots(t *testing.T) {
	w := distantWorld(t, fastLink)
	p := w.plan(far, 6*time.Minute)
	w.darken(far, p.Start, p.End)
	// The next leader is a replica that lost its disk, and so has the plan only from a snapshot.
	shake := func(promised bool) {
		w.wait(w.submit(w.bulk(far, 3000)))
		_, rebuilt, _ := w.roles(far)
		rebuilt.kill()
		rebuilt.wipe()
		rebuilt.start()
		w.await(10*time.Second, "the wiped replica to vote", rebuilt.votes)
		w.await(10*time.Second, "the wiped replica to be elected", func() bool {
			if leader := w.leader(far); leader != nil && leader != rebuilt {
				leader.kill()
				w.sim.Run(200 * ms)
				leader.start()
				w.sim.Run(200 * ms)
			}
			return w.leader(far) == rebuilt
		})
		w.look(far, func(_ *replica.Replica, l *ledger.Ledger) {
			plans := l.Plans()
			w.require(len(plans) == 1 && p.Repeats(plans[0]) && plans[0].Promised == promised, "the plans are %+v", plans)
		})
	}
	shake(false)
	w.passUntil(p.Start)
	shake(true)
	err := w.command(far, ledger.Control{CancelPlan: 1})
	w.require(errors.Is(err, ledger.ErrControl), "cancelling a promise gave %v", err)
	w.goesAsPlanned(p)
	w.endsAsUsual()
}

func TestCancelledPlanMakesNoPromise(t *testing.T) {
	w := distantWorld(t, fastLink)
	p := w.plan(far, 2*notice)
	w.must(w.command(far, ledger.Control{CancelPlan: 1}))
	w.passUntil(p.Start.Add(time.Minute))
	w.endsAsUsual()
}

func TestSameBlackoutWithALongerDrainExtendsThePromise(t *testing.T) {
	w, p := plannedWorld(t, 0, drainFor)
	w.passUntil(p.PromiseAt.Add(10 * time.Second))
	p.Until = p.Until.Add(drainFor)
	w.must(w.command(far, ledger.Control{Plan: &p}))
	w.passUntil(p.End.Add(drainFor + 30*time.Second))
	w.goesAsPlanned(p)
	w.endsAsUsual()
}

func TestAccountOpenedWhileAPromiseIsOut(t *testing.T) {
	w, p := plannedWorld(t, 0, 0)
	w.passUntil(p.Start.Add(time.Minute))
	opening := w.submit(&ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: entry.NewAccount(far, 0), Amount: 9, Memo: "Newcomer", Key: w.newKey()}}})
	number := w.wait(opening)
	account := opening.answers[0].Account
	w.wait(w.pay(w.richAccount(far), account, 5))
	w.wait(w.pay(account, w.richAccount(near), 14))

	// Held at near, the opening still sorts after whatever near can stamp.
	w.await(time.Minute, "the opening to arrive", func() bool { return w.leader(near).own().Held[far] >= number })
	early := w.pay(w.richAccount(near), account, 1)
	w.await(time.Second, "an answer", func() bool { return early.answers != nil })
	w.require(w.missionTime() < p.Until && early.answers[0].Reason == ledger.UnknownPayee, "a payment ahead of the opening got %+v", early.answers[0])
	w.passUntil(p.Until.Add(time.Second))
	w.wait(w.pay(w.richAccount(near), account, 1))
	w.endsAsUsual()
}

func TestStatementsAndExportsShowWhenAPaymentWasAccepted(t *testing.T) {
	w, p := plannedWorld(t, 0, 0)
	w.passUntil(p.Start.Add(time.Minute))
	_, paid := w.goesAsPlanned(p)
	for at := range entry.Outpost(len(w.outposts)) {
		w.look(at, func(_ *replica.Replica, l *ledger.Ledger) {
			statement, err := l.Statement(paid.row.To, ledger.Period{}, nil, 100)
			w.must(err)
			reader, err := l.History(ledger.Period{})
			w.must(err)
			export, err := reader.Rows(1000)
			w.must(err)
			same := func(row ledger.Row) bool { return row.Entry == paid.row.Entry }
			w.require(slices.ContainsFunc(statement.Rows, same) && slices.ContainsFunc(export.Rows, same), "%s doesn't show %+v", w.net.Name(at), paid.row)
		})
	}
	w.finish()
}

func TestEstimateAllowsForABacklog(t *testing.T) {
	const slowLink = 8_000
	w := distantWorld(t, slowLink)
	p := ledger.NewPlan(w.missionTime().Add(2*notice), darkFor, notice, time.Hour)
	w.must(w.command(far, ledger.Control{Plan: &p}))
	w.darken(far, p.Start, p.End)
	w.passUntil(p.Start)
	for range 20 {
		b := w.bulk(near, 2000)
		for i := range b.Requests { // so that they take about as many bytes as real payments
			b.Requests[i].Memo = fmt.Sprint(w.rand.IntN(1_000_000))
		}
		w.wait(w.submit(b))
		w.pass(10 * time.Second)
	}
	tr := w.follow(near)
	queued, estimated := tr.finalAt(far).Sub(p.End.Add(farAway)), tr.estimates[far].At.Sub(p.End.Add(farAway))
	w.require(queued > 2*time.Minute && (queued-estimated).Abs() < queued/2, "it queued for %v, and the estimate was %v", queued, estimated)
	w.finish()
}
