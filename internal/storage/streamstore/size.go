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

// DecodedToGet is how many stored bytes Get may have to decode for an entry that is held, when no cache has its block.
func (v *View) DecodedToGet(s entry.Outpost, n entry.Number) (int, error) {
	st := v.streams[s]
	if n == 0 || block.Of(n) >= st.wholeBlocks() {
		return 0, nil
	}
	k, runBlocks := block.Of(n), st.store.layout.runBlocks
	if b := st.unsealed(k); b != nil {
		return len(b.coded), nil
	}
	space := getScratch()
	defer space.release()
	slots, err := st.slots(k/runBlocks, &space.bytes)
	if err != nil {
		return 0, err
	}
	return int(slots[k%runBlocks].span.Size), nil
}

// unsealedBytes is the memory of the full blocks that wait to be sealed.
func (v *state) unsealedBytes() (size int) {
	for _, b := range v.full {
		size += b.size
	}
	return size
}
