package request

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// From Format5 on a request can also have the kinds entry.Hold to entry.Limit, or one of these, which no entry has.
// A hold's request has its sum as the Amount, and its expiry as the Release. A Limit has the limit as the Amount.
const (
	// Capture pays some or all of the hold Of. From and To must be the hold's, as they must in a Void.
	Capture entry.Kind = 29 + iota
	// Refund pays some of the payment Of back, or with no Amount all that is left. From must be that payment's payee, and To its payer.
	Refund
	// Cancel uses From's key up, unless it has an answer already.
	Cancel
)

// The reasons that those requests bring. They are stored with keys, so their values are fixed.
const (
	Cancelled Reason = 16 + iota
	UnknownHold
	HoldEnded
	HoldExpired
	ExceedsHold
	NotRefundable
	NotSpendable
	ExceedsPayment
	AccountClosed
	PayeeClosed
	DailyLimit
	TooManyRefunds
	FrozenByOperator
	OutpostLeaving
	SetByOperator
)

// KeyInDoubt is the Invalid answer to a Cancel whose key may have paid before a restore lost it. The key is used up all the same.
const KeyInDoubt Reason = 96

// PayeeInDoubt is the Invalid answer to a new request whose payee's opening a restore may or may not keep. The key stays unused.
const PayeeInDoubt Reason = 105

// Plain reports whether the request has the same fields as its entry.
func (r *Request) Plain() bool { return r.Kind < entry.Hold }

func (r *Request) namesAnother() bool {
	return r.Kind == Capture || r.Kind == entry.Void || r.Kind == Refund
}

// termsOK is the part of flaw for a request that is not Plain.
func (r *Request) termsOK() (accounts, amount bool) {
	if r.From.None() || r.namesAnother() && (r.Of == nil || r.Of.Stream >= entry.MaxOutposts) {
		return false, false
	}
	if r.ByPayee && (r.From.Home() != r.To.Home() || r.Kind != Capture && r.Kind != entry.Void) {
		return false, false
	}
	switch r.Kind {
	case entry.Hold, Capture:
		return !r.To.None(), r.Amount > 0
	case Refund:
		return !r.To.None(), r.Amount >= 0
	case entry.Void:
		return !r.To.None(), r.Amount == 0
	case entry.Close:
		return !r.To.None() && r.To != r.From, r.Amount == 0
	case entry.Limit:
		return r.To == 0, r.Amount >= 0
	case entry.Rename, Cancel:
		return r.To == 0, r.Amount == 0
	}
	return false, false
}

// appendOf ends the fields of a request that names another entry.
func (r *Request) appendOf(dst []byte) []byte {
	stream := uint32(r.Of.Stream)
	if r.ByPayee {
		stream += entry.MaxOutposts
	}
	return wire.Uint(wire.Uint(wire.Uint(dst, stream), r.Of.Number), r.Of.Incarnation)
}

func (r *Request) readOf(in *wire.Reader) {
	stream := in.Below(2 * entry.MaxOutposts)
	r.ByPayee = stream >= entry.MaxOutposts
	r.Of = &entry.ID{Stream: entry.Outpost(stream % entry.MaxOutposts), Number: entry.Number(in.Uint()), Incarnation: entry.Incarnation(in.Uint())}
}

// For gives the request that has an entry's own fields.
func For(e *entry.Entry) Request {
	return Request{Kind: e.Kind, From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo}
}

// Backing is the plain request that needs the same accounts and the same money as an entry.
func Backing(e *entry.Entry) Logged {
	r := For(e)
	if r.Amount = max(e.Amount+e.Reserves(), 0); e.Kind == entry.Hold {
		r.Kind = entry.Withdrawal
	} else if !r.Plain() {
		r.Kind = entry.Freeze
	}
	return Logged{Request: r}
}

// Origins yields each request that could have made an entry, as far as the guards tell requests apart.
func Origins(e *entry.Entry, yield func(Request)) {
	r := For(e)
	switch {
	case e.Kind == entry.Hold, e.Kind == entry.Limit:
		r.Amount = e.Extras.Fields().Sum
	case e.Reserves() < 0:
		if e.Kind == entry.Payment {
			r.Kind = Capture
		}
		if byPayee := r; e.To.Home() == e.From.Home() && e.To != e.From {
			byPayee.ByPayee = true
			yield(byPayee)
		}
	case e.RefundOf() != entry.ID{}:
		r.Kind = Refund
		rest := r
		rest.Amount = 0
		yield(rest)
	}
	yield(r)
}

// anyEntry stands for Of among the guarded fields, since a restore may have given that entry another id.
var anyEntry entry.ID
