package ledger

import (
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/query"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/restoring"
	"meridian.example/meridian/internal/ledger/revoking"
	"meridian.example/meridian/internal/ledger/tokens"
)

// Callers import this package alone, so it repeats the names that they need. Each is described where it is defined.

// Format is package formats's.
type Format = formats.Format

// These are package formats's.
const (
	Format1      = formats.V1
	Format2      = formats.V2
	Format3      = formats.V3
	Format4      = formats.V4
	Format5      = formats.V5
	Format6      = formats.V6
	Format7      = formats.V7
	Format8      = formats.V8
	NewestFormat = formats.Newest
)

//nolint:revive // These are package request's.
type (
	Answer      = request.Answer
	Batch       = request.Batch
	BatchAnswer = request.BatchAnswer
	Match       = request.Match
	Matches     = request.Matches
	Outcome     = request.Outcome
	Proposal    = request.Proposal
	Proposals   = request.Proposals
	Reason      = request.Reason
	Receipt     = request.Receipt
	ReleaseTime = request.ReleaseTime
	Request     = request.Request
)

// These are package request's.
const (
	Accepted          = request.Accepted
	AccountExists     = request.AccountExists
	BatchRefused      = request.BatchRefused
	DepositLimit      = request.DepositLimit
	Frozen            = request.Frozen
	FullyListedRows   = request.FullyListedRows
	InsufficientFunds = request.InsufficientFunds
	Invalid           = request.Invalid
	InvalidAccount    = request.InvalidAccount
	InvalidAmount     = request.InvalidAmount
	InvalidBatch      = request.InvalidBatch
	InvalidDetails    = request.InvalidDetails
	InvalidKey        = request.InvalidKey
	InvalidMemo       = request.InvalidMemo
	KeyReused         = request.KeyReused
	MaxBatch          = request.MaxBatch
	MaxListedMatches  = request.MaxListedMatches
	NoAccountNumbers  = request.NoAccountNumbers
	PayeeNameMismatch = request.PayeeNameMismatch
	PayerChanged      = request.PayerChanged
	PossibleDuplicate = request.PossibleDuplicate
	ReleaseInPast     = request.ReleaseInPast
	ReleaseTooFar     = request.ReleaseTooFar
	Refused           = request.Refused
	UnknownAccount    = request.UnknownAccount
	UnknownPayee      = request.UnknownPayee
	WrongOutpost      = request.WrongOutpost
)

// These are package request's.
var (
	ErrBadBatch           = request.ErrBadBatch
	ErrDetailsNotUpgraded = request.ErrDetailsNotUpgraded
	ErrNotUpgraded        = request.ErrNotUpgraded
	ReleaseAfter          = request.ReleaseAfter
	ReleaseAt             = request.ReleaseAt
	ErrRevoked            = request.ErrRevoked
	ErrStaleVerdict       = request.ErrStaleVerdict
	Prepare               = request.Prepare
	ValidKey              = request.ValidKey
)

//nolint:revive // These are package intake's.
type (
	Step            = intake.Step
	StreamWatermark = intake.StreamWatermark
)

// These are package intake's.
var (
	DeliveryCommand = intake.DeliveryCommand
)

// These are package keying's.
var (
	ErrGuarding = keying.ErrGuarding
)

//nolint:revive // These are package query's.
type (
	Balance        = query.Balance
	BankSettlement = query.BankSettlement
	BookedAccount  = query.BookedAccount
	BooksPage      = query.BooksPage
	Bound          = query.Bound
	Coverage       = query.Coverage
	Day            = query.Day
	Ends           = query.Ends
	Found          = query.Found
	HistoryPage    = query.HistoryPage
	KeyReader      = query.KeyReader
	Page           = query.Page
	PastBalance    = query.PastBalance
	Period         = query.Period
	Queries        = query.Queries
	Row            = query.Row
	Search         = query.Search
	Sequels        = query.Sequels
	Settlement     = query.Settlement
	State          = query.State
	Summary        = query.Summary
)

// These are package query's.
const (
	StateAccepted  = query.StateAccepted
	StateFinal     = query.StateFinal
	StateIncoming  = query.StateIncoming
	StateSpendable = query.StateSpendable
)

// These are package query's.
var (
	AnyMemoDigest = query.AnyMemoDigest
	AppendDigests = query.AppendDigests
	ErrBackwards  = query.ErrBackwards
	ErrBadCursor  = query.ErrBadCursor
	ErrClosed     = query.ErrClosed
	ErrLateCredit = query.ErrLateCredit
	ErrLost       = query.ErrLost
	ErrNotFinal   = query.ErrNotFinal
	ErrNotFound   = query.ErrNotFound
	ErrRemade     = query.ErrRemade
	ErrRestored   = query.ErrRestored
	OneI          = query.OneI
	PaymentDigest = query.PaymentDigest
)

//nolint:revive // These are package recovery's.
type (
	Fork            = recovery.Fork
	Restoration     = recovery.Restoration
	Standing        = recovery.Standing
	V1Restore       = recovery.V1Restore
	V1RestoreUpdate = recovery.V1RestoreUpdate
)

// These are package recovery's.
const (
	Reopened = recovery.Reopened
	Sealed   = recovery.Sealed
)

// These are package recovery's.
var (
	ErrHalted = recovery.ErrHalted
)

// Restore is package restoring's.
type Restore = restoring.Restore

// These are package restoring's.
var (
	TailMark = restoring.TailMark
)

// HeardRevocations is package revoking's.
type HeardRevocations = revoking.Heard

//nolint:revive // These are package tokens's.
type (
	Token   = tokens.Token
	TokenID = tokens.ID
)
