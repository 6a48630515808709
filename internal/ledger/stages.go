package ledger

import (
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/ledger/formats"
)

// Stage is something that a ledger spends wall time on. No answer depends on those times.
type Stage int

// Waiting, committing, applying a step and working follow each other, so those four add up to all the time.
// The other stages run beside them.
const (
	// stageWaiting is the time before a step that the links could not fill, and stageCommitting that before any other step.
	stageWaiting Stage = iota
	stageCommitting
	stageApplyingSteps
	// stageWorking lasts until a step's two jobs have both ended. They are the next two stages.
	stageWorking
	stageTakingIn
	stageMakingFinal
	stageSnapshots
	stageApplyingPayments
	stageApplyingOthers
	// stageOverrunning is the time by which commands of any kind have passed commandBound.
	stageOverrunning
	stages
)

var stageNames = [stages]string{
	"waiting_for_links", "committing_steps", "applying_steps", "working",
	"taking_in", "making_final", "snapshots", "applying_payments", "applying_others", "apply_over_2ms",
}

func (s Stage) String() string { return stageNames[s] }

// commandBound is how long a command should hold the apply loop at most, since payments wait behind it.
const commandBound = 2 * time.Millisecond

// fullStepBytes is the pieces from which a step counts as having had no need to wait for the links.
const fullStepBytes = 256 << 10

// stageClock adds up the time of each stage.
type stageClock struct {
	now   func() time.Duration
	spent [stages]atomic.Int64
	// workEnded is when the last step's work ended, or 0 while that runs.
	workEnded atomic.Int64
}

// since counts the time from began until now.
func (c *stageClock) since(began time.Duration, s Stage) { c.spent[s].Add(int64(c.now() - began)) }

func (c *stageClock) applied(kind byte, began time.Duration) {
	took, s := c.now()-began, stageApplyingOthers
	switch kind {
	case formats.BatchesCommand:
		s = stageApplyingPayments
	case formats.StepCommand:
		s = stageApplyingSteps
	}
	c.spent[s].Add(int64(took))
	if took > commandBound {
		c.spent[stageOverrunning].Add(int64(took - commandBound))
	}
}

func (c *stageClock) endWork(began time.Duration) {
	c.since(began, stageWorking)
	c.workEnded.Store(int64(c.now()))
}

// countGap counts the time between the last step's work and a step that is about to be applied.
func (l *Ledger) countGap(size int) {
	ended, s := time.Duration(l.clock.workEnded.Swap(0)), stageWaiting
	if undone, _ := l.Behind(); undone || size+l.delivered.Bytes() >= fullStepBytes {
		s = stageCommitting
	}
	if ended != 0 {
		l.clock.since(ended, s)
	}
}

// Spent gives each stage's wall time since the ledger was opened. It takes no lock.
func (l *Ledger) Spent(yield func(Stage, time.Duration) bool) {
	for s := range stages {
		if !yield(s, time.Duration(l.clock.spent[s].Load())) {
			return
		}
	}
}
