package streamstore

import (
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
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
	return func(yield func(Posting, error) bool) {
		if account.None() {
			return
		}
		q := &search{state: v.streams[s], account: account, within: within, newestFirst: newestFirst, yield: yield, width: 1}
		q.within.First = max(within.First, 1)
		q.space = getScratch()
		defer q.space.release()
		stages := []func() bool{q.searchHeld, q.searchEarly}
		for i := range q.inOrder(len(stages)) {
			if !stages[i]() {
				return
			}
		}
	}
}

// search is one call of Postings. Its methods report whether to carry on.
type search struct {
	*state
	account     entry.Account
	within      entry.Range
	newestFirst bool
	yield       func(Posting, error) bool
	space       *scratch

	low, high uint64   // the blocks to search, both included
	queue     []uint64 // blocks that are to be decoded together
	width     int      // the queue's limit, which starts low since the caller may want few rows
}

// inOrder counts from 0 to n-1, or back.
func (q *search) inOrder(n int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range n {
			if q.newestFirst {
				i = n - 1 - i
			}
			if !yield(i) {
				return
			}
		}
	}
}

// ok passes an error on to the caller.
func (q *search) ok(err error) bool {
	if err != nil {
		q.yield(Posting{}, err)
	}
	return err == nil
}

func (q *search) searchHeld() bool {
	last := min(q.within.Last, q.count)
	if q.within.First > last {
		return true
	}
	q.low, q.high = block.Of(q.within.First), block.Of(last)
	l := q.store.layout
	segments := int(q.high/l.segmentBlocks()) + 1
	return q.descend(0, segments, l.segmentBlocks(), nil, q.searchSegment) && q.flush()
}

// descend visits n consecutive spans of size blocks each, starting at block first. It skips
// spans outside the search's range, and those that the table, if there is one, doesn't list
// for the account.
func (q *search) descend(first uint64, n int, size uint64, table *index.Table, visit func(first uint64) bool) bool {
	var mask uint64
	if table != nil {
		var err error
		if mask, err = table.Lookup(q.account, &q.space.bytes); !q.ok(err) {
			return false
		}
	}
	for i := range q.inOrder(n) {
		k := first + uint64(i)*size
		if k <= q.high && k+size > q.low && (table == nil || mask>>i&1 != 0) && !visit(k) {
			return false
		}
	}
	return true
}

func (q *search) searchSegment(first uint64) bool {
	l := q.store.layout
	var table *index.Table
	if first+l.segmentBlocks() <= q.sealed.blocks {
		table = &index.Table{File: q.fileOf(first), Span: q.sealed.segments[first/l.segmentBlocks()].table}
	}
	return q.descend(first, int(l.segmentRuns), l.runBlocks, table, q.searchRun)
}

func (q *search) searchRun(first uint64) bool {
	size := q.store.layout.runBlocks
	var table *index.Table
	if first+size <= q.sealed.blocks {
		table = &index.Table{File: q.fileOf(first), Span: q.sealed.runs[first/size].table}
	}
	return q.descend(first, int(size), 1, table, q.searchBlock)
}

func (q *search) searchBlock(k uint64) bool {
	open := q.sealed.blocks - uint64(len(q.sealed.open))
	if k >= open && k < q.sealed.blocks && !q.sealed.accounts[k-open].Has(q.account) {
		return true
	}
	if b := q.unsealed(k); b != nil && b.coded != nil && !b.accounts.Has(q.account) {
		return true
	}
	q.queue = append(q.queue, k)
	return len(q.queue) < q.width || q.flush()
}

func (q *search) flush() bool {
	more := true
	err := q.scan(q.queue, func(k uint64, entries []entry.Entry) bool {
		more = q.report(firstOf(k), entries, true)
		return more
	})
	q.queue, q.width = q.queue[:0], min(2*q.width, scanWidth)
	return q.ok(err) && more
}

func (q *search) report(first entry.Number, entries []entry.Entry, payerToo bool) bool {
	var found []Posting
	for i := range entries {
		if e := &entries[i]; e.To == q.account || payerToo && e.From == q.account {
			if n := first + entry.Number(i); n >= q.within.First && n <= q.within.Last {
				found = append(found, Posting{n, *e})
			}
		}
	}
	if q.newestFirst {
		slices.Reverse(found)
	}
	for _, m := range found {
		if !q.yield(m, nil) {
			return false
		}
	}
	return true
}

func (q *search) searchEarly() bool {
	list := q.parked[early]
	from, to := overlapping(list, q.within)
	for i := range q.inOrder(to - from) {
		p := &list[from+i]
		if !p.payees.Has(q.account) {
			continue
		}
		// Where pieces overlap, only the earlier one reports the shared entries.
		own := entry.Range{First: max(p.First, q.count+1), Last: p.Last}
		if from+i > 0 {
			own.First = max(own.First, list[from+i-1].Last+1)
		}
		if own.First > own.Last {
			continue
		}
		entries, _, err := q.earlyEntries(*p, q.space)
		if !q.ok(err) || !q.report(own.First, part(entries, p.First, own), false) {
			return false
		}
	}
	return true
}
