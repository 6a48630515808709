//go:build !linux

package warm

// InHugePages does nothing on this system.
func InHugePages[T any]([]T) {}
