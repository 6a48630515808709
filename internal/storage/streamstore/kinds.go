package streamstore

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// ScanKinds visits a stream's held entries of some kinds, in order, until visit fails. It reads the whole
// stream, but decodes only the blocks that have such entries. An entry is good only during the visit.
func (v *View) ScanKinds(s entry.Outpost, kinds []entry.Kind, visit func(entry.Number, *entry.Entry) error) error {
	st := v.streams[s]
	blocks, err := st.blocksWith(kinds)
	if err != nil {
		return err
	}
	var failed error
	err = st.scan(blocks, func(k uint64, entries []entry.Entry) bool {
		for i := 0; i < len(entries) && failed == nil; i++ {
			if slices.Contains(kinds, entries[i].Kind) {
				failed = visit(firstOf(k)+entry.Number(i), &entries[i])
			}
		}
		return failed == nil
	})
	return cmp.Or(err, failed)
}

// blocksWith lists the blocks that may have entries of some kinds, and the tail.
func (v *state) blocksWith(kinds []entry.Kind) ([]uint64, error) {
	whole := v.wholeBlocks()
	var found [scanWidth][]uint64
	err := v.store.each(scanWidth, func(i int) error {
		s := getScratch()
		defer s.release()
		for k := whole * uint64(i) / scanWidth; k < whole*uint64(i+1)/scanWidth; k++ {
			p, err := v.coded(k, &s.bytes)
			if err != nil {
				return err
			}
			if block.MayHave(p.Data, kinds) {
				found[i] = append(found[i], k)
			}
		}
		return nil
	})
	blocks := slices.Concat(found[:]...)
	if len(v.tail) > 0 {
		blocks = append(blocks, whole)
	}
	return blocks, err
}
