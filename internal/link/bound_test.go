package link

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// ideal works out the earliest finality that a set of contacts allows. It shares no logic with the
// links or with the plan's queries. Its links lose nothing and have no headers, and its senders know
// the future.
type ideal struct {
	net     *network.Network
	windows [][]window // by link, in order
	rate    float64    // entries a second, over all outposts
}

type window struct {
	start, end, delay time.Duration
	rate              float64 // bytes a second
}

const never = time.Duration(math.MaxInt64 / 4)

// newIdeal takes a plan in the times of world.now. After it ends the network file applies.
func newIdeal(net *network.Network, actual *contacts.Plan, rate float64) *ideal {
	d := &ideal{net: net, rate: rate}
	_, until := actual.Period()
	for _, link := range net.Links {
		var windows []window
		for c := range actual.Contacts(link.ID(), 0) {
			windows = append(windows, window{time.Duration(c.Start), min(time.Duration(c.End), never), c.Delay, float64(c.Rate) / 8})
		}
		rest := window{0, never, link.Delay, float64(link.Rate) / 8}
		if len(windows) > 0 {
			rest.start = time.Duration(until)
		}
		d.windows = append(d.windows, append(windows, rest))
	}
	return d
}

// next is a link's first window that has not ended by t.
func (d *ideal) next(link int, t time.Duration) window {
	list := d.windows[link]
	return list[sort.Search(len(list), func(i int) bool { return list[i].end > t })]
}

// spread lowers each outpost's time to the earliest at which light from the others can reach it.
func (d *ideal) spread(at []time.Duration) []time.Duration {
	for range d.net.Outposts {
		for i, link := range d.net.Links {
			if t := at[link.From]; t < at[link.To] {
				w := d.next(i, t)
				at[link.To] = min(at[link.To], max(t, w.start)+w.delay)
			}
		}
	}
	return at
}

// finality gives, for each of a rising list of times and for each outpost, the earliest that it can
// hold every entry made by then. Light must have come from every outpost, and the entries must have
// fitted, oldest first, through the links into Mars and out of it.
func (d *ideal) finality(times []time.Duration) (final [][]time.Duration) {
	nowhere := func() []time.Duration { return slices.Repeat([]time.Duration{never}, len(d.net.Outposts)) }
	inner := -share(mars)
	for o := range d.net.Outposts {
		inner += share(entry.Outpost(o))
	}
	into := cut{ideal: d, load: inner * d.rate * blockBytes, crosses: func(l network.Link) bool { return l.To == mars }}
	outOf := cut{ideal: d, load: share(mars) * d.rate * blockBytes, crosses: func(l network.Link) bool { return l.From == mars }}
	for _, t := range times {
		latest := make([]time.Duration, len(d.net.Outposts))
		for origin := range latest {
			at := nowhere()
			if at[origin] = t; entry.Outpost(origin) == mars {
				at[origin] = outOf.passed(t)
			}
			for o, arrival := range d.spread(at) {
				if o != origin {
					latest[o] = max(latest[o], arrival)
				}
			}
		}
		at := slices.Repeat([]time.Duration{into.passed(t)}, len(latest))
		at[mars] = never
		latest[mars] = max(latest[mars], d.spread(at)[mars])
		final = append(final, latest)
	}
	return final
}

// cut is a queue that fills at a steady rate and drains through some links, a second at a time.
type cut struct {
	*ideal
	load    float64 // bytes a second
	crosses func(network.Link) bool
	now     time.Duration
	carried float64
}

// passed is the start of the second in which all that was made by t has left.
func (c *cut) passed(t time.Duration) time.Duration {
	for ; c.carried < c.load*t.Seconds(); c.now += time.Second {
		for i, link := range c.net.Links {
			if !c.crosses(link) {
				continue
			}
			if w := c.next(i, c.now); w.start < c.now+time.Second {
				c.carried = min(c.carried+w.rate, c.load*(c.now+time.Second).Seconds())
			}
		}
	}
	return max(t, c.now-time.Second)
}

// finalityRecord has, for moments ten seconds apart, when each outpost held all that was made by then.
type finalityRecord struct {
	times []time.Duration
	final [][]time.Duration // by outpost, then like times
}

// recordFinality runs the world for a span, and then until all that was made in it is everywhere.
func (w *world) recordFinality(span, limit time.Duration) finalityRecord {
	w.t.Helper()
	for _, o := range w.outposts { // the usual measure is too slow for hours of waiting entries
		for s := range o.seen {
			o.seen[s].next, o.usable[s].next = math.MaxInt, math.MaxInt
		}
	}
	r := finalityRecord{final: make([][]time.Duration, len(w.outposts))}
	var counts [][]entry.Number
	next, end := w.now()+10*time.Second, w.now()+span
	w.until(span+limit, func() bool {
		if now := w.now(); now >= next && now < end {
			var made []entry.Number
			for _, o := range w.outposts {
				made, o.births = append(made, o.streams().Count(o.id)), nil
			}
			// Entries are made once a second, so the newest may be that old.
			r.times, counts, next = append(r.times, now-time.Second), append(counts, made), next+10*time.Second
		}
		done := w.now() >= end
		for i, o := range w.outposts {
			for len(r.final[i]) < len(counts) && o.holdsAll(counts[len(r.final[i])]) {
				r.final[i] = append(r.final[i], w.now())
			}
			done = done && len(r.final[i]) == len(counts)
		}
		return done
	})
	return r
}

func (o *outpost) holdsAll(counts []entry.Number) bool {
	for s, count := range counts {
		if o.streams().Count(entry.Outpost(s)) < count {
			return false
		}
	}
	return true
}

// excess is how much later than the ideal each moment became final at one outpost, in rising order.
type excess []time.Duration

func (e excess) quantile(q float64) time.Duration {
	return e[int(q*float64(len(e)-1))].Round(time.Second)
}

func (e excess) String() string {
	return fmt.Sprintf("least %v, median %v, p99 %v, worst %v", e.quantile(0), e.quantile(0.5), e.quantile(0.99), e.quantile(1))
}

// beyond compares the record with the ideal, by outpost.
func (r finalityRecord) beyond(d *ideal) []excess {
	all := make([]excess, len(r.final))
	for i, earliest := range d.finality(r.times) {
		for o := range all {
			all[o] = append(all[o], r.final[o][i]-earliest[o])
		}
	}
	for _, e := range all {
		slices.Sort(e)
	}
	return all
}
