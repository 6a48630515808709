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
