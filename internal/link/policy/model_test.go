package policy

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/link/erasure"
)

// The counting model carries a full conjunction's backlog over the Mars link. It counts shards and moves no bytes.
const (
	light, perSecond       = 22 * time.Minute, 175
	groupCount, groupSize  = 392, 3240
	lossRate               = 0.02
	notice, blur, reported = 30 * time.Second, 3 * time.Second, 20 * time.Second
)

// weather is when a link is dark. News of a link that goes dark alone takes two light times.
type weather struct {
	dark   Outages
	oneWay bool
}

// flapping draws each lit and each dark stretch within some share of its mean length.
func flapping(lit, dark time.Duration, irregular float64, r *rand.Rand) (o Outages) {
	draw := func(mean time.Duration) time.Duration {
		return time.Duration(float64(mean) * (1 + irregular*(2*r.Float64()-1)))
	}
	for t := time.Duration(0); t < 24*time.Hour; t = o[len(o)-1].End {
		start := t + draw(lit)
		o = append(o, Span{start, start + draw(dark)})
	}
	return o
}

type outcome struct {
	took, floor time.Duration
	// standstill is the longest that no more came in order. It counts from when the link was first found rhythmic, if it was.
	standstill time.Duration
	rhythmic   bool
	longest    time.Duration // of all standstills, from the start
	lit        time.Duration // the longest of all, counting only the time in which the link was lit
	lag        time.Duration // the mean time by which a group is in order later than at the floor
}

// catchUp begins as the link comes back from a blackout, which the sender knows at once.
func (w weather) catchUp(r *rand.Rand) (o outcome) {
	type run struct {
		*Flight
		group, left int
		start       time.Duration
	}
	var (
		p       Policy
		groups  []*Group
		queue   []*run
		reports [][]int // what each group lacked
		inOrder int
		sparing bool
		moved   time.Duration
		lastIn  time.Duration
		litFor  time.Duration
	)
	for range groupCount {
		groups = append(groups, &Group{Lacks: groupSize})
	}
	lacks, uncarried := slices.Repeat([]int{groupSize}, groupCount), float64(groupCount*groupSize)
	known, loss := Outages{{-14 * 24 * time.Hour, -2 * light}}, erasure.Loss{Rate: lossRate}
	for now := time.Duration(0); inOrder < groupCount && now < 24*time.Hour; now += time.Second {
		asOf := now - light
		if w.oneWay {
			asOf -= light
		}
		if asOf == time.Second {
			known[0].End = 0
		}
		if dark := w.dark.Since(asOf)[0]; dark.Start+notice < asOf {
			known = known.With(Span{dark.Start, asOf}, blur)
		}
		if now%reported == 0 {
			reports = append(reports, slices.Clone(lacks))
			if landed := now - 2*light; landed >= 0 && (w.oneWay || w.dark.Lit(Span{asOf, asOf}) > 0) {
				for i, g := range groups {
					g.Report(reports[landed/reported][i], landed)
				}
			}
		}
		l := &Link{Outlook: known.Outlook(asOf, notice, now), Loss: loss, Reported: loss, Delay: light, Shard: time.Second / perSecond, Extras: true, Weave: 24, Run: 512, WholeWeave: perSecond * 1320}
		if l.Rhythmic && !o.rhythmic {
			o.rhythmic, o.standstill, moved = true, 0, now
		}
		for len(queue) < l.Weave && (!sparing || len(queue) <= 1) {
			c := p.Next(groups, l, now)
			if sparing = c.Reason == Extra; c.Reason == Nothing || sparing && len(queue) > 1 {
				break
			}
			queue = append(queue, &run{groups[c.Group].Sent(c, l, c.Shards, now), c.Group, c.Shards, now})
		}
		arrives := (1 - lossRate) * w.dark.Lit(Span{now, now + time.Second})
		for sent := 0; sent < perSecond && len(queue) > 0; sent++ {
			next := queue[0]
			if r.Float64() < arrives {
				lacks[next.group] = max(lacks[next.group]-1, 0)
			}
			if queue, next.left = queue[1:], next.left-1; next.left > 0 {
				queue = append(queue, next)
			} else {
				next.Span = Span{next.start, now + time.Second}
			}
		}
		if uncarried -= arrives * perSecond; uncarried <= 0 {
			o.floor = cmp.Or(o.floor, now+light)
		}
		if arrives > 0 {
			litFor += time.Second
		}
		for ; inOrder < groupCount && lacks[inOrder] == 0; inOrder++ {
			o.standstill, moved = max(o.standstill, now-moved), now
			o.longest, lastIn = max(o.longest, now-lastIn), now
			o.lit, litFor = max(o.lit, litFor), 0
		}
		o.took = now + light
		o.lag += time.Duration((1 - float64(inOrder)/groupCount - max(uncarried, 0)/(groupCount*groupSize)) * float64(time.Second))
	}
	return o
}

