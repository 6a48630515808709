package request

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/tokens"
)

// MaxBatch is the most requests that one batch may hold.
const MaxBatch = 10_000

// Errors about a whole batch. Nothing of such a batch is recorded.
var (
	ErrBadBatch = errors.New("invalid batch")
	ErrRevoked  = errors.New("the token has been revoked")
)

// Request asks for one entry. From and To are set as in the entry. An Open
// whose To has the number 0 takes the next free number.
type Request struct {
	Kind entry.Kind
	// AllowDuplicate says that the request is new, even if an entry without its key has the same fields.
	AllowDuplicate bool
	// ByPayee says that a hold's payee ends it, so the key is one of To's.
	ByPayee  bool
	From, To entry.Account
	// Why is the reason of a Return.
	Why       entry.ReturnReason
	Amount    entry.Amount
	Key       string
	Memo      string
	PayeeName string // if set, it must match the payee's name, letter case and spacing aside
	// Release makes a payment a dated one.
	Release ReleaseTime
	// Of is the hold that the request ends, the payment that it pays back, or the request to pay that it answers.
	Of *entry.ID
	// Details may be set for a payment, a hold, a capture or a refund, once every outpost reads Format7. A capture that has none gets its hold's.
	Details *entry.Details
}

// Batch is one client call.
//
// An atomic batch holds payments only, has one Key, and is accepted whole or
// not at all. That key is a key of each payer. Its rows may all have keys of
// their own too: rows that were paid before are then replayed, and the rest are
// paid or refused together. A refusal is recorded under the batch's key alone.
type Batch struct {
	Token    tokens.ID
	Atomic   bool
	Key      string
	Requests []Request
	// AnyPayer says that the sender may pay from every account of the outpost. It could send an atomic
	// batch again with other payers, so from Format4 on the batch uses its key up for all such senders.
	AnyPayer bool
	// Bank is set if the sender is a bank, which needs Format5. Its openings, atomic batches and references then share their keys only with that bank's.
	Bank entry.Bank
	// RunKeys says that the keys are those of a sheet's run. From Format5 on, an outpost pays each of its references to a payee from only one account.
	RunKeys bool
	// Masks is empty, or has MaskSize bytes for each row of an atomic batch that pays again what a restore has lost. From Format6 on they
	// turn the row's fingerprint into that of the lost request, whose payee's name and wait no copy has. A holder's or a bank's need Format7.
	Masks []byte
	// Act is set for an operator's batch, and for a bank's other than its payments. It is logged from Format7 on.
	Act *oversight.Act
	// Prompt asks the leader not to hold the batch until others can share its command. It is not logged.
	Prompt bool
	// Incarnation, if set, asks the leader to turn the batch away unless that is the outpost's. It is not logged.
	Incarnation *entry.Incarnation
	// NotAfter, if set, asks the leader to turn the batch away unless it can be accepted by then. It is not logged.
	NotAfter entry.Time
}

// MaskSize is that of a fingerprint.
const MaskSize = 8

// Outcome is what became of a request.
type Outcome uint8

// Accepted and Refused are recorded and never change. Invalid is an error in
// the request, and records nothing.
const (
	Accepted Outcome = iota + 1
	Refused
	Invalid
)

// Reason says why a request was not accepted.
type Reason uint8

// Reasons for Refused. They are stored with keys, so their values are fixed.
const (
	InsufficientFunds        = Reason(money.InsufficientFunds)
	UnknownPayee             = Reason(money.UnknownPayee)
	UnknownAccount           = Reason(money.UnknownAccount)
	Frozen                   = Reason(money.Frozen)
	PayeeNameMismatch        = Reason(money.PayeeNameMismatch)
	AccountExists            = Reason(money.AccountExists)
	DepositLimit             = Reason(money.DepositLimit)
	NoAccountNumbers         = Reason(money.NoAccountNumbers)
	BatchRefused      Reason = 9 // another row of an atomic batch was refused
	ReleaseInPast     Reason = 10
	ReleaseTooFar     Reason = 11
)

// Reasons for Invalid.
const (
	KeyReused Reason = iota + 64
	WrongOutpost
	InvalidKey
	InvalidAmount
	InvalidMemo
	InvalidAccount
	InvalidBatch      // another row of an atomic batch was invalid
	PossibleDuplicate // the answer's Number is the newest entry that has the same fields and has lost its key, or 0 for a refusal in doubt
	PayerChanged      // the reference that a run's key stands for has been paid under another key
	InvalidDetails    // entry.Details.Check fails, or the request is of a kind that has no details
)

