package admission

import "time"

// meter paces something by charging it in seconds, and paying the charges off as
// time passes. Unlike golang.org/x/time/rate it takes charges and refunds after
// the fact, which is when a call's cost is known. The zero value owes nothing.
type meter struct {
	paidAt float64 // when all charges will have been paid off
}

var processStart = time.Now()

// uptime is the monotonic time that meters go by, in seconds.
func uptime() float64 { return time.Since(processStart).Seconds() }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// owed is how long the charges so far take to pay off.
func (m *meter) owed(now float64) float64 { return max(m.paidAt-now, 0) }

// charge adds a cost, or takes one back if it is negative.
func (m *meter) charge(now, cost float64) { m.paidAt = max(m.paidAt, now) + cost }
