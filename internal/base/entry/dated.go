package entry

import "math"

// Dated reports whether e is a payment that its payee can spend only once a Release reaches it (R23).
func (e *Entry) Dated() bool { return e.ReleaseAt() != 0 }

// ReleaseAt is the time of a dated payment, or 0 for any other entry.
func (e *Entry) ReleaseAt() Time {
	if e.Kind != Payment {
		return 0
	}
	return e.Extras.release
}

// FirstHasRelease reports whether the first entry has a release time, and so is a dated payment or a Release.
func (p Packed) FirstHasRelease() bool { return p.FirstFlags()&FlagRelease != 0 }

// Reach says which dated payments to an outpost's accounts have been released. Each Release
// of a stream reaches all that the one before it did. The zero Reach has released nothing.
type Reach struct {
	// Time and Last are a place in the order of release time and stamp. No later payment is released.
	Time Time
	Last Stamp
	// Final is the highest stamp that a released payment from another outpost can have.
	Final Stamp
}

// AnyStamp is the Last of a Reach that takes in every payment of its Time.
const AnyStamp Stamp = math.MaxInt64

// Reach is that of a Release.
func (x Extras) Reach() Reach {
	fields := x.Fields()
	return Reach{fields.Release, fields.Last, fields.Final}
}

// Extras gives the extra fields of a Release.
func (r Reach) Extras() Extras { return Extra{Release: r.Time, Last: r.Last, Final: r.Final}.Pack() }

// Passed reports whether the time of a dated payment has come.
func (r Reach) Passed(release Time, stamp Stamp) bool {
	return release < r.Time || release == r.Time && stamp <= r.Last
}

// Releases reports whether a dated payment is released. A local one is from the payee's own outpost.
func (r Reach) Releases(release Time, stamp Stamp, local bool) bool {
	return r.Passed(release, stamp) && (local || stamp <= r.Final)
}

// Join gives the least Reach that takes in both.
func (r Reach) Join(other Reach) Reach {
	if !r.Passed(other.Time, other.Last) {
		r.Time, r.Last = other.Time, other.Last
	}
	r.Final = max(r.Final, other.Final)
	return r
}
