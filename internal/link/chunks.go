package link

import "time"

// Contact plans and credit advices are too large for an announcement, and too urgent for the
// backlog. They go in chunks on the live lane, round after round, until a report shows that they
// are no longer needed. So they need no flights and no repair of their own.

// maxStripeChunks usually bounds what one rotation adds to a live stripe, and so the delay of live entries.
const maxStripeChunks = 64

// chunkShares limits a rotation. A round takes at most 1/round of the link while it is sent, and
// the rounds together 1/repeat. They start at least ticks apart. A stripe may have extra more chunks than usual.
type chunkShares struct {
	round, repeat, ticks time.Duration
	extra                int
}

// rotation is how far one link has come with sending a list of chunks.
type rotation struct {
	started bool
	next    int
	due     time.Duration // when that chunk may be sent
	again   time.Duration // when the next round may start, going by the ticks
	spent   time.Duration // the same, going by this round's airtime so far
}

// appendChunks adds the chunks that are due to a live payload.
func (s *liveLane) appendChunks(payload []byte, now time.Duration) []byte {
	payload = s.appendContactsChunks(payload, now)
	for kind := range adviceKinds {
		payload = s.appendAdviceChunks(kind, payload, now)
	}
	return payload
}

// rotate adds those of count chunks that are due. Chunks that join the list's end belong to the last round.
func (s *liveLane) rotate(r *rotation, shares chunkShares, count int, appendChunk func(dst []byte, index int) []byte, payload []byte, now time.Duration) []byte {
	// The allowance builds up between stripes, but only for as long as they can be apart.
	r.due = max(r.due, now-busyTicks*s.timing.tick)
	for sent := 0; count > 0 && r.due <= now && sent < maxStripeChunks+shares.extra; sent++ {
		if r.next >= count || !r.started {
			if now < max(r.again, r.spent) {
				break
			}
			r.started, r.next, r.again, r.spent = true, 0, now+shares.ticks*s.timing.tick, now
		}
		before := len(payload)
		payload = appendChunk(payload, r.next)
		airtime := s.airtime(len(payload)-before) / time.Duration(s.Size)
		r.next, r.due, r.spent = r.next+1, r.due+shares.round*airtime, r.spent+shares.repeat*airtime
	}
	return payload
}
