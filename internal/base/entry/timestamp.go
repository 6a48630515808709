package entry

import (
	"math"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

// Timestamp is t as the API gives it, which is unset for "unknown" and for "never".
func Timestamp[T Time | Stamp](t T) *timestamppb.Timestamp {
	if t == 0 || t == math.MaxInt64 {
		return nil
	}
	return timestamppb.New(Time(t).UTC())
}

// WallTimestamp is Timestamp for a wall time, which is unset if it is zero.
func WallTimestamp(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}
