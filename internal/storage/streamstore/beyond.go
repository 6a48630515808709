package streamstore

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// ScanBeyond visits a stream's entries after number keep, be they held or parked, in order and while visit returns true.
// It counts those that can't be read, since their model was to be trained on entries after keep.
// The entries are read-only, and good only during the visit.
func (v *View) ScanBeyond(s entry.Outpost, keep entry.Number, visit func(first entry.Number, entries []entry.Entry) bool) (unread int, _ error) {
	st, done := v.streams[s], keep
	for done < st.count {
		entries, err := v.Read(s, done+1)
		if err != nil || !visit(done+1, entries) {
			return 0, err
		}
		done += entry.Number(len(entries))
	}
	space := getScratch()
	defer space.release()
	pieces := slices.Concat(st.parked[:]...)
	slices.SortFunc(pieces, func(a, b parked) int { return cmp.Compare(a.First, b.First) })
	for _, p := range pieces {
		if p.Last <= done {
			continue
		}
		piece, err := st.parkedPiece(p, &space.bytes)
		if err != nil {
			return unread, err
		}
		rest := entry.Range{First: max(p.First, done+1), Last: p.Last}
		if block.NeedsModel(piece.Data) && block.EpochOf(block.Of(p.First)).TrainTo > uint64(min(keep, st.count)/block.Size) {
			unread += int(rest.Last - rest.First + 1)
			continue
		}
		model, err := st.modelFor(piece)
		if err == nil {
			space.entries, err = decode(space.entries, piece, model)
		}
		if err != nil || !visit(rest.First, part(space.entries, p.First, rest)) {
			return unread, err
		}
		done = p.Last
	}
	return unread, nil
}
