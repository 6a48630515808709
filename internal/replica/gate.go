package replica

import (
	"sync"

	"meridian.example/meridian/internal/base/loop"
)

// gate is a loop that holds its tasks back until it is opened.
type gate struct {
	loop.Loop
	mu     sync.Mutex
	opened bool
	held   []func()
}

func (g *gate) Post(task func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened {
		g.Loop.Post(task)
	} else {
		g.held = append(g.held, task)
	}
}

func (g *gate) open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, task := range g.held {
		g.Loop.Post(task)
	}
	g.opened, g.held = true, nil
}
