// Package api is Meridian's protobuf schema, its generated messages, and the
// stable words and limits that go with them. Package client makes the calls.
package api

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
//go:generate go run ./internal/describe

// Limits on calls.
const (
	MaxBatch         = 10_000                          // payments in a batch
	BatchPart        = 256                             // the fewest rows of a batch that are settled in one step, if their memos are short
	MaxBatchBytes    = 16 << 20                        // the body of a batch
	MaxRequestBytes  = 64 << 10                        // the body of any other call
	MaxReturns       = 100                             // in one SubmitMessage
	MaxTokenBatch    = 1000                            // accounts in one IssueTokens
	MaxFormerSenders = 128                             // in one IssueToken
	MaxLookUps       = 500                             // keys in one LookUpKeys
	MaxDescribedKeys = MaxRequestBytes / (4*140 + 200) // keys that are sure to fit there if each comes with its payment
	MaxDigests       = 1 << 20                         // digests in one FindPayments
	MaxSearchBytes   = 4*MaxDigests + MaxRequestBytes  // the body of that call
	MaxKeysBytes     = 1 << 20                         // the body of a RotateKeys, which has room for 15,000 generations
	MaxContactsBytes = 12 << 20                        // the body of a LoadContacts, which has room for the largest file in base64
	MaxAskedBytes    = 2 << 20                         // a request that waits for approval, in protobuf
	FeedPage         = 1000                            // entries in a page of a feed or the history, unless the call gives a limit
	MaxPage          = 10_000                          // entries in a page
	MaxPackedPage    = 1 << 16                         // entries in a packed page of the history
	MaxWait          = 30 * time.Second                // how long a call can be held, in wall time
)

// Decimals is how many decimals the currency has: an amount of 1250 minor units is 12.50.
const Decimals = 2

// Outcomes of a request that writes. Only the first two settle its key.
const (
	OutcomeAccepted    = "accepted"
	OutcomeRefused     = "refused"
	OutcomeInvalid     = "invalid"     // an error in the request, which had no effect
	OutcomeUnavailable = "unavailable" // turned away; says nothing about earlier attempts
	OutcomeUnknown     = "unknown"     // may have taken effect
)

// States of an entry, as one outpost sees it.
const (
	StateAccepted  = "accepted"  // saved at the payer's home
	StateIncoming  = "incoming"  // seen at the payee's home, and not yet spendable
	StateSpendable = "spendable" // the payee can spend it
	StateFinal     = "final"     // in the final history
)

// StateRank is a state's place in the order that a payment passes them, from 0,
// or -1 if there is no such state. A payment skips some at each outpost.
func StateRank(state string) int {
	return slices.Index([]string{StateAccepted, StateIncoming, StateSpendable, StateFinal}, state)
}

// How one outpost is heard at another. OutpostStatus.News says what each means.
const (
	NewsCurrent     = "current"
	NewsLate        = "late"
	NewsGap         = "gap"
	NewsConjunction = "conjunction"
	NewsDark        = "dark"
)

// What is known of a link. LinkState.State says what each means.
const (
	LinkUp      = "up"
	LinkBehind  = "behind"
	LinkDark    = "dark"
	LinkGap     = "gap"
	LinkUnknown = "unknown"
)

// Roles of a token.
const (
	RoleHolder   = "holder"
	RoleGateway  = "gateway"
	RoleBank     = "bank"
	RoleAuditor  = "auditor"
	RoleUpkeep   = "upkeep"
	RoleOperator = "operator"
)

// Reasons for a recorded refusal that callers often tell apart. docs/api.md has them all.
const (
	ReasonInsufficientFunds = "insufficient_funds"
	ReasonUnknownPayee      = "unknown_payee"
	ReasonFrozen            = "frozen"
)

