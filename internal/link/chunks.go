package link

import "time"

// Contact plans and credit advices are too large for an announcement, and too urgent for the
// backlog. They go in chunks on the live lane, round after round, until a report shows that they
// are no longer needed. So they need no flights and no repair of their own.

// maxStripeChunks bounds what one rotation adds to a live stripe, and so the delay of live entries.
const maxStripeChunks = 64

// chunkShares limits a rotation. A round takes at most 1/round of the link while it is sent, and
// the rounds together 1/repeat.
type chunkShares struct{ round, repeat time.Duration }

// rotation is how far one link has come with sending a list of chunks.
type rotation struct {
	next    int
	began   time.Duration // when this round's first chunk was sent
	airtime time.Duration // of this round so far
	due     time.Duration // when the next chunk may be sent
}

// appendChunks adds the chunks that are due to a live payload.
func (s *sender) appendChunks(payload []byte, now time.Duration) []byte {
	return s.appendAdviceChunks(s.appendContactsChunks(payload, now), now)
}

// rotate adds those of count chunks that are due. A round starts at most once in timing.flood.
func (s *sender) rotate(r *rotation, shares chunkShares, count int, appendChunk func(dst []byte, index int) []byte, payload []byte, now time.Duration) []byte {
	// The allowance builds up between stripes, but only for as long as they can be apart.
	r.due = max(r.due, now-busyTicks*s.timing.tick)
	for sent := 0; count > 0 && r.due <= now && sent < maxStripeChunks; sent++ {
		if r.next == 0 {
			r.began, r.airtime = now, 0
		}
		if before := len(payload); r.next < count { // the list may have shrunk
			payload = appendChunk(payload, r.next)
			airtime := s.airtime(len(payload)-before) / time.Duration(s.shardSize)
			r.due, r.airtime = r.due+shares.round*airtime, r.airtime+airtime
		}
		if r.next++; r.next >= count {
			r.next, r.due = 0, r.began+max(s.timing.flood, shares.repeat*r.airtime)
		}
	}
	return payload
}
