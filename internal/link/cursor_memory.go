package link

import (
	"math"
	"time"

	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/kept"
	"meridian.example/meridian/internal/link/policy"
)

// linkMemory is what a cursor keeps of a link's measurements. Followers measure too, so it is needed
// only by a process that has started since the far end was last heard.
type linkMemory struct {
	learned
	skew     time.Duration
	skewSeen bool
}

func (s *channel) remember() linkMemory {
	m := linkMemory{learned: *s.learnedOf(s.link.ID())}
	if in := s.in[s.link.To]; in != nil {
		in.mu.Lock()
		defer in.mu.Unlock()
		m.skew, m.skewSeen = in.skew, in.skewSeen
	}
	return m
}

func (s *channel) recall(m linkMemory, now time.Duration) {
	s.learnFrom(s.link, m.asMeasurement(now), now)
	if in := s.in[s.link.To]; in != nil {
		in.mu.Lock()
		defer in.mu.Unlock()
		if !in.skewSeen {
			in.skew, in.skewSeen = m.skew, m.skewSeen
		}
	}
}

func (k learned) asMeasurement(now time.Duration) measurement {
	return measurement{delay: k.delay, delayAge: now - k.delayAt}
}

func (m linkMemory) append(dst []byte, now time.Duration) []byte {
	return wire.Bool(wire.Int(m.asMeasurement(now).append(dst), m.skew), m.skewSeen)
}

func readLinkMemory(r *wire.Reader, written time.Duration) linkMemory {
	m := readMeasurement(r)
	k := learned{delay: m.delay, delayAt: written - m.delayAge}
	return linkMemory{learned: k, skew: time.Duration(r.Int()), skewSeen: r.Bool()}
}

// remember copies what a cursor keeps of the groups that have been sent on a long link: their names, their next positions
// and their flights. Any link's partial groups are kept, since another leader might cut others, but not the many that only copy stripes.
func (r *repairLane) remember() (groups []*sentGroup) {
	for _, g := range r.groups() {
		if !r.long() && !g.cell.Partial() || g.Fresh && !g.partlyKept() || g.next == 0 || len(groups) == kept.MaxGroups {
			continue
		}
		c := &sentGroup{layout: g.layout, next: g.next}
		for _, f := range g.Flights {
			switch n := len(c.Flights); {
			case f.End == pending || r.outlook.Dark.Lit(f.Span) == 0:
			case n > 0 && f.End-c.Flights[n-1].Start <= r.delay()/cursorSteps:
				last := c.Flights[n-1]
				last.Shards, last.End = last.Shards+f.Shards, max(last.End, f.End)
			default:
				c.Flights = append(c.Flights, new(*f))
			}
		}
		groups = append(groups, c)
	}
	return groups
}

// appendGroups gives times in whole seconds, since a conjunction has hundreds of groups.
func appendGroups(dst []byte, groups []*sentGroup, now time.Duration) []byte {
	dst = wire.Uint(dst, len(groups))
	for _, g := range groups {
		dst = wire.Uint(wire.Uint(g.layout.Append(dst), g.next), len(g.Flights))
		for _, f := range g.Flights {
			dst = wire.Uint(wire.Uint(wire.Uint(dst, f.Shards), int(max(now-f.End, 0).Seconds())), int(max(f.End-f.Start, 0).Seconds()))
		}
	}
	return dst
}

// readGroups trusts the names. A group whose bytes differ here is found out when it is first read.
func readGroups(r *wire.Reader, outposts int, written time.Duration) (groups []*sentGroup) {
	seconds := func() time.Duration { return time.Duration(r.Below(uint64(maxAge/time.Second))) * time.Second }
	for range r.Below(kept.MaxGroups + 1) {
		name, rest, ok := group.ReadName(r.Rest)
		if !ok || int(max(name.Stream, name.To)) >= outposts {
			r.Fail()
			return nil
		}
		r.Rest = rest
		g := &sentGroup{Group: policy.Group{Lacks: name.Shards}, cell: name.Cell, taken: true, layout: &group.Layout{Name: name}, next: int(r.Below(erasure.Positions + 1))}
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			f := &policy.Flight{Shards: int(r.Below(math.MaxInt32))}
			f.End = written - seconds()
			f.Start = f.End - seconds()
			g.Flights = append(g.Flights, f)
		}
		groups = append(groups, g)
	}
	return groups
}
