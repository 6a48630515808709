package money

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
)

// groupSize trades the bytes of a string's header against the names that a look-up skips.
const groupSize = 16

// names lists the holders' names. A string for each would double their memory, and give the collector
// millions of pointers to follow. It only grows, so a copy of it stays as it was.
type names struct {
	// A group is groupSize names, each behind two bytes of length and its check. open is the one that is not yet full.
	groups       []string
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
	if n.count, n.bytes = n.count+1, n.bytes+len(name); n.count%groupSize == 0 {
		n.groups, n.open = append(n.groups, n.open), ""
	}
	return uint32(n.count - 1)
}

// at gives a name and its check. Both are empty if damage has left no such name.
func (n *names) at(i uint32) (name, check string) {
	const head = 2 + checkSize
	group := n.open
	if int(i/groupSize) < len(n.groups) {
		group = n.groups[i/groupSize]
	}
	for skip := i % groupSize; len(group) >= head; skip-- {
		end := min(head+int(group[0])+int(group[1])<<8, len(group))
		if skip == 0 {
			return group[head:end], group[2:head]
		}
		group = group[end:]
	}
	return "", ""
}
