package streamstore

import (
	"slices"
	"strings"
	"unsafe"

	"meridian.example/meridian/internal/base/entry"
)

// An entry's memo can be ten times the size of the rest, so whatever holds decoded entries is bounded by bytes.
const (
	entryBytes = int(unsafe.Sizeof(entry.Entry{}))
	// blockBytes is the memory of a decoded block with ordinary memos.
	blockBytes = 256 << 10
	// decodedAtOnce bounds what one stream's streamOffer has decoded and not yet accepted, and what it holds unsealed.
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

// withoutLongMemos gives entries that are cheap to keep for a whole step. If their
// memos are most of their size, that is a copy in which only openings have theirs.
func withoutLongMemos(entries []entry.Entry, size int) []entry.Entry {
	if size <= 2*len(entries)*entryBytes {
		return entries
	}
	entries = slices.Clone(entries)
	for i := range entries {
		if e := &entries[i]; e.Kind == entry.Open {
			e.Memo = strings.Clone(e.Memo)
		} else {
			e.Memo = ""
		}
	}
	return entries
}

// unsealedBytes is the memory of the full blocks that wait to be sealed.
func (v *state) unsealedBytes() (size int) {
	for _, b := range v.full {
		size += b.size
	}
	return size
}
