package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/storage/block"
)

// intakeAt60x is the entries a mission second that a replica of six cores adds to its unbroken streams
// at 60x, when they have been waiting behind a gap (journal/catch-up.md).
const intakeAt60x = 125_000

// marsAccounts is how many accounts an advice for Mars covers.
const marsAccounts = 9000

// account is where the time of a healthy catch-up went. Unlike outcome, it allows for the time that
// Mars needs to take entries in, in order.
type account struct {
	outcome
	taken time.Duration
	lanes [frame.Call + 1]time.Duration // of the link from earth-1, until the last needed datagram left
	idle  time.Duration
}

func (a account) String() string {
	return fmt.Sprintf("%v; taken in after %.1f min; the link's minutes: groups %.2f, live %.2f, beacons and calls %.2f, idle %.2f",
		a.outcome, a.taken.Minutes(), a.lanes[frame.Group].Minutes(), a.lanes[frame.Live].Minutes(),
		(a.lanes[frame.Beacon] + a.lanes[frame.Call]).Minutes(), a.idle.Minutes())
}

// audit gives a conjunction advices, and has settle work out its account.
func (c conjunction) audit() (audited conjunction, settle func(outcome) account) {
	type sample struct {
		unbroken float64
		sent     [frame.Call + 1]uint64
	}
	var samples []sample
	var link network.Link
	c.during = func(w *world) {
		link, _ = w.net.Link(network.LinkID{From: earth1, To: mars})
		var each func()
		each = func() {
			var s sample
			for stream := range w.outposts {
				s.unbroken += float64(w.outposts[mars].streams().Count(entry.Outpost(stream)))
			}
			for _, out := range w.outposts[earth1].leader.out {
				for lane := range s.sent {
					if out.link.To == mars {
						s.sent[lane] = out.paced.Sent[lane].Load()
					}
				}
			}
			samples = append(samples, s)
			w.after(time.Second, each)
		}
		each()
	}
	c.inBlackout = func(w *world) { w.advise(earth1, mars, 1<<40, int(marsAccounts/c.shrink)) }
	return c, func(o outcome) account {
		a := account{outcome: o, taken: o.took}
		last := samples[len(samples)-1]
		for i, s := range samples[:len(samples)-1] {
			behind := (last.unbroken - s.unbroken) / (intakeAt60x / c.shrink)
			a.taken = max(a.taken, time.Duration((float64(i)+behind)*float64(time.Second)))
		}
		a.idle = o.took - link.Delay
		for lane, sent := range samples[int(a.idle.Seconds())].sent {
			a.lanes[lane] = pace.Transmission(int(sent-samples[0].sent[lane]), float64(link.Rate)/8)
			a.idle -= a.lanes[lane]
		}
		return a
	}
}

// The link returns while its sender is at the newest end of a lap.
func TestWhatIsSentUnknowinglyDoesNotWaitForTheWholeBacklog(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := small
	c.lightTimes, c.farOnly = 6, true
	c, settle := c.audit()
	a := settle(c.run(t))
	atMost(t, "taking all in", a.taken, scale(a.took, 1.02))
}

func TestTwoLinksWithNoSheavesTakeAlternateGroupsOnceTheyKnowOfEachOther(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := small
	c.atStart = func(w *world) { w.noSheaves = true }
	c.farOnly, c.returning = true, []entry.Outpost{earth1, ceres}
	// first says whether a link to Mars puts any even and any odd group first, among earth-1's newer ones.
	first := func(o *outpost) (parities [2]bool) {
		s := o.leader.out[slices.IndexFunc(o.leader.out, func(s *sender) bool { return s.link.To == mars })]
		for _, g := range s.repair.backlog.groups {
			if n := int(block.Of(g.cell.Entries().First)) / c.options.GroupBlocks; g.cell.Stream == earth1 && n >= 40 && n < 70 && g.order.pass == 0 {
				parities[n%2] = true
			}
		}
		return parities
	}
	c.during = func(w *world) {
		for i, want := range [][2][2]bool{{{true, true}, {false, true}}, {{true, false}, {false, true}}} {
			lightTimes := 1.5 + 0.7*float64(i)
			w.after(w.lightTimes(lightTimes), func() {
				if got := [2][2]bool{first(w.outposts[earth1]), first(w.outposts[ceres])}; got != want {
					t.Errorf("after %v light times, the two links put even and odd groups first: %v, want %v", lightTimes, got, want)
				}
			})
		}
	}
	c.run(t)
}

// On a short link a report counts shards of a run that is still being sent.
func TestAShortLinksBacklogNeedsNoSecondRound(t *testing.T) {
	t.Parallel()
	const sending = 35 * time.Second
	w := production(t, 2, time.Second, true, func(l *network.Link) { l.Rate = 2e6 })
	w.rate = 0
	w.run(time.Minute)
	for range 3 {
		w.grow(earth1, sending.Seconds()*2e6/8/blockBytes/1.09)
		atMost(t, "the catch-up", w.until(time.Hour, w.caughtUp()), sending+7*time.Second)
		w.run(time.Minute)
	}
}

// The better link sends the oldest groups before it knows of the other, which leaves them to it.
func TestOneOfTwoLinksRepairsTheOldestGroupsAtOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := small
	c.farOnly, c.returning = true, []entry.Outpost{earth1, ceres}
	c.during = func(w *world) {
		w.after(w.lightTimes(1.1), func() { w.model(earth1, mars).Weather.Loss = 0.2 })
		w.after(w.lightTimes(1.4), func() { w.model(earth1, mars).Weather.Loss = 0.02 })
		w.after(w.lightTimes(4.8), func() {
			if held := w.outposts[mars].streams().Count(earth1); held < 500_000 {
				t.Errorf("a round trip later, only %d entries are in order", held)
			}
		})
	}
	c.payments, c.lightTimes = 1.5*fullConjunction, 2
	c.run(t)
}
