package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/replica"
)

// passFor is the length of far's passes, which are darkFor apart.
const passFor = 6 * time.Minute

var favorNear = contacts.Favor{Outpost: near, Notice: notice, Drain: 2 * time.Minute}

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
		list = append(append(list, channel(near, far, p.start(i), p.end(i))...), channel(third, far, p.start(i), p.end(i))...)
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
func (w *world) loadContacts(list []contacts.Contact, favor contacts.Favor) {
	w.t.Helper()
	p, err := contacts.New(w.missionTime(), list)
	w.must(err)
	if favor != (contacts.Favor{}) {
		p, err = p.Favoring(favor)
		w.must(err)
	}
	w.must(w.command(near, ledger.Control{LoadContacts: p.Encoded()}))
}

// passingWorld is a distant world that has been given a plan of passes. The caller darkens the gaps.
func passingWorld(t *testing.T, count int, favor contacts.Favor) (*world, passes) {
	w := distantWorld(t, fastLink)
	p := passes{w.missionTime().Add(-time.Second), count}
	w.loadContacts(p.list(), favor)
	return w, p
}

func (w *world) darkenGaps(p passes) {
	for i := range p.count - 1 {
		w.darken(far, p.end(i), p.start(i+1))
	}
}

func (w *world) gapsAtNear() replica.Gaps {
	leader, _, _ := w.roles(near)
	return leader.replica.Gaps(leader.replica.Outposts())
}

// missed is the booked time for which near has not heard its link from far.
func (w *world) missed() time.Duration {
	for _, l := range w.gapsAtNear().Links {
		if l.ID == (network.LinkID{From: far, To: near}) {
			return l.Missed
		}
	}
	w.t.Fatal("the link is not planned")
	return 0
}

func TestWithNoFavorEveryoneWaitsForTheNextPassAsEstimated(t *testing.T) {
	w, p := passingWorld(t, 2, contacts.Favor{})
	w.darken(far, p.end(0).Add(-30*time.Second), p.start(1)) // the pass ends a little early
	w.passUntil(p.start(1).Add(-time.Minute))
	g, back := w.gapsAtNear(), p.start(1).Add(farAway)
	s := g.Outposts[far]
	w.require(s.Until.Sub(back).Abs() < time.Second && s.Missed == 0 && g.Watermarks[far] < time.Minute && w.missed() == 0, "a planned gap shows as %+v", g)
	for _, tr := range []*trip{w.follow(near), w.follow(far)} {
		tr.isFinal(back, noticing, near, far, third).asEstimated(noticing)
	}
	w.finish()
}

func TestAPassThatDoesNotComeIsAnOutage(t *testing.T) {
	w, p := passingWorld(t, 3, contacts.Favor{})
	w.darken(far, p.end(0), p.start(2))
	w.passUntil(p.end(1).Add(3 * time.Minute))
	g := w.gapsAtNear()
	for _, booked := range []time.Duration{g.Outposts[far].Missed, g.Watermarks[far], w.missed()} {
		w.require((booked-passFor).Abs() < 30*time.Second, "a missed pass shows as %+v", g)
	}
	tr := w.follow(near)
	tr.isFinal(p.start(2).Add(farAway), noticing, near).blames(far, near)
	// Far's status is sent less often than its watermark, so it can come a moment after the payment is final.
	w.await(w.net.Wall(p.start(2).Add(farAway+noticing).Sub(w.missionTime())), "the outage to end with the next pass's start", func() bool {
		return w.missed() < 30*time.Second && w.gapsAtNear().Outposts[far].Missed < time.Minute
	})
	w.finish()
}

func TestAMissedPassOutlastsARestartOfEveryReplicaInTurn(t *testing.T) {
	w, p := passingWorld(t, 3, contacts.Favor{})
	w.darken(far, p.end(0), p.start(2))
	w.passUntil(p.end(1).Add(farAway + time.Minute))
	leader, second, last := w.roles(near)
	for _, m := range []*machine{second, last, leader} {
		m.kill()
		m.start()
		w.sim.Run(time.Second)
	}
	w.require(w.missionTime() < p.start(2), "the restarts outlasted the gap")
	w.require((w.missed()-passFor).Abs() < 30*time.Second, "the missed pass shows as %v", w.missed())
	w.finish()
}

func TestNoWatermarkIsOverdueInAnOutpostsOwnPlannedConjunction(t *testing.T) {
	w, p := plannedWorld(t, 0, 0)
	w.passUntil(p.End)
	leader, _, _ := w.roles(far)
	late := leader.replica.Gaps(leader.replica.Outposts()).Watermarks[near]
	w.require(late < farAway+30*time.Second, "near's watermark is %v overdue", late) // what was in flight may be lost
	w.finish()
}

