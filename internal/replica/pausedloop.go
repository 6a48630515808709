package replica

import (
	"sync"

	"meridian.example/meridian/internal/base/loop"
)

// pausedLoop is a loop that holds its tasks back until it is resumed.
type pausedLoop struct {
	loop.Loop
	mu      sync.Mutex
	resumed bool
	held    []func()
}

func (p *pausedLoop) Post(task func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.resumed {
		p.Loop.Post(task)
	} else {
		p.held = append(p.held, task)
	}
}

func (p *pausedLoop) resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, task := range p.held {
		p.Loop.Post(task)
	}
	p.resumed, p.held = true, nil
}
