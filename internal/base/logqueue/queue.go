// Package logqueue writes log lines in the background, so that an output which nobody reads holds up nothing else (R19).
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxBytes is how much may wait. Further lines are dropped.
const maxBytes = 1 << 20

// Queue is an io.Writer that never blocks or fails. It is safe for concurrent use.
type Queue struct {
	out  io.Writer
	lost func(lines int)

	mu      sync.Mutex
	tasks   []func()
	running bool
	bytes   int
	dropped int
}

// New makes a queue for out. After lines were dropped, it calls lost once there is room to log that.
func New(out io.Writer, lost func(lines int)) *Queue { return &Queue{out: out, lost: lost} }

// Write queues one line.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= maxBytes {
		q.dropped++
		return len(line), nil
	}
	q.bytes += len(line)
	kept := bytes.Clone(line)
	q.add(func() {
		_, err := q.out.Write(kept)
		if lines := q.written(len(kept), err); lines > 0 {
			q.lost(lines)
		}
	})
	return len(line), nil
}

// written counts a line that failed as dropped. Only a line that got through shows that a report could.
func (q *Queue) written(size int, err error) (dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes -= size; err != nil {
		q.dropped++
	} else if q.bytes < maxBytes/2 {
		dropped, q.dropped = q.dropped, 0
	}
	return dropped
}

// Post runs a task once the lines before it have been written.
func (q *Queue) Post(task func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.add(task)
}

// Flush waits until the lines so far have been written, but no longer than limit.
func (q *Queue) Flush(limit time.Duration) {
	done := make(chan struct{})
	q.Post(func() { close(done) })
	select {
	case <-done:
	case <-time.After(limit):
	}
}

func (q *Queue) add(task func()) {
	if q.tasks = append(q.tasks, task); !q.running {
		q.running = true
		go q.run()
	}
}

func (q *Queue) run() {
	for {
		q.mu.Lock()
		tasks := q.tasks
		q.tasks, q.running = nil, len(tasks) > 0
		q.mu.Unlock()
		if len(tasks) == 0 {
			return
		}
		for _, task := range tasks {
			task()
		}
	}
}
