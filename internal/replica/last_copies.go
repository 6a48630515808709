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
	// whenReady has each leaver's counts by stream. A new leader takes them anew, which only makes it wait for more.
	whenReady map[entry.Outpost][]entry.Number
}

// awaited reports whether this outpost still lacks such entries. quiet has, by slot, how long each outpost has been silent.
func (c *lastCopies) awaited(home, leaver entry.Outpost, peer *status.Peer, own *ledger.Summary, quiet []time.Duration) bool {
	if peer.Answer.Halted { // it sends none
		return false
	}
	first := c.firstCounts(leaver, peer.Held)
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

func (c *lastCopies) firstCounts(leaver entry.Outpost, now []entry.Number) []entry.Number {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.whenReady == nil {
		c.whenReady = map[entry.Outpost][]entry.Number{}
	}
	if c.whenReady[leaver] == nil {
		c.whenReady[leaver] = now
	}
	return c.whenReady[leaver]
}