var reasonNames = map[Reason]string{
	InsufficientFunds: "insufficient_funds",
	UnknownPayee:      "unknown_payee",
	UnknownAccount:    "unknown_account",
	Frozen:            "frozen",
	PayeeNameMismatch: "payee_name_mismatch",
	AccountExists:     "account_exists",
	DepositLimit:      "deposit_limit",
	NoAccountNumbers:  "no_account_numbers",
	BatchRefused:      "batch_refused",
	ReleaseInPast:     "release_in_past",
	ReleaseTooFar:     "release_too_far",
	Cancelled:         "cancelled",
	UnknownHold:       "unknown_hold",
	HoldEnded:         "hold_ended",
	HoldExpired:       "hold_expired",
	ExceedsHold:       "exceeds_hold",
	NotRefundable:     "not_refundable",
	NotSpendable:      "not_spendable",
	ExceedsPayment:    "exceeds_payment",
	AccountClosed:     "account_closed",
	PayeeClosed:       "payee_closed",
	DailyLimit:        "daily_limit",
	OutpostLeaving:    "outpost_leaving",
	TooManyRefunds:    "too_many_refunds",
	FrozenByOperator:  "frozen_by_operator",
	SetByOperator:     "set_by_operator",
	UnknownRequest:    "unknown_request",
	RequestAnswered:   "request_answered",
	RequestExpired:    "request_expired",
	TooManyRequests:   "too_many_requests",
	RequestInDoubt:    "request_in_doubt",
	KeyInDoubt:        "key_in_doubt",
	ClockInDoubt:      "clock_in_doubt",
	PayeeInDoubt:      "payee_in_doubt",
	KeyReused:         "key_reused",
	WrongOutpost:      "wrong_outpost",
	InvalidKey:        "invalid_key",
	InvalidAmount:     "invalid_amount",
	InvalidMemo:       "invalid_memo",
	InvalidAccount:    "invalid_account",
	InvalidBatch:      "invalid_batch",
	PossibleDuplicate: "possible_duplicate",
	PayerChanged:      "payer_changed",
	InvalidDetails:    "invalid_details",
}

// String is the reason's stable name in the API. The zero Reason has none.
func (r Reason) String() string { return reasonNames[r] }

// Answer is the result of one request.
type Answer struct {
	Outcome  Outcome
	Reason   Reason
	Replayed bool
	// With KeyReused, the key's first request was refused with FirstRefusal, or accepted as Number.
	// Neither is set before Format3, or for a refusal that may have been paid and then lost its key.
	FirstRefusal Reason
	Account      entry.Account // the account that an accepted Open opened, or that a closed payee forwards to
	Number       entry.Number  // an accepted entry's number in the outpost's stream
	// Incarnation is that of Number. It is set in a Receipt, so that an answer names its entry wherever it is copied.
	Incarnation entry.Incarnation
}

// ID names the entry that the answer is about. home is the outpost that gave it.
func (a Answer) ID(home entry.Outpost) entry.ID {
	return entry.ID{Stream: home, Number: a.Number, Incarnation: a.Incarnation}
}

// BatchAnswer is the result of an atomic batch as a whole. A refused one may have accepted rows: those paid before it.
type BatchAnswer struct {
	Outcome  Outcome
	Reason   Reason
	Replayed bool
}

// Receipt answers a batch, row by row.
type Receipt struct {
	Answers []Answer
	// Batch is set if the batch is atomic.
	Batch BatchAnswer
	// Matches has an element for each answer of PossibleDuplicate, in order.
	Matches       []Matches
	FinalPosition entry.Position
	// Cleared is the latest advised time that a debit here has relied on, or 0 once that is final (R15).
	Cleared entry.Stamp
	// Arrived is by stream, or nil: the entries that a debit here can have spent on arrival (R21).
	Arrived []entry.Number
	// Closings is the restores that the outpost knew of as it answered.
	Closings closing.Closings
}

