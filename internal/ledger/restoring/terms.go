package restoring

import (
	"meridian.example/meridian/internal/base/entry"
)

// rewindTerms undoes the holds and the changes to accounts in each stream's suffix. It needs the lock.
func (rc *Restorer) rewindTerms(suffixes []suffix) (err error) {
	for s := entry.Outpost(0); int(s) < len(suffixes) && err == nil; s++ {
		x, manager := &suffixes[s], rc.Own.Manager
		if err = rc.Own.Holds.Rewind(rc.Streams.View, s, x.kept); err == nil && (x.manages || s == rc.Home && manager.Used()) {
			err = manager.Rewind(rc.Streams.View, s, x.kept)
		}
	}
	return err
}

// An entry of a tail may name an earlier one of the same tail, as a capture names its hold. Both get new ids when they are made again.

// relink makes e name ids[i] if it names the i-th own entry after a number.
func relink(e *entry.Entry, home entry.Outpost, after entry.Number, ids []entry.ID) {
	x := e.Extras.Fields()
	if i := x.Other.Number - after - 1; x.Other.Stream == home && x.Other.Number > after && i < entry.Number(len(ids)) {
		x.Other = ids[i]
		e.Extras = x.Pack()
	}
}

// relinkAround allows for the covers that have been put among a tail's entries. The entries are to begin at the id first.
func relinkAround(entries, covers []entry.Entry, first entry.ID) {
	isCover := map[entry.Stamp]bool{}
	for i := range covers {
		isCover[covers[i].Stamp] = true
	}
	var ids []entry.ID
	for i, id := 0, first; i < len(entries); i, id.Number = i+1, id.Number+1 {
		if !isCover[entries[i].Stamp] {
			relink(&entries[i], first.Stream, first.Number-1, ids)
			ids = append(ids, id)
		}
	}
}
