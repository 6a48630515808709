package link

import (
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// A credit advice (R15) goes from its author towards its receiver, dark or not. Each outpost on
// the way keeps the newest chunk of each index, whoever wrote it, until the receiver reports
// holding the entries that the chunk sums up.
const (
	advicesFormat = 3
	// maxWaitingAdvices bounds the chunks that wait for Take. Later ones are dropped, and come again.
	maxWaitingAdvices = 1024
)

// adviceShares keeps advices and their parity under 1% of a link. Large ones then come less often.
var adviceShares = chunkShares{round: 140, repeat: 140}

// advices is the chunks that this replica has heard, or that its outpost has written.
type advices struct {
	lineage uint64
	// passing is by receiver, and then by index. A chunk that is missing has no Header.
	passing [entry.MaxOutposts][]advice.Chunk

	mu      sync.Mutex
	waiting []advice.Chunk // for this outpost
}

func readAdviceChunk(r *wire.Reader, outposts int) advice.Chunk {
	c, _, err := advice.Read(slices.Clone(r.Bytes()), outposts)
	if err != nil {
		r.Fail()
	}
	return c
}

func (l *Links) acceptAdvice(c advice.Chunk) {
	switch a := &l.advices; {
	case c.Lineage != a.lineage || c.Author == l.Home:
	case c.Receiver != l.Home:
		a.keep(c)
	case l.leading:
		a.mu.Lock()
		defer a.mu.Unlock()
		if len(a.waiting) < maxWaitingAdvices {
			a.waiting = append(a.waiting, c)
		}
	}
}

func (a *advices) keep(c advice.Chunk) {
	list := &a.passing[c.Receiver]
	*list = append(*list, make([]advice.Chunk, max(c.Index+1-len(*list), 0))...)
	if old := &(*list)[c.Index]; old.Header == nil || c.Through > old.Through {
		*old = c
	}
}

func (a *advices) take() (chunks []advice.Chunk) {
	a.mu.Lock()
	defer a.mu.Unlock()
	chunks, a.waiting = a.waiting, nil
	return chunks
}

// followAdvices takes in the outpost's own advices, and forgets the chunks that are of no more use.
func (l *Links) followAdvices(h *Holdings) {
	a := &l.advices
	a.lineage = h.Names.Lineage.ID()
	for to := range l.in {
		needed := 0
		for i := range a.passing[to] {
			if c := &a.passing[to][i]; c.Header == nil || c.Author == l.Home || !l.adviceNeeded(c.Header) {
				*c = advice.Chunk{}
			} else {
				needed = i + 1
			}
		}
		a.passing[to] = a.passing[to][:needed]
	}
	for _, chunks := range h.Advices {
		if len(chunks) > 0 && l.adviceNeeded(chunks[0].Header) {
			for _, c := range chunks {
				a.keep(c)
			}
		}
	}
}

// adviceNeeded reports whether an advice's receiver may still lack entries that it sums up.
func (l *Links) adviceNeeded(h *advice.Header) bool {
	for s, count := range h.Counts {
		if l.announcer.reports[h.Receiver].holds(entry.Outpost(s)).Prefix() < count {
			return h.Lineage == l.advices.lineage
		}
	}
	return false
}

// leadsTowards reports whether the far end is nearer to an outpost, by the lit links or by all. Any
// short link counts, so that the advice is waiting at whichever long link returns first.
func (s *sender) leadsTowards(o entry.Outpost) bool {
	return !isLong(s.link) || s.routes.cost[s.link.To][o] < s.routes.cost[s.Home][o] || s.routes.light[s.link.To][o] < s.routes.light[s.Home][o]
}

// appendAdviceChunks adds the chunks that are due. Advices for several outposts share one rotation.
func (s *sender) appendAdviceChunks(payload []byte, now time.Duration) []byte {
	if s.format < advicesFormat || now < s.adviceRotation.due {
		return payload
	}
	var chunks []advice.Chunk
	for to, list := range s.advices.passing[:len(s.in)] {
		if len(list) > 0 && s.leadsTowards(entry.Outpost(to)) {
			chunks = append(chunks, list...)
		}
	}
	chunks = slices.DeleteFunc(chunks, func(c advice.Chunk) bool { return c.Header == nil })
	return s.rotate(&s.adviceRotation, adviceShares, len(chunks), func(dst []byte, i int) []byte {
		return wire.Bytes(append(dst, tagAdviceChunk), chunks[i].Encoded)
	}, payload, now)
}
