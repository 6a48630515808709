package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
)

// wayOut is long enough that each stage of what a sender can know of a link lasts for minutes.
const wayOut = 8 * time.Minute

var uplink, downlink = network.LinkID{From: Near, To: Far}, network.LinkID{From: Far, To: Near}

// remoteWorld has outposts that are all wayOut apart, with one replica each.
func remoteWorld(t *testing.T, outposts int) *World {
	return startedWorld(t, SmallNetwork(outposts, 1, func() time.Duration { return wayOut }))
}

// startedWorld has run for long enough that each link has been reported on.
func startedWorld(t *testing.T, net *network.Network) *World {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), net)
	w.Heal()
	w.pass(2*net.Links[0].Delay + 5*time.Minute)
	return w
}

// stage is what Near says of a link until some time.
type stage struct {
	until entry.Time
	state string
}

// linkAtNear gives Near's verdict on a link, and its figures if it starts there.
func (w *World) linkAtNear(id network.LinkID) (*api.LinkState, *api.LinkStatus) {
	s, from, to := w.Leader(Near).Replica.Status(), w.Net.Name(id.From), w.Net.Name(id.To)
	state := s.LinkStates[slices.IndexFunc(s.LinkStates, func(l *api.LinkState) bool { return l.From == from && l.To == to })]
	if i := slices.IndexFunc(s.Links, func(l *api.LinkStatus) bool { return l.From == from && l.To == to }); i >= 0 {
		return state, s.Links[i]
	}
	return state, nil
}

// goesThrough looks at a link twice a minute, and runs also at each look. It leaves out the moments
// around the end of a stage, in which a silence is being noticed and reported.
func (w *World) goesThrough(id network.LinkID, also func(*api.LinkState, *api.LinkStatus), stages ...stage) {
	w.t.Helper()
	const noticing = 2 * time.Minute
	for _, s := range stages {
		for w.pass(noticing); w.missionTime() < s.until.Add(-noticing/4); w.pass(noticing / 4) {
			state, figures := w.linkAtNear(id)
			w.Require(state.State == s.state, "%v before its end, the stage %q shows as {%v}", s.until.Sub(w.missionTime()), s.state, state)
			if also != nil {
				also(state, figures)
			}
		}
		w.passUntil(s.until)
	}
}

func TestALinkIsNotCalledDarkBecauseItsOppositeIs(t *testing.T) {
	longtest.Slow(t)
	w := remoteWorld(t, 3)
	cut := w.missionTime()
	w.links[downlink].Weather.Dark = true
	w.goesThrough(uplink, func(_ *api.LinkState, l *api.LinkStatus) { w.Require(!l.Dark, "it is flagged as dark") },
		stage{cut.Add(wayOut), api.LinkUp},
		stage{cut.Add(3*wayOut + time.Minute), api.LinkUnknown}, // until word of what was sent after the cut has come by way of the third
		stage{cut.Add(5 * wayOut), api.LinkUp})
	back, _ := w.linkAtNear(downlink)
	w.Require(back.State == api.LinkDark, "the link that is cut shows as {%v}", back)
}

func TestALinkIsDarkOnceItsReceiverSaysSo(t *testing.T) {
	longtest.Slow(t)
	w := remoteWorld(t, 2)
	cut := w.missionTime()
	w.links[uplink].Weather.Dark = true
	w.goesThrough(uplink, nil, stage{cut.Add(2 * wayOut), api.LinkUp}, stage{cut.Add(3 * wayOut), api.LinkDark})
	w.links[uplink].Weather.Dark = false
	w.goesThrough(uplink, nil, stage{cut.Add(5 * wayOut), api.LinkDark}, stage{cut.Add(6 * wayOut), api.LinkUp})
}

func TestInABlackoutOnlyTheWayBackIsKnownToBeDark(t *testing.T) {
	longtest.Slow(t)
	w := remoteWorld(t, 2)
	cut := w.missionTime()
	w.darken(Far, cut, cut.Add(4*wayOut))
	w.Wait(w.Submit(w.Bulk(Near, 50)))
	w.goesThrough(downlink, nil, stage{cut.Add(wayOut), api.LinkUp}, stage{cut.Add(2 * wayOut), api.LinkDark})
	waiting := func(_ *api.LinkState, l *api.LinkStatus) {
		w.Require(l.BacklogEntries == 50 && l.CatchUp.AsDuration() >= wayOut, "its figures are {%v}", l)
	}
	_, figures := w.linkAtNear(uplink)
	w.Require(figures.Dark, "nothing gets through, and it shows as {%v}", figures)
	w.goesThrough(uplink, waiting, stage{cut.Add(6 * wayOut), api.LinkUnknown})
	w.pass(3 * time.Minute)
	w.goesThrough(uplink, nil, stage{cut.Add(8 * wayOut), api.LinkUp})
}

