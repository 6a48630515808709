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
	runList       []run  // that segment's, once one has been needed
	seen          []seenVolume
}

// seenVolume is the last volume of a level that a finder has read, counted from 1, and a bit for each of its parts that has the account.
type seenVolume struct{ number, parts uint64 }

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
		if from == to {
			return 0, false, nil
		}
		switch skipped, err := f.skip(); {
		case err != nil:
			return 0, false, err
		case skipped:
			continue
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
		if f.segment, f.runs, f.runList = segment+1, math.MaxUint64, nil; (segment+1)*l.segmentBlocks() <= f.sealed.blocks {
			f.runs, err = f.lookUp(f.fileOf(from), f.sealed.segments[segment].table)
		}
	}
	if err != nil || f.runs>>(run%l.segmentRuns)&1 == 0 {
		return err
	}
	blocks := uint64(math.MaxUint64)
	if run < f.sealed.blocks/l.runBlocks {
		if f.runList == nil {
			if f.runList, err = f.runsOf(segment, new([]byte)); err != nil {
				return err
			}
		}
		if blocks, err = f.lookUp(f.fileOf(from), f.runList[run%l.segmentRuns].table); err != nil {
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

// skip passes over the next blocks if a volume shows that they don't have the account, and reports whether it did.
// It reads no volume that could spare it at most one of that volume's parts.
func (f *blockFinder) skip() (skipped bool, err error) {
	l, k := f.store.layout, f.low
	if f.newestFirst {
		k = f.end - 1
	}
	if f.seen == nil {
		f.seen = make([]seenVolume, len(f.sealed.volumes))
	}
	for level, volumes := range slices.Backward(f.sealed.volumes) {
		width := l.volumeSegments(level) * l.segmentBlocks()
		part, i, seen := width/l.fan(), k/width, &f.seen[level]
		if i >= uint64(len(volumes)) {
			continue
		}
		if seen.number != i+1 {
			if max(f.low, i*width)/part == (min(f.end, (i+1)*width)-1)/part {
				continue
			}
			if seen.parts, err = f.lookUp(volumes[i].file, volumes[i].table); err != nil {
				return false, err
			}
			seen.number = i + 1
		}
		switch {
		case seen.parts>>(k/part%l.fan())&1 != 0:
			continue
		case f.newestFirst:
			f.end = max(f.low, k/part*part)
		default:
			f.low = min(f.end, k/part*part+part)
		}
		return true, nil
	}
	return false, nil
}

// lookUp reads the account's bits from a table.
func (f *blockFinder) lookUp(file *record.File, table record.Span) (uint64, error) {
	s := getScratch()
	defer s.release()
	return index.Table{File: file, Span: table}.Lookup(f.account, &s.bytes)
}

// lacks reports whether a set in memory shows that block k doesn't have the account.
func (f *blockFinder) lacks(k uint64) bool {
	if open := f.sealed.blocks - uint64(len(f.sealed.open)); k >= open && k < f.sealed.blocks {
		return !f.sealed.accounts[k-open].Has(f.account)
	}
	b := f.unsealed(k)
	return b != nil && b.coded != nil && !b.accounts.Has(f.account)
}
