package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/replica/status"
)

// passFor is the length of far's passes, which are darkFor apart.
const passFor = 6 * time.Minute

var favorNear = contacts.Favor{Outpost: Near, Notice: notice, Drain: 2 * time.Minute}

// passes is a row of far's passes with both other outposts.
type passes struct {
	first entry.Time
	count int
}

func (p passes) start(i int) entry.Time { return p.first.Add(time.Duration(i) * (passFor + darkFor)) }
func (p passes) end(i int) entry.Time   { return p.start(i).Add(passFor) }

// until is the least that far promises for the gap before pass i.
func (p passes) until(i int) entry.Time { return p.start(i).Add(farAway + favorNear.Drain) }

func (p passes) list() (list []contacts.Contact) {
	for i := range p.count {
		list = append(append(list, channel(Near, Far, p.start(i), p.end(i))...), channel(Third, Far, p.start(i), p.end(i))...)
	}
	return list
}

// channel is a contact in both directions.
func channel(a, b entry.Outpost, start, end entry.Time) []contacts.Contact {
	return []contacts.Contact{
		{Link: network.LinkID{From: a, To: b}, Start: start, End: end, Rate: fastLink, Delay: farAway},
		{Link: network.LinkID{From: b, To: a}, Start: start, End: end, Rate: fastLink, Delay: farAway},
	}
}

// loadContacts loads a plan at near. It has no favor if that is zero.
func (w *World) loadContacts(list []contacts.Contact, favor contacts.Favor) {
	w.t.Helper()
	p, err := contacts.New(w.missionTime(), list)
	w.Must(err)
	if favor != (contacts.Favor{}) {
		p, err = p.Favoring(favor)
		w.Must(err)
	}
	w.Must(w.command(Near, ledger.Control{LoadContacts: p.Encoded()}))
}

// passingWorld is a distant world that has been given a plan of passes. The caller darkens the gaps.
func passingWorld(t *testing.T, count int, favor contacts.Favor) (*World, passes) {
	w := distantWorld(t, fastLink)
	p := passes{w.missionTime().Add(-time.Second), count}
	w.loadContacts(p.list(), favor)
	return w, p
}

func (w *World) darkenGaps(p passes) {
	for i := range p.count - 1 {
		w.darken(Far, p.end(i), p.start(i+1))
	}
}

func (w *World) gapsAtNear() outlook.Gaps {
	leader, _, _ := w.Roles(Near)
	return leader.Replica.Gaps(leader.Replica.Outposts())
}

// missed is the booked time for which near has not heard its link from far.
func (w *World) missed() time.Duration {
	for _, l := range w.gapsAtNear().Links {
		if l.ID == (network.LinkID{From: Far, To: Near}) {
			return l.Missed
		}
	}
	w.t.Fatal("the link is not planned")
	return 0
}

func TestWithNoFavorEveryoneWaitsForTheNextPassAsEstimated(t *testing.T) {
	longtest.Slow(t)
	w, p := passingWorld(t, 2, contacts.Favor{})
	w.darken(Far, p.end(0).Add(-30*time.Second), p.start(1)) // the pass ends a little early
	w.passUntil(p.start(1).Add(-time.Minute))
	g, back := w.gapsAtNear(), p.start(1).Add(farAway)
	s := g.Outposts[Far]
	w.Require(s.Until.Sub(back).Abs() < time.Second && s.Missed == 0 && g.Watermarks[Far] < time.Minute && w.missed() == 0, "a planned gap shows as %+v", g)
	for _, tr := range []*trip{w.follow(Near), w.follow(Far)} {
		tr.isFinal(back, noticing, Near, Far, Third).asEstimated(noticing)
	}
	w.Finish()
}

