//go:build !purego

package history

import (
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestWithoutAssembly(t *testing.T) {
	longtest.Slow(t)
	quick = false
	defer func() { quick = true }()
	t.Run("finalizer", TestFinalizerMatchesASort)
	t.Run("flows", TestFlowsAreExactBeyond64Bits)
	t.Run("sparse", TestSparseAccountsTakeFewRows)
	t.Run("overdraft", TestOverdraftStopsTheHistory)
}
