package spendable

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// An outpost with no final entry is restored, so that for two steps nothing can be spent. Release e175e0c4 gave these hashes.
func TestARestoreBeforeAnyFinalEntryHasTheHashOfFormat5(t *testing.T) {
	var r Record
	for i, step := range []struct {
		through entry.Stamp
		hash    uint64
	}{
		{100, 0xe4a5f8882753fae3},
		{200, 0x5a387e3b6f153e93},
		{0, 0x5d694ebfa67fa8bb},
		{0, 0x5d694ebfa67fa8bb},
		{300, 0xc9966baabdc8910b},
	} {
		if r.Follow(Progress{Now: genesis, Through: step.through}); r.Hash() != step.hash {
			t.Errorf("the hash after step %d is %#x, want %#x", i, r.Hash(), step.hash)
		}
	}
}
