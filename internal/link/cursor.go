package link

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/policy"
)

const (
	cursorVersion = 3
	// grownCursor and the number of streams come before the version, once an outpost has been added.
	grownCursor = 0xff
	// To stay small, a cursor merges a link's flights into cursorSteps for each light time.
	cursorSteps = 12
	// maxCursorRanges bounds each set in a cursor. A coarsened set claims entries that were not
	// sent, which only delays them until a report shows them missing.
	maxCursorRanges = 8
)

// cursor tells the next leader what is in flight. Without it, that leader would send again a whole
// round trip of data that no report shows yet. It is only a hint: a wrong or missing cursor costs
// time and nothing else.
type cursor struct {
	live    entry.Number // own entries up to here have left by the live lane
	links   []linkCursor
	grownTo int // the number of streams, or 0 if those are the founders'
}

type linkCursor struct {
	far     *report // kept for a restart during a blackout, when no report comes
	to      entry.Outpost
	flights []flight
	memory  linkMemory
	groups  []*sentGroup
}

// Cursor returns the hint that the leader should commit, and then show as Holdings.Cursor.
func (l *Links) Cursor() []byte {
	c := l.hint.Load()
	if c != nil {
		return c.append(nil, l.now())
	}
	if h := l.Ledger.Holdings(); h != nil {
		return h.Cursor
	}
	return nil
}

func (l *Links) publishCursor() {
	if !l.source.started {
		return
	}
	c := &cursor{live: l.aged[l.Home].Prefix()}
	if len(l.in) > l.founders {
		c.grownTo = len(l.in)
	}
	for _, s := range l.out {
		c.links = append(c.links, s.cursor())
	}
	l.hint.Store(c)
}

func (s *sender) cursor() linkCursor {
	c := linkCursor{to: s.link.To, memory: s.remember(), groups: s.repair.remember()}
	if far := s.far(); far != nil {
		c.far = &report{from: far.from, rank: far.rank, seq: far.seq, made: far.made, recovering: far.recovering, parcels: far.parcels.toItself(far.from).brief(maxCursorRanges)}
		for _, held := range far.held {
			c.far.held = append(c.far.held, held[:min(len(held), maxCursorRanges)])
		}
	}
	left := slices.DeleteFunc(slices.Clone(s.live.flights), func(f *flight) bool { return !s.long() || f.End == pending || f.doubted })
	for len(left) > 0 && len(c.flights) < 8*cursorSteps {
		n := max(sort.Search(len(left), func(i int) bool { return left[i].End-left[0].End > s.delay()/cursorSteps }), 1)
		step := left[:n]
		merged := flight{Span: policy.Span{Start: step[0].Start, End: step[n-1].End}}
		for stream := range entry.Outpost(len(s.in)) {
			merged.entries = append(merged.entries, step.entries(stream).Coarsen(maxCursorRanges))
		}
		c.flights, left = append(c.flights, merged), left[n:]
	}
	return c
}

func (c *cursor) append(dst []byte, now time.Duration) []byte {
	if c.grownTo != 0 {
		dst = append(dst, grownCursor, byte(c.grownTo))
	}
	dst = wire.Uint(wire.Uint(append(dst, cursorVersion), c.live), len(c.links))
	for _, link := range c.links {
		if dst = wire.Bool(wire.Uint(dst, link.to), link.far != nil); link.far != nil {
			dst = link.far.append(dst, now)
		}
		dst = wire.Uint(dst, len(link.flights))
		for _, f := range link.flights {
			dst = appendSets(appendAge(appendAge(dst, now-f.End), f.End-f.Start), f.entries)
		}
		dst = appendGroups(link.memory.append(dst, now), link.groups, now)
	}
	for i, link := range c.links { // these come last, so that a cursor with no parcels is as the previous release reads it
		if link.far != nil && !link.far.parcels.empty() {
			dst = link.far.parcels.append(wire.Uint(dst, i))
		}
	}
	return dst
}

func readCursor(data []byte, outposts int, written time.Duration) (*cursor, error) {
	if len(data) > 1 && data[0] == grownCursor {
		outposts, data = int(data[1]), data[2:]
	}
	if len(data) == 0 || data[0] < cursorVersion { // it is only a hint, so an older one is not read
		return &cursor{}, nil
	}
	if err := disk.CheckVersion("link cursor", data[0], cursorVersion); err != nil {
		return nil, err
	}
	r := &wire.Reader{Rest: data[1:]}
	c := &cursor{live: entry.Number(r.Uint())}
	for range r.Below(uint64(outposts)) {
		link := linkCursor{to: readOutpost(r, outposts)}
		if r.Bool() {
			link.far = readReport(r, outposts, written)
		}
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			var f flight
			f.End = written - readAge(r)
			f.Start, f.entries = f.End-readAge(r), readSets(r, outposts)
			link.flights = append(link.flights, f)
		}
		link.memory = readLinkMemory(r, written)
		link.groups = readGroups(r, outposts, written)
		c.links = append(c.links, link)
	}
	for len(r.Rest) > 0 && r.Err() == nil {
		if i := r.Uint(); i < uint64(len(c.links)) && c.links[i].far != nil {
			c.links[i].far.parcels = readParcelReport(r)
		} else {
			r.Fail()
		}
	}
	return c, r.Close()
}

// seenCursor records when the committed cursor was first seen. A cursor stores ages, which need
// that time to be read.
type seenCursor struct {
	data []byte
	at   time.Duration
}

func (c *seenCursor) observe(data []byte, now time.Duration) {
	if !bytes.Equal(c.data, data) {
		*c = seenCursor{data, now}
	}
}

// resume restores the previous leader's sending state from the committed cursor.
func (l *Links) resume(h *Holdings, now time.Duration) {
	c, err := readCursor(l.committed.data, l.founders, l.committed.at)
	if err != nil {
		l.Log.Warn("ignoring the send cursor, so some data will be sent twice", "err", err)
		c = &cursor{}
	}
	count := h.Streams.Count(l.Home)
	ownSent := max(c.live, l.openings[l.Home].Prefix())
	l.source = liveSource{started: true, floodedUpTo: min(ownSent, count), count: count, flooded: make([]spans.Set, len(l.in))}
	for _, s := range l.out {
		for _, link := range c.links {
			if link.to != s.link.To {
				continue
			}
			if link.far = link.far.fit(len(l.in)); link.far != nil && link.far.from != l.Home && l.announcer.hearReport(link.far, now) {
				l.inbox.addStatus(link.far.asPeerStatus())
			}
			s.recall(link.memory, now)
			for _, g := range link.groups {
				b := s.repair.backlogOf(g)
				b.groups, b.labels = append(b.groups, g), h.Incarnations.appendLabels(nil, len(l.in))
			}
			for i := range link.flights {
				link.flights[i].entries = entry.Fit(link.flights[i].entries, len(l.in))
				s.live.flights.add(&link.flights[i])
			}
		}
	}
}
