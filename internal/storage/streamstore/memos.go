package streamstore

import (
	"meridian.example/meridian/internal/base/entry"
)

// An Offer's runs stay in memory for a whole ledger step, and a memo can be many times the size of the rest of its entry.
// A payment's memo changes no state, so a run may lack it. Any other memo may be its entry's content, such as a name.
// Those are always kept, and an Offer ends early once it has kept enough (journal/bugs/newcomer-forks-history.md).

// maxKeptBytes bounds the memos that an Offer keeps, but for one piece of each stream. It decides
// which entries a step takes in, so it is part of the format. It has room for 262,144 names of 32 bytes.
const maxKeptBytes = 8 << 20

// From format 7 on, an entry that opens, closes or renames an account counts as accountWeight more. The ledger
// gives those effect one by one while payments wait, so a step should have only a few blocks of them.
const accountWeight = 1 << 10

// weight is how much of maxKeptBytes a run uses up.
func (s *Store) weight(run Run) int {
	if s.level {
		return run.keptBytes + accountWeight*run.accounts
	}
	return run.keptBytes
}

// heldRun is the run as Held reports it.
func (r *Readable) heldRun(run Run) Run {
	if !r.readsMemos() { // the logs of earlier formats must replay to the answers that they gave
		return run.withoutLongMemos(0, func(k entry.Kind) bool { return k == entry.Open })
	}
	return run.withoutLongMemos(run.keptBytes, func(k entry.Kind) bool { return k != entry.Payment })
}

// earlyRun is the run as Seen reports it while it lies behind a gap.
func earlyRun(run Run) Run {
	return run.withoutLongMemos(0, func(entry.Kind) bool { return false })
}

// withoutLongMemos gives a copy in which only some kinds keep their memos, which take keptBytes. It gives the run
// itself if the other memos are short.
func (run Run) withoutLongMemos(keptBytes int, keeps func(entry.Kind) bool) Run {
	if len(run.Entries)-keptBytes > 3*run.Count*entry.CanonicalHeader {
		entries := run.Entries.Unpack(make([]entry.Entry, 0, run.Count))
		for i := range entries {
			if !keeps(entries[i].Kind) {
				entries[i].Memo = ""
			}
		}
		run.Entries = entry.Packed{}.Append(run.Stream, entries)
	}
	return run
}

// countKept ends the stream's part of the Offer once its runs have used up its share of maxKeptBytes. It reports whether they have.
func (o *streamOffer) countKept(run Run) (full bool) {
	if o.mayKeep -= o.store.weight(run); o.mayKeep > 0 || !o.store.readable.readsMemos() {
		return false
	}
	o.limit = o.count
	return true
}
