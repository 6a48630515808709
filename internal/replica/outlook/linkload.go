package outlook

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/storage/streamstore"
)

// In mission time. journal/link-states.md has the runs that these were chosen by.
const (
	// LoadsEvery is how often Loads.Look must be called.
	LoadsEvery = time.Minute
	// shortestTrial is the least time over which a link's load is compared with what it delivered. A link with
	// passes is tried over a whole cycle, and a long one over a round trip, in which it may only be repairing.
	shortestTrial = 30 * time.Minute
	// For its time to catch up, a link with no passes has its load taken over recentLoad, which is quick to
	// show a steady load, and over batchedLoad, which shows one that comes in batches.
	recentLoad, batchedLoad = 5 * time.Minute, 15 * time.Minute
	// bookingsAhead is how far ahead a plan's passes are averaged. A week takes in a weekend's different bookings.
	bookingsAhead = 7 * 24 * time.Hour
)

const (
	// trials is how many in a row a link must fail. One may be a payroll, or a relay's catch-up.
	trials = 2
	// unevenness is how far the load must fall to end the alarm before the next trial has. Less makes it flicker with each batch.
	unevenness = 1.5
	// A smaller shortfall than leastShortfall, or than leastShortEntries in a trial, may be a few lost stripes.
	leastShortfall, leastShortEntries = 0.02, 200
)

// linkLoad is how a link that starts here copes with new entries.
type linkLoad struct {
	// demand is the entries a second that its far end has lately had to be sent.
	demand float64
	// peak is the same or more. It counts bursts, which may be the start of a new load, or may come again.
	peak float64
	// bitsPerEntry is how much of the booked rate an entry took in the last trial, or 0 if there has been none.
	bitsPerEntry float64
	// shortfall is how much more than now it would have to carry to keep up, as a fraction. It is 0 if it does keep up.
	shortfall float64
	// failing means that it fell short in its last trial, which is too little for an alarm, and enough to promise no end.
	failing bool
	// rate is the bits a second that it has on average, gaps included.
	rate float64
}

// Loads finds the links whose backlogs grow for lack of rate. It compares the entries that were made with those that the far end
// confirmed, so it needs no model of parity or compression. Followers do so too, so a failover doesn't clear the alarm.
type Loads struct {
	gauges map[entry.Outpost]*loadGauge
	latest atomic.Pointer[map[entry.Outpost]linkLoad]
}

func (w *Loads) of(to entry.Outpost) linkLoad {
	if latest := w.latest.Load(); latest != nil {
		return (*latest)[to]
	}
	return linkLoad{}
}

// Look measures each link that starts here. It has one caller at a time, and may read entries from disk.
func (w *Loads) Look(o *Outlook, view *streamstore.View, links link.Status) error {
	all := map[entry.Outpost]linkLoad{}
	if w.gauges == nil {
		w.gauges = map[entry.Outpost]*loadGauge{}
	}
	for _, sender := range links.Links {
		i := slices.IndexFunc(links.Network.Links, func(l network.Link) bool { return l.ID() == sender.ID })
		stated, linked := o.net.Link(sender.ID)
		if !linked || view.Streams() != len(o.statuses) { // the roster is changing
			return nil
		}
		if gauge := w.gauges[sender.ID.To]; gauge == nil || gauge.link != stated {
			w.gauges[sender.ID.To] = &loadGauge{link: stated}
		}
		load, err := w.gauges[sender.ID.To].look(o, view, sender, links.Sightings[i])
		if err != nil {
			return err
		}
		all[sender.ID.To] = load
	}
	w.latest.Store(&all)
	return nil
}

// Alarms has one for each link that can't keep up.
func (w *Loads) Alarms(net *network.Network) (alarms []status.Alarm) {
	for to := range entry.Outpost(len(net.Outposts)) {
		load := w.of(to)
		if load.shortfall == 0 {
			continue
		}
		needs := "it delivers next to nothing"
		if load.shortfall < nextToNothing {
			needs = fmt.Sprintf("to keep up it needs to carry about %.0f%% more, which is %s on average in place of %s",
				100*load.shortfall, network.RoughRate(load.rate*(1+load.shortfall)), network.RoughRate(load.rate))
		}
		alarms = append(alarms, status.Alarm{Kind: status.AlarmOverload, Detail: fmt.Sprintf("the link to %s carries less than is paid, so its backlog grows without end; %s", net.Name(to), needs)})
	}
	return alarms
}

