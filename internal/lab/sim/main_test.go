package sim

import (
	"runtime/debug"
	"testing"
)

// TestMain trades memory for time: a simulated network has a small heap and makes much
// garbage, so at the default setting the collector takes a tenth of a run.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}
