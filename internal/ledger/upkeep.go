package ledger

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
)

// maxUnsealed bounds the bytes of full blocks that wait in memory to be written.
const maxUnsealed = 32 << 20

// worthWaking is the size in bytes of a command that may leave the chores something to do.
const worthWaking = 32 << 10

// upkeep runs the work that changes no answer: sealing blocks, writing keys,
// saving snapshots and looking for damage.
type upkeep struct {
	// open is held for reading by every task, so that Close can wait for them.
	open    sync.RWMutex
	stopped atomic.Bool

	streams, keys chore
	scrubbed      uint64
}

// chore is work that the apply loop joins in when the background falls behind.
type chore struct {
	mu   sync.Mutex
	do   func() (more bool, err error)
	wake func()
}

func (c *chore) once() (more bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.do()
}

// catchUp does the chore while it is behind.
func (c *chore) catchUp(behind func() bool) (err error) {
	for more := true; more && err == nil && behind(); {
		c.mu.Lock()
		if behind() { // the background may have caught up during the wait
			more, err = c.do()
		}
		c.mu.Unlock()
	}
	return err
}

func (u *upkeep) stop() {
	u.open.Lock()
	defer u.open.Unlock()
	u.stopped.Store(true)
}

// guarded runs a background task, unless the ledger is closed.
func (l *Ledger) guarded(task func() error) {
	l.upkeep.open.RLock()
	defer l.upkeep.open.RUnlock()
	if l.upkeep.stopped.Load() {
		return
	}
	if err := task(); err != nil {
		l.config.OnError(err)
	}
}

func (l *Ledger) background(on loop.Loop, task func() error) {
	on.Post(func() { l.guarded(task) })
}

func (l *Ledger) startUpkeep() {
	start := func(c *chore, on loop.Loop, do func() (bool, error)) {
		c.do = do
		c.wake = loop.Trigger(on, func() {
			l.guarded(func() error {
				more, err := c.once()
				if more && err == nil {
					c.wake()
				}
				return err
			})
		})
	}
	start(&l.upkeep.streams, l.config.Loops.Streams, l.store.Maintain)
	start(&l.upkeep.keys, l.config.Loops.Keys, l.keys.Maintain)
}

// keepUp wakes the chores, unless the command is a small one of batches: those
// are many, and a step soon follows. If the chores are far behind it slows the
// apply loop down to their pace, which bounds memory.
func (l *Ledger) keepUp(kind byte, size int) error {
	if kind != batchesCommand || size >= worthWaking {
		l.upkeep.streams.wake()
		l.upkeep.keys.wake()
	}
	if err := l.upkeep.streams.catchUp(func() bool { return l.store.UnsealedBytes() > maxUnsealed }); err != nil {
		return err
	}
	return l.upkeep.keys.catchUp(l.keys.Behind)
}

// Scrub checks a little old data in the background, so that damage is found
// while the other replicas still have good copies.
func (l *Ledger) Scrub() {
	l.background(l.config.Loops.Snapshots, func() error {
		if err := l.store.Scrub(); err != nil {
			return err
		}
		if err := l.keys.Scrub(); err != nil {
			return err
		}
		at := l.current()
		l.upkeep.scrubbed++
		somewhere := rand.New(rand.NewPCG(l.upkeep.scrubbed, uint64(at.tip.Position))).Uint64N(uint64(at.tip.Position) + 1)
		return at.archive.Check(at.tip, entry.Position(somewhere))
	})
}

// Closed reports whether Close has been called, which explains a failed read.
func (l *Ledger) Closed() bool { return l.upkeep.stopped.Load() }

// Bytes is the disk space that the history and the keys take.
func (l *Ledger) Bytes() (history, keys int64) {
	at := l.current()
	history = at.view.Bytes()
	for _, f := range at.archive.Files(at.tip) {
		history += f.Size
	}
	return history, l.keys.Bytes()
}
