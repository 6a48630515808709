//go:build long

package sim

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// An answer grows with the outposts, and every link carries everyone's.
func TestRestoreInTheLargestNetwork(t *testing.T) {
	restoreOneAndThenTwo(t, shortened(entry.MaxOutposts, lightTime))
}
