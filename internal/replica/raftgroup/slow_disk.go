package raftgroup

import "time"

// A leader answers only for entries that its own disk has, so a slow disk there slows the
// whole group, as a follower's does not. The leader therefore times its disk against the
// followers', and hands over if they keep committing long before it. Disks that are all slow
// move nothing. journal/slow-disk.md has the measurements behind these numbers.
const (
	// An entry is late if the leader's disk took lateFactor times as long as the followers
	// took to commit it, and lateMargin longer. Equal disks can differ by a factor of two,
	// since an entry may have to wait for the write before it.
	lateFactor = 4
	lateMargin = 10 * time.Millisecond
	// A period is slow if most of the entries timed in it were late. Counting entries, and
	// not their time, overlooks the occasional stalls that every disk of a busy machine has.
	pacePeriod = 500 * time.Millisecond
	// slowPeriods in a row move the lead. In case leading is what slows a disk, each such hand-over
	// multiplies the number by four, up to maxSlowBackoff times, until forgiveTicks pass without one.
	slowPeriods    = 3
	maxSlowBackoff = 3
	forgiveTicks   = int(10 * time.Minute / tick)
	// stalledTicks is how long one write may lag the followers before the leader steps aside.
	stalledTicks = 20
)

// pace compares a leader's disk with its followers', on one entry at a time.
type pace struct {
	// index is the entry being timed, or 0. committed says that the followers have it, since committedAt.
	index                   uint64
	committed               bool
	proposedAt, committedAt time.Duration

	periodEnd   time.Duration
	late, timed int
	// slow counts the slow periods in a row, and stalled the ticks for which this write has lagged.
	slow, stalled int
	// backoff counts the recent hand-overs, of which the last was at the tick leftAt.
	backoff, leftAt int
}

func (p *pace) restart() { *p = pace{backoff: p.backoff, leftAt: p.leftAt} }

// timeEntries starts timing the newest entry if there is a new one, or notes that the timed one is committed.
func (r *replica) timeEntries(appended bool) {
	switch p := &r.pace; {
	case p.index == 0 && appended:
		p.index, p.committed, p.proposedAt = r.lastIndex, false, r.g.config.Runtime.Now()
	case p.index != 0 && !p.committed && r.state.Commit >= p.index:
		p.committed, p.committedAt = true, r.g.config.Runtime.Now()
	}
}

// written notes that the replica's own disk has the log up to last.
func (p *pace) written(last uint64, now time.Duration) {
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
	p.periodEnd, p.late, p.timed = now+pacePeriod, 0, 0
}

// watchOwnDisk hands the lead over if the leader's disk has hung, or is far slower than the others.
func (r *replica) watchOwnDisk() {
	g, p := r.g, &r.pace
	if r.writing && r.state.Commit > r.log.Last().Index {
		if p.stalled++; p.stalled%stalledTicks == 0 {
			g.log.Warn("the disk has stalled; handing the lead over")
			r.transferLead()
		}
	}
	if g.ticks-p.leftAt > forgiveTicks {
		p.backoff = 0
	}
	if p.slow >= slowPeriods<<(2*p.backoff) && r.stepAside(g.space(g.config.Slot), "the disk is far slower than the other replicas'") {
		p.backoff, p.leftAt = min(p.backoff+1, maxSlowBackoff), g.ticks
	}
}
