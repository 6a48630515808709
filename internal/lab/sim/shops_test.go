package sim

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica"
)

// TestRandomShops has every kind of fault, while captures race voids, refunds each other, and cancellations their payments.
func TestRandomShops(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		v.Shops, v.Dated = true, v.Seed%4 == 0
		RunStorm(t, v, []func(*Storm, *Machine) []Fault{(*Storm).roughFaults, (*Storm).diskErrors, (*Storm).creditFaults}[v.Seed%3])
	})
}

// TestRandomShopRestores loses whole outposts too, and so keys, holds, and payments that were refunded.
func TestRandomShopRestores(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		v.Shops, v.Dated = true, v.Seed%5 == 0
		t.Logf("%+v", runLosses(t, v, []func(*Storm, *Machine) []Fault{nil, (*Storm).creditFaults}[v.Seed%2], func(w *World) {
			if v.Seed%3 == 0 {
				w.AddVaults()
			}
		}))
	})
}

// TestRandomShopCovers loses credits that accounts with money on hold have spent.
func TestRandomShopCovers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		v.Shops = true
		loseEveryHolder(t, v, func(*lossStorm) {})
	})
}

// unasked reports whether an outpost made an entry that no answer names.
func unasked(e *entry.Entry) bool {
	return e.Kind.OfOutpost() || e.Memo == entry.LeavingMemo || e.Kind == entry.Void && e.Memo == entry.ExpiryMemo || strings.HasPrefix(e.Memo, "From closed account")
}

// freezeOnce makes no retry, since one whose key a restore has lost is made again.
func (c *lossClients) freezeOnce(r ledger.Request) {
	if c.frozenBy == nil {
		c.Checker.FreezesUnrecorded, c.frozenBy = true, map[entry.ID]entry.Account{}
	}
	c.sentOnce = append(c.sentOnce, r.From)
	m := c.anyReplica(r.From.Home())
	m.Receive(c.upTo(ms), func(to *replica.Replica) {
		process := m.process
		to.SubmitAsync(alone(r), func(receipt ledger.Receipt, err error) {
			if m.process == process && err == nil && receipt.Answers[0].Outcome == ledger.Accepted {
				c.frozenBy[receipt.Answers[0].ID(m.Home)] = r.From
			}
		})
	})
}

func (c *lossClients) shop(home entry.Outpost) {
	for _, r := range c.shopRequests(home) {
		if r.Kind == entry.Freeze {
			c.freezeOnce(r)
			continue
		}
		if r.Kind != request.Cancel {
			c.begin(alone(r))
			continue
		}
		if old := pick(c.Sim, c.batches...).Requests[0]; old.Kind == entry.Payment && c.rand.IntN(2) == 0 { // a restore may have lost that key
			r.From, r.Key = old.From, old.Key
		}
		m := c.anyReplica(r.From.Home())
		m.Receive(c.upTo(ms), func(to *replica.Replica) {
			process, life := m.process, c.lives[m]
			to.SubmitAsync(&ledger.Batch{Requests: []ledger.Request{r}}, func(receipt ledger.Receipt, err error) {
				if m.process == process && err == nil && receipt.Answers[0].Reason == request.Cancelled {
					life.Cancelled(r.Key)
				}
			})
		})
	}
}

func TestHoldsAndRefundsInATailFollowTheirNewIDs(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	t.Run("made again later", func(t *testing.T) { sellInATail(t, false) })
	t.Run("made again in place", func(t *testing.T) { sellInATail(t, true) })
}

func sellInATail(t *testing.T, inPlace bool) {
	w := CalmWorld(t)
	customer, shop := entry.NewAccount(Near, 1), entry.NewAccount(Near, 2)
	capture := func(id entry.ID) ledger.Request {
		return ledger.Request{Kind: request.Capture, From: customer, To: shop, Amount: 45, Of: &id, Key: w.newKey()}
	}
	refund := func(id entry.ID) ledger.Request {
		return ledger.Request{Kind: request.Refund, From: shop, To: customer, Amount: 30, Of: &id, Key: w.newKey()}
	}
	var tail []ledger.Request
	sell := func(home entry.Outpost) []ledger.Request {
		if home != Near {
			return nil
		}
		for _, key := range []string{"captured", "open"} {
			tail = append(tail, ledger.Request{Kind: entry.Hold, From: customer, To: shop, Amount: 60, Release: ledger.ReleaseAfter(1000 * time.Hour), Key: key})
		}
		n := w.ledgerOf(w.Leader(Near)).Count(Near)
		tail = append(tail, capture(entry.ID{Stream: Near, Number: n + 1}), refund(entry.ID{Stream: Near, Number: n + 3}), ledger.Request{Kind: request.Cancel, From: customer, Key: "late"})
		return tail
	}
	finish := w.requireOneLedger
	if inPlace {
		s := w.payWagesAfter(sell, Near)
		s.spend(false)
		s.lose(payers...)
		s.bringBack(payers...)
		w.recovered(Near)
		finish = s.requirePaidOnce
	} else {
		w.Blackout(Near, true)
		last, _ := w.lastDiskWithTail(&ledger.Batch{Requests: sell(Near)})
		disk := w.salvageLastDisk(last)
		w.destroy(Near)
		w.restore(Near, disk, ledger.Restore{})
		w.Blackout(Near, false)
		w.recovered(Near)
	}
	ask := func(rows ...ledger.Request) ledger.Receipt {
		receipt, err := w.offer(Near, &ledger.Batch{Requests: rows})
		w.Must(err)
		return receipt
	}
	again := ask(tail...)
	id := func(row int) entry.ID { return again.Answers[row].ID(Near) }
	cut, _ := again.Closings[0].Cut(Near)
	w.Require(cut.InPlace == inPlace && again.Answers[3].Replayed && id(0).Incarnation != 0, "the tail is answered with %+v", again)
	got := ask(capture(id(0)), refund(id(2)), ledger.Request{From: customer, To: shop, Amount: 1, Key: "late", AllowDuplicate: true}, capture(id(1))).Answers
	for i, want := range []ledger.Reason{request.HoldEnded, request.ExceedsPayment, request.Cancelled, 0} {
		w.Require(got[i].Reason == want, "request %d gets %+v", i, got[i])
	}
	b := w.balanceOf(customer)
	w.Require(b.Available == poor-45+30-45 && b.Held == 0, "the customer has %+v", b)
	w.count[Near] = got[3].Number
	finish()
}
