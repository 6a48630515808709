package holding_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

func TestNeitherACaptureNorAClosedAccountPaysTheNewHolderOfALostNumber(t *testing.T) {
	for name, c := range map[string]struct{ lead, fast time.Duration }{"plain": {}, "a lead": {lead: 20 * time.Hour}, "a fast clock": {fast: 3 * time.Hour}} {
		t.Run(name, func(t *testing.T) {
			all, restored, payee := NewFoundedOutposts(t), NewFoundedOutposts(t)[Mars], Account(Mars, 99)
			earth := all[Earth]
			Must(t, earth.Control(ledger.Control{Lead: &c.lead}))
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
			earth.Tick(time.Minute + c.fast)
			lost := open(all[Mars], "The shop")
			payTheShop := bind(Account(Earth, 2))
			earth.Tick(0)
			earth.CutMars(lost-1, 1)
			restored.CutMars(lost-1, 1)
			restored.Tick(time.Hour)
			open(restored, "A stranger")
			if c.lead == 0 { // with one, the next entries have the very date of that opening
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

var newPayee = Account(Mars, 99)

// Earth is lost with Mars, which then gives a lost number to a stranger. Earth's last disk has a hold for the lost account, and
// a payment to another lost account, at which Earth stops making entries again. So it makes fewer than its cut allows.
func TestOnlyAHoldThatIsMadeAgainIsKeptFromTheNewHolderOfALostNumber(t *testing.T) {
	const life = 7
	all, mars := NewFoundedOutposts(t), NewFoundedOutposts(t)[Mars]
	earth, otherPayee := all[Earth], Account(Mars, 98)
	for _, id := range []entry.Account{newPayee, otherPayee} {
		all[Mars].Request(ledger.Request{Kind: entry.Open, To: id, Memo: "A shop"})
	}
	all[Mars].Tick(time.Second)
	earth.Tick(time.Minute)
	earth.Hear(all[Mars])
	earth.Commit(ledger.TailMark(), nil)
	remade := entry.ID{Stream: Earth, Number: earth.Request(hold(visitor, newPayee, 5, Day)).Number, Incarnation: life}
	Want(t, "the tail's payment", earth.Pay(visitor, otherPayee, 1).Outcome, ledger.Accepted)

	c := &closing.Closing{ID: 2, Needs: make([]closing.Prefix, len(all))}
	for _, s := range []entry.Outpost{Earth, Mars, Ceres} {
		c.Needs[s].Count = AccountsEach
		c.Cuts = append(c.Cuts, closing.Cut{Stream: s, Count: AccountsEach, Opens: life, Floor: entry.Stamp(earth.Clock)})
	}
	c.Cuts[Earth].Remade = 2
	for _, o := range []*Outpost{earth, mars} {
		Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
		Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: c}}))
	}
	mars.Tick(2 * time.Minute)
	Want(t, "the stranger's opening", mars.Request(ledger.Request{Kind: entry.Open, To: newPayee, Memo: "A stranger"}).Outcome, ledger.Accepted)
	mars.Tick(time.Second)
	earth.Tick(time.Hour)
	earth.Hear(mars)
	Want(t, "the entries that Earth has made again", earth.Count(Earth), AccountsEach+1)
	earth.UntilSnapshot()
	earth.Crash()

	capture := func(id entry.ID) request.Reason {
		return earth.Request(ledger.Request{Kind: request.Capture, From: visitor, To: newPayee, Amount: 5, Of: &id}).Reason
	}
	later := earth.Request(hold(visitor, newPayee, 5, Day)).ID(Earth)
	Want(t, "why each capture was refused", [...]request.Reason{capture(remade), capture(later)}, [...]request.Reason{request.UnknownPayee, 0})
}

// Earth is lost with Mars. Its new life makes two entries of a last disk again, of which the second is a hold for the lost account.
// No record says how many it has made, as in format 6.
func TestAHoldThatIsMadeAgainPaysNoNewHolderOfALostNumber(t *testing.T) {
	earth, capture := restoredWithMars(t, ledger.NewestFormat, 2)
	earth.Pay(visitor, Account(Earth, 2), 1)
	remade, later := earth.Request(hold(visitor, newPayee, 5, Day)).ID(Earth), earth.Request(hold(visitor, newPayee, 5, Day)).ID(Earth)
	Want(t, "why each capture was refused", [...]request.Reason{capture(remade), capture(later)}, [...]request.Reason{request.UnknownPayee, 0})
}

// Earth's last disk had two entries, and in format 6 it makes only the first again. That is a hold for the lost account.
func TestTheUpgradeEndsTheEntriesThatMayBeFromALastDisk(t *testing.T) {
	earth, capture := restoredWithMars(t, ledger.Format6, 2)
	remade := earth.Request(hold(visitor, newPayee, 5, Day)).ID(Earth)
	earth.Writes = ledger.Format7
	later := earth.Request(hold(visitor, newPayee, 5, Day)).ID(Earth)
	Want(t, "why each capture was refused", [...]request.Reason{capture(remade), capture(later)}, [...]request.Reason{request.UnknownPayee, 0})
}

// Earth's last disk had one entry, which is not made again. Format 6 has no record of that, and the hold is placed before the upgrade.
func TestLimitAHoldFromFormat6PassesForOneOfALastDisk(t *testing.T) {
	earth, capture := restoredWithMars(t, ledger.Format6, 1)
	held := earth.Request(hold(visitor, newPayee, 5, Day)).ID(Earth)
	earth.Writes = ledger.Format7
	reason := capture(held)
	knowntest.Limit(t, reason == request.UnknownPayee, "the capture got %v", reason)
}

// As above in format 7, but Earth has the closing and no record of its tail, as when it is restored again from an older copy.
func TestKnownIssueAnOlderCopyTakesANewHoldForOneOfALastDisk(t *testing.T) {
	earth, capture := restoredWithMars(t, ledger.NewestFormat, 1)
	reason := capture(earth.Request(hold(visitor, newPayee, 5, Day)).ID(Earth))
	knowntest.ExpectFailure(t, reason == 0, "the capture got %v", reason)
}

// Earth's last disk had one entry, which is not made again. Only Earth knows that, so reads go by what the closing allowed.
// See journal/bugs/real-payee-refused-in-restore.md.
func TestKnownIssueAReadTakesANewHoldForOneOfALastDisk(t *testing.T) {
	earth, _ := restoredWithMars(t, ledger.NewestFormat, 1)
	row := earth.Row(Earth, earth.Request(hold(visitor, newPayee, 5, Day)).Number)
	knowntest.ExpectFailure(t, !earth.NamesLostPayee(&row), "the payee's reads leave the hold out")
}

// restoredWithMars restores Earth, from a last disk with so many entries in its tail, and Mars, which then opens newPayee.
func restoredWithMars(t *testing.T, format ledger.Format, tail entry.Number) (_ *Outpost, capture func(hold entry.ID) request.Reason) {
	all := NewOutposts(t)
	for _, o := range all {
		o.Founded, o.Writes = format, format
		o.Crash()
	}
	earth, mars := all[Earth], all[Mars]
	c := closing.Closing{ID: 2, Needs: make([]closing.Prefix, len(all))}
	for _, o := range []*Outpost{earth, mars} {
		c.Needs[o.Self].Count = o.Summary().View.Count(o.Self)
		c.Cuts = append(c.Cuts, closing.Cut{Stream: o.Self, Count: c.Needs[o.Self].Count, Opens: 1, Floor: o.Summary().Watermark.Time})
	}
	c.Cuts[0].Remade = tail
	for _, o := range []*Outpost{earth, mars} {
		o.Hooks().Restored(ledger.Restoration{}, closing.Closings{c})
		o.Tick(time.Second)
	}
	mars.Request(ledger.Request{Kind: entry.Open, To: newPayee, Memo: "A stranger"})
	mars.Tick(time.Second)
	earth.Tick(time.Hour)
	earth.Hear(mars)
	return earth, func(id entry.ID) request.Reason {
		return earth.Request(ledger.Request{Kind: request.Capture, From: visitor, To: newPayee, Amount: 5, Of: &id}).Reason
	}
}
