package admission

import (
	"cmp"
	"context"
	"time"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/gate"
)

// Scan runs f in its turn, and charges the token for its time and for the page that it has read. f's searches end with ctx.
// The page has room until it has been sent.
func (c *Caller) Scan(ctx context.Context, l *ledger.Ledger, f func(*ledger.Queries) (rows int, bytes int64)) error {
	turn := scanTurn{Caller: c}
	defer turn.release()
	if err := turn.await(ctx); err != nil {
		return err
	}
	if problem := c.takePage(ctx, 0); problem != nil {
		return problem
	}
	var rows int
	var bytes int64
	work := &scanWork{left: ctx.Err}
	took := work.measure(func() { rows, bytes = f(l.For(work)) })
	c.chargeScan(took, rows)
	if problem := c.takePage(ctx, bytes); problem != nil {
		return problem
	}
	return nil
}

// scanTurn is what a scan holds while it runs: a place among its token's scans, perhaps the one for a token in debt, and a slot.
type scanTurn struct {
	*Caller
	placed, late bool
	room         gate.Slot
	waited       time.Duration
}

// await takes those. Unless it is a stream's, it waits behind other scans for maxLineWait in all. The wait for the token's own debt comes on top, or a long scan's successor would never run.
func (t *scanTurn) await(ctx context.Context) error {
	if t.placed = t.queueFor(ctx, t.share.scans, t.share.streamInLine); !t.placed {
		return cmp.Or[error](ctx.Err(), t.share.limits.overShare())
	}
	if meter := t.share.scanMeter(); t.shares.owes(meter) {
		// One at a time, since what each will cost is not known until it has run.
		if t.late = t.queueFor(ctx, t.share.lateScan, nil); !t.late {
			return cmp.Or[error](ctx.Err(), t.share.limits.overShare())
		}
		if err := t.awaitTurn(ctx, meter, 0); err != nil {
			return err
		}
	}
	lane := t.shares.room.scans
	if !t.room.Take(lane, scanBytes) && !t.inTime(ctx, t.shares.room.streamsInLine, func(ctx context.Context) bool { return t.room.Await(ctx, lane, scanBytes) }) {
		return cmp.Or[error](ctx.Err(), ErrOverloaded)
	}
	return nil
}

func (t *scanTurn) queueFor(ctx context.Context, places chan<- struct{}, streams chan struct{}) bool {
	select {
	case places <- struct{}{}:
		return true
	default:
		return t.inTime(ctx, streams, func(ctx context.Context) bool { return acquire(ctx, places) })
	}
}

// inTime waits in a line. A stream waits for as long as that takes, since its caller would only open it again, which is more work.
// So that other reads reach the head in time, it first takes one of the few places in streams, which is nil for a line that is always short.
func (t *scanTurn) inTime(ctx context.Context, streams chan struct{}, wait func(context.Context) bool) bool {
	if t.class == Stream {
		t.outwaits.Store(true)
		defer t.outwaits.Store(false)
		if streams != nil {
			if !acquire(ctx, streams) {
				return false
			}
			defer func() { <-streams }()
		}
		return wait(ctx)
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, maxLineWait-t.waited)
	defer cancel()
	granted := wait(ctx)
	t.waited += time.Since(start)
	return granted
}

func (t *scanTurn) release() {
	if t.room.Release(); t.late {
		<-t.share.lateScan
	}
	if t.placed {
		<-t.share.scans
	}
}
