package bench

import (
	"slices"
	"sort"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
)

// truth records what the emulator's links really did in a run, whatever the replicas were told.
// Floors and excess times are measured against it.
type truth struct {
	plan *contacts.Plan // the actual contacts, or nil

	mu      sync.Mutex
	periods []period // in order
}

// period is the time from one link fault to the next.
type period struct {
	from    entry.Time
	weather map[network.LinkID]emulator.Weather
	// plan is the actual contacts, with the delays that faults have set.
	plan *contacts.Plan
}

// record notes the links' weather from a time on.
func (t *truth) record(from entry.Time, weather map[network.LinkID]emulator.Weather) (err error) {
	start, _ := t.plan.Period()
	var list []contacts.Contact
	for _, id := range t.plan.Links() {
		for c := range t.plan.Contacts(id, start) {
			if delay := weather[id].Delay; delay != 0 {
				c.Delay = delay
			}
			list = append(list, c)
		}
	}
	plan, err := contacts.New(start, list)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.periods = append(t.periods, period{from, weather, plan})
	return err
}

// at is the period that holds a time. The first also stands for all that came before it.
func (t *truth) at(when entry.Time) period {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.periods[sort.Search(len(t.periods)-1, func(i int) bool { return t.periods[i+1].from > when })]
}

// conditions is what a link did at a time.
func (t *truth) conditions(l network.Link, when entry.Time) emulator.Conditions {
	return t.at(when).weather[l.ID()].Conditions(l, t.plan, when)
}

// arrivals is when something that is ready at an outpost can first be at each of the others, over the
// links of paths. It waits for actual contacts, but blackouts and rates are left out.
func (t *truth) arrivals(paths *network.Network, from entry.Outpost, ready entry.Time) []entry.Time {
	p, actual := t.at(ready), *paths
	actual.Links = slices.Clone(paths.Links)
	for i, l := range actual.Links {
		actual.Links[i].Delay = p.weather[l.ID()].Conditions(l, nil, ready).Delay
	}
	return p.plan.Arrivals(&actual, from, ready)
}

// finalityFloors is network.FinalityFloor at every outpost, for a payment that is made at a given
// time and over the links as they really were.
func (t *truth) finalityFloors(paths *network.Network, payer entry.Outpost, paid entry.Time) []time.Duration {
	floors := make([]time.Duration, len(paths.Outposts))
	for i, other := range paths.Outposts {
		passed := paid.Add(paths.Outposts[payer].Lead - other.Lead)
		for at, arrival := range t.arrivals(paths, entry.Outpost(i), passed) {
			floors[at] = max(floors[at], arrival.Sub(paid))
		}
	}
	return floors
}

// longestFloor is how long the network takes to fill up, or to drain, from a given time.
func (t *truth) longestFloor(paths *network.Network, from entry.Time) (longest time.Duration) {
	for payer := range paths.Outposts {
		longest = max(longest, slices.Max(t.finalityFloors(paths, entry.Outpost(payer), from)))
	}
	return longest
}

// longestGap is the longest time for which the actual contacts leave a link dark.
func (t *truth) longestGap() (longest time.Duration) {
	from, until := t.plan.Period()
	for _, id := range t.plan.Links() {
		dark := from
		for c := range t.plan.Contacts(id, from) {
			longest, dark = max(longest, c.Start.Sub(dark)), min(c.End, until)
		}
		longest = max(longest, until.Sub(dark))
	}
	return longest
}

// floorStep is the resolution of leastTime.
const floorStep = time.Second

// leastTime is how long it takes to get some bytes to an outpost, if they have to cross one of the given
// links and nothing else holds them up. Each link carries its true rate while it is lit, less its
// loss and the IP and UDP headers of full datagrams. The answer is at most limit.
func (t *truth) leastTime(paths *network.Network, links []network.Link, to entry.Outpost, bytes float64, start entry.Time, limit time.Duration) time.Duration {
	const payloadShare = float64(network.MaxDatagram) / (network.MaxDatagram + network.HeaderBytes)
	arriving := map[time.Duration]float64{}
	for elapsed := time.Duration(0); elapsed < limit; elapsed += floorStep {
		now := start.Add(elapsed)
		for _, l := range links {
			if c := t.conditions(l, now); c.Lit {
				took := t.arrivals(paths, l.To, now.Add(c.Delay))[to].Sub(start)
				arriving[took.Truncate(floorStep)] += float64(c.Rate) / 8 * floorStep.Seconds() * payloadShare * (1 - t.at(now).weather[l.ID()].Loss)
			}
		}
		if bytes -= arriving[elapsed]; bytes <= 0 && arriving[elapsed] > 0 {
			return elapsed
		}
		delete(arriving, elapsed)
	}
	return limit
}

// missionTime is what the network's clocks should show at a wall time.
func (r *rig) missionTime(wall time.Time) entry.Time { return r.anchor.At(wall, r.network.Speed) }

// learnTruth asks the emulator what its links do. A running network may have faults and a plan already.
func (r *rig) learnTruth() (err error) {
	if r.anchor, err = r.lab.Anchor(); err != nil {
		return err
	}
	if r.truth.plan, err = r.lab.ActualContacts(r.ctx); err != nil {
		return err
	}
	if err := r.noteWeather(); err != nil {
		return err
	}
	r.slack += r.network.Wall(r.truth.longestGap() + r.longestFloor())
	return nil
}

func (r *rig) noteWeather() error {
	r.noting.Lock()
	defer r.noting.Unlock()
	now := r.missionTime(time.Now())
	links, err := r.lab.Links(r.ctx)
	if err != nil {
		return err
	}
	weather := map[network.LinkID]emulator.Weather{}
	for i, l := range r.network.Links {
		weather[l.ID()] = links[i].Weather
	}
	return r.truth.record(now, weather)
}

// longestFloor is how long the network would take to fill up, or to drain, from now.
func (r *rig) longestFloor() time.Duration {
	return r.truth.longestFloor(r.network, r.missionTime(time.Now()))
}
