package network

// RoughRate writes bit/s to three digits.
func RoughRate[T int64 | float64](bits T) string {
	rate, unit := max(int64(bits), 1), int64(1)
	for rate/unit >= 1000 {
		unit *= 10
	}
	return FormatRate(rate / unit * unit)
}
