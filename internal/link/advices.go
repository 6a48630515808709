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

// maxTakenAdvices bounds the chunks in a step, at about a megabyte.
const maxTakenAdvices = 1024

const (
	// adviceRound is how long a round should take, and so how much later than the first account the last can spend.
	adviceRound = 2 * time.Minute
	// A round gets the share of the link that this needs, from 1/leastAdviceShare to 1/mostAdviceShare. The
	// least keeps small advices and their parity under 1%.
	leastAdviceShare, mostAdviceShare = 140, 4
	// In the dark any round may be the first to get through, so rounds follow each other. On a lit link they only bring
	// news, and together take at most 1/litAdviceShare. That halves what a million accounts cost (journal/advices-by-change.md).
	litAdviceShare = 50
	// adviceTicks has a busy link send a small advice in every second live stripe (journal/advices.md).
	adviceTicks = 3 * busyTicks / 2
)

// adviceShares limits the rounds of so many chunks, which would take the whole link for airtime.
func adviceShares(chunks int, airtime time.Duration, lit bool) chunkShares {
	const leastStripes = 4 // of the six that a busy link sends in a round
	share := min(max((adviceRound+airtime/2)/max(airtime, 1), mostAdviceShare), leastAdviceShare)
	shares := chunkShares{round: share, repeat: share, ticks: adviceTicks, extra: max(min(chunks/leastStripes, maxLiveShards)-maxStripeChunks, 0)}
	if lit {
		shares.repeat = max(share, litAdviceShare)
	}
	if chunks > maxStripeChunks { // a fast link would repeat a large advice to no purpose
		shares.ticks = (leastStripes + 1) * busyTicks
	}
	return shares
}

// advices is the chunks that this replica has heard, or that its outpost has written.
type advices struct {
	lastClosing uint64
	passing     [adviceKinds][entry.MaxOutposts]newestChunks // by receiver

	mu sync.Mutex
	// waiting is for this outpost. A follower keeps them too, in case the leader is lost before it commits them.
	waiting [adviceKinds]newestChunks
}

// A recent advice has lists and a rotation of its own, so that new credits don't wait for a round of millions of accounts.
const (
	recentAdvice = iota
	wholeAdvice
	adviceKinds
)

func kindOf(c advice.Chunk) int {
	if c.Recent {
		return recentAdvice
	}
	return wholeAdvice
}

// newestChunks is by index. A chunk that is missing has no Header.
type newestChunks []advice.Chunk

func (list *newestChunks) keep(c advice.Chunk) {
	*list = append(*list, make([]advice.Chunk, max(c.Index+1-len(*list), 0))...)
	if old := &(*list)[c.Index]; old.Header == nil || c.Supersedes(*old) {
		*old = c
	}
}

// remove drops the chunks that unwanted picks.
func (list *newestChunks) remove(unwanted func(advice.Chunk) bool) {
	end := 0
	for i, c := range *list {
		if c.Header == nil || unwanted(c) {
			(*list)[i] = advice.Chunk{}
		} else {
			end = i + 1
		}
	}
	*list = (*list)[:end]
}

// trim drops the end of a longer advice that a shorter one has replaced.
func (list *newestChunks) trim() {
	var end advice.Chunk
	list.remove(func(c advice.Chunk) bool {
		replaced := end.Header != nil && end.Supersedes(c)
		if !replaced && c.UpTo == entry.MaxAccountNumber {
			end = c
		}
		return replaced
	})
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
	case c.LastClosing != a.lastClosing || c.Author == l.Home:
	case c.Receiver != l.Home:
		a.passing[kindOf(c)][c.Receiver].keep(c)
	default:
		a.mu.Lock()
		defer a.mu.Unlock()
		a.waiting[kindOf(c)].keep(c)
	}
}

func (a *advices) take() (chunks []advice.Chunk) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for kind := range a.waiting {
		a.waiting[kind].remove(func(c advice.Chunk) bool {
			if len(chunks) == maxTakenAdvices {
				return false
			}
			chunks = append(chunks, c)
			return true
		})
	}
	return chunks
}

