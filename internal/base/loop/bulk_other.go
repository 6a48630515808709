//go:build !linux

package loop

// Elsewhere, niceness belongs to the whole process.
const canRenice = false

func renice(int) (thread int) { return 0 }
