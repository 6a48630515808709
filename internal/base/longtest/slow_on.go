//go:build slow || long

package longtest

// SlowEnabled reports whether the build tag "slow" or "long" is set.
const SlowEnabled = true
