package raftgroup

import "time"

// A leader acknowledges only entries that its own disk has, so a slow disk at the leader slows the
// whole group, while one at a follower does not. The leader therefore times its disk against the
// followers', and hands over leadership if they keep committing long before it. If all the disks
// are slow, leadership stays. journal/slow-disk.md has the measurements behind these numbers.
const (
	// An entry is late if the leader's disk took lateFactor times as long as the followers
	// took to commit it, and lateMargin longer. Equal disks can differ by a factor of two,
	// since an entry may have to wait for the write before it.
	lateFactor = 4
	lateMargin = 10 * time.Millisecond
	// A period is slow if most of the entries timed in it were late. Counting entries, and
	// not their time, overlooks the occasional stalls that every disk of a busy machine has.
	timingPeriod = 500 * time.Millisecond
	// The leader hands over after slowPeriods slow periods in a row. Being the leader may itself
	// be what slows a disk, so each such hand-over multiplies that number by four, up to
	// maxSlowBackoff times. It is reset after backoffResetTicks without a hand-over.
	slowPeriods       = 3
	maxSlowBackoff    = 3
	backoffResetTicks = int(10 * time.Minute / tick)
	// stalledTicks is how long one write may lag the followers before the leader hands over.
	stalledTicks = 20
)

// diskTimer compares a leader's disk with its followers', on one entry at a time.
type diskTimer struct {
	// index is the entry being timed, or 0. committed says that the followers have it, since committedAt.
	index                   uint64
	committed               bool
	proposedAt, committedAt time.Duration

	periodEnd   time.Duration
	late, timed int
	// slow counts the slow periods in a row, and stalled the ticks for which this write has lagged.
	slow, stalled int
	// backoff counts the recent hand-overs, of which the last was at the tick handedOverAt.
	backoff, handedOverAt int
}

func (p *diskTimer) restart() { *p = diskTimer{backoff: p.backoff, handedOverAt: p.handedOverAt} }

// timeEntries starts timing the newest entry if there is a new one, or records that the timed one is committed.
func (r *replica) timeEntries(appended bool) {
	switch p := &r.diskTimer; {
	case p.index == 0 && appended:
		p.index, p.committed, p.proposedAt = r.lastIndex, false, r.g.config.Runtime.Now()
	case p.index != 0 && !p.committed && r.state.Commit >= p.index:
		p.committed, p.committedAt = true, r.g.config.Runtime.Now()
	}
}

// written records that the replica's own disk has the log up to last.
func (p *diskTimer) written(last uint64, now time.Duration) {
	p.stalled = 0
	if p.index == 0 || last < p.index {
		return
	}
	own, others := now-p.proposedAt, p.committedAt-p.proposedAt
	p.index, p.timed = 0, p.timed+1
	if p.committed && own > lateFactor*others && own > others+lateMargin {
		p.late++
	}
	if now < p.periodEnd {
		return
	}
	if p.late > p.timed/2 {
		p.slow++
	} else {
		p.slow = 0
	}
	p.periodEnd, p.late, p.timed = now+timingPeriod, 0, 0
}

// watchOwnDisk hands over leadership if the leader's disk has hung, or is far slower than the others.
func (r *replica) watchOwnDisk() {
	g, p := r.g, &r.diskTimer
	if r.writing && r.state.Commit > r.log.Last().Index {
		if p.stalled++; p.stalled%stalledTicks == 0 {
			g.log.Warn("the disk has stalled; handing over leadership")
			r.transferLeadership()
		}
	}
	if g.ticks-p.handedOverAt > backoffResetTicks {
		p.backoff = 0
	}
	if p.slow >= slowPeriods<<(2*p.backoff) && r.yieldLeadership(g.space(g.config.Slot), "the disk is far slower than the other replicas'") {
		p.backoff, p.handedOverAt = min(p.backoff+1, maxSlowBackoff), g.ticks
	}
}
