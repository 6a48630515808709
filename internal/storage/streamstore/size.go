package streamstore

import (
	"unsafe"

	"meridian.example/meridian/internal/base/entry"
)

// A memo can be ten times the size of the rest of its entry, so every limit on decoded entries
// is in bytes (journal/byte-bounds.md).
const (
	entryBytes = int(unsafe.Sizeof(entry.Entry{}))
	// blockBytes is the memory of a decoded block with ordinary memos.
	blockBytes = 256 << 10
	// decodedAtOnce bounds the bytes that an Offer has decoded for one stream but not yet
	// accepted, and also those that it has accepted but not yet sealed.
	decodedAtOnce = 64 * blockBytes
)

// sizeOf is the memory that entries take, memos included.
func sizeOf(entries []entry.Entry) int {
	size := len(entries) * entryBytes
	for i := range entries {
		size += len(entries[i].Memo)
	}
	return size
}

// runOf gives a run that is cheap to keep for a whole ledger step, given its entries in both forms.
// If memos are most of their size, it packs them again, and only openings keep theirs.
func runOf(s entry.Outpost, first entry.Number, entries []entry.Entry, packed entry.Packed) Run {
	run := Run{Stream: s, First: first, Count: len(entries), Entries: packed}
	for i := range entries {
		run.Opens = run.Opens || entries[i].Kind == entry.Open
	}
	if len(packed) > 3*len(entries)*entry.CanonicalHeader {
		run.Entries = make(entry.Packed, 0, len(entries)*entry.CanonicalHeader)
		for _, e := range entries {
			if e.Kind != entry.Open {
				e.Memo = ""
			}
			run.Entries = e.AppendCanonical(run.Entries, s)
		}
	}
	return run
}

// unsealedBytes is the memory of the full blocks that wait to be sealed.
func (v *state) unsealedBytes() (size int) {
	for _, b := range v.full {
		size += b.size
	}
	return size
}
