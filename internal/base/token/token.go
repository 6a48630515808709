// Package token makes and checks the bearer tokens of one outpost.
//
// A token is a JWT signed with the outpost's own key, so checking one needs no
// state and no other outpost. Revocation is replicated state: the caller must
// ask the ledger about each token's ID as well. Times here are wall time.
package token

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
)

// Role says what a token may do.
type Role string

// The roles.
const (
	Holder   Role = api.RoleHolder   // pays from one account, and reads it
	Gateway  Role = api.RoleGateway  // does so for every account of the outpost
	Bank     Role = api.RoleBank     // pays from, reads and manages the accounts in some ranges
	Auditor  Role = api.RoleAuditor  // reads everything
	Upkeep   Role = api.RoleUpkeep   // keeps the outpost running, and can neither read nor move money
	Operator Role = api.RoleOperator // does everything
)

// AdminLabel is the label under which a token that the admin folder signed is listed. It proves
// nothing, since earlier releases let an operator give it to any token.
const AdminLabel = "made by the admin folder"

// ID names a token in the ledger's records. It is not a secret, and never 0. A token's is odd.
type ID uint64

// OfLink is the even ID of the token's sign-in link. Using the link revokes that ID.
func (id ID) OfLink() ID { return id &^ 1 }

// OfRestore is the ID of the operator's token that is written with the restore named by life.
func OfRestore(life entry.Incarnation) ID { return ID(life)<<1 | 1 }

// RestoreLabel is the label under which that token is listed.
const RestoreLabel = "written by a restore"

func newID() ID {
	var b [8]byte
	_, _ = rand.Read(b[:]) // never fails
	return ID(binary.LittleEndian.Uint64(b[:]) | 1)
}

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseID reads what ID.String wrote.
func ParseID(text string) (ID, error) {
	n, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 || n == 0 {
		return 0, fmt.Errorf("%q is not a token id, which is 16 hexadecimal digits", text)
	}
	return ID(n), nil
}

// Claims is what a token says.
type Claims struct {
	ID       ID
	Role     Role
	Home     entry.Outpost // where it is good
	Account  entry.Account // a holder's
	Bank     entry.Bank    // a bank's
	ReadOnly bool          // a holder who may not pay
	// Person is whom an operator's token belongs to (R33). Only a folder that has the outpost's key can
	// name one. A token that an operator issues is that operator's too, since they have seen its secret.
	Person  string
	Expires time.Time // a whole second
	Share   Share     // zero unless an operator set one
	// Recorded says that the outpost issued the token, and so made a record of it. Life is the
	// outpost's incarnation at that time, which is 0 before any restore.
	Recorded bool
	Life     entry.Incarnation
	// Direct says that a program which holds the outpost's key signed the token for its own use, and
	// never stores or shows it. No copy can be in other hands, so it is good where revocations
	// can't be known: after a restore, and at a replica that has no majority.
	Direct bool
	// Link says that this is only the code of a sign-in link, which can be traded for the token once.
	Link bool
	// Generation is that of the outpost's keys when the token was signed.
	Generation keyring.Generation
	// ByAdmin says that the outpost's admin key signed the token, which no replica's disk can do.
	ByAdmin bool
}

// NeedsRecord reports whether the token stops working if a restore loses its record. A token
// signed with the admin folder never had a record, so only its Life counts. The first release
// never set Recorded, so its auditors' and operators' tokens are treated like the admin folder's.
func (c *Claims) NeedsRecord() bool { return c.Recorded || !c.Audits() }

// Outlived reports whether a restore has ended a token that needs no record and has the given life.
// adminLife names the outpost's latest restore that ended every token, or is 0.
func Outlived(life, adminLife entry.Incarnation) bool { return adminLife != 0 && life != adminLife }

// Share limits how many answers a token may have recorded: Burst at once, and then PerSecond.
type Share struct {
	Burst     uint64 `json:"burst"`
	PerSecond uint64 `json:"per_second"`
}

// MaxShare is the most that either part of a share can be.
const MaxShare = 1_000_000_000

