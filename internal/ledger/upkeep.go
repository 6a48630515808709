package ledger

import (
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger/formats"
)

// worthWaking is the size in bytes from which a command of batches wakes the background
// tasks. Waking costs time, and smaller commands seldom fill a block.
const worthWaking = 32 << 10

// upkeep runs the work that changes no answer: sealing blocks, writing keys,
// summing the backlog and saving snapshots.
type upkeep struct {
	// open is held for reading by every task, so that Close can wait for them.
	open    sync.RWMutex
	stopped atomic.Bool
	onError func(error)

	streams, keys, tokens, details, backlog backgroundTask
	// summing says that the banks' sums are being worked on, or have been too lately.
	summing atomic.Bool
}

// backgroundTask is recurring work. The apply loop helps with it when it falls behind.
type backgroundTask struct {
	mu   sync.Mutex
	do   func() (more bool, err error)
	wake func()
}

func (c *backgroundTask) once() (more bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.do()
}

// catchUp does the work while it is behind.
func (c *backgroundTask) catchUp(behind func() bool) (err error) {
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
func (u *upkeep) guarded(task func() error) {
	u.open.RLock()
	defer u.open.RUnlock()
	if u.stopped.Load() {
		return
	}
	if err := task(); err != nil {
		u.onError(err)
	}
}

// spare runs f on a spare thread, unless the ledger is closed first.
func (l *Ledger) spare(f func()) bool {
	return l.config.Runtime.Spare(func() {
		l.upkeep.guarded(func() error {
			f()
			return nil
		})
	})
}

func (u *upkeep) background(on loop.Loop, task func() error) {
	on.Post(func() { u.guarded(task) })
}

func (l *Ledger) startUpkeep() {
	start := func(c *backgroundTask, on loop.Loop, do func() (bool, error)) {
		c.do = do
		c.wake = loop.Trigger(on, func() {
			l.upkeep.guarded(func() error {
				more, err := c.once()
				if more && err == nil {
					c.wake()
				}
				return err
			})
		})
	}
	start(&l.upkeep.streams, l.config.Loops.Streams, l.maintainStreams)
	start(&l.upkeep.keys, l.config.Loops.Keys, l.keys.Maintain)
	start(&l.upkeep.tokens, l.config.Loops.Keys, l.tokens.Maintain)
	start(&l.upkeep.details, l.config.Loops.Details, l.details.Log.Maintain)
	start(&l.upkeep.backlog, l.config.Loops.Snapshots, func() (bool, error) { return l.streams.Backlog.Work(l.Summary().Backlog()), nil })
}

// sumForBanks adds one piece to the cache of positions, unless it has lately. No snapshot waits for it, since an assignment can take seconds.
func (l *Ledger) sumForBanks() {
	u, on := &l.upkeep, l.config.Loops.Banks
	if !l.Positions.Due(l.own.Books.Assignments.Items(), l.streams.Tip.Counts) || u.summing.Swap(true) {
		return
	}
	u.background(on, func() error {
		l.SumForBanks()
		on.After(l.Positions.Rest(), func() { u.summing.Store(false) })
		return nil
	})
}

// maintainStreams writes out what new entries have left in memory: full blocks, and the names of new accounts.
func (l *Ledger) maintainStreams() (more bool, err error) {
	if err := l.accountFiles.Maintain(); err != nil {
		return false, err
	}
	return l.streams.Store.Maintain()
}

// keepUp wakes the background tasks, except for a small command of batches, since
// those are many and a step soon follows. If the tasks are far behind, it slows the
// apply loop down to their pace, which bounds memory.
func (l *Ledger) keepUp(kind byte, size int) error {
	wake := kind != formats.BatchesCommand || size >= worthWaking
	if wake {
		l.upkeep.streams.wake()
		l.upkeep.keys.wake()
	}
	if kind == formats.StepCommand {
		l.sumForBanks()
	}
	if err := l.keepUpWithDetails(wake); err != nil {
		return err
	}
	if l.tokens.Due() {
		l.upkeep.tokens.wake()
		if err := l.upkeep.tokens.catchUp(l.tokens.Behind); err != nil {
			return err
		}
	}
	if err := l.upkeep.streams.catchUp(func() bool {
		l.shares.unsealed.Hold(int64(l.streams.Store.UnsealedBytes()))
		return l.shares.unsealed.Over()
	}); err != nil {
		return err
	}
	return l.upkeep.keys.catchUp(l.keys.Behind)
}
