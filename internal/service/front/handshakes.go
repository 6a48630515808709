package front

import (
	"container/list"
	"context"
	"runtime"
	"sync"
)

// handshakes starts TLS on new connections, and gives it a quarter of the cores at most, so that a crowd that connects at once leaves the rest for payments.
//
// It takes the newest and the oldest connection in turn. Whoever comes after a crowd then passes it, and nobody waits for ever.
// A connection that waits here has no goroutine and no buffer.
type handshakes struct {
	// computing has a place for each handshake that is not waiting for its caller.
	computing chan struct{}
	arrived   chan struct{}

	mu      sync.Mutex
	waiting list.List // of *conn, the oldest first
}

func newHandshakes() *handshakes {
	return &handshakes{computing: make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1)), arrived: make(chan struct{}, 1)}
}

func (hs *handshakes) add(c *conn) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	c.inLine = hs.waiting.PushBack(c)
	select {
	case hs.arrived <- struct{}{}:
	default:
	}
}

func (hs *handshakes) remove(c *conn) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if c.inLine != nil {
		hs.waiting.Remove(c.inLine)
	}
}

func (hs *handshakes) behind() bool {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.waiting.Len() > 0
}

func (hs *handshakes) next(newest bool) *conn {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	switch {
	case hs.waiting.Len() == 0:
		return nil
	case newest:
		return hs.waiting.Remove(hs.waiting.Back()).(*conn)
	}
	return hs.waiting.Remove(hs.waiting.Front()).(*conn)
}

// run starts handshakes until ctx ends. Each is a laggard from its start.
func (hs *handshakes) run(ctx context.Context, laggards *laggards) {
	for newest := true; ctx.Err() == nil; newest = !newest {
		laggards.awaitPlace()
		hs.computing <- struct{}{}
		if c := hs.next(newest); c != nil {
			c.socket.lag = laggards.add(c)
			go c.shakeHands()
			continue
		}
		<-hs.computing
		select {
		case <-hs.arrived:
		case <-ctx.Done():
		}
	}
}
