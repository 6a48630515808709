// Package parcel is what the ledger and the links share of payments' details (R26).
//
// Details go from the payer's home to the payee's home, and to no other ledger. The payer's ledger makes parcels,
// the links carry them, and the payee's ledger commits them. The links never look inside a parcel's body.
//
// Numbers here are those of a stream's entries under the outpost's newest closing. So when a closing cuts a
// stream, a Ledger's ranges of that stream end at the cut, and the links refuse the parcels that were made before it.
package parcel

import (
	"math"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// MaxBody is the most bytes in a body. A larger one would delay live entries, and be read again for each run of shards.
const MaxBody = 64 << 10

// Route is the details of one stream's entries that pay one other outpost.
type Route struct{ Stream, To entry.Outpost }

// Parcel has all that a stream's home holds for one destination in a range of numbers, which may be nothing.
// Parcels arrive in any order, before or after their entries, and may overlap.
type Parcel struct {
	Route
	// Incarnation is that in the ids of all the range's entries.
	Incarnation entry.Incarnation
	entry.Range
	Body []byte
}

// Held is the numbers of a route that an outpost has the parcels of, merged and in order.
type Held struct {
	Route
	Numbers []entry.Range
}

// Ledger is a view of an outpost's committed details. It never changes, and is safe for concurrent use.
type Ledger interface {
	// Parcels lists the routes from and to this outpost that have any numbers. It must be cheap.
	//
	// A route from here has one range, from 1 to at least the last entry that has or had details for that
	// destination. The range should grow only with such entries, so that other payments cost nothing. No route
	// from here is listed while the outpost may make no parcels.
	//
	// A route to here has the ranges of the parcels that are committed.
	Parcels() []Held
	// Parcel makes a parcel of this outpost's stream that starts at first. It ends at last, or earlier at
	// MaxBody or at the end of an incarnation. The same arguments should give the same bytes, on any replica.
	Parcel(to entry.Outpost, first, last entry.Number) (Parcel, error)
}

// Append appends the parcel's encoding.
func (p Parcel) Append(dst []byte) []byte {
	dst = wire.Uint(wire.Uint(wire.Uint(dst, p.Stream), p.To), p.Incarnation)
	return wire.Bytes(wire.Uint(wire.Uint(dst, p.First), p.Last-p.First), p.Body)
}

// Read reads what Append wrote. The body is part of the reader's bytes.
func Read(r *wire.Reader) (p Parcel) {
	const limit = math.MaxInt64 / 8 // so that sums of numbers can't overflow
	p.Route, p.Incarnation = ReadRoute(r), entry.Incarnation(r.Uint())
	p.First = entry.Number(r.Below(limit))
	p.Last, p.Body = p.First+entry.Number(r.Below(limit)), r.Bytes()
	if p.First == 0 || len(p.Body) > MaxBody {
		r.Fail()
	}
	return p
}

// ReadRoute reads a stream and then a destination, which must differ.
func ReadRoute(r *wire.Reader) Route {
	route := Route{entry.Outpost(r.Below(entry.MaxOutposts)), entry.Outpost(r.Below(entry.MaxOutposts))}
	if route.Stream == route.To {
		r.Fail()
	}
	return route
}
