package streamstore

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
)

// park keeps a piece that lies behind a gap or over the budget.
func (o *streamOffer) park(p block.Piece) error {
	if p.Last() <= o.count {
		return o.checkHeld(p)
	}
	if !block.NeedsModel(p.Data) {
		if kept, err := o.parkEarly(p); o.skip(err) {
			return nil
		} else if kept || err != nil || p.Count < block.Size {
			return err
		}
	}
	list := o.parked[unseen]
	i, j := overlapping(list, p.Range())
	if i < j {
		s := getScratch()
		defer s.release()
		first, err := o.parkedPiece(list[i], &s.bytes)
		if err == nil && first.Chain != p.Chain {
			return o.fork(p.Last(), "two copies of a block have different chains")
		}
		return err
	}
	if len(list) >= o.store.caps.pieces[unseen] {
		return nil
	}
	placed, err := o.store.parkedFiles[unseen].put(p, nil)
	if err == nil {
		o.replace(unseen, i, i, placed)
	}
	return err
}

// replace puts p in the place of parked[kind][i:j]. Views share the list, so
// anything but growth at its end needs a copy.
func (o *streamOffer) replace(kind, i, j int, p parked) {
	list := &o.parked[kind]
	if i < len(*list) && !o.owns[kind] {
		*list, o.owns[kind] = slices.Clone(*list), true
	}
	*list = slices.Replace(*list, i, j, p)
}

// parkEarly decodes and parks a plain piece, unless the caps forbid it.
func (o *streamOffer) parkEarly(p block.Piece) (kept bool, err error) {
	r := entry.Range{First: max(p.First, o.count+1), Last: p.Last()}
	repeat := len(uncovered(o.parked[early], r)) == 0
	if !repeat && o.earlyFull() {
		return false, nil
	}
	s := getScratch()
	defer s.release()
	run, _, err := decodeOffered(p, nil, s)
	if err == nil {
		err = o.store.readable.checkMemos(run)
	}
	if err != nil {
		return false, err
	}
	s.entries, run.Entries = run.Entries.Unpack(s.entries[:0]), slices.Clone(run.Entries)
	entries := s.entries
	held := int(r.First - p.First)
	if err := o.compare(p.First, entries[:held], o.tail[len(o.tail)-held:]); err != nil {
		return false, againstHeld(err)
	}
	if err := o.compareEarly(r, entries[held:]); err != nil || repeat {
		return repeat, err
	}
	o.reportSeen(earlyRun(run.part(r)))
	i, err := o.putEarly(p, entries)
	if err != nil {
		return false, err
	}
	return true, o.join(i, block.FormatOf(p.Data))
}

func (o *streamOffer) earlyFull() bool {
	if len(o.parked[early]) >= o.store.caps.pieces[early] {
		return true
	}
	if o.store.caps.payees == 0 {
		return false
	}
	if o.payees == 0 {
		o.payees = 1 // keeps 0 free to mean "not counted yet"
		for _, p := range o.parked[early] {
			o.payees += len(p.payees.inMemory)
		}
	}
	return o.payees > o.store.caps.payees
}

// putEarly writes an early piece and gives its index in the list. It replaces the early pieces
// that it contains. No early piece may contain it.
func (o *streamOffer) putEarly(p block.Piece, entries []entry.Entry) (int, error) {
	var inMemory, onDisk index.Set
	if o.store.caps.payees > 0 {
		inMemory = payeesAt(o.store.home, entries)
	} else {
		onDisk = payeesAt(o.store.home, entries)
	}
	placed, err := o.store.parkedFiles[early].put(p, onDisk)
	if err != nil {
		return 0, err
	}
	placed.payees.inMemory = inMemory
	o.payees += len(inMemory)

	list := o.parked[early]
	i, end := overlapping(list, placed.Range)
	for i < end && list[i].First < p.First {
		i++
	}
	j := i
	for ; j < end && list[j].Last <= p.Last(); j++ {
		o.payees -= len(list[j].payees.inMemory)
	}
	o.replace(early, i, j, placed)
	return i, nil
}

// join rewrites early piece i and the pieces that touch it as one piece, once there are many
// of them or they reach the end of their block. A catch-up therefore ends with about one piece
// for each block, however small the live lane's pieces were.
func (o *streamOffer) join(i int, format block.Format) error {
	list := o.parked[early]
	touches := func(i int) bool {
		return list[i].First <= list[i-1].Last+1 && block.Of(list[i].First) == block.Of(list[i-1].First)
	}
	j := i + 1
	for i > 0 && touches(i) {
		i--
	}
	for j < len(list) && touches(j) {
		j++
	}
	if j-i < 2 || j-i < o.store.caps.joinAt && list[j-1].Last%block.Size != 0 {
		return nil
	}
	s := getScratch()
	defer s.release()
	joined := block.Piece{Stream: o.id, First: list[i].First, Count: int(list[j-1].Last - list[i].First + 1)}
	all := make([]entry.Entry, joined.Count)
	for _, p := range list[i:j] {
		entries, c, err := o.earlyEntries(p, s)
		if err != nil {
			return err
		}
		copy(all[p.First-joined.First:], entries)
		joined.Chain = c
	}
	if !rising(false, 0, all) {
		return o.fork(joined.First, "stamps don't rise")
	}
	s.more = format.Encode(s.more[:0], all, nil)
	joined.Data = s.more
	_, err := o.putEarly(joined, all)
	return err
}
