// Package memory lets the parts of a replica share one budget. Each queue has a bound that suits it when it is the
// only busy one. While the process is over its budget, all of them make do with a quarter.
package memory

// Short reports whether the process is over its budget. A nil one never does.
type Short func() bool

// Now is safe to call on a nil Short.
func (s Short) Now() bool { return s != nil && s() }

// Cut gives a bound as it stands at the moment.
func (s Short) Cut(bound int) int {
	if s.Now() {
		return bound / 4
	}
	return bound
}
