package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/link/policy"
)

// draining is a pair with a backlog that lasts for hours, whose link then loses more than its file says.
func draining(t *testing.T, delay time.Duration, loss float64) *world {
	w := newWorld(t, pair(delay, 200_000), 1, 1, Options{GroupBlocks: 32})
	w.rate = 40
	w.run(2*delay + 2*time.Minute)
	w.grow(earth1, 1e8)
	w.run(2 * time.Minute)
	w.watch()
	w.model(earth1, earth2).Weather.Loss = loss
	return w
}

func TestLostLiveEntriesNeverWaitForTheBacklog(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const delay = 8 * time.Minute
	for _, loss := range []float64{0.4, 0.9} {
		w := draining(t, delay, loss)
		w.run(10 * delay)
		far := w.outposts[earth2]
		// Nothing shows the loss for a round trip, and a second one is never needed.
		atMost(t, "the worst delay", far.lateness(far.seen, 1), scale(2*delay, 1.5))
	}
}

func TestLossIsRememberedThroughAnOutageButNotAConjunction(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := draining(t, 2*time.Minute, 0.4)
	w.run(8 * time.Minute)
	w.setDark(true, earth1, earth2)
	s := w.outposts[earth1].leader.out[0]
	w.run(20 * time.Minute)
	soon := s.loss().Rate
	if w.run(lossMemory); soon < 0.35 || s.loss().Rate > 0.05 {
		t.Errorf("it expects to lose %.2f after 20 minutes of darkness, and %.2f hours later", soon, s.loss().Rate)
	}
}

// The first reports make the link look healthy, so what was sent for its true loss would pass for too little.
func TestTheFirstReportsOfASlowLinkWriteOffNoShards(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const delay, stated = 4 * time.Minute, 250_000
	for _, rate := range []float64{0, 40} {
		t.Run(fmt.Sprint("rate=", rate), func(t *testing.T) {
			w := newWorld(t, pair(delay, stated), 1, 1, Options{})
			w.rate = rate
			w.run(2 * delay)
			w.setChannelDark(bothWays, true)
			w.setRate(stated/20, earth2)
			w.grow(earth1, 1e7)
			w.grow(earth2, 1e7)
			w.run(2 * delay)
			w.setChannelDark(bothWays, false)
			returned := w.now()
			w.run(2*delay - 30*time.Second)
			s := w.outposts[earth1].leader.out[0]
			sent, groupOf, atRisk := map[*policy.Flight]int{}, map[*policy.Flight]*sentGroup{}, 0
			for end := w.now() + 2*delay; w.now() <= end; w.run(time.Second) {
				for f, shards := range sent {
					g := groupOf[f]
					counts := slices.Contains(s.repair.backlog.groups, g) && slices.Contains(g.Flights, f) && s.outlook.Dark.Lit(f.Span) == 1
					needless := g.Fresh || g.Lacks == 0 || s.farHolds(g.cell.Stream).Covers(g.cell.Entries()) // copies of live entries are joined and sent again
					if f.Start > returned+time.Minute && f.End > w.now()-2*delay && !counts && !needless {
						t.Fatalf("at %v, %d shards that left at %v no longer count, though no report can have shown them", w.now(), shards, f.End)
					}
					if f.Shards < shards {
						t.Fatalf("at %v, %d shards count as %d", w.now(), shards, f.Shards)
					}
				}
				looksHealthy := s.loss().Rate < 0.9
				for _, g := range s.repair.backlog.groups {
					for _, f := range g.Flights {
						if looksHealthy {
							atRisk += sent[f]
						}
						if f.End != policy.Queued {
							sent[f], groupOf[f] = f.Shards, g
						}
					}
				}
			}
			if atRisk == 0 {
				t.Error("no shards were under way while the link looked healthy")
			}
		})
	}
}

func TestALinkWithShortPassesGoesByItsOwnLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(time.Minute, 250_000), 1, 1, Options{})
	w.rate, w.model(earth2, earth1).Weather.Loss = 40, 0.5
	rhythm{lit: 270 * time.Second, dark: 2 * time.Minute, way: forwardOnly}.start(w)
	w.run(3*390*time.Second + 5*time.Minute) // reports show the middle of a pass
	if loss := w.outposts[earth1].leader.out[0].loss().Rate; loss > 0.1 {
		t.Errorf("the link is taken to lose %.2f", loss)
	}
}
