package streamstore

import (
	"cmp"
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// CountAt is how many held entries of a stream are stamped at or below stamp.
func (v *View) CountAt(s entry.Outpost, stamp entry.Stamp) (entry.Number, error) {
	st := v.streams[s]
	if st.count == 0 || stamp >= st.last {
		return st.count, nil
	}
	space := getScratch()
	defer space.release()
	n, err := st.runAfter(stamp, &space.bytes)
	if err != nil {
		return 0, err
	}
	slots, err := st.slots(n, &space.bytes)
	if err != nil {
		return 0, err
	}
	k := n*st.store.layout.runBlocks + uint64(sort.Search(len(slots), func(i int) bool { return slots[i].last > stamp }))
	if k == st.sealed.blocks {
		k += uint64(sort.Search(len(st.full), func(i int) bool { return st.full[i].last > stamp }))
	}
	within, err := st.countIn(k, stamp)
	return firstOf(k) - 1 + entry.Number(within), err
}

// countIn is how many entries of block k are stamped at or below stamp. Gauges and advices ask about the same few
// blocks again and again, while a catch-up flushes the decoded ones. So the stamps of those blocks have their own cache.
func (v *state) countIn(k uint64, stamp entry.Stamp) (int, error) {
	if err := v.refuse(k); err != nil {
		return 0, err
	}
	stamps, kept := v.store.stamps.get(v.key(k))
	if !kept || k >= v.sealed.blocks {
		entries, err := v.entries(k)
		if err != nil || k >= v.sealed.blocks {
			return sort.Search(len(entries), func(i int) bool { return entries[i].Stamp > stamp }), err
		}
		stamps = make([]entry.Stamp, len(entries))
		for i := range entries {
			stamps[i] = entries[i].Stamp
		}
		v.store.stamps.put(v.key(k), stamps)
	}
	return sort.Search(len(stamps), func(i int) bool { return stamps[i] > stamp }), nil
}

// runAfter is the first run that ends after a stamp, or the open one.
func (v *state) runAfter(stamp entry.Stamp, buf *[]byte) (_ uint64, err error) {
	s, runs := v.sealed, v.sealed.runs
	segment := uint64(sort.Search(int(s.filed), func(i int) bool { return s.segments[i].last > stamp }))
	if segment < s.filed {
		runs, err = v.runsOf(segment, buf)
	}
	return segment*v.store.layout.segmentRuns + uint64(sort.Search(len(runs), func(i int) bool { return runs[i].last > stamp })), err
}

// SkipTo gives a number up to which every held or early entry of a stream is stamped at or below stamp.
// It falls short of the last such entry by less than one early piece.
func (v *View) SkipTo(s entry.Outpost, stamp entry.Stamp) (entry.Number, error) {
	count, err := v.CountAt(s, stamp)
	if err != nil || count < v.Count(s) {
		return count, err
	}
	pieces := v.streams[s].parked[early]
	passed := sort.Search(len(pieces), func(i int) bool {
		last, _, failure := v.Get(s, pieces[i].Last)
		err = cmp.Or(err, failure)
		return last.Stamp > stamp
	})
	if passed > 0 {
		count = max(count, pieces[passed-1].Last)
	}
	return count, err
}

// StampNear estimates the stamp of entry n without I/O, by interpolating
// between the stamps that are in memory. It never falls as n rises. Replicas
// may differ on it, so it must not decide replicated state.
func (v *View) StampNear(s entry.Outpost, n entry.Number) entry.Stamp {
	st := v.streams[s]
	if n = max(n, 1); n >= st.count {
		return st.last
	}
	k, size := block.Of(n), st.store.layout.runBlocks
	if k == st.wholeBlocks() {
		return st.tail[(n-1)%block.Size].Stamp
	}
	if b := st.unsealed(k); b != nil && b.entries != nil {
		return b.entries[(n-1)%block.Size].Stamp
	}
	end := k + 1
	if whole := st.store.layout.segmentBlocks(); k/whole < st.sealed.filed {
		size = whole
	}
	if k/size < st.sealed.blocks/size {
		k -= k % size
		end = k + size
	}
	from, to := st.stampBefore(k), st.stampBefore(end)
	along := float64(n+1-firstOf(k)) / float64(firstOf(end)-firstOf(k))
	return min(from+entry.Stamp(along*float64(to-from)), to)
}

// stampBefore is the last stamp before block k, which starts a segment or a run that is
// in memory, or lies after the complete runs.
func (v *state) stampBefore(k uint64) entry.Stamp {
	size := v.store.layout.runBlocks
	inRuns, filed := v.sealed.blocks/size*size, v.sealed.filed*v.store.layout.segmentBlocks()
	switch {
	case k == 0:
		return v.sealed.first
	case k <= filed:
		return v.sealed.segments[k/v.store.layout.segmentBlocks()-1].last
	case k <= inRuns:
		return v.sealed.runs[(k-filed)/size-1].last
	case k <= v.sealed.blocks:
		return v.sealed.open[k-1-inRuns].last
	default:
		return v.unsealed(k - 1).last
	}
}
