package query

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// feedPlace is a feed's cursor.
type feedPlace struct {
	tag byte
	// final and seen are how far the feed has come through each stream's final and pending entries.
	final, seen cut
	// since is the time at which the feed starts. Entries from before it can arrive after the feed has started.
	since int64
}

// resumeFeed reads a cursor, and notes in the page what restores have taken back since it was made.
func (m moment) resumeFeed(cursor []byte, page *Page) (*feedPlace, error) {
	tag, n := byte(feedCursor), len(m.tip.Counts)
	if _, rest := m.cutWidth(cursor); len(rest) > 0 && rest[0] == acceptedFeedCursor {
		tag = acceptedFeedCursor
	}
	numbers, cuts, err := m.decodeCursor(tag, cursor, 2, 1)
	if err != nil {
		return nil, err
	}
	p := &feedPlace{tag, numbers[:n], numbers[n : 2*n], int64(numbers[2*n])}
	for s := range entry.Outpost(n) {
		// Even if the cursor is below the cut: its reader may have handled a later page, and not saved that one's.
		if kept := cuts.Kept(s); kept != closing.Uncut {
			page.TakenBack = append(page.TakenBack, entry.ID{Stream: s, Number: kept + 1})
		}
	}
	clampToCuts(p.final, cuts)
	clampToCuts(p.seen, cuts)
	return p, nil
}

func (m moment) encodeFeed(p *feedPlace) []byte {
	return m.encodeCursor(p.tag, p.final, p.seen, cut{entry.Number(p.since)})
}

// includes reports whether an entry may be from the feed's start or later.
func (p *feedPlace) includes(e *entry.Entry, genesis entry.Time) bool {
	if p.tag == acceptedFeedCursor {
		return int64(e.AcceptedAt) >= p.since || e.DateInDoubt(genesis)
	}
	return int64(e.Stamp) >= p.since
}
