package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/link/erasure"
)

var stated = erasure.Loss{Rate: 0.02}

func flown(lacks, shards int, left Span) *Group {
	return &Group{Lacks: lacks, Flights: []*Flight{{Shards: shards, Span: left}}}
}

func TestNext(t *testing.T) {
	early, late, queued := Span{0, 10}, Span{100, 110}, Span{Queued, Queued}
	slowly := Span{0, 59 * time.Minute}
	for name, test := range map[string]struct {
		groups   []*Group
		silences []Span
		want     Choice
	}{
		"the oldest that is short":              {[]*Group{flown(1000, 1040, early), {Lacks: 100}, {Lacks: 100}}, nil, Choice{Needed, 1, 110, false}},
		"one that is not being sent":            {[]*Group{flown(1000, 512, queued), {Lacks: 1000}}, nil, Choice{Needed, 1, 512, false}},
		"the same again, if it is alone":        {[]*Group{flown(1000, 800, queued)}, nil, Choice{Needed, 0, 239, false}},
		"an urgent one first":                   {[]*Group{{Lacks: 1000}, {Lacks: 1000, Urgent: true}}, nil, Choice{Needed, 1, 512, true}},
		"the oldest of the urgent ones":         {[]*Group{{Lacks: 100}, {Lacks: 10, Urgent: true}, {Lacks: 1, Urgent: true}}, nil, Choice{Needed, 1, 14, true}},
		"a fresh one before those":              {[]*Group{{Lacks: 10, Urgent: true}, {Lacks: 10, Urgent: true, Fresh: true}}, nil, Choice{Needed, 1, 14, true}},
		"what a silence may have taken":         {[]*Group{flown(400, 430, early), flown(400, 430, late)}, []Span{{50, 200}}, Choice{Needed, 1, 421, false}},
		"extras for the least to spare":         {[]*Group{flown(1000, 1300, slowly), flown(1000, 1200, slowly)}, nil, Choice{Extra, 1, 98, false}},
		"extras for what one outage could take": {[]*Group{flown(400, 430, Span{0, 330 * time.Second})}, nil, Choice{Extra, 0, 16, false}},
		"nothing for a group that is done":      {[]*Group{{}}, nil, Choice{}},
	} {
		link := &Link{Loss: stated, Delay: time.Minute, Outlook: Outlook{Dark: test.silences}, Extras: true, Weave: 4, Run: 512}
		if got := new(Policy).Next(test.groups, link, time.Hour); got != test.want {
			t.Errorf("%s: chose %+v, want %+v", name, got, test.want)
		}
	}
}

func TestExtrasFirstMakeUpForReportedLoss(t *testing.T) {
	groups := []*Group{flown(1000, 1200, Span{0, time.Minute}), flown(1000, 1800, Span{time.Minute, 2 * time.Minute})}
	link := &Link{Loss: stated, Reported: erasure.Loss{Rate: 0.5}, Delay: time.Minute, Extras: true, Weave: 4, Run: 512}
	if got, want := new(Policy).Next(groups, link, time.Hour), (Choice{Extra, 0, 457, false}); got != want {
		t.Errorf("chose %+v, want %+v", got, want)
	}
	const needs = 2000 // if half are lost
	for now := time.Hour; min(groups[0].Counted(nil), groups[1].Counted(nil)) < needs; now += time.Minute {
		c := new(Policy).Next(groups, link, now)
		g := groups[c.Group]
		if g.Sent(c, link, c.Shards, now).Span = (Span{now, now}); c.Reason != Extra || g.Counted(nil) > 1.2*needs {
			t.Fatalf("chose %+v while a group was still short", c)
		}
	}
}

func TestUrgentGroupsSeldomFallShortAtHeavyLoss(t *testing.T) {
	const arrives, trials = 0.05, 2000
	link, random := &Link{Loss: stated, Reported: erasure.Loss{Rate: 1 - arrives}}, rand.New(rand.NewPCG(1, 2))
	for _, lacks := range []int{13, 51, 203} {
		short := 0
		for range trials {
			got := 0
			for range int(link.Whole(&Group{Lacks: lacks, Urgent: true, Fresh: true})) {
				if random.Float64() < arrives {
					got++
				}
			}
			if got < lacks {
				short++
			}
		}
		if short > trials/200 {
			t.Errorf("%d of %d groups of %d shards fell short", short, trials, lacks)
		}
	}
}

