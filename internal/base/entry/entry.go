// Package entry holds the ledger's basic types, and the canonical encoding
// that stream chains and the history hash are computed over.
package entry

import (
	"encoding/hex"
	"fmt"
	"time"
	"unicode/utf8"
)

// Limits on what an entry and its request may carry.
const (
	MaxMemoRunes = 140
	MaxMemoBytes = 4 * MaxMemoRunes
	MaxKeyBytes  = 64
)

// Time is mission time, in nanoseconds since the Unix epoch.
type Time int64

// TimeOf converts a calendar time.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

// UTC converts to a calendar time.
func (t Time) UTC() time.Time { return time.Unix(0, int64(t)).UTC() }

// Add moves t by a mission duration.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub is the mission time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Reading rounds t down to a whole millisecond, which keeps stamps cheap to encode.
func (t Time) Reading() Time { return t - t%Time(time.Millisecond) }

// Stamp is an entry's place in time. It is on the scale of Time, but may lie
// ahead of every clock, and it rises strictly within a stream.
type Stamp int64

// OpeningsEnd is every stream's first watermark in a network that began at
// genesis. It lies past the last opening balance that any stream could have.
func OpeningsEnd(genesis Time) Stamp { return Stamp(genesis.Reading()) + MaxAccountNumber }

// DateInDoubt reports whether e may be later than its date, because its outpost had no clock that it could trust. Before
// format 5 only a date at the genesis shows that. The opening balances truly have that date.
func (e *Entry) DateInDoubt(genesis Time) bool {
	return e.Extras.InDoubt() || e.AcceptedAt <= genesis && e.Stamp > OpeningsEnd(genesis)
}

// Number is an entry's index in its stream, from 1. It also counts entries.
type Number uint64

// Position is an entry's index in the final history, from 1. It also counts final entries.
type Position uint64

// Range is the numbers from First to Last, both included.
type Range struct{ First, Last Number }

// Watermark promises that a stream's first Count entries are all that it will
// ever have at or below Time.
type Watermark struct {
	Count Number
	Time  Stamp
}

// Hash is a SHA-256 sum.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Kind says what an entry does. The values are part of the canonical encoding, and are below Extended.
type Kind uint8

// The kinds of entry. From is set where money leaves an account or a freeze
// changes, and To where money arrives.
const (
	Payment    Kind = iota // From pays To
	Open                   // opens To with the balance Amount; Memo is the holder's name
	Deposit                // money enters the ledger at To
	Withdrawal             // money leaves the ledger at From
	Freeze                 // blocks debits of From
	Unfreeze               // allows them again
	Cover                  // a restore brings money in at To, in place of credits that were spent and then lost
	Release                // lets the outpost's accounts spend the dated payments that its Reach takes in
	Choice                 // says when the outpost lets credits from others be spent; Memo is OnArrival or OnceFinal
	Hold                   // reserves its Sum in From for a payment to To, until its time
	Void                   // ends a hold, and pays nothing
	Close                  // closes From, whose money then goes on to To
	Rename                 // gives From the name in Memo
	Limit                  // lets From pay no more than its Sum in a day, unless Memo is NoLimit
	Roster                 // an outpost joins or leaves; Memo is a Motion
	Assign                 // some of the outpost's accounts are a bank's from here on; Memo is an Assignment
	DayClose               // a day's close books a stream up to some entry; Memo is a Booking
	Ask                    // From asks To to pay it the Sum, before its time
	Decline                // From won't pay the request that it names, which is To's
)

var kindNames = [...]string{"payment", "open", "deposit", "withdrawal", "freeze", "unfreeze", "cover", "release", "choice", "hold", "void", "close", "rename", "limit", "roster", "assign", "day_close", "request", "decline"}

// The memos of a Choice.
const (
	OnArrival = "on-arrival"
	OnceFinal = "final"
)

// CoverMemo is the memo of every Cover. SettlementMemo marks a Withdrawal as paying back what its outpost has covered.
const (
	CoverMemo      = "In place of a credit lost in a restore"
	SettlementMemo = "Settles a cover"
)

// Valid reports whether k is a known kind.
func (k Kind) Valid() bool { return int(k) < len(kindNames) }

func (k Kind) String() string {
	if !k.Valid() {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Entry is one item of a stream. Its outpost and number follow from where it stands.
type Entry struct {
	Stamp      Stamp
	AcceptedAt Time
	Amount     Amount
	From, To   Account
	Kind       Kind
	Memo       string
	Extras     Extras `json:",omitzero"`
}

// ValidText reports whether s can be a memo, a name or a label.
func ValidText(s string) bool {
	return s == "" || len(s) <= MaxMemoBytes && utf8.ValidString(s) && utf8.RuneCountInString(s) <= MaxMemoRunes
}

// Incarnation names the period of a stream's home between two restores. The first is 0, and
// later ones are random. An entry's full name is its stream, its incarnation and its number,
// and no name is ever used twice (R14).
type Incarnation uint64

// Change is what the entry adds to an account's balance.
func (e *Entry) Change(account Account) (change Amount) {
	if e.To == account {
		change += e.Amount
	}
	if e.From == account {
		change -= e.Amount
	}
	return change
}