// HolderShare is a holder's share unless an operator sets another. Its burst lets a large
// payroll through at once: a sheet of 100,000 rows, each of which is reserved and then paid.
var HolderShare = Share{Burst: 200_000, PerSecond: 100}

// Answers is the share that applies to the token, or zero if it has no limit.
func (c *Claims) Answers() Share {
	if c.Role == Holder && c.Share == (Share{}) {
		return HolderShare
	}
	return c.Share
}

// personPattern leaves no two names that look alike but for their case or their script.
var personPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._@-]{0,63}$`)

func (c *Claims) check() error {
	if s := c.Share; s != (Share{}) && (min(s.Burst, s.PerSecond) == 0 || max(s.Burst, s.PerSecond) > MaxShare) {
		return fmt.Errorf("a share's burst and its payments a second are each from 1 to %d", MaxShare)
	}
	if isBank := c.Role == Bank; isBank == c.Bank.Accounts.Empty() || isBank == (c.Bank.ID == 0) {
		return errors.New("a bank's token has ranges of accounts, and no other does")
	}
	if c.Person != "" && (c.Role != Operator || !personPattern.MatchString(c.Person)) {
		return errors.New("only an operator's token names a person, in up to 64 lower-case ASCII letters, digits and . _ @ -")
	}
	switch c.Role {
	case Holder:
		if c.Account.None() || c.Account.Home() != c.Home {
			return errors.New("a holder's token needs an account at this outpost")
		}
	case Bank, Gateway, Auditor, Upkeep, Operator:
		if !c.Account.None() || c.ReadOnly {
			return errors.New("only a holder's token names an account or is read-only")
		}
	default:
		return fmt.Errorf("there is no role %q; choose holder, bank, gateway, auditor, upkeep or operator", c.Role)
	}
	return nil
}

// Pays reports whether the token may pay from any account at all.
func (c *Claims) Pays() bool { return c.Role != Auditor && c.Role != Upkeep && !c.ReadOnly }

// Audits reports whether the token may read the whole history.
func (c *Claims) Audits() bool { return c.Role == Auditor || c.Role == Operator }

// Operates reports whether the token may change accounts, tokens and the outpost itself.
func (c *Claims) Operates() bool { return c.Role == Operator }

// Maintains reports whether the token may do the outpost's upkeep.
func (c *Claims) Maintains() bool { return c.Role == Operator || c.Role == Upkeep }

// Manages reports whether the token may open, fund or change any account at all.
func (c *Claims) Manages() bool { return c.Role == Operator || c.Role == Bank }

// Act is something that a token may do with an account.
type Act uint8

// The acts.
const (
	Read   Act = iota // see its balance and entries
	Pay               // move its money to another account
	Manage            // open, fund, freeze or change it, and issue its holder's tokens
)

func (a Act) String() string { return [...]string{"read", "pay from", "manage"}[a] }

// May is the one rule for what a token may do with an account. A write to an account
// of another outpost may pass here, since the ledger answers it by naming the right home.
func (c *Claims) May(act Act, a entry.Account) bool {
	if act == Pay && !c.Pays() || act == Manage && !c.Manages() {
		return false
	}
	switch c.Role {
	case Holder:
		return a == c.Account
	case Bank:
		return a.Home() == c.Home && c.Bank.Accounts.Has(a.Number())
	case Gateway:
		return act == Pay || !a.None() && a.Home() == c.Home
	default:
		return c.Audits()
	}
}

// Reads is May for Read.
func (c *Claims) Reads(a entry.Account) bool { return c.May(Read, a) }

// Accounts gives the numbers of those accounts of its outpost that the token may read.
func (c *Claims) Accounts() entry.AccountRanges {
	switch c.Role {
	case Holder:
		return entry.RangesOf(entry.AccountRange{First: c.Account.Number(), Last: c.Account.Number()})
	case Bank:
		return c.Bank.Accounts
	case Upkeep:
		return entry.AccountRanges{}
	default:
		return entry.RangesOf(entry.AccountRange{First: 1, Last: entry.MaxAccountNumber})
	}
}
