package sim

import (
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestMain(m *testing.M) {
	longtest.TuneHeap()
	m.Run()
}
