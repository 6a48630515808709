package streams

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/storage/streamstore"
)

// NoteUnreadable keeps each stream's latest unreadable piece until a readable
// one has taken its place. It only serves an alarm, so it is no replicated state.
func (ss *Held) NoteUnreadable(found []streamstore.Unreadable) {
	ss.unreadable = append(slices.DeleteFunc(ss.unreadable, func(old streamstore.Unreadable) bool {
		return slices.ContainsFunc(found, func(u streamstore.Unreadable) bool { return u.Stream == old.Stream })
	}), found...)
	ss.unreadable = slices.DeleteFunc(ss.unreadable, func(u streamstore.Unreadable) bool { return u.Number <= ss.View.Count(u.Stream) })
}

// DescribeUnreadable words the alarm about a piece that needs an upgrade, or gives "" if there is none.
func (ss *Held) DescribeUnreadable(format formats.Format) string {
	if len(ss.unreadable) == 0 {
		return ""
	}
	u := ss.unreadable[0]
	return fmt.Sprintf("%s's stream has %s at number %d, which format %d doesn't have", ss.Names[u.Stream], u.What, u.Number, format)
}
