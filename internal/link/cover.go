package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/storage/block"
)

// outageLengths are the outages that an idle link guards its backlog against, one after another.
// Each takes a little more of the link than its length, and one reading of all that is in flight.
// The first bounds what a short outage costs (journal/outages.md).
var outageLengths = [...]time.Duration{40 * time.Second, 2 * time.Minute, 6 * time.Minute}

const (
	// An outage is guarded against only if it is shorter than the light time divided by
	// outagesPerDelay. For longer ones, sending again what was lost is about as quick.
	outagesPerDelay = 3
	// thirdCopyUse is the share of a link in use below which live entries get a third copy.
	thirdCopyUse = 0.25
	// coverFormat is the first link format with parity rows.
	coverFormat = 2
)

// cover is parity across the stripes in flight, which repairs any one outage up to some length.
//
// The blocks are taken in the order sent and dealt out to width rows, where width is the most that
// the outage could take. No row then loses more than one block, which the far end gets back from
// the row and the blocks that it holds (row.go).
type cover struct {
	blocks      []blockRun
	width, next int         // next is the first row not yet sent
	rest        []spans.Set // by stream: entries outside whole blocks, which are simply sent again
}

// blockRun is consecutive blocks of a stream.
type blockRun struct {
	first blockID
	count int
}

// nextCover returns the unfinished cover against the shortest outage, or nil. awaited is the
// entries that the backlog lane has sent and no report has shown.
func (s *sender) nextCover(awaited []spans.Set, now time.Duration) *cover {
	for level, outage := range outageLengths {
		if s.format < coverFormat || outage*outagesPerDelay >= s.delay() {
			break
		}
		if !s.covers[level].sendable(s) {
			s.covers[level] = s.newCover(level, awaited, now)
		}
		if s.covers[level] != nil {
			return s.covers[level]
		}
	}
	return nil
}

// newCover covers the flights that are due for it at a level, or returns nil if none need it.
func (s *sender) newCover(level int, awaited []spans.Set, now time.Duration) *cover {
	outage := outageLengths[level]
	var due []*flight
	for _, f := range s.flights {
		switch {
		case f.lane != frame.Backlog || f.covered != level:
		case f.end <= now-outage: // or else one outage could take both the flight and its cover
			due = append(due, f)
		case f.sizedFor > 0: // a full stripe is worth waiting for
			return nil
		}
	}
	if len(due) == 0 {
		return nil
	}
	c := &cover{rest: make([]spans.Set, len(awaited))}
	// What the live lane has carried stays out of the rows, since the far end may hold it in other
	// bytes. Its two copies left close together, so a link with room sends a third.
	needy, thirdCopy := make([]spans.Set, len(awaited)), make([]spans.Set, len(awaited))
	for stream := range needy {
		needy[stream] = awaited[stream].Minus(s.inFlight(entry.Outpost(stream), frame.Live))
		if level == 0 && s.use.fraction < thirdCopyUse {
			thirdCopy[stream] = awaited[stream].Minus(needy[stream])
		}
	}
	before := make([]int, len(due)+1) // how many blocks come before each flight
	oldest := 0
	for i, f := range due {
		f.covered++
		before[i+1] = before[i]
		for stream, sent := range f.entries {
			c.rest[stream] = c.rest[stream].With(sent.Within(thirdCopy[stream])...)
			sent = sent.Within(needy[stream])
			needy[stream] = needy[stream].Minus(sent)
			before[i+1] += c.add(entry.Outpost(stream), sent)
		}
		for due[oldest].end+outage <= f.start {
			oldest++
		}
		c.width = max(c.width, before[i+1]-before[oldest])
	}
	c.width = max(c.width, (before[len(due)]+maxRowBlocks-1)/maxRowBlocks)
	if !c.sendable(s) {
		return nil
	}
	return c
}

// add takes in more entries of a stream, and returns how many whole blocks they have.
func (c *cover) add(stream entry.Outpost, entries spans.Set) (blocks int) {
	for _, r := range entries {
		first, end := block.Of(r.First+block.Size-1), block.Of(r.Last+1)
		rest := spans.Set{r}
		if first < end {
			run := blockRun{blockID{stream, first}, int(end - first)}
			c.blocks, blocks = append(c.blocks, run), blocks+run.count
			rest = rest.Minus(spans.Set{run.entries()})
		}
		c.rest[stream] = c.rest[stream].With(rest...)
	}
	return blocks
}

func (r blockRun) entries() entry.Range {
	first := r.first.entries().First
	return entry.Range{First: first, Last: first + entry.Number(r.count)*block.Size - 1}
}

// sendable reports whether anything is left of a cover, and may still be sent. A restore can take
// its entries away.
func (c *cover) sendable(s *sender) bool {
	if c == nil {
		return false
	}
	left := c.next < c.width
	for stream, rest := range c.rest {
		if len(rest) > 0 && !s.maySend(entry.Outpost(stream)) || len(rest.Minus(s.held[stream])) > 0 {
			return false
		}
		left = left || len(rest) > 0
	}
	return left && !slices.ContainsFunc(c.blocks, func(r blockRun) bool {
		return !s.maySend(r.first.stream) || !s.held[r.first.stream].Covers(r.entries())
	})
}

// row lists the blocks of row i.
func (c *cover) row(i int) (blocks []blockID) {
	for _, r := range c.blocks {
		for ; i < r.count; i += c.width {
			blocks = append(blocks, blockID{r.first.stream, r.first.number + uint64(i)})
		}
		i -= r.count
	}
	return blocks
}

// addCover fills a stripe with the rest of a cover, and returns what is then left of it.
func (b *stripeBuilder) addCover(c cover) *cover {
	for ; c.next < c.width && !b.full; c.next++ {
		r, err := newRow(b.job.streams, c.row(c.next))
		if err != nil {
			b.err = err
		} else if !b.addRecord(r.append) {
			return &c
		}
	}
	c.rest = slices.Clone(c.rest)
	for stream, rest := range c.rest {
		sent := make([]spans.Set, len(c.rest))
		b.addPieces(selection{stream: entry.Outpost(stream)}.appendTo(nil, rest), sent)
		if c.rest[stream] = rest.Minus(sent[stream]); !b.full {
			c.rest[stream] = nil // even if some could not be read
		}
	}
	return &c
}
