// Package oversight keeps an outpost's audit trail (R34), and its rule that one operator may not act alone (R33).
//
// Each command that staff give carries an Act, which says who gave it and why. The ledger asks Permit before it applies
// such a command, and calls Record afterwards. So a change, its approval and its record are committed together, or not at all.
package oversight

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Need says when an act needs a second person.
type Need uint8

// The needs.
const (
	// Nobody is for what can't move money, and for banks, which have their own limits.
	Nobody Need = iota
	UnderRule
	// Always is for turning the rule on, which shows that the outpost has two people.
	Always
)

// Act is the call that a command comes from. It needs format 7, and is left out of earlier formats' commands.
type Act struct {
	// Call is the API's name for it, such as "Deposit".
	Call string
	Role string
	// Person is whom an operator's token belongs to, if it says.
	Person string `json:",omitempty"`
	// Request is in protobuf, without the long or secret fields that Omitted names.
	Request []byte `json:",omitempty"`
	Omitted string `json:",omitempty"`
	// Row stands in for the request of a batch of one row, if the act has neither of those. It is that row and its key as the log has them, and only the ledger sets it.
	Row  []byte `json:"-"`
	Need Need   `json:",omitempty"`
	// Fields is a SHA-256 of the call and its whole request. It is set only for a Person.
	Fields []byte `json:",omitempty"`
	// Once is 0 if the request has a key, and so takes effect once by itself. Otherwise it is random, and an approval serves only one such call.
	Once uint64 `json:",omitempty"`
	// Again says that the call has committed a command already.
	Again bool `json:",omitempty"`
}

// Append encodes the act for a batch. Every row of a batch has a key, so it needs no Once. Command.Spend ends the approval of rows that left theirs unused.
func (a *Act) Append(dst []byte) []byte {
	const lengths = 16
	dst = slices.Grow(dst, lengths+len(a.Call)+len(a.Role)+len(a.Person)+len(a.Request)+len(a.Omitted)+len(a.Fields))
	return wire.Bytes(wire.Uint(a.appendShown(dst), a.Need), a.Fields)
}

// Read undoes Append. The act then refers to the reader's bytes.
func (a *Act) Read(r *wire.Reader) {
	a.readShown(r)
	a.Need, a.Fields, a.Row = Need(r.Below(uint64(Always)+1)), r.Bytes(), nil
}

// appendShown encodes the fields that the trail keeps.
func (a *Act) appendShown(dst []byte) []byte {
	return wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(dst, a.Call), a.Role), a.Person), a.Request), a.Omitted)
}

func (a *Act) readShown(r *wire.Reader) {
	a.Call, a.Role, a.Person, a.Request, a.Omitted = readText(r, a.Call), readText(r, a.Role), readText(r, a.Person), r.Bytes(), readText(r, a.Omitted)
}

// readText makes no copy of text that is as before, which most of an act is.
func readText(r *wire.Reader, before string) string {
	if text := r.Bytes(); string(text) != before {
		return string(text)
	}
	return before
}

// Effect is what a command came to.
type Effect struct {
	// Subject names a token that it issued or revoked, or the replica that it was about.
	Subject string
	// First and Last are the outpost's own entries that it made, or 0. Life is their incarnation.
	First, Last entry.Number
	Life        entry.Incarnation
	// Refusals counts the rows that were refused, or is 1 for a command that was.
	Refusals int
	// Rows counts those that were accepted.
	Rows int
}
