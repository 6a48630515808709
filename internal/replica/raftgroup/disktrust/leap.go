package disktrust

const (
	// LeapTerms is the least that a leap skips. A random number of terms, up to as many again, keeps two leaps from one old disk apart.
	LeapTerms = 1 << 36
	// nearTerms is more elections than a replica is likely to miss. One that does miss more only sets its data aside for nothing.
	nearTerms = 1 << 16
)

// LeapBetween reports whether a leap may lie between two terms.
func LeapBetween(a, b uint64) bool { return max(a, b)-min(a, b) > nearTerms }