// followAdvices takes in the outpost's own advices, and forgets the chunks that are of no more use.
func (l *Links) followAdvices(h *Holdings) {
	a := &l.advices
	a.lastClosing = h.Incarnations.Closings.ID()
	outdated := func(c advice.Chunk) bool { return c.Author == l.Home || !l.adviceNeeded(c.Header) }
	for to := range l.in {
		a.passing[recentAdvice][to].remove(outdated)
		a.passing[wholeAdvice][to].remove(outdated)
	}
	for _, chunks := range h.Advices {
		if len(chunks) > 0 && l.adviceNeeded(chunks[0].Header) {
			for _, c := range chunks {
				a.passing[kindOf(c)][c.Receiver].keep(c)
			}
		}
	}
	for to := range l.in {
		a.passing[recentAdvice][to].trim()
		a.passing[wholeAdvice][to].trim()
	}
	if !l.leading {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.waiting[recentAdvice].remove(outdated)
		a.waiting[wholeAdvice].remove(outdated)
	}
}

// adviceNeeded reports whether an advice's receiver may still lack entries that it sums up.
func (l *Links) adviceNeeded(h *advice.Header) bool {
	for s, count := range h.Counts {
		if l.announcer.reports[h.Receiver].holds(entry.Outpost(s)).Prefix() < count {
			return h.LastClosing == l.advices.lastClosing
		}
	}
	return false
}

// leadsTowards reports whether the far end is nearer to an outpost, by the lit links or by all. Any
// short link counts, so that the advice is waiting at whichever long link returns first.
func (s *liveLane) leadsTowards(o entry.Outpost) bool {
	return !isLong(s.link) || s.routes.cost[s.link.To][o] < s.routes.cost[s.Home][o] || s.routes.light[s.link.To][o] < s.routes.light[s.Home][o]
}

// adviceCursor is how far a link has come in a round. Each advice is cut differently, so the place is an account.
type adviceCursor struct {
	rotation
	// sent is the last account that the chunks so far speak for.
	sent entry.Account
	// whole means that the round began at the first chunk. Otherwise the next must follow it at once.
	whole bool
	// chunks is space for the list that is being sent.
	chunks []advice.Chunk
}

func lastAccount(c advice.Chunk) entry.Account { return entry.NewAccount(c.Receiver, c.UpTo) }

// appendAdviceChunks adds the chunks of one kind that are due. Advices for several outposts share one rotation.
func (s *liveLane) appendAdviceChunks(kind int, payload []byte, now time.Duration) []byte {
	r := &s.adviceRotations[kind]
	if now < r.due {
		return payload
	}
	clear(r.chunks)
	chunks, based := r.chunks[:0], 0
	for to, list := range s.advices.passing[kind][:len(s.in)] {
		if len(list) == 0 || !s.leadsTowards(entry.Outpost(to)) {
			continue
		}
		for _, c := range list {
			if c.Header == nil || c.Author == s.link.To {
				continue
			}
			// An advice with no base would stay as large for the whole catch-up, so it earns no more of the link.
			if chunks = append(chunks, c); c.Base != 0 {
				based += len(c.Encoded)
			}
		}
	}
	switch r.chunks = chunks; {
	case len(chunks) == 0:
		return payload
	case !r.started: // leaders that each last less than a round would otherwise never come to its end
		r.started, r.next = true, int(s.Runtime.Uint64()%uint64(len(chunks)))
	default:
		if r.next = slices.IndexFunc(chunks, func(c advice.Chunk) bool { return lastAccount(c) > r.sent }); r.next < 0 {
			r.next = len(chunks)
		}
	}
	shares := adviceShares(len(chunks), s.airtime(s.ShardsFor(based)), s.belief.lit && r.whole)
	return s.rotate(&r.rotation, shares, len(chunks), func(dst []byte, i int) []byte {
		r.sent, r.whole = lastAccount(chunks[i]), r.whole || i == 0
		return wire.Bytes(append(dst, tagAdviceChunk), chunks[i].Encoded)
	}, payload, now)
}
