package restoring

import (
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/recovery"
)

// The audit trail has the records of a tail's commands, which name the ids that its entries had. So it is told what became of those.

// recordTail adds a record for each run of entries that was made again, and one for the rest. It needs the lock.
func (rc *Restorer) recordTail(p *tailPlace) {
	if rc.Format.Get() < formats.V8 {
		return
	}
	former := p.closings.Incarnation(p.home, p.After)
	for first, end := 0, 1; first < p.held; first, end = end, end+1 {
		id := p.ids[first]
		for end < p.held && p.ids[end].Number == p.ids[end-1].Number+1 && p.ids[end].Incarnation == id.Incarnation {
			end++
		}
		if id.Incarnation != former {
			effect := oversight.Effect{Subject: formerNumbers(p.Tail, first, end), First: id.Number, Last: p.ids[end-1].Number, Life: id.Incarnation}
			rc.Trail.Settle(oversight.Remade, effect, rc.Order.Reading)
		}
	}
	rc.recordDropped(p.Tail, p.held)
}

// recordDropped follows the loss of a tail's entries from an index on. It needs the lock.
func (rc *Restorer) recordDropped(t *recovery.Tail, first int) {
	if first < len(t.Entries) && rc.Format.Get() >= formats.V8 {
		rc.Trail.Settle(oversight.Dropped, oversight.Effect{Subject: formerNumbers(t, first, len(t.Entries))}, rc.Order.Reading)
	}
}

func formerNumbers(t *recovery.Tail, first, end int) string {
	return fmt.Sprintf("the last disk's entries %d to %d", t.After+entry.Number(first+1), t.After+entry.Number(end))
}
