package outlook

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// heaviestLoad finds the greatest mean load of any period that ends now. However far apart some batches are,
// one such period has the last batch and is no longer than the time between two.
type heaviestLoad struct {
	// lows is the lower convex hull of the counts. No other point can begin the heaviest period.
	lows []countAt
}

type countAt struct {
	at    entry.Time
	count entry.Number
}

// rateTo is the entries a second from c to a later count.
func (c countAt) rateTo(later countAt) float64 {
	return (float64(later.count) - float64(c.count)) / later.at.Sub(c.at).Seconds()
}

func (h *heaviestLoad) begun() bool { return len(h.lows) > 0 }

// add takes the newest count, and returns the entries a second of the heaviest period of at least some length.
func (h *heaviestLoad) add(now countAt, shortest time.Duration) (most float64) {
	for _, low := range h.lows {
		most = max(most, countAt{min(low.at, now.at.Add(-shortest)), low.count}.rateTo(now))
	}
	n := len(h.lows)
	for n > 1 && (h.lows[n-1].at >= now.at || h.lows[n-2].rateTo(h.lows[n-1]) >= h.lows[n-1].rateTo(now)) {
		n--
	}
	h.lows = append(h.lows[:n], now)
	return most
}
