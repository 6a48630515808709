package intake_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/storage/block"
)

// payABlock adds a block's worth of payments, and gives the version of the block that they end in.
func payABlock(o *Outpost) block.Format {
	o.T.Helper()
	requests := make([]ledger.Request, block.Size)
	for i := range requests {
		from := uint32(1 + i%2)
		requests[i] = ledger.Request{Key: o.NewKey(), From: Account(o.Self, from), To: Account(o.Self, 3-from), Amount: 1, Memo: fmt.Sprint("Invoice ", i)}
	}
	o.Submit(&ledger.Batch{Requests: requests[:block.Size/2]}, &ledger.Batch{Requests: requests[block.Size/2:]})
	o.Tick(time.Second)
	return block.FormatOf(o.Entries(o.Summary().View.Count(o.Self)).Pieces[0].Data)
}

func TestBlocksOfVersion2WaitForEveryOutpost(t *testing.T) {
	all := NewOutposts(t)
	e, m, c := all[Earth], all[Mars], all[Ceres]
	m.Step(ledger.Step{CommonFormat: ledger.Format2})
	Want(t, "the version while an outpost reads format 2", payABlock(m), block.Format1)
	m.Step(ledger.Step{CommonFormat: ledger.Format3})
	m.Crash()
	Want(t, "the version once all read format 3", payABlock(m), block.Format2)
	Want(t, "the version of a stream whose home has not heard that", payABlock(e), block.Format1)

	held := m.Summary().View.Count(Mars)
	c.Writes = ledger.Format2
	c.Hear(m)
	Want(t, "what format 2 takes in", c.Summary().View.Count(Mars), 2*block.Size)
	Want(t, "its alarm", c.Summary().Unreadable != "", true)
	c.Writes = ledger.Format3
	c.Hear(m)
	Want(t, "what format 3 takes in", c.Summary().View.Count(Mars), held)
	relayed, err := c.Summary().View.Piece(Mars, held, held, true)
	Must(t, err)
	Want(t, "the version that it relays", block.FormatOf(relayed.Data), block.Format2)
}
