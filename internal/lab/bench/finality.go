package bench

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
)

const (
	// finalityPoll is the resolution of every time to finality. Many outposts may widen it up to
	// finalityResolution in mission time, which is what it comes to at 60x.
	finalityPoll, finalityResolution = 10 * time.Millisecond, 600 * time.Millisecond
	// One poll in so many gives its hash to the checker.
	pollsPerHash    = 50
	finalitySamples = 5000
)

// growth is when an outpost's final history was first seen to reach each length.
type growth struct {
	mu    sync.Mutex
	steps []growthStep
}

type growthStep struct {
	position entry.Position
	at       time.Time
}

func (g *growth) saw(position entry.Position) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.steps) == 0 || position > g.steps[len(g.steps)-1].position {
		g.steps = append(g.steps, growthStep{position, time.Now()})
	}
}

// reached says when position was first seen to be final, if it has been.
func (g *growth) reached(position entry.Position) (time.Time, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := sort.Search(len(g.steps), func(i int) bool { return g.steps[i].position >= position })
	if i == len(g.steps) {
		return time.Time{}, false
	}
	return g.steps[i].at, true
}

// watchFinality follows one outpost's final position until the run ends.
func (r *rig) watchFinality(at entry.Outpost) {
	poll := min(r.probePeriod(finalityPoll), max(finalityPoll, r.network.Wall(finalityResolution)))
	for n := 0; r.rest(poll); n++ {
		floor := r.checker.Floor(at)
		response, err := r.clients[at].GetHash(r.ctx, &api.GetHashRequest{})
		if err != nil {
			continue // an outage shows as a wait
		}
		r.checker.Reflected(at, floor, entry.Position(response.Position))
		r.growth[at].saw(entry.Position(response.Position))
		if n%pollsPerHash == 0 {
			r.sawHash(r.network.Name(at), response.Position, response.Hash)
		}
	}
}

// highestAcknowledged is the last entry that each outpost has acknowledged so far.
func (r *rig) highestAcknowledged() []entry.Number {
	last := make([]entry.Number, len(r.sites))
	for i := range r.sites {
		last[i] = entry.Number(r.sites[i].highest.Load())
	}
	return last
}

// position asks an entry's home for its position, which is 0 until it is final.
func (r *rig) position(home entry.Outpost, number entry.Number) (position entry.Position, err error) {
	id := r.id(home, number)
	err = r.persist(func() error {
		response, err := r.clients[home].GetPayment(r.ctx, &api.GetPaymentRequest{Id: id, Unreleased: true})
		position = entry.Position(response.GetEntry().GetPosition())
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("look up the acknowledged payment %s: %w", id, err)
	}
	return position, nil
}

// awaitFinal waits until each stream is final everywhere up to its number in
// last. It returns the position that this takes, and when the last outpost got there.
func (r *rig) awaitFinal(last []entry.Number) (end entry.Position, when time.Time, err error) {
	for home := range r.outposts() {
		if last[home] == 0 {
			continue
		}
		err := r.await(r.id(home, last[home])+" to be final at its home", func() (bool, error) {
			position, err := r.position(home, last[home])
			end = max(end, position)
			return position != 0, err
		})
		if err != nil {
			return 0, when, err
		}
	}
	for at := range r.outposts() {
		err := r.await(fmt.Sprintf("%s to reach position %d", r.network.Name(at), end), func() (bool, error) {
			reached, ok := r.growth[at].reached(end)
			if reached.After(when) {
				when = reached
			}
			return ok, nil
		})
		if err != nil {
			return 0, when, err
		}
	}
	return end, when, nil
}

// sample is a payment whose way through the network is timed.
type sample struct {
	due         time.Time
	home, payee entry.Outpost
	to          entry.Account // only creditWaits sets it
	number      entry.Number
	position    entry.Position
}

// sampler keeps every stride-th payment of each stream.
type sampler struct {
	stride  entry.Number
	mu      sync.Mutex
	samples []sample
}

func newSampler(expected int64) *sampler {
	return &sampler{stride: entry.Number(expected/finalitySamples + 1)}
}

func (s *sampler) offer(due time.Time, r *check.Receipt) {
	if r.Number%s.stride == 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.samples = append(s.samples, sample{due: due, home: r.From.Home(), payee: r.To.Home(), number: r.Number})
	}
}

// finalityTimes is the distribution of mission times from due to final.
type finalityTimes struct {
	excessAt []durations   // beyond the floor, by outpost
	between  [][]durations // by the payer's outpost and then the one where it is final
	atPayee  durations
}

// worstExcess is a percentile of the excess at the worst outpost, other than those in except.
func (t *finalityTimes) worstExcess(percentile float64, except ...entry.Outpost) float64 {
	worst := math.Inf(-1)
	for at, excess := range t.excessAt {
		if !slices.Contains(except, entry.Outpost(at)) {
			worst = max(worst, excess.seconds(percentile))
		}
	}
	return worst
}

// without leaves out the samples that were paid at some outposts.
func without(samples []sample, homes ...entry.Outpost) []sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return slices.Contains(homes, s.home) })
}

// timeFinality looks up where the samples ended up. They must be final everywhere.
func (r *rig) timeFinality(samples []sample) (*finalityTimes, error) {
	var lookups errgroup.Group
	lookups.SetLimit(16)
	floors := make([][]time.Duration, len(samples))
	for i := range samples {
		s := &samples[i]
		lookups.Go(func() (err error) {
			floors[i] = r.truth.finalityFloors(r.network, s.home, r.missionTime(s.due))
			s.position, err = r.position(s.home, s.number)
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	times := &finalityTimes{atPayee: newDurations(), between: make([][]durations, len(r.sites))}
	for at := range r.outposts() {
		times.excessAt = append(times.excessAt, newDurations())
		for payer := range r.outposts() {
			times.between[payer] = append(times.between[payer], newDurations())
		}
		for i, s := range samples {
			reached, ok := r.growth[at].reached(s.position)
			if !ok || s.position == 0 {
				return nil, fmt.Errorf("%s was never seen final at %s", r.id(s.home, s.number), r.network.Name(at))
			}
			took := r.network.Mission(reached.Sub(s.due))
			times.excessAt[at].add(took-floors[i][at], 1)
			times.between[s.home][at].add(took, 1)
			if at == s.payee {
				times.atPayee.add(took, 1)
			}
		}
	}
	return times, nil
}

// reportFinality adds the figures on time to finality. The headline is that of
// the worst outpost, other than those in except.
func (r *rig) reportFinality(samples []sample, except ...entry.Outpost) error {
	times, err := r.timeFinality(without(samples, except...))
	if err != nil {
		return err
	}
	var byOutpost Figures
	for at := range r.outposts() {
		byOutpost.add(r.network.Name(at), times.excessAt[at].seconds(99))
	}
	f := &r.report.Figures
	f.add("finality_excess_p99_s", times.worstExcess(99, except...))
	f.add("finality_excess_p99_by_outpost_s", byOutpost)
	if len(except) > 0 {
		if times, err = r.timeFinality(samples); err != nil {
			return err
		}
	}
	f.add("final_at_payee_p50_s", times.atPayee.seconds(50))
	f.add("final_at_payee_mean_s", times.atPayee.micros.Mean()/1e6)
	for _, percentile := range []float64{50, 99} {
		for payer := range r.outposts() {
			var row Figures
			for at := range r.outposts() {
				row.add(r.network.Name(at), times.between[payer][at].seconds(percentile))
			}
			f.add(fmt.Sprintf("final_p%v_from_%s_s", percentile, r.network.Name(payer)), row)
		}
	}
	return nil
}
