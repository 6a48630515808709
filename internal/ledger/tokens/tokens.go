// Package tokens is an outpost's replicated record of the tokens that it has issued
// and revoked. Recent records are in memory, and the rest in sorted files.
// Signing and checking a token's text is in base/token.
//
// It guarantees that a revocation is kept until its token has expired before the Floor, and that reads are safe beside changes.
// The caller must make all changes from one goroutine, call Maintain when it is Due, and check Err before it acts on an answer.
package tokens

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/token"
)

// Limits on an outpost's records of tokens and of used links, up to format 4.
const (
	Max = 1_000_000
	// MaxBytes holds from format 2 on. A token takes about 45 bytes and its label.
	MaxBytes = 64 << 20
)

// ID names a token. It is random, and never 0.
type ID uint64

// Token is what the ledger remembers of a token that was issued or revoked.
type Token struct {
	ID       ID
	Role     string
	Account  entry.Account
	ReadOnly bool
	Label    string
	Issued   time.Time // wall time
	Expires  time.Time // wall time; zero for a token known only by its revocation
	Revoked  bool
	// Burst and PerSecond are the share that an operator set, if any. They need format 2.
	Burst, PerSecond uint64 `json:",omitempty"`
	// Accounts are a bank's. They need format 5.
	Accounts entry.AccountRanges `json:",omitzero"`
	// Generation is that of the key that signed it. It needs format 5.
	Generation keyring.Generation `json:",omitempty"`
	// ByAdmin says that the admin key signed it. It needs format 5.
	ByAdmin bool `json:",omitempty"`
	// Issuer is the bank's token that issued a holder's, or 0. It needs format 6.
	Issuer ID `json:",omitempty"`
	// EndsIssued says that the revocation also holds for every token with this one as its Issuer. Those may
	// expire later than this one, so the record is never forgotten. It needs format 6.
	EndsIssued bool `json:",omitempty"`
	// Person is whom an operator's token belongs to. It needs format 7.
	Person string `json:",omitempty"`
}

// NeedsFormat7 reports whether an earlier release would misread the token.
func (t *Token) NeedsFormat7() bool { return t.Person != "" || t.Role == string(token.Upkeep) }

// IssuedHere reports whether the outpost issued the token, and not an admin folder or a restore.
func (t *Token) IssuedHere() bool {
	return t.Label != token.AdminLabel && t.Label != token.RestoreLabel
}

// Issue records a token, unless it is known. limitBytes says whether MaxBytes holds.
func (ts *Table) Issue(t *Token, limitBytes bool) error {
	if ts.find(t.ID) != nil {
		return nil
	}
	if ts.Full(limitBytes) && ts.Floor() == 0 { // from format 4 on, the caller makes room with ForgetBefore
		ts.active().dropExpired(t.Issued)
	}
	if ts.Full(limitBytes) {
		return fmt.Errorf("this outpost has %d tokens already, in %d MiB with their labels; wait for some to expire", ts.active().count, ts.active().bytes>>20)
	}
	ts.Put(t)
	return nil
}

// Full reports whether the table has reached its limits.
func (ts *Table) Full(limitBytes bool) bool {
	m := ts.active()
	return !ts.usesFiles() && (m.count >= Max || limitBytes && m.bytes >= MaxBytes)
}

// Revoke revokes a token, even one that has no record.
func (ts *Table) Revoke(id ID) {
	t, _ := ts.Get(id)
	if link := token.ID(id); link == link.OfLink() && ts.usesFiles() && t.Expires.IsZero() { // a used link is forgotten with its token
		of, _ := ts.Get(id + 1)
		t.Expires = of.Expires
	}
	t.ID, t.Revoked = id, true
	ts.Put(&t)
}

// Revoked reports whether a token has been revoked, by itself or with its issuer. After an error, every token counts as revoked.
func (ts *Table) Revoked(id ID) bool {
	r := ts.find(id)
	return r != nil && (r.revoked() || ts.endsIssued(r.issuer())) || ts.Err() != nil
}

func (ts *Table) endsIssued(issuer ID) bool {
	if issuer == 0 {
		return false
	}
	r := ts.find(issuer)
	return r != nil && r.endsIssued()
}
