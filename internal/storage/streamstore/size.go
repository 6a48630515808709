package streamstore

import (
	"unsafe"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// A memo can be ten times the size of the rest of its entry, so every limit on decoded entries
// is in bytes (journal/byte-bounds.md).
const (
	entryBytes = int(unsafe.Sizeof(entry.Entry{}))
	// blockBytes is the memory of a decoded block with no memos.
	blockBytes = block.Size * entryBytes
)

// sizeOf is the memory that entries take, memos included.
func sizeOf(entries []entry.Entry) int {
	size := len(entries) * entryBytes
	for i := range entries {
		size += len(entries[i].Memo)
	}
	return size
}

// unsealedBytes is the memory of the full blocks that wait to be sealed.
func (v *state) unsealedBytes() (size int) {
	for _, b := range v.full {
		size += b.size
	}
	return size
}
