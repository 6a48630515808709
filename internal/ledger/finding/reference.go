// Package finding indexes the log of details by UETR and end-to-end id.
//
// The index gives only candidates: the pages that may have a reference. Each replica builds its own in the background,
// and no snapshot, vault or digest has it. A page that it doesn't cover is always a candidate, so an index that is
// behind, missing or damaged costs time and never an answer.
package finding

import (
	"strings"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
)

// hashBits trades false candidates, of which a segment has one in 14 searches, against 2 bits of disk a reference for each more bit (journal/references.md).
const hashBits = 26

// Reference is what a search looks for: a UETR, or else an end-to-end id.
type Reference struct {
	uetr entry.UETR
	id   string
}

// Parse reads a search's text. No end-to-end id is as long as a UETR. It reports false if no payment can have the text.
func Parse(text string) (r Reference, ok bool) {
	if uetr, err := entry.ParseUETR(strings.Trim(text, " ")); err == nil {
		return Reference{uetr: uetr}, !uetr.None()
	}
	r.id = string(appendPlain(nil, text))
	return r, (&entry.Details{EndToEndID: r.id}).Check() == nil
}

// appendPlain appends an id as it is compared. Only ASCII's letter case is dropped, so that no new Unicode table outdates an index.
func appendPlain(dst []byte, id string) []byte {
	for _, b := range []byte(strings.Trim(id, " ")) {
		if 'A' <= b && b <= 'Z' {
			b += 'a' - 'A'
		}
		dst = append(dst, b)
	}
	return dst
}

// In reports whether the details have the reference.
func (r Reference) In(d *entry.Details) bool {
	if r.id == "" {
		return d.UETR == r.uetr
	}
	var space [64]byte
	return len(d.EndToEndID) >= len(r.id) && string(appendPlain(space[:0], d.EndToEndID)) == r.id
}

// String is the same for texts that find the same payments.
func (r Reference) String() string { return r.uetr.String() + r.id }

// The index's tables take a hash for an account.
func hashOf(b []byte) entry.Account { return entry.Account(xxh3.Hash(b) >> (64 - hashBits)) }

func (r Reference) hash() entry.Account {
	if r.id == "" {
		return hashOf(r.uetr[:])
	}
	return hashOf([]byte(r.id))
}

func appendHashes(hashes []entry.Account, d *entry.Details) []entry.Account {
	if !d.UETR.None() {
		hashes = append(hashes, hashOf(d.UETR[:]))
	}
	if d.EndToEndID != "" {
		var space [64]byte
		hashes = append(hashes, hashOf(appendPlain(space[:0], d.EndToEndID)))
	}
	return hashes
}
