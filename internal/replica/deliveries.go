package replica

import (
	"time"

	"meridian.example/meridian/internal/storage/block"
)

// maxDelivered bounds the bytes that are delivered for one step, which matters only when memos are long.
const maxDelivered = 4 << 20

// deliveryGap is the wall time for which a delivery waits for the stepper's earlier commands. While commits are quicker,
// a payment is behind one delivery at most. Slower commits take about as long whatever they hold, so several deliveries
// then share each (journal/overlap.md).
const deliveryGap = 8 * time.Millisecond

// deliveries decides when a leader proposes the next part of a backlog. It is only a pace: the ledger bounds what waits
// for a step, and the links offer again whatever is lost with a leader.
type deliveries struct {
	// entries and bytes have been proposed since the last step.
	entries, bytes int
	// underWay counts the steps and deliveries that are neither applied nor failed. The last was proposed at sentAt.
	underWay int
	sentAt   time.Duration
	// flowing says that the links had a backlog when they were last asked, so that the next delivery is worth a timer.
	flowing bool
}

// fill reports whether they are enough for a step with that limit.
func (d *deliveries) fill(limit int) bool { return d.entries >= limit || d.bytes >= maxDelivered }

// nextAt is the earliest time for another delivery.
func (d *deliveries) nextAt() time.Duration {
	if d.underWay == 0 {
		return 0
	}
	return d.sentAt + deliveryGap
}

func (d *deliveries) add(pieces []block.Piece) {
	d.flowing = len(pieces) > 0
	for _, p := range pieces {
		d.entries, d.bytes = d.entries+p.Count, d.bytes+len(p.Data)
	}
}

// deliveredLimit is the limit of a step whose pieces are delivered ahead. Installing costs the same
// for any step that touches most accounts, so with few accounts a longer one delays no payment more.
func deliveredLimit(most, accounts int) int {
	if accounts > most/4 {
		return most
	}
	return 2 * most
}