func TestForecastFollowsASteepRiseOnlyOnceItHasLasted(t *testing.T) {
	var f Forecast
	for _, step := range []struct {
		at             time.Duration
		reported, want float64
	}{{0, 0, 0}, {10, 0.05, 0.05}, {20, 0.9, 0.1}, {90, 0.9, 0.1}, {111, 0.9, 0.9}, {112, 0.02, 0.02}} {
		if got := f.Follow(erasure.Loss{Rate: step.reported}, 100, step.at).Rate; got < step.want-1e-9 || got > step.want+1e-9 {
			t.Errorf("at %d it counts on %v, want %v", step.at, got, step.want)
		}
	}
}

func TestForecastPassesOverAMinuteOfLoss(t *testing.T) {
	var f Forecast
	for now := time.Duration(0); now < time.Hour; now += time.Second {
		reported, want := 0.02, 0.02
		if now >= 10*time.Minute && now < 11*time.Minute {
			reported = 0.08
		}
		if now >= 30*time.Minute {
			reported, want = 0.08, 0.08
		}
		if got := f.Follow(erasure.Loss{Rate: reported}, 44*time.Minute, now).Rate; got != want && (now < 30*time.Minute || now > 34*time.Minute) {
			t.Fatalf("at %v it counts on %v, want %v", now, got, want)
		}
	}
}

// trial counts shards over a link whose loss and outages the policy is never told in advance. It gives
// the seconds until all have arrived, and the least in which they could have.
func trial(groupCount int, arrives float64, lit, dark int, heard bool) (took, floor int) {
	const delay, perSecond, shards = 300, 32, 1000
	random := rand.New(rand.NewPCG(1, 2))
	groups, lacks := make([]*Group, groupCount), make([]int, groupCount)
	for i := range groups {
		groups[i], lacks[i] = &Group{Lacks: shards}, shards
	}
	var p Policy
	var forecast Forecast
	var history [][]int // lacks, by the second in which the last shard left
	link, needed := &Link{Delay: delay * time.Second, Shard: time.Second / perSecond, Extras: true, Weave: 1, Run: perSecond, Outlook: Outlook{Silent: !heard}}, groupCount*shards
	for t, capacity := 0, 0.0; needed > 0; t++ {
		now, loss, share := time.Duration(t)*time.Second, stated, arrives
		if old := t - 2*delay; old >= 0 && heard {
			loss.Rate = 1 - arrives
			for i, g := range groups {
				g.Report(history[old][i], time.Duration(old)*time.Second+1)
			}
		}
		if t%(lit+dark) >= lit {
			share = 0
		}
		link.Loss = forecast.Follow(loss, 2*link.Delay, now)
		for link.Run = perSecond; link.Run > 0; {
			c := p.Next(groups, link, now)
			if c.Reason == Nothing {
				break
			}
			groups[c.Group].Sent(c, link, c.Shards, now).Span, link.Run = Span{now, now}, link.Run-c.Shards
			for range c.Shards {
				if random.Float64() < share && lacks[c.Group] > 0 {
					lacks[c.Group], needed = lacks[c.Group]-1, needed-1
				}
			}
		}
		if capacity < float64(groupCount*shards) {
			capacity, floor = capacity+share*perSecond, t+delay
		}
		history, took = append(history, append([]int(nil), lacks...)), t+delay
	}
	return took, floor
}

func TestProgressFollowsTheTrueCapacity(t *testing.T) {
	for _, groups := range []int{8, 60} {
		for _, arrives := range []float64{0.98, 0.9, 0.6, 0.2} {
			for _, rhythm := range [][2]int{{1, 0}, {60, 30}, {900, 450}} {
				t.Run(fmt.Sprint(groups, arrives, rhythm), func(t *testing.T) {
					if took, floor := trial(groups, arrives, rhythm[0], rhythm[1], true); took > floor*6/5+600 {
						t.Errorf("took %d s, where the floor is %d and a round trip 600", took, floor)
					}
				})
			}
		}
	}
}

func TestABacklogCrossesWithNoReportAtAll(t *testing.T) {
	for arrives, limit := range map[float64]float64{0.98: 1.05, 0.6: 1.3, 0.3: 1.3} {
		if took, floor := trial(60, arrives, 1, 0, false); float64(took) > limit*float64(floor) {
			t.Errorf("with %v arriving it took %d s, where the floor is %d", arrives, took, floor)
		}
	}
}

func TestOnlyAFreshGroupCountsOnTheWorstLoss(t *testing.T) {
	link := &Link{Loss: stated, Reported: erasure.Loss{Rate: 0.4}, Weave: 4, Run: 512}
	groups := []*Group{flown(100, 115, Span{0, 10}), flown(100, 115, Span{0, 10})}
	groups[1].Fresh = true
	if c := new(Policy).Next(groups, link, time.Hour); c.Reason != Needed || c.Group != 1 || c.Shards < 167-115 {
		t.Errorf("chose %+v", c)
	}
}

