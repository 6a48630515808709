package replica

import (
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// size is a replica's bytes on disk at one moment. reading is its ledger's clock, and at is the process's, in mission time.
type size struct {
	bytes   int64
	reading entry.Time
	at      time.Duration
}

// growth tells how fast a replica's data grows.
type growth struct {
	mu          sync.Mutex
	first, last size
}

// observe starts over if the ledger's clock has far outrun the process's. The replica is then taking in
// what grew before it began to measure, from a snapshot or a log.
func (g *growth) observe(s size) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.first.reading == 0 || s.reading.Sub(g.first.reading) > 2*(s.at-g.first.at) {
		g.first = s
	}
	g.last = s
}

// daysUntilUsed is the mission days until spare bytes are used up, or -1 if that is unknown.
func (g *growth) daysUntilUsed(spare int64) float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	grown, span := g.last.bytes-g.first.bytes, g.last.at-g.first.at
	if grown <= 0 || span < time.Minute {
		return -1
	}
	return float64(spare) / float64(grown) * span.Hours() / 24
}
