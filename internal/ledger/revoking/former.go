package revoking

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/tokens"
)

// maxFormer keeps the list to a few kilobytes, since every step hashes it.
const maxFormer = 128

// Former has the newest operators' tokens of the life that the first restore in Format6 ended. Format 5
// knew a request for a token only by its sender and its life, and a restore drops the senders' records.
type Former struct {
	Life      entry.Incarnation `json:",omitempty"`
	Operators []tokens.ID
}

// NoteFormer must come before a restore drops any record.
func (k *Keeper) NoteFormer() {
	if k.Former.Operators != nil || k.format.Get() < formats.V6 {
		return
	}
	if all := k.table.Oldest(func(t *tokens.Token) bool { return t.Role == string(token.Operator) }); all != nil {
		k.Former = Former{k.TokenLife, all[max(len(all)-maxFormer, 0):]}
	}
}