func TestAPassThatDoesNotComeIsAnOutage(t *testing.T) {
	longtest.Slow(t)
	w, p := passingWorld(t, 3, contacts.Favor{})
	w.darken(Far, p.end(0), p.start(2))
	w.passUntil(p.end(1).Add(3 * time.Minute))
	g := w.gapsAtNear()
	for _, booked := range []time.Duration{g.Outposts[Far].Missed, g.Watermarks[Far], w.missed()} {
		w.Require((booked-passFor).Abs() < 30*time.Second, "a missed pass shows as %+v", g)
	}
	tr := w.follow(Near)
	tr.isFinal(p.start(2).Add(farAway), noticing, Near).blames(Far, Near)
	// Far's status is sent less often than its watermark, so it can come a moment after the payment is final.
	w.Await(w.Net.Wall(p.start(2).Add(farAway+noticing).Sub(w.missionTime())), "the outage to end with the next pass's start", func() bool {
		return w.missed() < 30*time.Second && w.gapsAtNear().Outposts[Far].Missed < time.Minute
	})
	w.Finish()
}

func TestAMissedPassOutlastsARestartOfEveryReplicaInTurn(t *testing.T) {
	longtest.Slow(t)
	w, p := passingWorld(t, 3, contacts.Favor{})
	w.darken(Far, p.end(0), p.start(2))
	w.passUntil(p.end(1).Add(farAway + time.Minute))
	leader, second, last := w.Roles(Near)
	for _, m := range []*Machine{second, last, leader} {
		m.Kill()
		m.Start()
		w.Sim.Run(time.Second)
	}
	w.Require(w.missionTime() < p.start(2), "the restarts outlasted the gap")
	w.Require((w.missed()-passFor).Abs() < 30*time.Second, "the missed pass shows as %v", w.missed())
	w.Finish()
}

func TestNoWatermarkIsOverdueInAnOutpostsOwnPlannedConjunction(t *testing.T) {
	longtest.Slow(t)
	w, p := plannedWorld(t, 0, 0)
	w.passUntil(p.End)
	leader, _, _ := w.Roles(Far)
	late := leader.Replica.Gaps(leader.Replica.Outposts()).Watermarks[Near]
	w.Require(late < farAway+30*time.Second, "near's watermark is %v overdue", late) // what was in flight may be lost
	w.Finish()
}

func TestEstimatesFollowContactsThatAreNeverUpTogether(t *testing.T) {
	longtest.Slow(t)
	w := distantWorld(t, fastLink)
	at := func(start entry.Time) func(int) entry.Time {
		return func(minutes int) entry.Time { return start.Add(time.Duration(minutes) * time.Minute) }
	}(w.missionTime())
	// Far is in touch only with third, and only while third is not with near.
	list := channel(Near, Far, at(-1), at(3))
	for _, start := range []int{0, 8, 20} {
		list = append(list, channel(Third, Far, at(start), at(start+3))...)
	}
	for _, start := range []int{0, 14, 26} {
		list = append(list, channel(Near, Third, at(start), at(start+3))...)
	}
	for i, c := range list {
		if c.Link.From != Far && c.Link.To != Far {
			list[i].Delay = time.Second
		}
	}
	actual, err := contacts.New(0, list)
	w.Must(err)
	w.loadContacts(list, contacts.Favor{})
	w.keepTo(actual)
	w.passUntil(at(5))
	fromNear, fromFar := w.follow(Near), w.follow(Far)
	for _, tr := range []*trip{fromNear, fromFar} {
		tr.isFinal(at(14), noticing, Near, Third).isFinal(at(21), noticing, Far).asEstimated(noticing)
	}
	w.keepTo(nil)
	w.Finish()
}

func TestTheFavoredOutpostNeverWaitsThroughMorePassesThanConjunctionsAllow(t *testing.T) {
	longtest.Only(t)
	w, p := passingWorld(t, order.MaxPlans+2, favorNear)
	w.darkenGaps(p)
	w.pass(3 * farAway) // for the plan to reach far, and its lead to come back
	for w.missionTime() < p.start(p.count-1).Add(passFor/2) {
		frontier := entry.Time(w.Leader(Near).Own().Frontier)
		w.Require(w.missionTime().Sub(frontier) < onTime, "finality at near is %v behind, at %v", w.missionTime().Sub(frontier), w.missionTime().Sub(p.first))
		w.pass(5 * time.Second)
	}
	w.Finish()
}