var flapSeeds = flag.Uint64("flap-seeds", 12, "how many seeds TestAnyFlappingLinkStaysNearItsFloor runs")

// Every third seed has no rhythm. Any sender may have to sit out one more outage than the floor does.
func TestAnyFlappingLinkStaysNearItsFloor(t *testing.T) {
	longtest.Slow(t)
	for seed := range *flapSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			lit := time.Duration(float64(2*time.Minute) * math.Pow(40, r.Float64())).Round(time.Second)
			dark := (time.Minute + time.Duration(r.Float64()*float64(lit)/2)).Round(time.Second)
			irregular, limit := 0.0, 1.1
			if seed%3 == 2 {
				irregular, limit = 0.7, 1.35
			}
			w := weather{flapping(lit, dark, irregular, r), seed%2 == 1}
			o := w.catchUp(r)
			t.Logf("lit for %v, dark for %v, one way %t, irregular by %v: %.3f times the floor, and still for %v", lit, dark, w.oneWay, irregular, float64(o.took)/float64(o.floor), o.standstill)
			if float64(o.took-dark) > limit*float64(o.floor) {
				t.Errorf("want at most %v times the floor", limit)
			}
			if irregular == 0 && o.standstill > lit+dark+10*time.Minute {
				t.Error("want a standstill of at most a cycle and 10 minutes")
			}
		})
	}
}

// An outage cuts a weave short, a round trip tells the sender, and the top-up may have to wait out another outage. No second round trip may follow.
func TestUnforeseenOutagesCostFinalityOneRoundTrip(t *testing.T) {
	longtest.Slow(t)
	const weave = light / 3
	for _, c := range []struct {
		lit, dark time.Duration
		irregular float64
	}{{30 * time.Minute, 14 * time.Minute, 0}, {30 * time.Minute, 14 * time.Minute, 0.7}, {7 * time.Minute, 4 * time.Minute, 0.7}, {5 * time.Minute, time.Minute, 0.7}} {
		t.Run(fmt.Sprint(c.lit, c.dark, c.irregular), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(6) {
				r := rand.New(rand.NewPCG(seed, 0))
				if o := (weather{flapping(c.lit, c.dark, c.irregular, r), true}).catchUp(r); o.longest > 4*light-weave {
					t.Errorf("with seed %d finality stood still for %v", seed, o.longest)
				}
			}
		})
	}
}

// No sender can foresee outages that have no rhythm, and one that wastes nothing needs a round trip to learn of each.
// Its top-up may then have to sit out the longest outage, and takes a weave to arrive.
func TestUnforeseenOutagesHoldUpFinalityNoLongerThanTheyMust(t *testing.T) {
	longtest.Slow(t)
	const lit, dark, irregular = 30 * time.Minute, 14 * time.Minute, 0.7
	r := rand.New(rand.NewPCG(0, 0))
	o := weather{flapping(lit, dark, irregular, r), true}.catchUp(r)
	t.Logf("finality stood still for %v, for %v on a lit link, and its mean lag was %v", o.standstill, o.lit, o.lag)
	if o.lit > 2*light || o.standstill > 2*light+dark*17/10+light/3 || o.lag > 38*time.Minute {
		t.Error("that is too long")
	}
}
