package ledger

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

// lastKind is the last kind of entry that an outpost of this format knows. It
// names the kind, so that a release with more doesn't take them in too early.
func (f Format) lastKind() entry.Kind {
	if f < Format4 {
		return entry.Unfreeze
	}
	return entry.Cover
}

// blocks is the newest version of blocks that an outpost of this format knows.
func (f Format) blocks() block.Format {
	if f < Format3 {
		return block.Format1
	}
	return block.Format2
}

// readable is what an outpost of this format takes in from the links. Format1 had no such rule.
func (f Format) readable() *streamstore.Readable {
	if f < Format2 {
		return nil
	}
	return &streamstore.Readable{BlockVersion: f.blocks(), LastKind: f.lastKind()}
}

// noteUnreadable keeps each stream's latest unreadable piece until a readable
// one has taken its place. It only serves an alarm, so it is no replicated state.
func (ss *streams) noteUnreadable(found []streamstore.Unreadable) {
	ss.unreadable = append(slices.DeleteFunc(ss.unreadable, func(old streamstore.Unreadable) bool {
		return slices.ContainsFunc(found, func(u streamstore.Unreadable) bool { return u.Stream == old.Stream })
	}), found...)
	ss.unreadable = slices.DeleteFunc(ss.unreadable, func(u streamstore.Unreadable) bool { return u.Number <= ss.view.Count(u.Stream) })
}

func (ss *streams) describeUnreadable(format Format) string {
	if len(ss.unreadable) == 0 {
		return ""
	}
	u := ss.unreadable[0]
	return fmt.Sprintf("%s's stream has %s at number %d, which format %d doesn't have", ss.names[u.Stream], u.What, u.Number, format)
}