func TestAFavorCostsTheFarOutpostWhatIsEstimated(t *testing.T) {
	longtest.Slow(t)
	w, p := passingWorld(t, 3, favorNear)
	w.darkenGaps(p)
	w.passUntil(p.start(0).Add(3 * farAway))
	inPass := w.follow(Far)
	w.passUntil(p.end(0).Add(-notice / 2))
	inNotice := w.follow(Far)
	w.Leader(Far).Kill() // the promise is in the log, and the next leader makes the next one
	w.passUntil(p.end(0).Add(4 * time.Minute))
	w.Revive(Far)
	fromNear, inGap := w.follow(Near), w.follow(Far)
	inPass.waits(farAway, Near, Third).waits(2*farAway, Far).asEstimated(onTime)
	fromNear.waits(time.Second, Near, Third).isFinal(p.start(1).Add(farAway), noticing, Far).asEstimated(noticing)
	for _, tr := range []*trip{inNotice, inGap} {
		tr.isFinal(p.until(1), onTime, Near, Third).isFinal(p.until(1).Add(farAway), onTime, Far).asEstimated(onTime)
	}
	w.passUntil(p.end(1).Add(4 * time.Minute))
	w.follow(Near).waits(time.Second, Near, Third)
	w.Finish()
}

func TestAPromiseOutlivesThePlanThatMadeIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, next := range map[string]func(passes) []contacts.Contact{
		"cleared":  func(passes) []contacts.Contact { return nil },
		"replaced": func(p passes) []contacts.Contact { return channel(Near, Far, p.first, contacts.Forever) },
	} {
		t.Run(name, func(t *testing.T) {
			w, p := passingWorld(t, 3, favorNear) // the links never go dark
			w.passUntil(p.end(0).Add(-notice / 2))
			w.loadContacts(next(p), contacts.Favor{})
			w.passUntil(p.end(0).Add(4 * time.Minute))
			own := w.Leader(Far).Own()
			w.Require(own.Lead == 0, "far still has a lead of %v", own.Lead)
			w.follow(Far).isFinal(p.until(1), onTime, Near, Third)
			w.passUntil(p.end(1).Add(time.Minute))
			w.endsAsUsual()
		})
	}
}

func TestAWrongPlanWithAFavorCostsOnlyTime(t *testing.T) {
	longtest.Only(t)
	w, p := passingWorld(t, 3, favorNear)
	w.darken(Far, p.end(0).Add(-2*notice), p.start(1)) // before the promise
	w.darken(Far, p.end(1), p.start(2).Add(favorNear.Drain+2*time.Minute))
	w.passUntil(p.end(0).Add(2 * time.Minute))
	w.follow(Near).isFinal(p.start(1).Add(farAway), noticing, Near).asEstimated(noticing)
	w.passUntil(p.until(2).Add(time.Second))
	w.follow(Near).isFinal(p.until(2).Add(2*time.Minute), noticing, Near)
	w.Finish()
}

func TestAPromiseAllowsForTheBacklogOfItsGap(t *testing.T) {
	const gap, slowLink = 12 * time.Hour, 4400
	w := distantWorld(t, fastLink)
	w.Wait(w.Submit(w.Bulk(Far, 3000)))
	end := w.missionTime().Add(3 * time.Minute)
	list := channel(Near, Far, w.missionTime(), end)
	list = append(list, channel(Third, Far, w.missionTime(), end)...)
	list = append(list, contacts.Contact{Link: network.LinkID{From: Far, To: Near}, Start: end.Add(gap), End: end.Add(2 * gap), Rate: slowLink, Delay: farAway})
	w.loadContacts(list, favorNear)
	w.passUntil(end)
	// Half a day brings half as many entries. Twice that takes 30 s, at 44 bits each.
	allowed := entry.Time(w.Leader(Far).Own().Watermarks[Far]).Sub(end.Add(gap + farAway + favorNear.Drain))
	w.Require((allowed-30*time.Second).Abs() < time.Second, "the promise allows %v for the backlog", allowed)
}

