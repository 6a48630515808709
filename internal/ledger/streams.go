package ledger

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/backlog"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/storage/streamstore"
)

// streams is the entries that the outpost holds, and the final history that it has made of them.
type streams struct {
	membership
	spare history.Spare

	store *streamstore.Store
	// view and tip are what readers see. The store and the finalizer run ahead of them during a step.
	view      *streamstore.View
	tip       history.Tip
	archive   *history.Archive
	finalizer *history.Finalizer
	backlog   *backlog.Sums
	// commonFormat is the newest format that every outpost is known to read. It only rises.
	commonFormat Format
	// linkCursor is the links' hint of how far they have sent.
	linkCursor []byte
	unreadable []streamstore.Unreadable
	// refuted has a bit for each stream whose latest piece contradicted the entries that are held.
	// It only serves an alarm, so it is no replicated state.
	refuted uint64
}

func (ss *streams) noteRefuted(offered *streamstore.OfferResult) {
	for _, f := range offered.Forks {
		if f.AgainstHeld {
			ss.refuted |= 1 << f.Stream
		}
	}
	for _, run := range offered.Held {
		ss.refuted &^= 1 << run.Stream
	}
}

// counts gives the length of each stream.
func (ss *streams) counts() (counts []entry.Number) {
	for stream := range entry.Outpost(ss.outposts) {
		counts = append(counts, ss.view.Count(stream))
	}
	return counts
}

// ownCount is the length of the outpost's own stream.
func (ss *streams) ownCount() entry.Number { return ss.view.Count(ss.home) }

// startFinalizer begins again at the tip, and forgets whatever the last finalizer had read ahead.
func (ss *streams) startFinalizer(accounts *money.Accounts) {
	ss.finalizer = history.NewFinalizer(ss.archive, ss.tip, accounts.FinalBalances, ss.spare)
}

// soundPosition is how much of the final history stays right if each stream ends at kept, and no stamp above latest is final.
func (ss *streams) soundPosition(kept []entry.Number, latest entry.Stamp) (entry.Position, error) {
	// The history is right up to the first entry that it has and must not, or lacks and must have.
	type place struct {
		stamp   entry.Stamp
		outpost entry.Outpost
	}
	var wrong []place
	if ss.tip.Stamp > latest {
		wrong = append(wrong, place{stamp: latest + 1})
	}
	for s := range entry.Outpost(len(kept)) {
		if kept[s] == ss.tip.Counts[s] {
			continue
		}
		next, err := ss.view.Read(s, min(kept[s], ss.tip.Counts[s])+1)
		if err != nil {
			return 0, err
		}
		if next[0].Stamp <= ss.tip.Stamp {
			wrong = append(wrong, place{next[0].Stamp, s})
		}
	}
	if len(wrong) == 0 {
		return ss.tip.Position, nil
	}
	first := slices.MinFunc(wrong, func(a, b place) int { return cmp.Compare(a.stamp, b.stamp) }) // the lowest outpost wins a tie
	var position entry.Position
	for s := range entry.Outpost(len(kept)) {
		before := first.stamp
		if s >= first.outpost {
			before--
		}
		count, err := ss.view.CountAt(s, before)
		if err != nil {
			return 0, err
		}
		position += entry.Position(min(count, ss.tip.Counts[s]))
	}
	return position, nil
}
