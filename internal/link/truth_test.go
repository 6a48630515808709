package link

import (
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
)

// These change what the links really do, and tell no outpost.

// setDelay changes the delay both ways between a and each of the others. Zero undoes it.
func (w *world) setDelay(delay time.Duration, a entry.Outpost, others ...entry.Outpost) {
	for _, b := range others {
		w.model(a, b).Weather.Delay, w.model(b, a).Weather.Delay = delay, delay
	}
}

// setRate changes the bit/s both ways between a and each of the others. Zero undoes it.
func (w *world) setRate(rate int64, a entry.Outpost, others ...entry.Outpost) {
	for _, b := range others {
		w.model(a, b).Weather.Rate, w.model(b, a).Weather.Rate = rate, rate
	}
}

// follow makes the links keep to a plan, whose times are those of w.now.
func (w *world) follow(plan *contacts.Plan) {
	for _, m := range w.models {
		m.Follow(plan, 0)
	}
}