// bookPasses loads a plan of passes between Near and Far, the first of which is under way, and darkens the gaps.
func (w *World) bookPasses(count int, pass, gap time.Duration) (starts, ends []entry.Time) {
	var list []contacts.Contact
	l, _ := w.Net.Link(uplink)
	for i := range time.Duration(count) {
		start := w.missionTime().Add(i*(pass+gap) - time.Second)
		starts, ends = append(starts, start), append(ends, start.Add(pass))
		for _, id := range []network.LinkID{uplink, downlink} {
			list = append(list, contacts.Contact{Link: id, Start: start, End: start.Add(pass), Rate: l.Rate, Delay: l.Delay})
		}
		w.darken(Far, start.Add(pass), start.Add(pass+gap))
	}
	w.loadContacts(list, contacts.Favor{})
	return starts, ends
}

func TestABacklogCountsUntilItsPassIsConfirmed(t *testing.T) {
	longtest.Slow(t)
	w := remoteWorld(t, 2)
	starts, ends := w.bookPasses(3, 4*wayOut, 2*wayOut)
	w.passUntil(ends[0])
	w.Wait(w.Submit(w.Bulk(Near, 50)))
	w.goesThrough(uplink, func(state *api.LinkState, l *api.LinkStatus) {
		w.Require(l.BacklogEntries == 50 && state.Missed.AsDuration() == 0, "it shows as {%v} and {%v}", state, l)
	}, stage{starts[1], api.LinkGap}, stage{starts[1].Add(2 * wayOut), api.LinkUnknown})
	w.goesThrough(uplink, func(_ *api.LinkState, l *api.LinkStatus) { w.Require(l.BacklogEntries == 0, "its figures are {%v}", l) },
		stage{ends[1], api.LinkUp}, stage{starts[2], api.LinkGap})
	w.goesThrough(downlink, nil, stage{starts[2].Add(wayOut), api.LinkUnknown}, stage{ends[2], api.LinkUp})
}

func TestAMissedUplinkStaysMissedUntilItIsHeardAgain(t *testing.T) {
	longtest.Slow(t)
	for name, pass := range map[string]time.Duration{"a long pass": 4 * wayOut, "a pass that ends before word of it can come": 2 * wayOut} {
		t.Run(name, func(t *testing.T) {
			w := remoteWorld(t, 2)
			starts, ends := w.bookPasses(4, pass, 3*wayOut)
			w.passUntil(starts[1])
			w.links[uplink].Weather.Dark = true
			known := starts[1].Add(2*wayOut + 5*time.Minute)
			if known < ends[1] {
				w.goesThrough(uplink, nil, stage{known, api.LinkUnknown})
			} else {
				w.goesThrough(uplink, nil, stage{ends[1], api.LinkUnknown}, stage{known, api.LinkGap})
			}
			w.goesThrough(uplink, func(state *api.LinkState, _ *api.LinkStatus) {
				w.Require(state.Missed.AsDuration() > 0, "no contact is missed in {%v}", state)
			}, stage{starts[2], api.LinkDark}, stage{starts[2].Add(2 * wayOut), api.LinkUnknown})
			w.pass(2 * time.Minute)
			state, _ := w.linkAtNear(uplink)
			w.Require(state.Missed.AsDuration() == 0 && state.State != api.LinkDark, "after a good pass it shows as {%v}", state)
		})
	}
}

func TestALinkThatOutlastsItsPassIsUpAndThenInAGap(t *testing.T) {
	longtest.Slow(t)
	w := remoteWorld(t, 2)
	starts, ends := w.bookPasses(3, wayOut, 8*wayOut)
	w.passUntil(ends[0].Add(time.Second))
	w.Blackout(Far, false)
	over := ends[0].Add(4 * wayOut)
	w.darken(Far, over, starts[1])
	w.pass(3 * wayOut)
	w.goesThrough(uplink, nil, stage{over.Add(wayOut), api.LinkUp}, stage{starts[1], api.LinkGap})
	w.goesThrough(downlink, nil, stage{starts[1].Add(wayOut), api.LinkUnknown})
}

func TestAMissedUplinkStaysMissedWhileItsReceiversReplicasRestart(t *testing.T) {
	longtest.Only(t)
	w := startedWorld(t, SmallNetwork(2, 3, func() time.Duration { return wayOut / 2 }))
	starts, ends := w.bookPasses(3, 3*wayOut, 2*wayOut)
	w.passUntil(starts[1])
	w.links[uplink].Weather.Dark = true
	w.passUntil(ends[1].Add(-wayOut - 2*time.Minute))
	for _, m := range w.Outposts[Far] {
		m.Kill()
		m.Start()
		w.pass(2 * time.Minute)
	}
	w.goesThrough(uplink, func(state *api.LinkState, _ *api.LinkStatus) {
		w.Require(state.Missed.AsDuration() > wayOut, "too little is missed in {%v}", state)
	}, stage{ends[1], api.LinkDark}, stage{starts[2], api.LinkDark})
}