func TestShardsThatLeftForABadLinkAreNotTakenForPlenty(t *testing.T) {
	link := &Link{Loss: erasure.Loss{Rate: 0.9}, Delay: time.Minute, Extras: true, Weave: 4, Run: 512}
	groups := []*Group{flown(100, 300, Span{0, time.Hour}), {Lacks: 100}}
	groups[1].Sent(Choice{Reason: Needed}, link, 1200, 0).Span = Span{0, time.Hour}
	link.Loss = stated
	if c := new(Policy).Next(groups, link, 2*time.Hour); c.Reason != Extra || c.Group != 1 {
		t.Errorf("chose %+v", c)
	}
}

// Each top-up leaves a light time after the end of the outage that took the last, which is in the next one.
func TestATopUpDoesNotFallIntoTheDarkForEver(t *testing.T) {
	const delay, lit, period = 22 * time.Minute, 4 * time.Minute, 6 * time.Minute
	link, g := &Link{Loss: stated, Delay: delay, Weave: 4, Run: 512}, &Group{Lacks: 100}
	var p Policy
	var known Outages
	for now := lit; now < 3*delay; now += time.Second {
		if seen := now - delay; seen > 0 && seen%period == 0 {
			known = append(known, Span{seen - (period - lit), seen})
		}
		link.Outlook = known.Outlook(now-delay, period-lit, now)
		if c := p.Next([]*Group{g}, link, now); c.Reason != Nothing {
			if g.Sent(c, link, c.Shards, now).Span = (Span{now, now}); now%period < lit {
				return
			}
		}
	}
	t.Error("nothing left while the link was lit")
}

func TestASilentLinkSharesAnyStretchOfTimeEvenlyOverASmallBacklog(t *testing.T) {
	link := &Link{Loss: stated, Delay: 10 * time.Minute, WholeWeave: 100_000, Outlook: Outlook{Silent: true}, Weave: 4, Run: 512}
	groups := make([]*Group, 30)
	for i := range groups {
		groups[i] = &Group{Lacks: 4000 >> (i % 3)}
	}
	var p Policy
	got := make([]float64, len(groups))
	for now := time.Duration(0); now < 2*time.Hour; now += time.Second {
		if c := p.Next(groups, link, now); c.Reason != Nothing {
			g := groups[c.Group]
			if g.Sent(c, link, c.Shards, now).Span = (Span{now, now}); now >= time.Hour && now < time.Hour+2*time.Minute {
				got[c.Group] += float64(c.Shards) / float64(g.Lacks)
			}
		}
	}
	if least, most := slices.Min(got), slices.Max(got); least < 0.25 || most-least > 0.3 {
		t.Errorf("in two minutes, groups got from %.2f to %.2f of their shards", least, most)
	}
}

// A short opposite link that is dark puts the very present in doubt, so nothing that leaves counts.
func TestASilenceThatReachesThePresentDoesNotSendAGroupWithoutEnd(t *testing.T) {
	link, g := &Link{Loss: stated, Delay: 70 * time.Second, Outlook: Outlook{Silent: true}, Extras: true, Weave: 4, Run: 512}, &Group{Lacks: 10}
	var p Policy
	for now := time.Duration(0); now < 3*link.Delay; now += 100 * time.Millisecond {
		link.Dark = []Span{{-time.Second, now + time.Second}}
		if c := p.Next([]*Group{g}, link, now); c.Reason != Nothing {
			g.Sent(c, link, c.Shards, now).Span = Span{now, now}
		}
	}
	if sent := len(g.Flights); sent < lapsPerDelay || sent > 3*lapsPerDelay {
		t.Errorf("the group was sent %d times in three light times", sent)
	}
}

func TestAShareThatHasJustHalvedIsExpectedToHalveAgain(t *testing.T) {
	var f Forecast
	for _, step := range []struct {
		at             time.Duration
		reported, want float64
	}{{0, 0, 0}, {1, 0.25, 0.25}, {2, 0.75, 0.875}, {5, 0.75, 0.875}, {12, 0.75, 0.75}} {
		loss := erasure.Loss{Rate: step.reported}
		f.Follow(loss, 100, step.at)
		if got := f.Worst(loss, 10, step.at).Rate; got != step.want {
			t.Errorf("at %d it counts on %v, want %v", step.at, got, step.want)
		}
	}
}