func TestEstimatesFollowContactsThatAreNeverUpTogether(t *testing.T) {
	w := distantWorld(t, fastLink)
	at := func(start entry.Time) func(int) entry.Time {
		return func(minutes int) entry.Time { return start.Add(time.Duration(minutes) * time.Minute) }
	}(w.missionTime())
	// Far is in touch only with third, and only while third is not with near.
	list := channel(near, far, at(-1), at(3))
	for _, start := range []int{0, 8, 20} {
		list = append(list, channel(third, far, at(start), at(start+3))...)
	}
	for _, start := range []int{0, 14, 26} {
		list = append(list, channel(near, third, at(start), at(start+3))...)
	}
	for i, c := range list {
		if c.Link.From != far && c.Link.To != far {
			list[i].Delay = time.Second
		}
	}
	actual, err := contacts.New(0, list)
	w.must(err)
	w.loadContacts(list, contacts.Favor{})
	w.keepTo(actual)
	w.passUntil(at(5))
	fromNear, fromFar := w.follow(near), w.follow(far)
	for _, tr := range []*trip{fromNear, fromFar} {
		tr.isFinal(at(14), noticing, near, third).isFinal(at(21), noticing, far).asEstimated(noticing)
	}
	w.keepTo(nil)
	w.finish()
}

func TestTheFavoredOutpostNeverWaitsThroughMorePassesThanConjunctionsAllow(t *testing.T) {
	w, p := passingWorld(t, order.MaxPlans+2, favorNear)
	w.darkenGaps(p)
	w.pass(3 * farAway) // for the plan to reach far, and its lead to come back
	for w.missionTime() < p.start(p.count-1).Add(passFor/2) {
		frontier := entry.Time(w.leader(near).own().Frontier)
		w.require(w.missionTime().Sub(frontier) < onTime, "finality at near is %v behind, at %v", w.missionTime().Sub(frontier), w.missionTime().Sub(p.first))
		w.pass(5 * time.Second)
	}
	w.finish()
}

func TestAFavorCostsTheFarOutpostWhatIsEstimated(t *testing.T) {
	w, p := passingWorld(t, 3, favorNear)
	w.darkenGaps(p)
	w.passUntil(p.start(0).Add(3 * farAway))
	inPass := w.follow(far)
	w.passUntil(p.end(0).Add(-notice / 2))
	inNotice := w.follow(far)
	w.leader(far).kill() // the promise is in the log, and the next leader makes the next one
	w.passUntil(p.end(0).Add(4 * time.Minute))
	w.revive(far)
	fromNear, inGap := w.follow(near), w.follow(far)
	inPass.waits(farAway, near, third).waits(2*farAway, far).asEstimated(onTime)
	fromNear.waits(time.Second, near, third).isFinal(p.start(1).Add(farAway), noticing, far).asEstimated(noticing)
	for _, tr := range []*trip{inNotice, inGap} {
		tr.isFinal(p.until(1), onTime, near, third).isFinal(p.until(1).Add(farAway), onTime, far).asEstimated(onTime)
	}
	w.passUntil(p.end(1).Add(4 * time.Minute))
	w.follow(near).waits(time.Second, near, third)
	w.finish()
}

func TestAPromiseOutlivesThePlanThatMadeIt(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]func(passes) []contacts.Contact{
		"cleared":  func(passes) []contacts.Contact { return nil },
		"replaced": func(p passes) []contacts.Contact { return channel(near, far, p.first, contacts.Forever) },
	} {
		t.Run(name, func(t *testing.T) {
			w, p := passingWorld(t, 3, favorNear) // the links never go dark
			w.passUntil(p.end(0).Add(-notice / 2))
			w.loadContacts(next(p), contacts.Favor{})
			w.passUntil(p.end(0).Add(4 * time.Minute))
			own := w.leader(far).own()
			w.require(own.Lead == 0, "far still has a lead of %v", own.Lead)
			w.follow(far).isFinal(p.until(1), onTime, near, third)
			w.passUntil(p.end(1).Add(time.Minute))
			w.endsAsUsual()
		})
	}
}

func TestAWrongPlanWithAFavorCostsOnlyTime(t *testing.T) {
	w, p := passingWorld(t, 3, favorNear)
	w.darken(far, p.end(0).Add(-2*notice), p.start(1)) // before the promise
	w.darken(far, p.end(1), p.start(2).Add(favorNear.Drain+2*time.Minute))
	w.passUntil(p.end(0).Add(2 * time.Minute))
	w.follow(near).isFinal(p.start(1).Add(farAway), noticing, near).asEstimated(noticing)
	w.passUntil(p.until(2).Add(time.Second))
	w.follow(near).isFinal(p.until(2).Add(2*time.Minute), noticing, near)
	w.finish()
}

