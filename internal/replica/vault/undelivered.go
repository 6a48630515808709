package vault

import (
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Deliveries says how far this outpost's details have reached their payees' outposts.
type Deliveries struct {
	Home entry.Outpost
	// Held has the parcels that the ledger can give, of which those of Home's stream are its own to deliver.
	Held []parcel.Held
	// Reported is by destination: the number up to which it has all of them.
	Reported []entry.Number
}

// have reports whether each destination that is still owed parcels has those that an earlier Deliveries held.
func (d *Deliveries) have(earlier []parcel.Held) bool {
	return !slices.ContainsFunc(earlier, func(h parcel.Held) bool {
		owed := h.Stream == d.Home && slices.ContainsFunc(d.Held, func(now parcel.Held) bool { return now.Route == h.Route })
		return owed && (int(h.To) >= len(d.Reported) || d.Reported[h.To] < h.Numbers[len(h.Numbers)-1].Last)
	})
}

// deliveryWatch keeps a file of details on the disks until its parcels have arrived, since a link must not depend on a store.
// A file doesn't say which parcels it has. So the watch notes the newest file and all parcels made by then, and waits for those.
type deliveryWatch struct {
	// The files up to cleared may leave, and those up to noted may once awaited has arrived.
	cleared, noted string
	awaited        []parcel.Held
	restores       int
}

// sift drops from some cold files those that must stay.
func (w *deliveryWatch) sift(v *View, files []transfer.File) []transfer.File {
	if w.restores != v.Restores || v.Recovering { // a restore may reuse numbers and names
		*w = deliveryWatch{restores: v.Restores}
	}
	if w.noted == w.cleared {
		for _, f := range files {
			if ofDetails(f) {
				w.noted = max(w.noted, f.Name)
			}
		}
		w.awaited = v.Deliveries.Held
	}
	if !v.Recovering && v.Deliveries.have(w.awaited) {
		w.cleared = w.noted
	}
	return slices.DeleteFunc(files, func(f transfer.File) bool { return ofDetails(f) && f.Name > w.cleared })
}

func ofDetails(f transfer.File) bool { return strings.HasPrefix(f.Name, "details/") }
