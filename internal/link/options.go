package link

import (
	"cmp"
	"time"

	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/pace"
)

// Options are limits of size and rate. Zero means the production default.
type Options struct {
	// GroupBlocks is the most blocks in a group, a power of two. Larger groups need a thinner margin
	// against loss, but finish later, so narrow links use fewer. Senders share a backlog only if they agree on it.
	GroupBlocks int
	// InboxBytes bounds what has been heard and is not yet committed.
	InboxBytes int
	// AheadBytes bounds what an overloaded link adds to the far end's disk behind a gap.
	AheadBytes int64
	// Memory is the budget that the inbox and every queue take their shares from.
	Memory *memory.Budget
	// Intake is the bytes of a backlog that the far end is taken to add to its streams in a wall second.
	// The default is for six cores (journal/catch-up.md).
	Intake float64
	// SheavesInSilence has even the best link send only a sheaf while it is silent.
	SheavesInSilence bool
}

func (o Options) withDefaults() Options {
	o.GroupBlocks = cmp.Or(o.GroupBlocks, 256)
	o.InboxBytes = cmp.Or(o.InboxBytes, int(memory.Inbox.Most))
	o.AheadBytes = cmp.Or(o.AheadBytes, 2<<30)
	o.Intake = cmp.Or(o.Intake, 30e6)
	return o
}

// longDelay is the light time from which a link counts as long. On a long link, avoiding a round
// trip is worth almost any amount of parity, memory and repetition.
const longDelay = time.Minute

func isLong(l network.Link) bool { return l.Delay >= longDelay }

// timing holds the periods and timeouts. Those that wait for a process have a floor in wall time,
// because emulation speeds up links but not disks or elections.
type timing struct {
	tick          time.Duration // between floods of new entries
	report        time.Duration // between reports, and between live stripes on a long link
	round         time.Duration // between looks at the backlog and the routes
	flood         time.Duration // between sending every report and watermark on every link
	failover      time.Duration // the longest that an outpost should be without a leader
	silence       time.Duration // after which a long link is dark
	slack         time.Duration // from an arrival to a report that must show it
	edge          time.Duration // how far apart the two directions of a channel may change
	replan        time.Duration // between looks at a short link's backlog
	commitTimeout time.Duration // after which a piece that is not committed is offered again, or forwarded to the leader
}

func newTiming(n *network.Network) timing {
	tick := max(time.Second, n.Mission(5*time.Millisecond))
	failover := n.Mission(1500 * time.Millisecond)
	silence := max(30*tick, failover)
	return timing{
		tick: tick, report: 2 * tick, round: 10 * tick, flood: 60 * tick,
		failover: failover, silence: silence, slack: silence + 30*tick,
		edge:          4*tick + n.Mission(100*time.Millisecond),
		replan:        max(tick, n.Mission(150*time.Millisecond)),
		commitTimeout: n.Mission(3 * time.Second),
	}
}

// On a long link a wrong verdict wastes hours, so its timeouts are generous. On a short link it
// costs a second copy, while waiting holds up finality. So a short link waits only for what the
// processes need, which is the same wall time at any speed (journal/one-copy.md).

// silenceOn is how long a link may be silent before it counts as dark. On a short link that is
// a few live stripes, and more if the link is slow or loses datagrams in runs.
func (t timing) silenceOn(link network.Link) time.Duration {
	if isLong(link) {
		return t.silence
	}
	datagram := time.Duration(pace.FullDatagram * 8 * int64(time.Second) / link.Rate)
	return min(t.silence, max(t.failover, time.Duration(5+2*link.Burst)*max(t.tick, datagram)+link.Jitter))
}

// slackOn is the time from an arrival over a link to a report that must show it.
func (t timing) slackOn(link network.Link) time.Duration {
	if isLong(link) {
		return t.slack
	}
	return max(t.tick, t.failover*4/3)
}
