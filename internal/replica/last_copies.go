package replica

import (
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/replica/status"
)

// lastCopies tells when a leaver that is ready to retire has handed over its copies of the other streams. Nothing shows at once
// that an outpost is destroyed, so a member waits for all that the leaver held when it was first seen ready. It doesn't wait
// for later entries, unless their home has fallen silent, since a leaver that is nearer to a busy home may stay ahead.
type lastCopies struct {
	mu sync.Mutex
	// whenReady is by leaver. A new leader takes it anew, which only makes it wait for more.
	whenReady map[entry.Outpost]readiness
}

// readiness is what a leaver held by stream. A restore holds a leaver up while it takes in more, so the counts last only for one stage of that.
type readiness struct {
	held        []entry.Number
	frozen      bool
	lastClosing uint64
}

// awaited reports whether this outpost still lacks such entries. quiet has, by slot, how long each outpost has been silent.
func (c *lastCopies) awaited(home, leaver entry.Outpost, peer *status.Peer, own *ledger.Summary, quiet []time.Duration) bool {
	if peer.Answer.Halted { // it sends none
		return false
	}
	first := c.firstCounts(leaver, peer)
	missed, _ := own.Closings.Since(peer.Answer.LastClosing)
	for s := range entry.Outpost(min(len(peer.Held), len(own.Usable))) {
		held := min(peer.Held[s], missed.Kept(s)) // what a closing has cut never comes
		if int(s) < len(first) && quiet[s] <= outlook.HeardWithin {
			held = min(held, first[s])
		}
		if s != home && held > own.View.Count(s) {
			return true
		}
	}
	return false
}

func (c *lastCopies) firstCounts(leaver entry.Outpost, peer *status.Peer) []entry.Number {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.whenReady == nil {
		c.whenReady = map[entry.Outpost]readiness{}
	}
	was, now := c.whenReady[leaver], readiness{peer.Held, peer.Answer.Frozen(), peer.Answer.LastClosing}
	if was.held == nil || was.frozen != now.frozen || was.lastClosing != now.lastClosing {
		c.whenReady[leaver] = now
	}
	return c.whenReady[leaver].held
}
