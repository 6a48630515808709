package front

import (
	"container/list"
	"sync"
)

// handshakes has a place for each TLS handshake that is computing, so that a crowd that connects at once leaves cores for payments.
// It takes the newest and the oldest that wait in turn. Whoever comes after a crowd then passes it, and nobody waits for ever.
type handshakes struct {
	mu      sync.Mutex
	free    int
	waiting list.List // of chan struct{}, the oldest first
	newest  bool
}

// take waits for a place. A handshake that has done most of its work counts as the oldest.
func (hs *handshakes) take(nearlyDone bool) {
	hs.mu.Lock()
	if hs.free > 0 {
		hs.free--
		hs.mu.Unlock()
		return
	}
	granted := make(chan struct{})
	if nearlyDone {
		hs.waiting.PushFront(granted)
	} else {
		hs.waiting.PushBack(granted)
	}
	hs.mu.Unlock()
	<-granted
}

func (hs *handshakes) release() {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	next := hs.waiting.Front()
	if hs.newest = !hs.newest; hs.newest {
		next = hs.waiting.Back()
	}
	if next == nil {
		hs.free++
		return
	}
	close(hs.waiting.Remove(next).(chan struct{}))
}
