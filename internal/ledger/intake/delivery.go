package intake

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/storage/block"
)

// DeliveryCommand encodes pieces that the next step will take in, from Format3 on. A step must wait
// for the last one's work, and a delivery need not. So a backlog goes through the log during that
// work, in commands that are small enough for payments to pass between them (journal/intake.md).
//
// lastClosing is as in a Step, and so is the command's tag.
func DeliveryCommand(format formats.Format, reading entry.Time, lastClosing uint64, pieces []block.Piece) []byte {
	return (&Step{LastClosing: lastClosing, Pieces: pieces}).command(formats.DeliveryCommand, format, reading)
}

// MaxDeliveries bounds the bytes that wait for a step. One leader delivers far less, but several in a row may commit no step.
const MaxDeliveries = 16 << 20

// Deliveries are those since the last step. A snapshot needs none, since it is cut at a step.
type Deliveries struct {
	list  []*Step
	bytes int
}

// Add ignores a delivery beyond the bound. Its pieces are not held, so the links bring them again.
func (d *Deliveries) Add(delivery *Step, size int) {
	if d.bytes+size <= MaxDeliveries {
		d.list, d.bytes = append(d.list, delivery), d.bytes+size
	}
}

// Bytes is the size of their commands.
func (d *Deliveries) Bytes() int { return d.bytes }

// HandTo puts the pieces before the step's own, except those that were gathered under other closings.
func (d *Deliveries) HandTo(next *Step) {
	var pieces []block.Piece
	for _, delivery := range d.list {
		if delivery.LastClosing == next.LastClosing {
			pieces = append(pieces, delivery.Pieces...)
		}
	}
	if *d = (Deliveries{}); pieces != nil {
		next.Pieces = append(pieces, next.Pieces...)
	}
}