// Scope is the account that the request acts on, which scopes its key. Opens
// share the outpost's scope, since their account may have no number yet.
func (r *Request) Scope() entry.Account {
	switch {
	case r.Kind == entry.Open:
		return entry.NewAccount(r.To.Home(), 0)
	case r.Kind == entry.Deposit, r.ByPayee:
		return r.To
	default:
		return r.From
	}
}

// flaw finds what is wrong with a request whatever the state of the ledger.
func (r *Request) flaw(home entry.Outpost) Reason {
	var accountsOK, amountOK bool
	switch r.Kind {
	case entry.Payment:
		accountsOK, amountOK = !r.From.None() && !r.To.None(), r.Amount > 0
	case entry.Open:
		accountsOK, amountOK = r.From == 0, r.Amount >= 0
	case entry.Deposit:
		accountsOK, amountOK = r.From == 0 && !r.To.None(), r.Amount > 0
	case entry.Withdrawal:
		accountsOK, amountOK = !r.From.None() && r.To == 0, r.Amount > 0
	case entry.Freeze, entry.Unfreeze:
		accountsOK, amountOK = !r.From.None() && r.To == 0, r.Amount == 0
	default:
		accountsOK, amountOK = r.termsOK()
	}
	switch {
	case !accountsOK || r.To.Home() >= entry.MaxOutposts:
		return InvalidAccount
	case r.Scope().Home() != home:
		return WrongOutpost
	case !amountOK:
		return InvalidAmount
	case !entry.ValidText(r.Memo) || !entry.ValidText(r.PayeeName) || (r.Kind == entry.Open || r.Kind == entry.Rename) && r.Memo == entry.UnclaimedName:
		return InvalidMemo
	case !r.Details.None() && (!r.takesDetails() || r.Details.Check() != nil):
		return InvalidDetails
	}
	return 0
}

// ValidKey reports whether key is 1 to 64 printable ASCII characters.
func ValidKey(key string) bool {
	for i := range len(key) {
		if key[i]-' ' > '~'-' ' {
			return false
		}
	}
	return len(key) > 0 && len(key) <= entry.MaxKeyBytes
}

// check finds what is wrong with the batch as a whole.
func (b *Batch) check() error {
	if n := len(b.Requests); n == 0 || n > MaxBatch {
		return fmt.Errorf("%w: it has %d rows, and needs 1 to %d", ErrBadBatch, n, MaxBatch)
	}
	if len(b.Masks) > 0 && (!b.Atomic || len(b.Masks) != MaskSize*len(b.Requests) || b.Requests[0].Key == "") {
		return fmt.Errorf("%w: fingerprint_masks has %d bytes for each row of an atomic batch whose rows have keys", ErrBadBatch, MaskSize)
	}
	if b.RunKeys {
		if err := b.checkRunKeys(); err != nil {
			return err
		}
	}
	if !b.Atomic {
		return nil
	}
	if !ValidKey(b.Key) {
		return fmt.Errorf("%w: an atomic batch needs a key of 1 to %d printable ASCII characters", ErrBadBatch, entry.MaxKeyBytes)
	}
	type scopedKey struct {
		scope entry.Account
		key   string
	}
	seen := map[scopedKey]bool{}
	for i := range b.Requests {
		r := &b.Requests[i]
		switch key := (scopedKey{r.From, r.Key}); {
		case r.Kind != entry.Payment:
			return fmt.Errorf("%w: an atomic batch holds payments only", ErrBadBatch)
		case (r.Key == "") != (b.Requests[0].Key == ""):
			return fmt.Errorf("%w: give every row of an atomic batch a key, or none", ErrBadBatch)
		case r.Key == b.Key || seen[key]:
			return fmt.Errorf("%w: the key %q is used twice", ErrBadBatch, r.Key)
		case r.Key != "":
			seen[key] = true
		}
	}
	return nil
}

// Recorded reports whether the answer is a new one that its key will keep.
func (a *Answer) Recorded() bool { return a.Outcome != Invalid && !a.Replayed }

// GuardedFields is the fingerprint of the fields that a request shares with its entry. Details are none of those.
func (r *Request) GuardedFields() uint64 {
	fields := Request{Kind: r.Kind, From: r.From, To: r.To, Amount: r.Amount, Memo: r.Memo, Of: &anyEntry, ByPayee: r.ByPayee}
	var buf [entry.MaxMemoBytes + 32]byte
	return xxh3.Hash(fields.AppendFields(buf[:0]))
}
