//go:build !purego

package history

import "testing"

func TestWithoutAssembly(t *testing.T) {
	quick = false
	defer func() { quick = true }()
	t.Run("finalizer", TestFinalizerMatchesASort)
	t.Run("flows", TestFlowsAreExactBeyond64Bits)
	t.Run("sparse", TestSparseAccountsTakeFewRows)
	t.Run("overdraft", TestOverdraftStopsTheHistory)
}