func TestAPromiseAllowsForTheBacklogOfItsGap(t *testing.T) {
	const gap, slowLink = 12 * time.Hour, 4400
	w := distantWorld(t, fastLink)
	w.wait(w.submit(w.bulk(far, 3000)))
	end := w.missionTime().Add(3 * time.Minute)
	list := channel(near, far, w.missionTime(), end)
	list = append(list, channel(third, far, w.missionTime(), end)...)
	list = append(list, contacts.Contact{Link: network.LinkID{From: far, To: near}, Start: end.Add(gap), End: end.Add(2 * gap), Rate: slowLink, Delay: farAway})
	w.loadContacts(list, favorNear)
	w.passUntil(end)
	// Half a day brings half as many entries. Twice that takes 30 s, at 44 bits each.
	allowed := entry.Time(w.leader(far).own().Watermarks[far]).Sub(end.Add(gap + farAway + favorNear.Drain))
	w.require((allowed-30*time.Second).Abs() < time.Second, "the promise allows %v for the backlog", allowed)
}

func TestABacklogNeverTakesAPromiseBeyondTheLongestThatWasShown(t *testing.T) {
	const gap = 40 * time.Hour
	w := distantWorld(t, fastLink)
	for range 50 {
		w.wait(w.submit(w.bulk(far, 3000)))
	}
	end := w.missionTime().Add(10 * time.Minute)
	list := append(channel(near, far, w.missionTime(), end), channel(third, far, w.missionTime(), end)...)
	// At this rate, the allowance for the backlog would be over six hours.
	list = append(list, contacts.Contact{Link: network.LinkID{From: far, To: near}, Start: end.Add(gap), End: end.Add(2 * gap), Rate: network.MinRate, Delay: farAway})
	w.loadContacts(list, favorNear)
	var shown contacts.Promise
	w.look(near, func(_ *replica.Replica, l *ledger.Ledger) {
		shown = l.Summary().Contacts.LongestPromise(w.net, w.missionTime())
	})
	w.passUntil(end)
	made := entry.Time(w.leader(far).own().Watermarks[far])
	w.require(shown.Of == far && made == shown.Until, "%+v was shown, and the promise reaches %v further", shown, made.Sub(shown.Until))
}

// The second release put a plan straight into the log, as loadContacts does, with no check of its promises.
func TestAFavorPromisesWeeksAheadOnlyIfItsPlanAllowsThat(t *testing.T) {
	const gap = 20 * 24 * time.Hour
	t.Parallel()
	for _, longest := range []time.Duration{0, gap + 24*time.Hour} {
		t.Run(longest.String(), func(t *testing.T) {
			w := distantWorld(t, fastLink)
			end, favor := w.missionTime().Add(3*time.Minute), favorNear
			favor.Longest = longest
			list := append(channel(near, far, w.missionTime(), end), channel(third, far, w.missionTime(), end)...)
			w.loadContacts(append(list, channel(near, far, end.Add(gap), end.Add(gap+time.Hour))...), favor)
			w.passUntil(end.Add(-notice))
			w.require(w.leader(far).alarmed(replica.AlarmContacts) == (longest == 0), "allowed %v, the alarms are %v", longest, w.leader(far).own().Alarms)
			w.passUntil(end)
			reach := entry.Time(w.leader(far).own().Watermarks[far]).Sub(w.missionTime())
			w.require(reach <= favor.Allows() && (reach > gap) == (longest > gap), "allowed %v, the promise reaches %v ahead", longest, reach)
		})
	}
}

// A promise also spans the notice, the drain and a backlog, so a gap of under two days can need one that is not allowed.
func TestAFavorThatWillMakeNoPromiseHasAnAlarmUntilTheGap(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ gap, longest time.Duration }{{46 * time.Hour, 0}, {49 * time.Hour, 0}, {80 * time.Hour, 72 * time.Hour}} {
		t.Run(c.gap.String(), func(t *testing.T) {
			w := distantWorld(t, fastLink)
			end, favor := w.missionTime().Add(3*time.Minute), favorNear
			favor.Longest = c.longest
			list := append(channel(near, far, w.missionTime(), end), channel(third, far, w.missionTime(), end)...)
			w.loadContacts(append(list, channel(near, far, end.Add(c.gap), end.Add(c.gap+time.Hour))...), favor)
			w.passUntil(end.Add(-notice / 2))
			own := w.leader(far).own()
			w.require(entry.Time(own.Watermarks[far]) < end.Add(time.Hour), "it has promised")
			w.require(w.leader(far).alarmed(replica.AlarmContacts), "the alarms are %v", own.Alarms)
		})
	}
}
