package query

import (
	"errors"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/managing"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/request"
)

// Errors of reads.
var (
	// ErrNotFound means that this outpost knows of no such thing yet.
	ErrNotFound = errors.New("not found")
	// ErrNotFinal means that a read asked about a point that is not final here yet.
	ErrNotFinal = errors.New("not final here yet")
	// ErrLateCredit means that a balance by date would count a debit, and not the credit that paid for it.
	ErrLateCredit = errors.New("the balance at that time is not known, since the account had spent a credit whose entry has yet to arrive, or bears a later date; ask again once the period is complete, or for another time")
	// ErrClosed means that the replica has moved on to another copy of the ledger.
	ErrClosed = errors.New("the ledger was closed")
	// ErrBadCursor means that a cursor did not come from the read that it was given to.
	ErrBadCursor = errors.New("invalid cursor")
	// ErrBackwards means that a period's bounds are in the wrong order.
	ErrBackwards = errors.New("the period ends before it starts; check since and until")
)

// Bound is one end of a period: a position, a stamp, a time of acceptance, or
// open if all are zero. The history can't be read by acceptance time.
type Bound struct {
	Position entry.Position
	Stamp    entry.Stamp
	Accepted entry.Time
}

// time gives the bound's time of either kind, or 0 if it has none.
func (b Bound) time() entry.Stamp { return max(b.Stamp, entry.Stamp(b.Accepted)) }

// precedes reports whether an entry lies after a bound that is a time.
func (b Bound) precedes(e *entry.Entry) bool {
	return b.Stamp != 0 && e.Stamp > b.Stamp || b.Accepted != 0 && e.AcceptedAt > b.Accepted
}

// follows reports whether an entry lies before a bound that is a time.
func (b Bound) follows(e *entry.Entry) bool { return e.Stamp < b.Stamp || e.AcceptedAt < b.Accepted }

// Period is a part of the history. Positions are included at both ends. A
// time is included as Since and left out as Until, so that periods tile.
type Period struct{ Since, Until Bound }

// ByAcceptance reports whether either bound is a time of acceptance.
func (p Period) ByAcceptance() bool { return p.Since.Accepted != 0 || p.Until.Accepted != 0 }

// State is how far an entry has come, at the outpost that was asked.
type State uint8

// The states of an entry.
const (
	StateAccepted  State = iota + 1 // acknowledged here; no account here can spend it
	StateIncoming                   // from another outpost or waiting for its release, and not final yet
	StateSpendable                  // its payee here can spend it: it was acknowledged here, or an advice has cleared it
	StateFinal
)

func (s State) String() string {
	return [...]string{"", "accepted", "incoming", "spendable", "final"}[s]
}

// Row is an entry with its id and state.
type Row struct {
	entry.Entry
	Outpost     entry.Outpost
	Number      entry.Number
	Incarnation entry.Incarnation
	State       State
	// Position is set for final entries by Payment and History. Statements
	// leave it out, as it costs a look-up in every stream.
	Position entry.Position
	// Unreleased says that it is a dated payment to an account here, which can't spend it yet.
	Unreleased bool
	// SpendableBy is a time by which its payee here could spend it, or 0. Only DateCredits sets it.
	SpendableBy entry.Time
	// Key is that of the entry's request, in a read about many accounts of which a bank's has made it.
	Key string
	// DetailsState is set by AddDetails and by the feeds with details, and so are the Details if they are present.
	DetailsState entry.DetailsState
	Details      entry.Details
}

// Balance is one account as an outpost knows it.
type Balance struct {
	Name                  string
	Final                 entry.Amount
	PendingIn, PendingOut entry.Total
	// ClosedInto is the account that a closed one forwards to. HeirLost is set in its place if a restore has lost that account, and its number has been opened anew.
	ClosedInto entry.Account
	HeirLost   bool
	// The fields from Available to Frozen are known only if AtHome.
	AtHome        bool
	Available     entry.Amount
	DatedIn       entry.Amount
	Held          entry.Amount
	Allowance     managing.Allowance
	Ahead         money.Ahead
	Frozen        bool
	FinalPosition entry.Position
}

// PastBalance is an account's final balance after Position. By acceptance time
// it counts pending entries too, and has no Position.
type PastBalance struct {
	Name          string
	Final         entry.Amount
	Position      entry.Position
	FinalPosition entry.Position
}

// Found is the result of looking for one payment. FinalPosition is set even
// with ErrNotFound.
type Found struct {
	Row Row
	// Refusal is set instead of Row if a key was settled by a refusal, and Fingerprint is then that of the request.
	Refusal     request.Reason
	Fingerprint uint64
	// InDoubt comes with ErrNotFound and a Fingerprint, if the key is taken by a refusal that may not have stood.
	InDoubt       bool
	FinalPosition entry.Position
}

// Page is some rows and the cursor that continues after them.
type Page struct {
	Rows []Row
	// Next is empty after a statement's last page.
	Next []byte
	// Ahead is set in a statement.
	Ahead money.Ahead
	// Ends is set in the first page of a statement of a period.
	Ends *Ends
	// Balances is set in all its pages, and has the sum of the account's entries up to each row. Where that is negative, the balance is not known.
	Balances []entry.Amount
	// UnreleasedLeftOut counts the dated payments that a list of incoming ones has passed over.
	UnreleasedLeftOut int
	// NextRelease is set in an empty page of a feed away from the account's home or at a leaver, if the clock alone will bring it a dated credit.
	NextRelease entry.Time
	// More says that a feed of many accounts has yet to catch up, or that any feed has more LateDetails or expiries.
	More bool
	// LateDetails is set in a feed with details. It has rows that earlier pages gave with details pending, and whose details are now present or lost.
	LateDetails []Row
	// Expired is set by FollowExpiries. It has requests to pay whose time has passed with no answer.
	Expired []Row
	// TakenBack is set in a feed. For each stream that a restore has cut since the cursor was made, it has the first number that is void.
	TakenBack     []entry.ID
	FinalPosition entry.Position
	// closings is set in a feed, and names those under which its rows have their numbers.
	closings uint64
	// swept is set in a feed of many accounts. It is by stream: the numbers whose entries the feed has given so far, if they were for it.
	swept []spans.Set
}

// HistoryPage is a run of the final history, from position First. That is 0
// while the period starts at a stamp that is not final.
type HistoryPage struct {
	First entry.Position
	Count int
	// Rows is filled by HistoryReader.Rows, and Packed by HistoryReader.Packed:
	// the entries' canonical encodings, back to back. The next call reuses them.
	Rows   []Row
	Packed []byte
	// Done means that the period's end has been reached. A page that is empty
	// but not done has caught up with FinalPosition.
	Done          bool
	FinalPosition entry.Position
	// Before and After stand for all the history before the page, and up to its end. Both are 0 until the page's start is final.
	Before, After uint64
	// Closings names the packed entries.
	Closings closing.Closings
}

// Settlement is the payments between outposts in a period.
type Settlement struct {
	// Gross[a][b] is all that accounts of a paid to accounts of b, with the covers that a made for them.
	Gross [][]entry.Total
	// First and Last are the positions that are summed. Last is First-1 if there are none.
	// By acceptance time, entries of other periods can lie between them.
	First, Last entry.Position
	// Complete is false if the period reaches past what is final here. For an end
	// by acceptance time it is always false, and Coverage says.
	Complete      bool
	FinalPosition entry.Position
}
