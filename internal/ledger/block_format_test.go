package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/storage/block"
)

// payABlock adds a block's worth of payments, and gives the version of the block that they end in.
func (o *outpost) payABlock() block.Format {
	o.t.Helper()
	requests := make([]ledger.Request, block.Size)
	for i := range requests {
		from := uint32(1 + i%2)
		requests[i] = ledger.Request{Key: o.newKey(), From: account(o.home, from), To: account(o.home, 3-from), Amount: 1, Memo: fmt.Sprint("Invoice ", i)}
	}
	o.submit(&ledger.Batch{Requests: requests[:block.Size/2]}, &ledger.Batch{Requests: requests[block.Size/2:]})
	o.tick(time.Second)
	return block.FormatOf(o.entries(o.Summary().View.Count(o.home)).Pieces[0].Data)
}

func TestBlocksOfVersion2WaitForEveryOutpost(t *testing.T) {
	all := newOutposts(t)
	e, m, c := all[earth], all[mars], all[ceres]
	m.step(ledger.Step{CommonFormat: ledger.Format2})
	want(t, "the version while an outpost reads format 2", m.payABlock(), block.Format1)
	m.step(ledger.Step{CommonFormat: ledger.Format3})
	m.crash()
	want(t, "the version once all read format 3", m.payABlock(), block.Format2)
	want(t, "the version of a stream whose home has not heard that", e.payABlock(), block.Format1)

	held := m.Summary().View.Count(mars)
	c.format = ledger.Format2
	c.hear(m)
	want(t, "what format 2 takes in", c.Summary().View.Count(mars), 2*block.Size)
	want(t, "its alarm", c.Summary().Unreadable != "", true)
	c.format = ledger.Format3
	c.hear(m)
	want(t, "what format 3 takes in", c.Summary().View.Count(mars), held)
	relayed, err := c.Summary().View.Piece(mars, held, held, true)
	must(t, err)
	want(t, "the version that it relays", block.FormatOf(relayed.Data), block.Format2)
}
