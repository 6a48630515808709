package node

import (
	"os"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica"
)

// SmallFiles is a setting for the environment of an emulated network's replicas, which must all have it from their first start. It gives 40 million
// payments as many segments as ten years have, for `bench age`. It is off otherwise, since it makes everything slower (journal/age-bounds.md).
const SmallFiles = smallFilesVariable + "=true"

const smallFilesVariable = "MERIDIAN_LAB_SMALL_FILES"

// sized gives a segment one block in place of 4,096, a table of keys a 32nd of its keys, and a vault's extent a 16th of its bytes.
func sized(o replica.Options, n *network.Network) replica.Options {
	if n.Emulator != nil && os.Getenv(smallFilesVariable) == "true" {
		o.Ledger.Store.RunBlocks, o.Ledger.Store.SegmentRuns = 1, 1
		o.Ledger.Keys.MemtableKeys, o.Vault.ExtentBytes = 4096, 256<<10
	}
	return o
}
