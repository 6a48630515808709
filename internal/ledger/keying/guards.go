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
	for done := 0; done < guardsPerCommand && ix.GuardsDue(); {
		ranges := rangesUpTo(k.Ranges, k.Next)
		if len(ranges) == 0 {
			k.Next = 0
			break
		}
		r := ranges[len(ranges)-1]
		first := max(r.First, r.Last-(r.Last-1)%block.Size)
		entries, err := ix.Streams.View.Read(ix.Home, first)
		if err != nil {
			return err
		}
		entries = entries[:r.Last-first+1]
		if err := ix.guard(first, entries); err != nil {
			return err
		}
		ix.Stamps.Observe(k.Newest) // the restored clock may be behind, and times of acceptance must never fall
		done += len(entries)
		*ix.Work += request.Work * len(entries)
		// No entry was accepted after its stamp, and earlier entries have lower stamps.
		if k.Next = first - 1; k.Next < k.Ranges[0].First || !ix.guards(entry.Time(entries[0].Stamp), ix.Stamps.Reading) {
			k.Next = 0
		}
	}
	if k.Next == 0 {
		ix.nextRanks = nil
	}
	return nil
}

// guard records the guards of consecutive entries, newest first, but for those that exist.
func (ix *Index) guard(first entry.Number, entries []entry.Entry) error {
	if ix.nextRanks == nil || len(ix.nextRanks) > maxNextRanks {
		ix.nextRanks = map[guardSeries]int{}
	}
	k, format := &ix.Keyless, ix.Format.Get()
	var series []guardSeries
	var records []keys.Record
	ix.scratch = ix.scratch[:0]
	for i := len(entries) - 1; i >= 0; i-- {
		e := &entries[i]
		k.Newest = max(k.Newest, e.AcceptedAt)
		for series = k.appendSeries(series, e, format); len(records) < len(series); {
			ix.scratch = append(ix.scratch, series[len(records)].key(0))
			records = append(records, keys.Record{Fields: uint64(e.AcceptedAt), Number: uint64(first) + uint64(i)})
		}
	}
	ix.Prefetch(ix.scratch)
	for i, key := range ix.scratch {
		newest, taken, err := ix.Get(&key)
		if err == nil && taken && format >= formats.V3 && newest.Number > records[i].Number {
			var rank int
			rank, taken, err = series[i].search(max(ix.nextRanks[series[i]], 1), ix.Lookup, func(guard keys.Record) bool { return guard.Number > records[i].Number })
			key, ix.nextRanks[series[i]] = series[i].key(rank), rank+1
		}
		if err != nil {
			return err
		}
		if !taken {
			ix.Put(&key, records[i])
		}
	}
	return nil
}

// maxNextRanks trades about 20 MB, while guards are built, against searches of the key store. See journal/lost-keys.md.
const maxNextRanks = 400_000

// guardsPerCommand is how many entries one command guards, which takes about as
// long as a step takes to ingest its pieces. It decides answers, so it is part of the format.
const guardsPerCommand = 1 << 16