// Reasons for which a call is worth repeating, with the same key.
const (
	ReasonNoMajority  = "no_majority"
	ReasonOverloaded  = "overloaded"
	ReasonRateLimited = "rate_limited" // the token is past its own share; comes with a time to retry
	ReasonDiskFull    = "disk_full"
	ReasonHalted      = "halted"      // forked, or recovering from a backup
	ReasonNotLeader   = "not_leader"  // only between replicas
	ReasonUnreachable = "unreachable" // from the client: no connection could be made
	ReasonUnknown     = "unknown"
	ReasonInternal    = "internal"
)

// ReasonPayeeInDoubt means that the payee's outpost is being restored, and may or may not keep the account.
// The request had no effect, and can be sent again with its key.
const ReasonPayeeInDoubt = "payee_in_doubt"

// ReasonOneCopy means that only the outpost's own disks are known to have a payment, so it signs no receipt yet. Ask again later.
const ReasonOneCopy = "one_copy"

// ReasonRequestInDoubt means that a request to pay can't be answered yet, since a restore could still take it back.
const ReasonRequestInDoubt = "request_in_doubt"

// PutOff reports whether a reason says that a request can't be decided yet, and has left its key unused.
// A batch's row gets such a reason as "invalid", and a call of its own as "unavailable".
func PutOff(reason string) bool {
	return reason == ReasonClockInDoubt || reason == ReasonPayeeInDoubt || reason == ReasonRequestInDoubt
}

// Reasons that are errors in the request.
const (
	ReasonKeyReused    = "key_reused"
	ReasonPayerChanged = "payer_changed" // a sheet's reference has been paid from another account
	ReasonWrongOutpost = "wrong_outpost"
	ReasonMalformed    = "malformed"
	ReasonTooLarge     = "too_large"
	ReasonTooLate      = "too_late" // a batch's not_after has passed
	ReasonNotFound     = "not_found"
	ReasonNotFinal     = "not_final"
	ReasonLateCredit   = "late_credit" // no balance is known for that date
	ReasonRejected     = "rejected"    // an operator's change that the state doesn't allow
	ReasonNoToken      = "no_token"
	ReasonBadToken     = "bad_token"
	ReasonTokenExpired = "token_expired"
	ReasonTokenRevoked = "token_revoked"
	ReasonLinkUsed     = "link_used"
	ReasonForbidden    = "forbidden"
)

// ReasonApprovalNeeded means that the request waits for a second person. It has had no effect.
// Once it is approved, send it again with the same token, key and fields.
const ReasonApprovalNeeded = "approval_needed"

// The states of a request for approval.
const (
	ApprovalWaiting  = "waiting"
	ApprovalApproved = "approved"
	ApprovalDone     = "done"
)

// Reasons that only an outpost's restore brings about. All are errors in the request.
const (
	// ReasonPossibleDuplicate means that the request has the fields of an entry whose
	// key was lost, or that a restore has left its refusal in doubt. It had no effect. If it is new, send it again with AllowDuplicate.
	ReasonPossibleDuplicate = "possible_duplicate"
	// ReasonLost means that a restore ended that id.
	ReasonLost = "lost"
	// ReasonRemade means that a restore ended that id, and may have kept its payment under another. Only
	// sending the request again with its key shows that.
	ReasonRemade = "remade"
	// ReasonHistoryChanged ends a reading of the history: a restore has changed entries that it gave.
	ReasonHistoryChanged = "history_changed"
)

// AtPosition is a bound at a position of the final history.
func AtPosition(position uint64) *Bound {
	return &Bound{At: &Bound_Position{Position: position}}
}

// AtAcceptance is a bound at a mission time, which is compared with times of acceptance.
func AtAcceptance(t time.Time) *Bound {
	return &Bound{At: &Bound_AcceptedAt{AcceptedAt: timestamppb.New(t)}}
}

// AtTime is a bound at a mission time, which is compared with stamps.
func AtTime(t time.Time) *Bound {
	return &Bound{At: &Bound_Time{Time: timestamppb.New(t)}}
}
