package streamstore

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// blockFinder lists the held blocks that may have an account. It reads the indexes a run at a time.
type blockFinder struct {
	*state
	account     entry.Account
	newestFirst bool
	low, end    uint64   // the blocks that it has yet to look at
	listed      []uint64 // found and not yet taken, in order
	taken       int

	segment, runs uint64 // the last segment that it looked at, plus 1, and a bit for each of its runs that has the account
}

func (v *state) findBlocks(account entry.Account, within entry.Range, newestFirst bool) blockFinder {
	f := blockFinder{state: v, account: account, newestFirst: newestFirst}
	if last := min(within.Last, v.count); within.First <= last {
		f.low, f.end = block.Of(within.First), block.Of(last)+1
	}
	return f
}

// peek gives the next block, if there is one.
func (f *blockFinder) peek() (k uint64, ok bool, err error) {
	size := f.store.layout.runBlocks
	for len(f.listed) == 0 {
		from, to := f.low, f.end
		switch {
		case from == to:
			return 0, false, nil
		case f.newestFirst:
			from = max(from, (to-1)/size*size)
			f.end = from
		default:
			to = min(to, from/size*size+size)
			f.low = to
		}
		if err := f.list(from, to); err != nil {
			return 0, false, err
		}
	}
	return f.listed[0], true, nil
}

// take moves past the block that peek gave.
func (f *blockFinder) take() (k uint64) {
	k, f.listed, f.taken = f.listed[0], f.listed[1:], f.taken+1
	return k
}

// list looks at some blocks of one run.
func (f *blockFinder) list(from, to uint64) (err error) {
	l := f.store.layout
	segment, run := from/l.segmentBlocks(), from/l.runBlocks
	if f.segment != segment+1 {
		if f.segment, f.runs = segment+1, math.MaxUint64; (segment+1)*l.segmentBlocks() <= f.sealed.blocks {
			f.runs, err = f.lookUp(from, f.sealed.segments[segment].table)
		}
	}
	if err != nil || f.runs>>(run%l.segmentRuns)&1 == 0 {
		return err
	}
	blocks := uint64(math.MaxUint64)
	if run < uint64(len(f.sealed.runs)) {
		if blocks, err = f.lookUp(from, f.sealed.runs[run].table); err != nil {
			return err
		}
	}
	for k := from; k < to; k++ {
		if blocks>>(k%l.runBlocks)&1 != 0 && !f.lacks(k) {
			f.listed = append(f.listed, k)
		}
	}
	if f.newestFirst {
		slices.Reverse(f.listed)
	}
	return nil
}

// lookUp reads the account's bits from a table in block k's segment.
func (f *blockFinder) lookUp(k uint64, table record.Span) (uint64, error) {
	s := getScratch()
	defer s.release()
	return index.Table{File: f.fileOf(k), Span: table}.Lookup(f.account, &s.bytes)
}

// lacks reports whether a set in memory shows that block k doesn't have the account.
func (f *blockFinder) lacks(k uint64) bool {
	if open := f.sealed.blocks - uint64(len(f.sealed.open)); k >= open && k < f.sealed.blocks {
		return !f.sealed.accounts[k-open].Has(f.account)
	}
	b := f.unsealed(k)
	return b != nil && b.coded != nil && !b.accounts.Has(f.account)
}
