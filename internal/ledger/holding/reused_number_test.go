package holding_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

func TestNeitherACaptureNorAClosedAccountPaysTheNewHolderOfALostNumber(t *testing.T) {
	for _, lead := range []time.Duration{0, 20 * time.Hour} {
		t.Run(lead.String(), func(t *testing.T) {
			all, restored, payee := NewFoundedOutposts(t), NewFoundedOutposts(t)[Mars], Account(Mars, 99)
			earth := all[Earth]
			Must(t, earth.Control(ledger.Control{Lead: &lead}))
			open := func(at *Outpost, name string) entry.Number {
				number := at.Request(ledger.Request{Kind: entry.Open, To: payee, Memo: name}).Number
				at.Tick(time.Second)
				earth.Hear(at)
				return number
			}
			// bind makes a hold and a closing. Its result tries both, and says whether each has paid.
			bind := func(closed entry.Account) func() [2]bool {
				held := earth.Request(hold(visitor, payee, 5, Day))
				closing := earth.Request(ledger.Request{Kind: entry.Close, From: closed, To: payee})
				Want(t, "why the hold and the closing were refused", [...]request.Reason{held.Reason, closing.Reason}, [2]request.Reason{})
				payer := all[Ceres]
				payer.Pay(Account(Ceres, 1), closed, 7)
				return func() [2]bool {
					captured := earth.Request(ledger.Request{Kind: request.Capture, From: visitor, To: payee, Amount: 5, Of: new(held.ID(Earth))})
					for _, o := range []*Outpost{payer, restored, earth} {
						o.Tick(Day)
					}
					earth.Hear(payer, restored)
					return [2]bool{captured.Outcome == ledger.Accepted, earth.BalanceOf(closed).Available == 0}
				}
			}
			earth.Tick(time.Minute)
			lost := open(all[Mars], "The shop")
			payTheShop := bind(Account(Earth, 2))
			earth.CutMars(lost-1, 1)
			restored.CutMars(lost-1, 1)
			restored.Tick(time.Hour)
			open(restored, "A stranger")
			if lead == 0 { // with one, the next entries have the very date of that opening
				earth.Tick(2 * time.Hour)
			}
			payTheStranger := bind(Account(Earth, 3))
			captured := earth.Request(hold(visitor, payee, 5, Day)).ID(Earth)
			Want(t, "a capture for the stranger", earth.Request(ledger.Request{Kind: request.Capture, From: visitor, To: payee, Amount: 5, Of: &captured}).Reason, 0)
			Want(t, "whether the shop's hold and closing paid the stranger", payTheShop(), [2]bool{})
			Want(t, "whether a closing into the stranger's account paid it", payTheStranger()[1], true)
		})
	}
}
