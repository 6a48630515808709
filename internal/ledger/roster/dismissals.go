package roster

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Dismissal tells the old site of a moved outpost to stop. It is kept ready to send, since that
// site may stay dark until its address is in no file, and its keys are in no folder.
type Dismissal struct {
	To      entry.Outpost
	Address string
	// Current is the incarnation that the Datagrams give for that outpost.
	Current   entry.Incarnation
	Datagrams [][]byte
}

// dismissalsEach is for one from before the closing that ends a move, and one from after. Later keys would be of no use to the old site.
const dismissalsEach = 2

// LacksDismissal reports whether Keep would take one in.
func (r *Roster) LacksDismissal(d *Dismissal) bool {
	kept := slices.DeleteFunc(slices.Clone(r.Dismissals), func(k Dismissal) bool { return k.To != d.To || k.Address != d.Address })
	return len(kept) < dismissalsEach && !slices.ContainsFunc(kept, func(k Dismissal) bool { return k.Current == d.Current })
}

// Keep remembers a dismissal for good.
func (r *Roster) Keep(d Dismissal) {
	if r.LacksDismissal(&d) {
		r.Dismissals = append(slices.Clone(r.Dismissals), d)
	}
}
