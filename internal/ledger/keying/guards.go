package keying

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/keys"
)

// CameBack notes own entries that peers have given back.
func (ix *Index) CameBack(first entry.Number, count int) {
	if ix.Format.Get() >= formats.V2 {
		ix.Keyless.Add(first-1, first-1+entry.Number(count))
	}
}

// GuardsDue reports whether BuildGuards has work to do.
func (ix *Index) GuardsDue() bool { return ix.Keyless.Next != 0 && !ix.Recovery.Recovering() }

// Unguarded is the most entries that BuildGuards has left to read. Payments are turned away until it is 0.
func (ix *Index) Unguarded() (count entry.Number) {
	for _, r := range rangesUpTo(ix.Keyless.Ranges, ix.Keyless.Next) {
		count += r.Last - r.First + 1
	}
	return count
}

// BuildGuards guards the next entries, if any are due. It needs the lock.
func (ix *Index) BuildGuards() error {
	k := &ix.Keyless
	if !ix.GuardsDue() {
		ix.ranker = nil
		return nil
	}
	parts := k.nextParts()
	errs := make([]error, len(parts))
	ix.Parallel(len(parts), func(i int) { errs[i] = parts[i].read(ix) })
	if len(parts) == 0 {
		k.Next = 0
	}
	var guards []guard
	for i := 0; i < len(parts) && k.Next != 0; i++ {
		p := &parts[i]
		if errs[i] != nil {
			return errs[i]
		}
		guards, k.Newest = append(guards, p.guards...), max(k.Newest, p.newest)
		ix.Stamps.Observe(k.Newest) // the restored clock may be behind, and times of acceptance must never fall
		*ix.Work += request.Work * int(p.Last-p.First+1)
		// No entry was accepted after its stamp, and earlier entries have lower stamps.
		if k.Next = p.First - 1; k.Next < k.Ranges[0].First || !ix.guards(entry.Time(p.oldest), ix.Stamps.Reading) {
			k.Next = 0
		}
	}
	if ix.ranker == nil {
		ix.ranker = new(ranker)
	}
	if err := ix.ranker.rank(ix, guards); err != nil {
		return err
	}
	for i := range guards {
		if g := &guards[i]; !g.exists {
			ix.Put(new(g.series.key(g.rank)), g.record)
		}
	}
	if k.Next == 0 {
		ix.ranker = nil
	}
	return nil
}

// keylessPart is the keyless entries of one block.
type keylessPart struct {
	entry.Range
	// guards are newest first, and have no ranks yet.
	guards []guard
	oldest entry.Stamp
	newest entry.Time
}

// nextParts gives those that one command guards, newest first.
func (k *keyless) nextParts() (parts []keylessPart) {
	for next, done := k.Next, 0; done < guardsPerCommand; {
		ranges := rangesUpTo(k.Ranges, next)
		if len(ranges) == 0 {
			break
		}
		r := ranges[len(ranges)-1]
		r.First = max(r.First, r.Last-(r.Last-1)%block.Size)
		parts, next, done = append(parts, keylessPart{Range: r}), r.First-1, done+int(r.Last-r.First+1)
	}
	return parts
}

func (p *keylessPart) read(ix *Index) error {
	entries, err := ix.Streams.View.Read(ix.Home, p.First)
	if err != nil {
		return err
	}
	entries, format := entries[:p.Last-p.First+1], ix.Format.Get()
	p.oldest, p.guards = entries[0].Stamp, make([]guard, 0, len(entries))
	var series []guardSeries
	for i := len(entries) - 1; i >= 0; i-- {
		e := &entries[i]
		p.newest, series = max(p.newest, e.AcceptedAt), ix.Keyless.appendSeries(series[:0], e, format)
		for _, s := range series {
			p.guards = append(p.guards, guard{series: s, record: keys.Record{Fields: uint64(e.AcceptedAt), Number: uint64(p.First) + uint64(i)}})
		}
	}
	return nil
}

// guardsPerCommand is how many entries one command guards, which takes about as
// long as a step takes to ingest its pieces. It decides answers, so it is part of the format.
const guardsPerCommand = 1 << 16
