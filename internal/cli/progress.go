package cli

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

// progress is a bar on standard error. It shows only on a terminal, and only once the work has taken a
// while. It is safe for concurrent use.
type progress struct {
	mu    sync.Mutex
	to    io.Writer // nil if there is no terminal
	due   time.Time
	drawn bool
}

func (env *Env) progress() *progress {
	p := &progress{due: time.Now().Add(300 * time.Millisecond)}
	if isTerminal(env.Stderr) {
		p.to = env.Stderr
	}
	return p
}

// exportProgress is for work that prints as it goes, which a bar on the same screen would garble.
func (env *Env) exportProgress() *progress {
	if isTerminal(env.Stdout) {
		return &progress{}
	}
	return env.progress()
}

// show says how far the work is. A total of 0 is unknown.
func (p *progress) show(what string, done, total int64) {
	const width = 30
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.to == nil || time.Now().Before(p.due) {
		return
	}
	p.due, p.drawn = time.Now().Add(100*time.Millisecond), true
	if total <= 0 {
		fmt.Fprintf(p.to, "\r%s %d\x1b[K", what, done)
		return
	}
	percent := int(100 * float64(min(max(done, 0), total)) / float64(total))
	fmt.Fprintf(p.to, "\r%s [%-*s] %d%%\x1b[K", what, width, strings.Repeat("=", percent*width/100), percent)
}

// showPart is show for a part from 0 to 1.
func (p *progress) showPart(what string, done float64) { p.show(what, int64(1000*done), 1000) }

// clear takes the bar off the screen.
func (p *progress) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.drawn {
		fmt.Fprint(p.to, "\r\x1b[K")
		p.drawn = false
	}
}
