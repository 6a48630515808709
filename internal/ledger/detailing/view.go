// Package detailing keeps payments' details, and makes and commits their parcels (R26).
package detailing

import (
	"errors"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
)

// View is the committed details as of one step. It implements parcel.Ledger.
type View struct{}

// Parcels implements parcel.Ledger.
func (v *View) Parcels() []parcel.Held { return nil }

// Parcel implements parcel.Ledger.
func (v *View) Parcel(entry.Outpost, entry.Number, entry.Number) (parcel.Parcel, error) {
	return parcel.Parcel{}, errors.ErrUnsupported
}

// Awaited is by stream, or nil: how many numbers up to its last held entry with details for this outpost no parcel has covered yet.
// All details are here, or known to be lost, if each is 0.
func (v *View) Awaited() []entry.Number { return nil }
