package detailing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

var payer, payee = Account(Earth, 1), Account(Mars, 1)

// life is the incarnation that a restore opens.
const life entry.Incarnation = 7

func invoice(name string) *entry.Details {
	u := entry.UETR(xxh3.HashString128(name).Bytes())
	u[6], u[8] = 0x40, 0x80
	return &entry.Details{UETR: u, EndToEndID: "INV-" + name, Remittance: "Rent for " + name}
}

// pay makes a payment of 1 with details, publishes it, and gives its number.
func pay(o *Outpost, to entry.Account, name string) entry.Number {
	o.T.Helper()
	a := o.Request(ledger.Request{From: Account(o.Self, 1), To: to, Amount: 1, Details: invoice(name)})
	Want(o.T, "the outcome", a.Outcome, ledger.Accepted)
	o.Tick(time.Second)
	return a.Number
}

// payMany pays the accounts in turn, each time with the details that its key gives.
func payMany(o *Outpost, count int, to ...entry.Account) (byNumber map[entry.Number]*entry.Details) {
	b := &ledger.Batch{Requests: []ledger.Request{{Kind: entry.Deposit, To: Account(o.Self, 1), Amount: entry.Amount(count), Key: o.NewKey()}}}
	for i := range count {
		key := o.NewKey()
		b.Requests = append(b.Requests, ledger.Request{From: Account(o.Self, 1), To: to[i%len(to)], Amount: 1, Key: key, Details: invoice(key)})
	}
	byNumber = map[entry.Number]*entry.Details{}
	for i, a := range o.Submit(b)[1:] {
		byNumber[a.Number] = b.Requests[i+1].Details
	}
	o.Tick(time.Second)
	return byNumber
}

func numbers(first, last entry.Number) spans.Set { return spans.Set{{First: first, Last: last}} }

// wantDetails checks the state of an entry's details, and the details if they are given.
func wantDetails(t *testing.T, o *Outpost, stream entry.Outpost, n entry.Number, state entry.DetailsState, d *entry.Details) {
	t.Helper()
	row, want := o.Detailed(stream, n), entry.Details{}
	if d != nil {
		want = *d
	}
	Want(t, fmt.Sprintf("the state of the details of %d at outpost %d", n, o.Self), row.DetailsState, state)
	Want(t, fmt.Sprintf("the details of %d at outpost %d", n, o.Self), row.Details, want)
}

// backUp gives a copy of an outpost as it is now.
func backUp(o *Outpost) *Outpost {
	backup := o.Anew()
	for _, command := range o.Log {
		backup.Commit(command, nil)
	}
	backup.Keys = 1_000_000
	return backup
}

// beginRestore starts the restore of a copy, and gives it the entries of its own stream that a peer has, up to a count.
func beginRestore(o, peer *Outpost, count entry.Number) {
	o.Clock = max(o.Clock, peer.Clock)
	Must(o.T, o.Control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
	var back ledger.Step
	for first := o.Count(o.Self) + 1; first <= count; {
		piece, err := peer.Summary().View.Piece(o.Self, first, count, true)
		Must(o.T, err)
		back.Pieces, first = append(back.Pieces, piece), piece.Last()+1
	}
	o.Step(back)
}

// endRestore has every outpost learn that the restored one's stream was cut at its count.
func endRestore(all []*Outpost, o *Outpost) {
	learnCut(all, o, o.Count(o.Self))
	resume(all)
}

func learnCut(all []*Outpost, o *Outpost, count entry.Number) {
	floor, needs := entry.Stamp(o.Clock.Add(time.Minute)), make([]closing.Prefix, len(all))
	decided := &closing.Closing{ID: uint64(life) << 1, Needs: needs, Cuts: []closing.Cut{{Stream: o.Self, Count: count, Opens: life, OpensAfter: floor, Floor: floor}}}
	for _, each := range all {
		Must(o.T, each.Control(ledger.Control{Move: &closing.Move{LastClosing: each.Summary().Closings.ID(), Learn: decided}}))
	}
}

func resume(all []*Outpost) {
	for _, each := range all {
		each.Tick(2 * time.Minute)
	}
	Converge(all)
	Converge(all)
}
