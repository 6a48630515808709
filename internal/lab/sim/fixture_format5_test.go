package sim

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

// sendFormat5 sends every kind of request that format 5 has added, and gives the answers. A second call gets their replays.
func (w *World) sendFormat5(p period) (answers []ledger.Answer) {
	send := func(want ledger.Outcome, r ledger.Request) *entry.ID {
		r.Key = fmt.Sprintf("format 5, %d, %d", p, len(answers))
		a := w.answersTo(&ledger.Batch{Requests: []ledger.Request{r}})[0]
		w.Require(a.Outcome == want, "%+v got %+v", r, a)
		answers = append(answers, a)
		return new(w.ledgerOf(w.Outposts[Near][0]).Summary().Closings.Name(Near, a.Number))
	}
	first := 500 + 3*uint32(p)
	buyer, shop, closed := entry.NewAccount(Near, first), entry.NewAccount(Near, first+1), entry.NewAccount(Near, first+2)
	inAWeek := request.ReleaseAfter(7 * 24 * time.Hour)
	hold := ledger.Request{Kind: entry.Hold, From: buyer, To: shop, Amount: 9_00, Release: inAWeek}

	for _, account := range []entry.Account{buyer, shop, closed} {
		send(ledger.Accepted, ledger.Request{Kind: entry.Open, To: account, Amount: 100_00, Memo: "Holder"})
	}
	send(ledger.Accepted, hold)
	send(ledger.Accepted, ledger.Request{Kind: entry.Void, From: buyer, To: shop, Of: send(ledger.Accepted, hold)})
	paid := send(ledger.Accepted, ledger.Request{Kind: request.Capture, From: buyer, To: shop, Amount: 7_00, Of: send(ledger.Accepted, hold)})
	send(ledger.Accepted, ledger.Request{Kind: request.Refund, From: shop, To: buyer, Amount: 2_00, Of: paid})
	send(ledger.Accepted, ledger.Request{From: buyer, To: shop, Amount: 3_00, Release: inAWeek})
	send(ledger.Accepted, ledger.Request{Kind: entry.Rename, From: shop, Memo: "Bäckerei"})
	send(ledger.Accepted, ledger.Request{Kind: entry.Limit, From: buyer, Amount: 50_00})
	send(ledger.Refused, ledger.Request{From: buyer, To: shop, Amount: 60_00})
	send(ledger.Refused, ledger.Request{Kind: request.Cancel, From: buyer})
	send(ledger.Accepted, ledger.Request{Kind: entry.Freeze, From: closed})
	send(ledger.Accepted, ledger.Request{Kind: entry.Close, From: closed, To: shop})
	return answers
}
