package advising

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// Recount is a scan, a step at a time, of entries that were final before their credits mattered.
// It is never changed, and its fields are part of the stored format.
type Recount struct{ Done, End []entry.Number }

// NewRecount spans a final history. It is nil if that is empty.
func NewRecount(final history.Point) *Recount {
	if final.Position == 0 {
		return nil
	}
	return &Recount{Done: make([]entry.Number, len(final.Counts)), End: final.Counts}
}

// Next sums up to limit more entries. The rest is nil once there are no more.
func (r *Recount) Next(streams Streams, limit int) (flows []history.Flow, rest *Recount, err error) {
	var sums history.Flows
	done, err := scan(streams, r.Done, r.End, limit, sums.Add)
	return sums.Take(), r.after(done), err
}

// after is what is left once the scan has reached some counts, or nil.
func (r *Recount) after(done []entry.Number) *Recount {
	if slices.Equal(done, r.End) {
		return nil
	}
	return &Recount{done, r.End}
}
