package link

import (
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
)

// These change what the links really do, and tell no outpost.

// setDelay changes the delay both ways between earth-1 and far. Zero undoes it.
func (w *world) setDelay(delay time.Duration, far entry.Outpost) {
	w.model(earth1, far).Weather.Delay, w.model(far, earth1).Weather.Delay = delay, delay
}

// setRate changes the bit/s both ways between earth-1 and far. Zero undoes it.
func (w *world) setRate(rate int64, far entry.Outpost) {
	w.model(earth1, far).Weather.Rate, w.model(far, earth1).Weather.Rate = rate, rate
}

// follow makes the links keep to a plan, whose times are those of w.now.
func (w *world) follow(plan *contacts.Plan) {
	for _, m := range w.models {
		m.Follow(plan, 0)
	}
}
