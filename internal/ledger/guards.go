package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/keys"
)

// cameBack notes own entries that peers have given back.
func (ix *keyIndex) cameBack(first entry.Number, count int) {
	if ix.format.get() >= Format2 {
		ix.Keyless.add(first-1, first-1+entry.Number(count))
	}
}

// adoptKeyless notes the entries that came back under Format1, which had no guards.
func (ix *keyIndex) adoptKeyless() {
	s := ix.recovery
	for _, r := range s.Restorations {
		ix.Keyless.add(r.Backup, r.Recovered)
	}
	if ix.recovery.recovering() {
		ix.Keyless.add(s.KeysUpTo, ix.streams.ownCount())
	}
}

// completeGuards adds the guards that the current format lacks and a later one has. It keeps
// their generation, since a new one would put refusals in doubt.
func (ix *keyIndex) completeGuards(to Format) {
	if from := ix.format.get(); from < Format4 && to >= Format4 || from < Format3 && to >= Format3 && ix.guarding() {
		ix.Keyless.restart()
		ix.nextRanks = nil
	}
}

// guardsDue reports whether buildGuards has work to do.
func (ix *keyIndex) guardsDue() bool { return ix.Keyless.Next != 0 && !ix.recovery.recovering() }

// buildGuards guards the next entries, if any are due. It needs the lock.
func (ix *keyIndex) buildGuards() error {
	k := &ix.Keyless
	for done := 0; done < guardsPerCommand && ix.guardsDue(); {
		ranges := rangesUpTo(k.Ranges, k.Next)
		if len(ranges) == 0 {
			k.Next = 0
			break
		}
		r := ranges[len(ranges)-1]
		first := max(r.First, r.Last-(r.Last-1)%block.Size)
		entries, err := ix.streams.view.Read(ix.home, first)
		if err != nil {
			return err
		}
		entries = entries[:r.Last-first+1]
		if err := ix.guard(first, entries); err != nil {
			return err
		}
		ix.stamps.Observe(k.Newest) // the restored clock may be behind, and times of acceptance must never fall
		done += len(entries)
		*ix.work += requestWork * len(entries)
		// No entry was accepted after its stamp, and earlier entries have lower stamps.
		if k.Next = first - 1; k.Next < k.Ranges[0].First || !ix.guards(entry.Time(entries[0].Stamp), ix.stamps.Reading) {
			k.Next = 0
		}
	}
	if k.Next == 0 {
		ix.nextRanks = nil
	}
	return nil
}

// guard records the guards of consecutive entries, newest first, but for those that exist.
func (ix *keyIndex) guard(first entry.Number, entries []entry.Entry) error {
	if ix.nextRanks == nil || len(ix.nextRanks) > maxNextRanks {
		ix.nextRanks = map[guardSeries]int{}
	}
	k, format := &ix.Keyless, ix.format.get()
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
		if err == nil && taken && format >= Format3 && newest.Number > records[i].Number {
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
