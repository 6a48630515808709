package request

import (
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/internal/base/entry"
)

// MaxReleaseAhead is five years, whatever leap days they have.
const MaxReleaseAhead = (5*365 + 2) * 24 * time.Hour

// ErrNotUpgraded is the error of a batch that has a request whose entry some outpost could not read. Nothing of it is recorded.
var ErrNotUpgraded = errors.New("dated payments, holds, refunds, cancelling, closing, renaming and limits work only once every outpost has been upgraded, and this one has heard so")

// ReleaseTime is when the payee of a dated payment may have the money, or 0 for any other request. It is a
// time, or a wait that counts from acceptance. A wait stays one among the key's fields, so that a retry has the same fields.
type ReleaseTime int64

// ReleaseAt is a time. Any before 1970 is as much in the past as another.
func ReleaseAt(t entry.Time) ReleaseTime { return ReleaseTime(max(t, 1)) }

// ReleaseAfter is a wait. One that is not positive ends in the past.
func ReleaseAfter(wait time.Duration) ReleaseTime {
	if wait <= 0 {
		return ReleaseAt(0)
	}
	return ReleaseTime(-wait)
}

// Fields gives r as the API has it.
func (r ReleaseTime) Fields() (at *timestamppb.Timestamp, after *durationpb.Duration) {
	if r > 0 {
		at = timestamppb.New(entry.Time(r).UTC())
	} else if r < 0 {
		after = durationpb.New(time.Duration(-r))
	}
	return at, after
}

// ClockInDoubt is the Invalid answer to a new request with a wait, while the outpost's clock may be behind.
const ClockInDoubt Reason = 104

// IsWait reports whether r counts from the request's acceptance.
func (r ReleaseTime) IsWait() bool { return r < 0 }

// From gives the time for a payment that is accepted now, or the reason to refuse it.
func (r ReleaseTime) From(now entry.Time) (entry.Time, Reason) {
	wait := time.Duration(-r)
	if r > 0 {
		wait = entry.Time(r).Sub(now)
	}
	switch {
	case wait <= 0:
		return 0, ReleaseInPast
	case wait > MaxReleaseAhead:
		return 0, ReleaseTooFar
	}
	return now.Add(wait), 0
}

// SpendableBy is the payee, or none if the payment is dated.
func (r *Request) SpendableBy() entry.Account {
	if r.Release != 0 {
		return 0
	}
	return r.To
}
