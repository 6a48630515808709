package paying_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

// marsRestore is Earth, once Mars has opened an account that is held there and is not final.
type marsRestore struct {
	*Outpost
	mars  *Outpost
	payee entry.Account
	hold  entry.ID
}

const marsLife = 7

func beforeMarsRestore(t *testing.T) *marsRestore {
	all := NewFoundedOutposts(t)
	for _, o := range all {
		o.Tick(time.Second)
	}
	Converge(all)
	r := &marsRestore{Outpost: all[Earth], mars: all[Mars], payee: Account(Mars, 99)}
	r.mars.Tick(time.Minute)
	r.mars.Request(ledger.Request{Kind: entry.Open, To: r.payee, Memo: "A shop"})
	r.mars.Tick(time.Second)
	r.Tick(time.Hour)
	r.Hear(r.mars)
	r.hold = r.Request(r.newHold()).ID(Earth)
	return r
}

func (r *marsRestore) newHold() ledger.Request {
	return ledger.Request{Kind: entry.Hold, From: Account(Earth, 1), To: r.payee, Amount: 5, Release: ledger.ReleaseAfter(Day)}
}

func (r *marsRestore) promise() {
	call := closing.Call{Ballot: closing.Ballot{Round: 1, Life: marsLife, Closer: Mars}, Lives: []entry.Incarnation{Mars: marsLife, Ceres: 0}}
	Must(r.T, r.Control(ledger.Control{Move: &closing.Move{Promise: &call}}))
}

// end keeps all but the last few of Mars's entries.
func (r *marsRestore) end(lost entry.Number) {
	cut := closing.Cut{Stream: Mars, Count: r.Count(Mars) - lost, Opens: marsLife, Floor: r.mars.Summary().Watermark.Time}
	decided := &closing.Closing{ID: 2, Cuts: []closing.Cut{cut}, Needs: make([]closing.Prefix, 3)}
	decided.Needs[Earth].Count = r.Count(Earth)
	Must(r.T, r.Control(ledger.Control{Move: &closing.Move{Learn: decided}}))
}

var payeeInDoubt = ledger.Answer{Outcome: ledger.Invalid, Reason: request.PayeeInDoubt}

func TestARequestWaitsForTheRestoreThatDecidesOnItsPayee(t *testing.T) {
	payer := Account(Earth, 1)
	other := ledger.Request{From: payer, To: Account(Earth, 2), Amount: 1, Key: "other"}
	for name, rows := range map[string]func(*marsRestore) []ledger.Request{
		"a payment": func(r *marsRestore) []ledger.Request { return []ledger.Request{{From: payer, To: r.payee, Amount: 5}} },
		"a later row": func(r *marsRestore) []ledger.Request {
			return []ledger.Request{other, {From: payer, To: r.payee, Amount: 5}}
		},
		"an atomic batch": func(r *marsRestore) []ledger.Request {
			return []ledger.Request{other, {From: payer, To: r.payee, Amount: 5}}
		},
		"a dated payment": func(r *marsRestore) []ledger.Request {
			return []ledger.Request{{From: payer, To: r.payee, Amount: 5, Release: ledger.ReleaseAfter(Day)}}
		},
		"a hold": func(r *marsRestore) []ledger.Request { return []ledger.Request{r.newHold()} },
		"a capture": func(r *marsRestore) []ledger.Request {
			return []ledger.Request{{Kind: request.Capture, From: payer, To: r.payee, Amount: 5, Of: &r.hold}}
		},
		"a closing": func(r *marsRestore) []ledger.Request {
			return []ledger.Request{{Kind: entry.Close, From: Account(Earth, 2), To: r.payee}}
		},
	} {
		for lost, then := range []request.Reason{0, request.UnknownPayee} {
			t.Run(name, func(t *testing.T) {
				r := beforeMarsRestore(t)
				b := &ledger.Batch{Requests: rows(r)}
				last := len(b.Requests) - 1
				if b.Requests[last].Key = "k"; name == "an atomic batch" {
					b.Atomic, b.Key = true, "batch"
				}
				r.promise()
				Want(t, "the answer during the restore", r.Submit(b)[last], payeeInDoubt)
				r.end(entry.Number(lost))
				after := r.Submit(b)[last]
				Want(t, "its refusal afterwards", after.Reason, then)
				Want(t, "whether that is a replay", after.Replayed, false)
			})
		}
	}
}

func TestARestorePutsOffOnlyWhatItDecides(t *testing.T) {
	r := beforeMarsRestore(t)
	payer := Account(Earth, 1)
	paid := ledger.Request{From: payer, To: r.payee, Amount: 5, Key: "before"}
	r.Request(paid)
	r.promise()
	Want(t, "a retry", r.Request(paid).Outcome, ledger.Accepted)
	Want(t, "a final account at Mars", r.Pay(payer, Account(Mars, 1), 1).Outcome, ledger.Accepted)
	Want(t, "an opening that may be on its way from Mars", r.Pay(payer, Account(Mars, 100), 1), payeeInDoubt)
	Want(t, "no account at Ceres", r.Pay(payer, Account(Ceres, 100), 1).Reason, request.UnknownPayee)
	Want(t, "no account at no outpost", r.Pay(payer, Account(9, 1), 1).Reason, request.UnknownPayee)
	Want(t, "a hold's release", r.Request(ledger.Request{Kind: entry.Void, From: payer, To: r.payee, Of: &r.hold}).Outcome, ledger.Accepted)
}

func TestFormat6StillRefusesAPayeeDuringARestore(t *testing.T) {
	earth := NewOutpost(t, Earth)
	earth.Writes = ledger.Format6
	r := &marsRestore{Outpost: earth}
	r.promise()
	Want(t, "the answer", r.Pay(Account(Earth, 1), Account(Mars, 100), 1), ledger.Answer{Outcome: ledger.Refused, Reason: request.UnknownPayee})
}
