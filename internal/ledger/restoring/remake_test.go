package restoring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/block"
)

const newLife = 7

// restoreWithTail makes a tail at Mars, and restores it an hour later. It gives a closing that has all of the tail made again.
func restoreWithTail(t *testing.T, mars *Outpost, tail func()) *closing.Closing {
	mars.Tick(time.Second)
	cut := closing.Cut{Stream: Mars, Count: mars.Count(Mars), Opens: newLife, Floor: entry.Stamp(mars.Clock), Dated: mars.Clock}
	mars.Commit(ledger.TailMark(), nil)
	mars.Tick(time.Second)
	tail()
	mars.Tick(time.Second)
	cut.Remade = mars.Count(Mars) - cut.Count
	mars.Clock = mars.Clock.Add(time.Hour)
	Must(t, mars.Control(ledger.Control{Restore: &ledger.Restore{Life: newLife}}))
	return &closing.Closing{ID: 2, Cuts: []closing.Cut{cut}, Needs: make([]closing.Prefix, 3)}
}

func learn(t *testing.T, c *closing.Closing, all ...*Outpost) {
	for _, o := range all {
		Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: c}}))
		o.Tick(time.Second)
	}
}

// The other replicas may have given that number to another of the bank's customers.
func TestABanksOpeningLosesItsAutomaticNumberWhenItIsMadeAgain(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	bank := mars.Charter("100-199")
	open := func(key string, number uint32) entry.Account {
		return mars.Submit(&ledger.Batch{Bank: bank, Requests: []ledger.Request{{Kind: entry.Open, To: Account(Mars, number), Memo: key, Key: key}}})[0].Account
	}
	learn(t, restoreWithTail(t, mars, func() {
		Want(t, "Alice's first number", open("Alice", 0), Account(Mars, 100))
		open("Carol", 150)
		mars.Pay(Account(Mars, 1), Account(Mars, 100), 5)
	}), mars)
	_, err := mars.Balance(Account(Mars, 100))
	Want(t, "whether the number is in use", err == nil, false)
	Want(t, "what Alice has", mars.BalanceOf(open("Alice", 0)).Available, 5)
	Want(t, "a number that the bank chose", open("Carol", 150), Account(Mars, 150))
}

func TestTheTrailSaysWhatBecameOfATail(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	c := restoreWithTail(t, mars, func() {
		for range 3 {
			mars.Pay(Account(Mars, 1), Account(Mars, 2), 1)
		}
	})
	Must(t, mars.Control(ledger.Control{Move: &closing.Move{Uncommitted: AccountsEach + 3}}))
	learn(t, c, mars)
	Want(t, "the entries", mars.Count(Mars), AccountsEach+2)
	_, trail, _ := mars.Oversight()
	var got []string
	for r, err := range trail.From(1, 0) {
		if Must(t, err); r.Event > oversight.Restored {
			got = append(got, fmt.Sprint(r.Event, ": ", r.Subject, " as ", r.First, r.Last, r.Life))
		}
	}
	Want(t, "the records", fmt.Sprint(got), "[remade: the last disk's entries 5 to 6 as 5 6 7 dropped: the last disk's entries 7 to 7 as 0 0 0]")
}

// The entries that are made again may arrive one by one, and a stream's watermark may be weeks ahead of their dates.
func TestNoPeriodIsCompleteUntilAWholeTailHasArrived(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	var first entry.Time
	c := restoreWithTail(t, mars, func() {
		first = mars.Clock
		mars.Pay(Account(Mars, 1), Account(Earth, 1), 1)
		mars.Tick(time.Minute)
		mars.Pay(Account(Mars, 1), Account(Earth, 1), 2)
	})
	learn(t, c, earth, mars)
	awaited := func() bool {
		coverage, err := earth.Coverage(first)
		Must(t, err)
		return slices.Contains(coverage.Awaited, Mars)
	}
	piece, err := mars.Summary().View.Piece(Mars, AccountsEach+1, AccountsEach+1, true)
	Must(t, err)
	earth.Step(ledger.Step{Pieces: []block.Piece{piece}})
	Want(t, "the entries that have arrived", earth.Count(Mars), AccountsEach+1)
	Want(t, "whether Mars is awaited after one", awaited(), true)
	earth.Hear(mars)
	Want(t, "whether it is awaited after both", awaited(), false)
}

func TestACaptureThatIsMadeAgainStaysBeforeItsHoldsExpiry(t *testing.T) {
	for name, earthToo := range map[string]bool{"alone": false, "with another outpost, whose credits may be lost": true} {
		t.Run(name, func(t *testing.T) {
			mars := NewFoundedOutposts(t)[Mars]
			hold := ledger.Request{Kind: entry.Hold, From: Account(Mars, 1), To: Account(Mars, 2), Amount: 5, Release: ledger.ReleaseAfter(time.Minute)}
			id := mars.Request(hold).ID(Mars)
			var accepted entry.Time
			c := restoreWithTail(t, mars, func() {
				accepted = mars.Row(Mars, mars.Request(ledger.Request{Kind: request.Capture, From: hold.From, To: hold.To, Amount: 5, Of: &id}).Number).AcceptedAt
			})
			if earthToo {
				c.Cuts, accepted = append(c.Cuts, closing.Cut{Stream: Earth, Count: AccountsEach, Opens: 9, Floor: c.Cuts[0].Floor}), mars.Clock.Add(time.Second)
			}
			learn(t, c, mars)
			capture := mars.Row(Mars, id.Number+1)
			Want(t, "what it pays", capture.Amount, 5)
			Want(t, "its date", capture.AcceptedAt, accepted)
		})
	}
}

func TestKnownIssueACaptureIsRemadeAfterItsHoldsExpiryIfTwoOutpostsAreRestored(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	hold := mars.Request(ledger.Request{Kind: entry.Hold, From: Account(Mars, 1), To: Account(Mars, 2), Amount: 5, Release: ledger.ReleaseAfter(time.Minute)}).ID(Mars)
	expiry := mars.Row(Mars, hold.Number).AcceptedAt.Add(time.Minute)
	c := restoreWithTail(t, mars, func() {
		mars.Request(ledger.Request{Kind: request.Capture, From: Account(Mars, 1), To: Account(Mars, 2), Amount: 5, Of: &hold})
	})
	c.Cuts = append(c.Cuts, closing.Cut{Stream: Earth, Count: AccountsEach, Opens: 9, Floor: c.Cuts[0].Floor})
	learn(t, c, mars)
	capture := mars.Row(Mars, hold.Number+1)
	Want(t, "what it pays", capture.Amount, 5)
	knowntest.ExpectFailure(t, capture.AcceptedAt <= expiry, "it is dated %v after the expiry", capture.AcceptedAt.Sub(expiry))
}