func TestABacklogNeverTakesAPromiseBeyondTheLongestThatWasShown(t *testing.T) {
	longtest.Only(t)
	const gap = 40 * time.Hour
	w := distantWorld(t, fastLink)
	for range 50 {
		w.Wait(w.Submit(w.Bulk(Far, 3000)))
	}
	end := w.missionTime().Add(10 * time.Minute)
	list := append(channel(Near, Far, w.missionTime(), end), channel(Third, Far, w.missionTime(), end)...)
	// At this rate, the allowance for the backlog would be over six hours.
	list = append(list, contacts.Contact{Link: network.LinkID{From: Far, To: Near}, Start: end.Add(gap), End: end.Add(2 * gap), Rate: network.MinRate, Delay: farAway})
	w.loadContacts(list, favorNear)
	var shown contacts.Promise
	w.look(Near, func(_ *replica.Replica, l *ledger.Ledger) {
		shown = l.Summary().Contacts.LongestPromise(w.Net, w.missionTime())
	})
	w.passUntil(end)
	made := entry.Time(w.Leader(Far).Own().Watermarks[Far])
	w.Require(shown.Of == Far && made == shown.Until, "%+v was shown, and the promise reaches %v further", shown, made.Sub(shown.Until))
}

// The second release put a plan straight into the log, as loadContacts does, with no check of its promises.
func TestAFavorPromisesWeeksAheadOnlyIfItsPlanAllowsThat(t *testing.T) {
	longtest.Slow(t)
	const gap = 20 * 24 * time.Hour
	t.Parallel()
	for _, longest := range []time.Duration{0, gap + 24*time.Hour} {
		t.Run(longest.String(), func(t *testing.T) {
			w := distantWorld(t, fastLink)
			end, favor := w.missionTime().Add(3*time.Minute), favorNear
			favor.Longest = longest
			list := append(channel(Near, Far, w.missionTime(), end), channel(Third, Far, w.missionTime(), end)...)
			w.loadContacts(append(list, channel(Near, Far, end.Add(gap), end.Add(gap+time.Hour))...), favor)
			w.passUntil(end.Add(-notice))
			w.Require(w.Leader(Far).Alarmed(status.AlarmContacts) == (longest == 0), "allowed %v, the alarms are %v", longest, w.Leader(Far).Own().Alarms)
			w.passUntil(end)
			reach := entry.Time(w.Leader(Far).Own().Watermarks[Far]).Sub(w.missionTime())
			w.Require(reach <= favor.Allows() && (reach > gap) == (longest > gap), "allowed %v, the promise reaches %v ahead", longest, reach)
		})
	}
}

// A promise also spans the notice, the drain and a backlog, so a gap of under two days can need one that is not allowed.
func TestAFavorThatWillMakeNoPromiseHasAnAlarmUntilTheGap(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, c := range []struct{ gap, longest time.Duration }{{46 * time.Hour, 0}, {49 * time.Hour, 0}, {80 * time.Hour, 72 * time.Hour}} {
		t.Run(c.gap.String(), func(t *testing.T) {
			w := distantWorld(t, fastLink)
			end, favor := w.missionTime().Add(3*time.Minute), favorNear
			favor.Longest = c.longest
			list := append(channel(Near, Far, w.missionTime(), end), channel(Third, Far, w.missionTime(), end)...)
			w.loadContacts(append(list, channel(Near, Far, end.Add(c.gap), end.Add(c.gap+time.Hour))...), favor)
			w.passUntil(end.Add(-notice / 2))
			own := w.Leader(Far).Own()
			w.Require(entry.Time(own.Watermarks[Far]) < end.Add(time.Hour), "it has promised")
			w.Require(w.Leader(Far).Alarmed(status.AlarmContacts), "the alarms are %v", own.Alarms)
		})
	}
}
