package entry

// Outpost is an outpost's index in the network file. It also names that
// outpost's stream, and breaks ties between equal stamps.
type Outpost uint8

// Account packs a home outpost and a number from 1. Number 0 means no account.
type Account uint32

const numberBits = 26

// Limits that the formats allow.
const (
	MaxOutposts      = 1 << (32 - numberBits)
	MaxAccountNumber = 1<<numberBits - 1
)

// UnclaimedName names an account that a restore has opened again, since another
// outpost had paid it and its first opening was lost.
const UnclaimedName = "Unclaimed after a restore"

// NewAccount builds an account. The number must be at most MaxAccountNumber.
func NewAccount(home Outpost, number uint32) Account {
	return Account(uint32(home)<<numberBits | number)
}

// Home is the only outpost that may debit the account.
func (a Account) Home() Outpost { return Outpost(a >> numberBits) }

// Number is the account's number at its home.
func (a Account) Number() uint32 { return uint32(a) & MaxAccountNumber }

// None reports whether a names no account.
func (a Account) None() bool { return a.Number() == 0 }
