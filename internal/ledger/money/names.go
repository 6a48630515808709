package money

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
)

// bundleSize trades the bytes of a string's header against the names that a look-up skips.
const bundleSize = 16

// names lists the holders' names. A string for each would double their memory, and give the collector
// millions of pointers to follow. It only grows, so a copy of it stays as it was.
type names struct {
	// A bundle is bundleSize names, each behind two bytes of length and its check. open is the one that is not yet full.
	bundles      []string
	open         string
	count, bytes int
}

// checkSize is the length of a name's check.
const checkSize = 2

// nameCheck ties a name to its account, so that a change in memory to the name or to its index shows.
func nameCheck(id entry.Account, name string) string {
	return string(binary.LittleEndian.AppendUint16(nil, uint16(xxh3.HashStringSeed(name, uint64(id)))))
}

// add gives the new name's index.
func (n *names) add(id entry.Account, name string) uint32 {
	n.open += string([]byte{byte(len(name)), byte(len(name) >> 8)}) + nameCheck(id, name) + name
	if n.count, n.bytes = n.count+1, n.bytes+len(name); n.count%bundleSize == 0 {
		n.bundles, n.open = append(n.bundles, n.open), ""
	}
	return uint32(n.count - 1)
}

// at gives a name and its check. Both are empty if damage has left no such name.
func (n *names) at(i uint32) (name, check string) {
	const head = 2 + checkSize
	bundle := n.open
	if int(i/bundleSize) < len(n.bundles) {
		bundle = n.bundles[i/bundleSize]
	}
	for skip := i % bundleSize; len(bundle) >= head; skip-- {
		end := min(head+int(bundle[0])+int(bundle[1])<<8, len(bundle))
		if skip == 0 {
			return bundle[head:end], bundle[2:head]
		}
		bundle = bundle[end:]
	}
	return "", ""
}
