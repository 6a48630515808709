package streamstore

import (
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Posting is an entry that names an account as its payer or payee.
type Posting struct {
	Number entry.Number
	Entry  entry.Entry
}

// Postings gives the entries of a stream, numbered within a range, that have
// the account as payer or payee. If the account is at Home, that includes the
// early entries that pay it. An error is the last item.
func (v *View) Postings(s entry.Outpost, account entry.Account, within entry.Range, newestFirst bool) iter.Seq2[Posting, error] {
	return (&search{view: v, account: account, newestFirst: newestFirst}).add(s, within)
}

// PostingsOfAll is Postings for a range of each stream, for a caller that merges them by time. Each
// can be used once, and only one may run at a time.
func (v *View) PostingsOfAll(account entry.Account, ranges []entry.Range, newestFirst bool) (all []iter.Seq2[Posting, error]) {
	q := &search{view: v, account: account, newestFirst: newestFirst}
	for s, within := range ranges {
		all = append(all, q.add(entry.Outpost(s), within))
	}
	return all
}

// searchWidth is the most blocks that a search decodes at once. It is two turns for 6 cores. Half of
// it is wasted on average, once the caller has enough (journal/codec-statements.md).
const searchWidth = 12

// search finds an account's entries in some streams. A quiet account has one in each block, so
// whenever a stream needs a block decoded, the search also decodes those of any stream that come next in time.
type search struct {
	view        *View
	account     entry.Account
	newestFirst bool
	streams     []*streamSearch
	width       int // starts low, since the caller may want few entries
}

// streamSearch is one stream's part of a search.
type streamSearch struct {
	*search
	*state
	within entry.Range
	blocks blockFinder
	found  []Posting // decoded and not yet given, in order
	err    error     // what follows those
}

func (q *search) add(s entry.Outpost, within entry.Range) iter.Seq2[Posting, error] {
	if within.First = max(within.First, 1); q.account.None() || within.First > within.Last {
		return func(func(Posting, error) bool) {}
	}
	st := &streamSearch{search: q, state: q.view.streams[s], within: within}
	if err := st.refuse(block.Of(within.First)); err != nil {
		return func(yield func(Posting, error) bool) { yield(Posting{}, err) }
	}
	st.blocks = st.findBlocks(q.account, within, q.newestFirst)
	q.streams = append(q.streams, st)
	return func(yield func(Posting, error) bool) {
		if q.newestFirst {
			_ = st.giveEarly(yield) && st.giveHeld(yield)
		} else {
			_ = st.giveHeld(yield) && st.giveEarly(yield)
		}
	}
}

// giveHeld reports whether to carry on, and so does giveEarly.
func (st *streamSearch) giveHeld(yield func(Posting, error) bool) bool {
	for {
		for ; len(st.found) > 0; st.found = st.found[1:] {
			if !yield(st.found[0], nil) {
				return false
			}
		}
		if _, ok := st.nextBlock(); ok {
			st.decodeMore(st)
		} else if st.err == nil {
			return true
		} else {
			yield(Posting{}, st.err)
			return false
		}
	}
}

// nextBlock is the first block that may have the account, among those not yet decoded.
func (st *streamSearch) nextBlock() (k uint64, ok bool) {
	if c := st.view.caller; st.err == nil && c != nil {
		st.err = c.Err()
	}
	if st.err == nil {
		k, ok, st.err = st.blocks.peek()
	}
	return k, ok
}

// soonest is the stream whose next block comes first in time, or nil. A stream that has a block's
// worth of entries in hand waits, which bounds memory.
func (q *search) soonest() (best *streamSearch) {
	var bestStamp entry.Stamp
	for _, st := range q.streams {
		k, ok := st.nextBlock()
		if !ok || len(st.found) >= block.Size {
			continue
		}
		stamp := q.view.StampNear(st.id, firstOf(k)+block.Size/2)
		if best == nil || (stamp > bestStamp) == q.newestFirst {
			best, bestStamp = st, stamp
		}
	}
	return best
}

// decodeMore decodes the next block of a stream, and others side by side with it.
func (q *search) decodeMore(first *streamSearch) {
	type job struct {
		*streamSearch
		k        uint64
		mentions []block.Mention
		failure  error
	}
	q.width = min(max(2*q.width, 1), searchWidth)
	jobs := []job{{streamSearch: first, k: first.blocks.take()}}
	// The merge needs a block of every stream before it can begin.
	for _, st := range q.streams {
		if _, ok := st.nextBlock(); ok && st.blocks.taken == 0 {
			jobs = append(jobs, job{streamSearch: st, k: st.blocks.take()})
		}
	}
	for len(jobs) < q.width {
		st := q.soonest()
		if st == nil {
			break
		}
		jobs = append(jobs, job{streamSearch: st, k: st.blocks.take()})
	}
	q.width = max(q.width, len(jobs))
	q.view.Parallel(len(jobs), func(i int) {
		j := &jobs[i]
		j.mentions, j.failure = j.state.mentions(j.k, q.account, j.within.First)
	})
	for i, j := range jobs {
		if slices.ContainsFunc(jobs[:i], func(earlier job) bool { return earlier.streamSearch == j.streamSearch && earlier.failure != nil }) {
			continue
		}
		if j.found = j.appendPostings(j.found, firstOf(j.k), j.mentions); j.failure != nil {
			j.err = j.failure
		}
	}
}

// appendPostings appends the mentions in a run that are within the range, in the search's order.
func (st *streamSearch) appendPostings(dst []Posting, first entry.Number, mentions []block.Mention) []Posting {
	if st.newestFirst {
		slices.Reverse(mentions)
	}
	for _, m := range mentions {
		if n := first + entry.Number(m.Index); n >= st.within.First && n <= st.within.Last {
			dst = append(dst, Posting{n, m.Entry})
		}
	}
	return dst
}

func (st *streamSearch) giveEarly(yield func(Posting, error) bool) bool {
	space := getScratch()
	defer space.release()
	list := st.parked[early]
	from, to := overlapping(list, st.within)
	for n := range to - from {
		i := from + n
		if st.newestFirst {
			i = to - 1 - n
		}
		p := &list[i]
		// Where pieces overlap, only the earlier one reports the shared entries.
		own := entry.Range{First: max(p.First, st.count+1), Last: p.Last}
		if i > 0 {
			own.First = max(own.First, list[i-1].Last+1)
		}
		if own.First > own.Last || st.account.Home() != st.store.home {
			continue
		}
		var entries []entry.Entry
		pays, err := p.pays(st.account, space)
		if pays {
			entries, _, err = st.earlyEntries(*p, space)
		} else if err == nil {
			continue
		}
		if err != nil {
			yield(Posting{}, err)
			return false
		}
		for _, found := range st.appendPostings(nil, own.First, block.MentionsAmong(part(entries, p.First, own), st.account)) {
			if found.Entry.To == st.account && !yield(found, nil) {
				return false
			}
		}
	}
	return true
}