// nextToNothing bounds a shortfall.
const nextToNothing = 1000

// trial is what was made and delivered in some time, during which the link was lit as booked and its far end was behind.
type trial struct {
	span            time.Duration
	made, delivered float64
	bits            float64 // that were booked
}

// loadGauge follows one link from one word of its far end to the next.
type loadGauge struct {
	link network.Link // as the network file has it
	// asOf and confirmed are from the last word, if a trial can go on from there.
	asOf      entry.Time
	confirmed uint64
	running   trial
	ended     []trial
	// own is the length of this outpost's stream at each look of the last recentLoad.
	own []entry.Number
	// heaviest follows the load from the first lull in a backlog. The burst that began the backlog may be the only one.
	// A later burst shows that they recur, and when the next will come is not known.
	heaviest heaviestLoad
}

func (g *loadGauge) look(o *Outlook, view *streamstore.View, sender link.OutboundStatus, seen link.Sighting) (load linkLoad, err error) {
	rate, cycle := g.bookings(o)
	for _, period := range []time.Duration{recentLoad, batchedLoad} {
		demand, _, err := g.demand(o, view, max(cycle, period))
		if err != nil {
			return load, err
		}
		load.demand = max(load.demand, demand)
	}
	if _, load.peak, err = g.demand(o, view, recentLoad); err != nil {
		return load, err
	}
	// Under a promise, new entries have stamps that are still ahead, so only their number shows them.
	g.own = append(g.own[max(len(g.own)-int(recentLoad/LoadsEvery), 0):], view.Count(o.home))
	load.peak = max(load.peak, load.demand, (float64(view.Count(o.home))-float64(g.own[0]))/recentLoad.Seconds())
	if g.heaviest.begun() || load.peak*sender.BitsPerEntry < rate {
		made, err := g.made(o, view, o.Now)
		if err != nil {
			return load, err
		}
		made[o.home] = view.Count(o.home)
		load.peak = max(load.peak, g.heaviest.add(countAt{o.Now, total(made)}, batchedLoad))
	}
	if seen.AsOf > g.asOf.Add(LoadsEvery/2) {
		if err := g.takeWord(o, view, sender, seen); err != nil {
			return load, err
		}
	}
	period := max(shortestTrial, cycle, 2*sender.Delay)
	if g.running.span >= period {
		g.ended, g.running = append(g.ended[len(g.ended)/trials:], g.running), trial{}
	}
	if len(g.ended) == 0 || rate == 0 {
		return load, nil
	}
	last := g.ended[len(g.ended)-1]
	// A far end that sends no tally seems to get more than it does, once it has many gaps.
	load.bitsPerEntry = max(last.bits/max(last.delivered, 1), sender.BitsPerEntry)
	// The trials are at least a round trip old, and the load may have fallen since.
	lately, _, err := g.demand(o, view, period)
	if err != nil {
		return load, err
	}
	shortfall := float64(nextToNothing)
	for _, t := range slices.Backward(g.ended) {
		needs := min(t.made/t.span.Seconds(), unevenness*lately) * t.bits / max(t.delivered, 1)
		if shortfall = min(shortfall, needs/rate-1); shortfall < leastShortfall || t.made*shortfall/(1+shortfall) < leastShortEntries {
			return load, nil
		}
		load.failing = true
	}
	if len(g.ended) == trials {
		load.shortfall, load.rate = shortfall, rate*float64(sender.Rate)/float64(sender.StatedRate)
	}
	return load, nil
}

