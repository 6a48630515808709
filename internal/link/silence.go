package link

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// Unheard is the mission time since this replica last got a datagram straight from an outpost, or since
// it started if it has heard none. Any goroutine may call it.
func (l *Links) Unheard(from entry.Outpost) (_ time.Duration, heard bool) {
	r := l.receiverFrom(from)
	if r == nil {
		return l.now() - l.started, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return l.now() - r.lastHeard, r.everHeard
}

// Recall tells a process for how long none of its outpost's replicas has heard another outpost. Until it has heard that outpost
// itself, its reports date the link's silence from then, and not from its own start. Any goroutine may call it.
func (l *Links) Recall(from entry.Outpost, unheard time.Duration) {
	r := l.receiverFrom(from)
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silentBefore = max(unheard-(l.now()-r.lastHeard), 0)
}
