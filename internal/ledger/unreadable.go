package ledger

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/storage/streamstore"
)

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
