package ledger

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/order"
)

// Plan is a planned conjunction of this outpost.
type Plan = order.Plan

// MaxPromise caps how far ahead a promise reaches, and MaxPlans the plans that are not yet over.
const (
	MaxPromise = order.MaxPromise
	MaxPlans   = order.MaxPlans
)

// Defaults for a Plan, in mission time.
const (
	// DefaultNotice leaves time for many copies of a promise to leave before the link goes dark.
	DefaultNotice = 10 * time.Minute
	// DefaultDrain leaves time for the dark outpost's backlog to arrive.
	DefaultDrain = 4 * time.Hour
)

// NewPlan plans a blackout of the given length.
func NewPlan(start entry.Time, length, notice, drain time.Duration) Plan {
	end := start.Add(length)
	return Plan{Start: start, End: end, PromiseAt: start.Add(-notice), Until: end.Add(drain)}
}
