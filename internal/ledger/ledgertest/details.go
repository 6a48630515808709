package ledgertest

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/ledger"
)

// Covered gives the numbers that the outpost lists for a route.
func (o *Outpost) Covered(stream, to entry.Outpost) spans.Set {
	for _, held := range o.Summary().Details.Parcels() {
		if held.Route == (parcel.Route{Stream: stream, To: to}) {
			return held.Numbers
		}
	}
	return nil
}

// ParcelsOf gives the outpost's parcels for another of some numbers, as far as it offers them.
func (o *Outpost) ParcelsOf(to entry.Outpost, numbers spans.Set) (s ledger.Step) {
	o.T.Helper()
	for _, r := range numbers.Within(o.Covered(o.Self, to)) {
		for first := r.First; first <= r.Last; {
			p, err := o.Summary().Details.Parcel(to, first, r.Last)
			Must(o.T, err)
			s.Parcels, first = append(s.Parcels, p), p.Last+1
		}
	}
	return s
}

// HearDetails takes in the parcels that it lacks of another outpost's.
func (o *Outpost) HearDetails(from *Outpost) {
	o.T.Helper()
	o.Step(from.ParcelsOf(o.Self, from.Covered(from.Self, o.Self).Minus(o.Covered(from.Self, o.Self))))
}

// Detailed reads an entry that must be held, with its details.
func (o *Outpost) Detailed(stream entry.Outpost, n entry.Number) ledger.Row {
	o.T.Helper()
	rows := []ledger.Row{o.Row(stream, n)}
	Must(o.T, o.AddDetails(rows, nil))
	return rows[0]
}
