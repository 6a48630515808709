package money

// groupSize trades the bytes of a string's header against the names that a look-up skips.
const groupSize = 16

// names lists the holders' names. A string for each would double their memory, and give the collector
// millions of pointers to follow. It only grows, so a copy of it stays as it was.
type names struct {
	// A group is groupSize names, each behind two bytes of length. open is the one that is not yet full.
	groups       []string
	open         string
	count, bytes int
}

// add gives the new name's index.
func (n *names) add(name string) uint32 {
	n.open += string([]byte{byte(len(name)), byte(len(name) >> 8)}) + name
	if n.count, n.bytes = n.count+1, n.bytes+len(name); n.count%groupSize == 0 {
		n.groups, n.open = append(n.groups, n.open), ""
	}
	return uint32(n.count - 1)
}

func (n *names) at(i uint32) string {
	group := n.open
	if int(i/groupSize) < len(n.groups) {
		group = n.groups[i/groupSize]
	}
	for skip := i % groupSize; ; skip-- {
		end := 2 + int(group[0]) + int(group[1])<<8
		if skip == 0 {
			return group[2:end]
		}
		group = group[end:]
	}
}
