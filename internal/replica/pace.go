package replica

import (
	"time"

	"meridian.example/meridian/internal/base/xdiag"
)

// A command costs every replica an fsync and a dozen wake-ups, whatever it holds, so batches that arrive close
// together share one. Among neighbours, commands leave as often as the machines get through them. The time that a
// command spends between buildings keeps no machine busy, so there several follow it at even gaps.
// The values trade median latency against CPU, and were measured in journal/wake-ups.md, one-flush.md and distance.md.
const (
	// quickCommit is the time that a command may take on the machines before batches are held back for it.
	quickCommit = 500 * time.Microsecond
	// longestGap bounds the wait for other batches, however slow commits are.
	longestGap = 6 * time.Millisecond
	// slowCommit is the time from which a command no longer waits for the one before it.
	slowCommit = longestGap / 2
	// commandsOnMachines may be in flight between neighbouring machines, and commandsOnTheWay more between distant ones.
	commandsOnMachines, commandsOnTheWay = 2, 8
)

var more = map[bool]int{true: 2}[xdiag.On("fl4")]

var crowdMost = map[bool]int{true: 3}[xdiag.On("c3")] + map[bool]int{true: 4}[xdiag.On("c4")] + map[bool]int{true: 8}[xdiag.On("c8")]

// pace says when the next small command may leave.
type pace struct {
	// distance is the round trip to a majority, or 0 among neighbours.
	distance time.Duration
	// work is how long a command takes beyond that, smoothed.
	work     time.Duration
	inFlight int
}

// ended takes the time that a command took, and the distance as it is now.
func (p *pace) ended(took, distance time.Duration) {
	p.distance = distance
	p.inFlight--
	p.work += (min(max(took-p.distance, 0), longestGap) - p.work) / 16
}

// gap is the time from one command to the next. Machines that are short of CPU can pass for a little distant,
// so it still grows with the work that the distance doesn't cover.
func (p *pace) gap() time.Duration {
	gap := p.work - p.distance
	if p.work < slowCommit {
		gap -= quickCommit
	}
	if p.distance > 0 {
		return max(gap, (p.distance+p.work)/commandsOnTheWay)
	}
	return gap
}

// awaitsLast reports whether the end of the last command can stand for the gap, which spares a timer.
func (p *pace) awaitsLast() bool { return p.inFlight > 0 && p.distance == 0 && p.work < slowCommit }

// full reports whether as many small commands are in flight as may be.
func (p *pace) full(many bool) bool {
	if many && p.inFlight < crowdMost {
		return false
	}
	if p.distance > 0 {
		return p.inFlight >= commandsOnMachines+commandsOnTheWay
	}
	return p.inFlight >= commandsOnMachines+more
}