// takeWord adds the time since the far end's last word to the running trial, unless an outage explains it.
func (g *loadGauge) takeWord(o *Outlook, view *streamstore.View, sender link.OutboundStatus, seen link.Sighting) error {
	last, had, far := g.asOf, g.confirmed, &o.statuses[g.link.To]
	g.asOf, g.confirmed = seen.AsOf, sender.ConfirmedEntries
	// What was made since the link was last heard has had no chance to cross. With passes that are short, or never
	// up together, every word is of such a time.
	lastLit := seen.AsOf
	if !seen.Lit {
		lastLit = seen.Since
	}
	due, err := g.made(o, view, lastLit)
	if err != nil || len(far.Held) == 0 {
		return err
	}
	behind := false
	for s, count := range due {
		behind = behind || far.Held[s] < count
	}
	if !behind {
		g.running, g.ended, g.heaviest = trial{}, nil, heaviestLoad{}
		return nil
	}
	l := g.link
	l.Delay = sender.Delay
	silent := o.bookedSilence(l, seen)
	if seen.Lit && seen.Since > last {
		silent = o.unheardBetween(l, last, seen.Since)
	}
	stopped := slices.ContainsFunc(far.Alarms, func(a status.Alarm) bool { return status.HoldsUpFinality(a) || a.Kind == status.AlarmDisk })
	if last == 0 || silent.Late > LoadsEvery || stopped {
		return nil
	}
	before, err := g.made(o, view, last)
	after, errAfter := g.made(o, view, seen.AsOf)
	g.running.span += seen.AsOf.Sub(last)
	g.running.made += float64(total(after) - total(before))
	g.running.delivered += float64(g.confirmed) - float64(had)
	g.running.bits += bookedBits(o.Plan, g.link, last, seen.AsOf)
	return cmp.Or(err, errAfter)
}

// made counts by stream the entries that the link should have sent by some time. They are told by their stamps, so
// that a backlog which passes through on its way from a third outpost is not taken for new load.
func (g *loadGauge) made(o *Outlook, view *streamstore.View, by entry.Time) (counts []entry.Number, err error) {
	counts = make([]entry.Number, len(o.statuses))
	for s := range entry.Outpost(len(counts)) {
		if s != g.link.To && err == nil {
			light := min(o.net.LightTime(s, o.home), network.MaxDelay)
			counts[s], err = view.CountAt(s, max(entry.Stamp(by.Add(-light-LoadsEvery)), entry.OpeningsEnd(entry.TimeOf(o.net.Genesis))))
		}
	}
	return counts, err
}

// demand gives the entries a second of the last period, and of the quieter of the last two, in which one burst doesn't count.
func (g *loadGauge) demand(o *Outlook, view *streamstore.View, period time.Duration) (steady, latest float64, _ error) {
	var totals [3]entry.Number
	for i := range totals {
		counts, err := g.made(o, view, o.Now.Add(-time.Duration(i)*period))
		if err != nil {
			return 0, 0, err
		}
		totals[i] = total(counts)
	}
	latest = float64(totals[0]-totals[1]) / period.Seconds()
	return min(latest, float64(totals[1]-totals[2])/period.Seconds()), latest, nil
}

// bookings is the link's average rate in the days ahead, and the usual time from one gap to the next, or 0 if it has none.
func (g *loadGauge) bookings(o *Outlook) (rate float64, cycle time.Duration) {
	var starts []entry.Time
	var end entry.Time
	for c := range o.Plan.Contacts(g.link.ID(), o.Now) {
		if len(starts) > 1 && c.Start > starts[0].Add(bookingsAhead) {
			break
		}
		if c.Start > end {
			starts = append(starts, c.Start)
		}
		end = c.End
	}
	if len(starts) < 2 { // no cycle is left of the plan, so only the present rate is known
		return float64(o.Plan.Window(g.link, o.Now).Rate), 0
	}
	first, last := starts[0], starts[len(starts)-1]
	return bookedBits(o.Plan, g.link, first, last) / last.Sub(first).Seconds(), last.Sub(first) / time.Duration(len(starts)-1)
}

// bookedBits is what the plan, or else the network file, lets a link send between two times.
func bookedBits(plan *contacts.Plan, l network.Link, from, until entry.Time) (bits float64) {
	for from < until {
		c := plan.Window(l, from)
		if c.Start >= until {
			break
		}
		bits += float64(c.Rate) * min(c.End, until).Sub(max(c.Start, from)).Seconds()
		from = c.End
	}
	return bits
}

func total(counts []entry.Number) (sum entry.Number) {
	for _, n := range counts {
		sum += n
	}
	return sum
}
