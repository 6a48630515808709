package replica

import (
	"os"
	"time"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/storage/block"
)

// maxDelivered bounds the bytes that are delivered for one step.
const maxDelivered = 4 << 20

// deliveryGap is the wall time for which a delivery waits for the stepper's earlier commands. While commits are quicker,
// a payment is behind one delivery at most. Slower commits take about as long whatever they hold, so several deliveries
// then share each (journal/overlap.md).
const deliveryGap = 8 * time.Millisecond

// deliveries decides when a leader proposes the next part of a backlog. It is only a pace: the ledger bounds what waits
// for a step, and the links offer again whatever is lost with a leader.
type deliveries struct {
	// entries and bytes have been proposed since the last step, and plain is those of the entries that need no model.
	entries, plain, bytes int
	// underWay counts the steps and deliveries that are neither applied nor failed. The last was proposed at sentAt.
	underWay int
	sentAt   time.Duration
	// flowing says that the links had a backlog when they were last asked, so that the next delivery is worth a timer.
	flowing bool
}

// fill reports whether they are enough for the step after last, which has that limit.
//
// Groups bring one stream at a time, and the merge wants all streams level. So a leader delivers twice what a step takes
// in, until about a group of each stream is parked for the ledger to choose from. A plain piece is decoded even if it is parked.
func (d *deliveries) fill(last *ledger.Summary, limit int) bool {
	if d.entries < limit || d.bytes >= maxDelivered {
		return d.bytes >= maxDelivered
	}
	stock := 2 * limit * last.View.Streams()
	return xOld || last.Format < ledger.Format7 || d.entries+d.plain >= 2*limit || last.View.Waiting(stock) == stock
}

// nextAt is the earliest time for another delivery.
func (d *deliveries) nextAt() time.Duration {
	if d.underWay == 0 {
		return 0
	}
	if xOld {
		return d.sentAt + time.Second
	}
	return d.sentAt + deliveryGap
}

func (d *deliveries) add(pieces []block.Piece) {
	d.flowing = len(pieces) > 0
	for _, p := range pieces {
		d.entries, d.bytes = d.entries+p.Count, d.bytes+len(p.Data)
		if !block.NeedsModel(p.Data) {
			d.plain += p.Count
		}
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

var xOld = os.Getenv("X_OLD") != ""
