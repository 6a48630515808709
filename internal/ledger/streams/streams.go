package streams

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/backlog"
	"meridian.example/meridian/internal/ledger/doubts"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/spendable"
	"meridian.example/meridian/internal/ledger/told"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Held is the entries that the outpost holds, and the final history that it has made of them.
type Held struct {
	Membership
	Spare history.Spare

	Store *streamstore.Store
	// View and Tip are what readers see. The store and the finalizer run ahead of them during a step.
	View      *streamstore.View
	Tip       history.Tip
	Archive   *history.Archive
	Finalizer *history.Finalizer
	Backlog   *backlog.Sums
	// Doubts is the part that records when each outpost could not trust its clock.
	Doubts *doubts.State
	// Spendable is the part that records when other outposts' credits became spendable.
	Spendable *spendable.Record
	// CommonFormat is the newest format that every outpost is known to read. It only rises.
	CommonFormat formats.Format
	// Founded is the format that every outpost has read since the genesis, or 0.
	Founded formats.Format
	// Told has the leader's verdicts on cold data while a command of batches is applied, and is otherwise nil.
	Told *told.Verdicts
	// LinkCursor is the links' hint of how far they have sent.
	LinkCursor []byte
	unreadable []streamstore.Unreadable
	// Refuted has a bit for each stream whose latest piece contradicted the entries that are held.
	// It only serves an alarm, so it is no replicated state.
	Refuted uint64
}

// NoteRefuted keeps track of the streams whose latest pieces contradicted the entries that are held.
func (ss *Held) NoteRefuted(offered *streamstore.OfferResult) {
	for _, f := range offered.Forks {
		if f.AgainstHeld {
			ss.Refuted |= 1 << f.Stream
		}
	}
	for _, run := range offered.Held {
		ss.Refuted &^= 1 << run.Stream
	}
}

// Counts gives the length of each stream.
func (ss *Held) Counts() (counts []entry.Number) {
	for stream := range entry.Outpost(ss.Outposts) {
		counts = append(counts, ss.View.Count(stream))
	}
	return counts
}

// OwnCount is the length of the outpost's own stream.
func (ss *Held) OwnCount() entry.Number { return ss.View.Count(ss.Home) }

// StartFinalizer begins again at the tip, and forgets whatever the last finalizer had read ahead.
func (ss *Held) StartFinalizer(accounts *money.Accounts) {
	ss.Finalizer = history.NewFinalizer(ss.Archive, ss.Tip, accounts, ss.Spare, accounts.Parallel)
}

// SoundPosition is how much of the final history stays right if each stream ends at kept, and no stamp above latest is final.
func (ss *Held) SoundPosition(kept []entry.Number, latest entry.Stamp) (entry.Position, error) {
	// The history is right up to the first entry that it has and must not, or lacks and must have.
	type place struct {
		stamp   entry.Stamp
		outpost entry.Outpost
	}
	var wrong []place
	if ss.Tip.Stamp > latest {
		wrong = append(wrong, place{stamp: latest + 1})
	}
	for s := range entry.Outpost(len(kept)) {
		if kept[s] == ss.Tip.Counts[s] {
			continue
		}
		next, err := ss.View.Read(s, min(kept[s], ss.Tip.Counts[s])+1)
		if err != nil {
			return 0, err
		}
		if next[0].Stamp <= ss.Tip.Stamp {
			wrong = append(wrong, place{next[0].Stamp, s})
		}
	}
	if len(wrong) == 0 {
		return ss.Tip.Position, nil
	}
	first := slices.MinFunc(wrong, func(a, b place) int { return cmp.Compare(a.stamp, b.stamp) }) // the lowest outpost wins a tie
	var position entry.Position
	for s := range entry.Outpost(len(kept)) {
		before := first.stamp
		if s >= first.outpost {
			before--
		}
		count, err := ss.View.CountAt(s, before)
		if err != nil {
			return 0, err
		}
		position += entry.Position(min(count, ss.Tip.Counts[s]))
	}
	return position, nil
}
