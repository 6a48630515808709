package policy

import (
	"fmt"
	"math/rand/v2"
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
		"the oldest that is short":              {[]*Group{flown(1000, 1040, early), {Lacks: 100}, {Lacks: 100}}, nil, Choice{Short, 1, 111}},
		"one that is not being sent":            {[]*Group{flown(1000, 512, queued), {Lacks: 1000}}, nil, Choice{Short, 1, 512}},
		"the same again, if it is alone":        {[]*Group{flown(1000, 800, queued)}, nil, Choice{Short, 0, 240}},
		"an urgent one first":                   {[]*Group{{Lacks: 1000}, {Lacks: 1000, Urgent: true}}, nil, Choice{Short, 1, 512}},
		"what a silence may have taken":         {[]*Group{flown(400, 430, early), flown(400, 430, late)}, []Span{{50, 200}}, Choice{Short, 1, 422}},
		"extras for the least to spare":         {[]*Group{flown(1000, 1200, slowly), flown(1000, 1100, slowly)}, nil, Choice{Extra, 1, 100}},
		"extras for what one outage could take": {[]*Group{flown(400, 430, Span{0, 330 * time.Second})}, nil, Choice{Extra, 0, 38}},
		"nothing for a group that is done":      {[]*Group{{}}, nil, Choice{}},
	} {
		link := Link{Loss: stated, Delay: time.Minute, Silences: test.silences, Extras: true, Weave: 4, Run: 512}
		if got := new(Policy).Next(test.groups, link, time.Hour); got != test.want {
			t.Errorf("%s: chose %+v, want %+v", name, got, test.want)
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
	link, needed := Link{Delay: delay * time.Second, Extras: true, Weave: 1, Run: perSecond, Silent: !heard}, groupCount*shards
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
