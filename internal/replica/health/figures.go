package health

import (
	"math"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Round is the wall time between heartbeats, and between a Judge's looks at them.
const Round = 100 * time.Millisecond

// Cause is one of the things that all replicas do alike, and that a payment waits for at the leader.
type Cause int

// The causes.
const (
	LogWrites Cause = iota
	Applying
	// Unscheduled is time in which the process had work and did not run.
	Unscheduled
	// RoundTrip and Loss are on the way to the nearest majority.
	RoundTrip
	Loss
	Causes
)

func (c Cause) String() string {
	return [...]string{"log_writes", "applying", "unscheduled", "round_trip", "loss"}[c]
}

// Waits is how long a replica made others wait in the last second, on average and by cause.
type Waits [Causes]time.Duration

// Total is the wait for all causes.
func (w Waits) Total() (total time.Duration) {
	for _, d := range w {
		total += d
	}
	return total
}

// CPU is how a process has lately fared on its machine. Its shares are in percent of all the cores that it may use.
type CPU struct {
	// Wanted is the time for which its threads ran or were ready to.
	Wanted uint8
	// Room is the time that its machine had for it: that for which they ran, or the cores were idle.
	Room uint8
	// Queued is how long a thread that was ready waited for a core, on average.
	Queued time.Duration
}

// A leader of two cores wants up to 68% at an ordinary load, and 87% or more at overload. Its threads queue for up
// to 260 µs even then, and for 900 µs or more when other programs take the cores.
const (
	busyPercent = 80
	starvedFor  = 500 * time.Microsecond
)

// short reports whether the process has less CPU than it needs, so that all that it does is late.
func (c CPU) short() bool { return c.Wanted >= busyPercent || c.Queued >= starvedFor }

// Links is how a replica is in touch with other outposts.
type Links struct {
	// Looks counts the times that it has looked at its links.
	Looks uint64
	// Heard counts, by outpost, the looks at which a datagram had come from there. Only changes of these counts matter.
	Heard []uint64
	// Unanswered lists the outposts that report missing its calls while they hear a peer's.
	Unanswered []entry.Outpost
}

// Faults is a set of things that are wrong with a replica.
type Faults uint64

// The faults.
const (
	// Blocking says that payments wait for the loop that is stuck.
	Blocking Faults = 1 << iota
	// Uncertified says that its certificate has expired, so that no caller can connect to it.
	Uncertified
	// Undelivered says that it has lately stepped down, because its entries reached no follower.
	Undelivered
	// Unreached says that none of the replicas that hear it can connect to its API.
	Unreached
)

// Figures is what a replica says of its own health.
type Figures struct {
	// Stuck names a loop that has stopped making progress, if one has. One that payments wait for comes first.
	Stuck string
	// Stalled is how long that loop has been at its task. If none is stuck, it is the longest such time of any loop.
	Stalled time.Duration
	Links   Links
	Waits   Waits
	CPU     CPU
	// The rest is left out of the encoding, which earlier releases read.

	// Carrying is the part of the round trip that the network takes over long messages. A lack of CPU doesn't lengthen it.
	Carrying time.Duration
	Faults   Faults
}

// Append encodes f.
func (f *Figures) Append(dst []byte) []byte {
	dst = appendDuration(wire.Bytes(dst, f.Stuck), f.Stalled)
	dst = wire.Uint(wire.Uint(dst, f.Links.Looks), len(f.Links.Heard))
	for _, count := range f.Links.Heard {
		dst = wire.Uint(dst, count)
	}
	dst = wire.Uint(dst, len(f.Links.Unanswered))
	for _, outpost := range f.Links.Unanswered {
		dst = wire.Uint(dst, outpost)
	}
	for _, d := range f.Waits {
		dst = appendDuration(dst, d)
	}
	return appendDuration(append(dst, f.CPU.Wanted, f.CPU.Room), f.CPU.Queued)
}

// ReadFigures decodes what Append wrote.
func ReadFigures(r *wire.Reader) *Figures {
	f := &Figures{Stuck: string(r.Bytes()), Stalled: readDuration(r), Links: Links{Looks: r.Uint()}}
	for range r.Count() {
		f.Links.Heard = append(f.Links.Heard, r.Uint())
	}
	for range r.Count() {
		f.Links.Unanswered = append(f.Links.Unanswered, entry.Outpost(r.Below(entry.MaxOutposts)))
	}
	for c := range f.Waits {
		f.Waits[c] = readDuration(r)
	}
	f.CPU = CPU{r.Byte(), r.Byte(), readDuration(r)}
	return f
}

// maxMicros, which is 100 days, keeps sums of durations from overflowing.
const maxMicros = math.MaxInt64 >> 20

func appendDuration(dst []byte, d time.Duration) []byte {
	return wire.Uint(dst, uint64(min(max(d.Microseconds(), 0), maxMicros)))
}

func readDuration(r *wire.Reader) time.Duration {
	return time.Duration(r.Below(maxMicros+1)) * time.Microsecond
}
