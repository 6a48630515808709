package admission

import (
	"cmp"
	"math"
	"net/http"
	"strconv"
	"time"

	"meridian.example/meridian/internal/service/rpc"
)

// A caller that gives up on a write can't know that it was only being held. So a call that may yet be turned
// away is held for at most half the time that its caller has left.

// grpcUnits are the last letters of a Grpc-Timeout.
var grpcUnits = map[string]time.Duration{"H": time.Hour, "M": time.Minute, "S": time.Second, "m": time.Millisecond, "u": time.Microsecond, "n": time.Nanosecond}

// patienceOf is how long a request says that its caller will wait.
func patienceOf(h http.Header) (_ time.Duration, given bool) {
	number, unit := cmp.Or(h.Get(rpc.HeaderPatience), h.Get("Connect-Timeout-Ms")), time.Millisecond
	if grpc := h.Get("Grpc-Timeout"); number == "" && grpc != "" {
		number, unit = grpc[:len(grpc)-1], grpcUnits[grpc[len(grpc)-1:]]
	}
	n, err := strconv.ParseUint(number, 10, 63)
	if err != nil || unit == 0 || time.Duration(n) > math.MaxInt64/unit {
		return 0, false
	}
	return time.Duration(n) * unit, true
}

// LeavesAt is when the caller will stop waiting, or zero if it has not said.
func (c *Caller) LeavesAt() time.Time {
	if patience, given := patienceOf(c.request); given {
		return c.began.Add(patience)
	}
	return time.Time{}
}

// mayHold cuts a hold short, so that it ends by the middle of the caller's wait.
func (c *Caller) mayHold(longest time.Duration) time.Duration {
	if patience, given := patienceOf(c.request); given {
		return max(min(longest, patience/2-time.Since(c.began)), 0)
	}
	return longest
}
