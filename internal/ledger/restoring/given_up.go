package restoring

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/detailing"
	"meridian.example/meridian/internal/storage/streamstore"
)

// GivenUp is the entries of a restored outpost that this one holds and must drop: they lie behind a gap that
// nobody can fill, or in an atomic batch that came only in part. This outpost may have the last trace of them.
type GivenUp struct {
	// View has them, after entry Kept of Stream. Closings names them.
	View     *streamstore.View
	Stream   entry.Outpost
	Kept     entry.Number
	Closings closing.Closings
	// Details has those that reached this outpost, for the entries that pay its accounts.
	Details detailing.Moment
	// Names has every outpost's, by slot.
	Names []string
	// Remade says that the restore makes a last disk's entries again, which may be these.
	Remade bool
}

// reportGivenUp comes before a closing's cuts take effect.
func (rc *Restorer) reportGivenUp(c *closing.Closing) {
	view := rc.Streams.Store.View()
	for _, cut := range c.Cuts {
		beyond := view.Count(cut.Stream) > cut.Count || slices.ContainsFunc(view.Ahead(cut.Stream), func(r entry.Range) bool { return r.Last > cut.Count })
		if beyond && cut.Stream != rc.Home && rc.OnGivenUp != nil {
			details := rc.Own.Details.At(detailing.Names{Home: rc.Home, Closings: rc.State.Closings})
			rc.OnGivenUp(GivenUp{View: view, Details: details, Stream: cut.Stream, Kept: cut.Count, Closings: rc.State.Closings, Names: rc.Names, Remade: cut.Remade != 0})
		}
	}
}
