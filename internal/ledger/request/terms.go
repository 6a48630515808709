package request

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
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

// Return is, from Format7 on, a Refund that an operator or the bank of From makes, for the reason Why. No daily limit
// stops it, and a freeze does only if it is an operator's and the sender is a bank.
const Return entry.Kind = 27

// Honour pays the request Of in full, from Format7 on. From must be the account that was asked, and To the one that asked, as in an
// entry.Decline. An entry.Ask has its sum as the Amount, and its expiry as the Release.
const Honour entry.Kind = 26

// The reasons that requests to pay bring. They are stored with keys too.
const (
	UnknownRequest Reason = 40 + iota
	RequestAnswered
	RequestExpired
	TooManyRequests
)

// RequestInDoubt is the Invalid answer to an answer to a request that a restore could still take back. The key stays unused.
const RequestInDoubt Reason = 112

// AnswersRequest reports whether r pays or declines a request to pay.
func (r *Request) AnswersRequest() bool { return r.Kind == Honour || r.Kind == entry.Decline }

// KnownIn reports whether a command of some format can have the request.
func (r *Request) KnownIn(f formats.Format) bool {
	switch {
	case r.Kind <= f.LastKind():
		return true
	case r.Kind >= Capture:
		return f >= formats.V5
	}
	return r.Kind >= Honour && r.Kind <= Return && f >= formats.V7
}

// NeedsV7 reports whether the request's entry can be made only once every outpost reads Format7, even if it has no details.
func (r *Request) NeedsV7() bool { return r.Kind >= entry.Ask && r.Kind <= Return }

// BorrowsDetails reports whether the request's details are copied from the entry that it names. Those may
// arrive between two attempts, so they are no part of its fingerprint.
func (r *Request) BorrowsDetails() bool { return r.Kind == Return || r.Kind == Honour }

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
	return r.Kind == Capture || r.Kind == entry.Void || r.Kind == Refund || r.Kind == Return || r.AnswersRequest()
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
	case entry.Ask:
		return !r.To.None() && r.To != r.From, r.Amount > 0
	case entry.Hold, Capture, Honour:
		return !r.To.None(), r.Amount > 0
	case Refund:
		return !r.To.None(), r.Amount >= 0
	case Return:
		return !r.To.None() && r.Why.Valid(), r.Amount >= 0
	case entry.Void, entry.Decline:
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
	if dst = wire.Uint(wire.Uint(wire.Uint(dst, stream), r.Of.Number), r.Of.Incarnation); r.Kind == Return {
		dst = wire.Uint(dst, r.Why)
	}
	return dst
}

func (r *Request) readOf(in *wire.Reader) {
	stream := in.Below(2 * entry.MaxOutposts)
	r.ByPayee = stream >= entry.MaxOutposts
	r.Of = &entry.ID{Stream: entry.Outpost(stream % entry.MaxOutposts), Number: entry.Number(in.Uint()), Incarnation: entry.Incarnation(in.Uint())}
	if r.Kind == Return {
		r.Why = entry.ReturnReason(in.Below(1 << 32))
	}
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
	r.Why = e.ReturnReason()
	return Logged{Request: r}
}

// Origins yields each request that could have made an entry, as far as the guards tell requests apart.
func Origins(e *entry.Entry, yield func(Request)) {
	r := For(e)
	switch {
	case e.Kind == entry.Payment && e.RequestOf() != entry.ID{}:
		r.Kind = Honour
	case e.Kind == entry.Hold, e.Kind == entry.Limit, e.Kind == entry.Ask:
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
		if r.Kind = Refund; e.ReturnReason() != 0 {
			r.Kind = Return
		}
		rest := r
		rest.Amount = 0
		yield(rest)
	}
	yield(r)
}

// anyEntry stands for Of among the guarded fields, since a restore may have given that entry another id.
var anyEntry entry.ID
