package query

import (
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger/advising"
	"meridian.example/meridian/internal/ledger/arriving"
	"meridian.example/meridian/internal/ledger/backlog"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/detailing"
	"meridian.example/meridian/internal/ledger/doubts"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/revoking"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Summary is the committed state as of a Step, a Restore or a Move. Any other
// Control brings only Index, Lead, Credit, Plans and Contacts up to date. A Summary is never
// changed, and it is all that the links may tell other outposts.
type Summary struct {
	// Index is the log index of the last command that the Summary shows.
	Index  uint64
	Format formats.Format
	// CommonFormat is the newest format that every outpost is known to read. It only rises, and is 0 before Format3.
	CommonFormat formats.Format
	Reading      entry.Time
	// ControlReading is the reading after an operator's change that came later, or 0.
	ControlReading entry.Time
	View           *streamstore.View
	// Watermark is the outpost's own. Promise is zero unless one is out.
	Watermark, Promise entry.Watermark
	// Usable is the usable watermark of each stream, and Frontier the lowest,
	// which is that of HeldBackBy.
	Usable     []entry.Stamp
	Frontier   entry.Stamp
	HeldBackBy entry.Outpost
	// Heard is by stream: what has been heard of its watermarks and its clock.
	Heard []order.Heard
	Final history.Point
	// FinalThrough is a stamp up to which all is final. The Frontier is only what may become so.
	FinalThrough entry.Stamp
	Lead         time.Duration
	Room         order.Room
	Plans        []order.Plan
	// Contacts is the newest contact plan that the outpost has, or nil.
	Contacts *contacts.Plan
	// Accounts counts the accounts of all outposts.
	Accounts int
	// TermsBytes is the memory of the held sums, and of the closed and limited accounts.
	TermsBytes int64
	advising.Summary
	// Credit has each outpost's choice of when credits can be spent, and what has cleared here on arrival.
	Credit arriving.State
	Fork   string
	// ForkEnding means that the outposts to blame for the Fork are being restored, which will end it.
	ForkEnding bool
	Halted     bool
	// Unreadable describes data from another outpost that needs an upgrade here, if there is any.
	Unreadable string
	LinkCursor []byte
	Closings   closing.Closings
	Answer     closing.Answer
	// Recovering lasts from a restore until its closing, and CatchingUp from then until the outpost serves again.
	Recovering, CatchingUp bool
	Rank                   uint64
	// Remaking says that a last disk's newest entries have yet to be made again, so that Reading says nothing of what was accepted before it.
	Remaking bool
	// Drops leads from keys' records to the own entries.
	Drops recovery.Drops
	// Keyless has the numbers of the own entries that have lost their keys, and a count that rises when those change.
	Keyless struct {
		Ranges     []entry.Range
		Generation uint64
	}
	// Unguarded is the most entries that have lost their keys, and must be indexed before the outpost takes payments.
	Unguarded entry.Number
	// Unchecked is by stream, or nil: the peers have yet to confirm what the backup has of it.
	Unchecked []bool
	// HeldAtPromise and AwaitsRuling are as in closing.Leader.
	HeldAtPromise []entry.Number
	AwaitsRuling  bool
	// Excused has the bystanders that an operator has told this outpost's restore to go on without.
	Excused entry.Outposts
	// Refuted has a bit for each stream whose latest piece contradicted the entries that are held.
	Refuted uint64
	// V1Restores is by stream, or nil. Restorations are this outpost's own, oldest first.
	V1Restores   []recovery.V1Restore
	Restorations []recovery.Restoration
	// Dropped says that a restore has taken entries out of the own stream. It may have made some of them again.
	Dropped bool
	// UnclaimedCount counts the own accounts that a restore has opened again, while they have money. Unclaimed has the first few.
	UnclaimedCount int
	Unclaimed      []entry.Account
	// Stuck lists some of the own closed accounts whose money can't be forwarded.
	Stuck []entry.Account
	// Owed is what covers have brought in, here or at a leaver whose money came here, and no withdrawal has settled.
	Owed entry.Amount
	// Revoked is the outpost's tally of revocations.
	Revoked token.Tally

	Tallies []token.Tally
	Running order.Running
	Doubts  doubts.State
	Roster  roster.Roster
	Fit     bool
	// Details is what the links may carry and report of payments' details. It is never nil in a ledger's Summary.
	Details *detailing.View
}

// Serves reports whether reads and payments may be answered.
func (s *Summary) Serves() bool { return s.Fit }

// EveryOutpostReads reports whether what f adds to entries and datagrams may be used. Once true, it stays so.
func (s *Summary) EveryOutpostReads(f formats.Format) bool { return s.CommonFormat >= f }

// RevokedAt is the newest tally that was heard of an outpost's revocations.
func (s *Summary) RevokedAt(o entry.Outpost) token.Tally { return revoking.TallyOf(s.Tallies, o) }

// Skipped is the sum of the clock's leaps.
func (s *Summary) Skipped() time.Duration { return s.Running.Skipped() }

// Backlog is what the sums of pending entries are made from.
func (s *Summary) Backlog() backlog.State {
	return backlog.State{View: s.View, Final: s.Final.Counts, Accounts: s.Accounts, Frontier: s.Frontier}
}
