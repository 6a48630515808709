package replica

import "testing"

func TestNoFloodRaisesTheCollectorsLimitPastTheCeiling(t *testing.T) {
	const programFile, slack = 30 << 20, 24 << 20
	for live := int64(0); live < memoryCeiling; live += 1 << 20 {
		if limit := memoryLimit(live, memoryCeiling); limit < live || limit+programFile+slack > 512<<20 {
			t.Fatalf("with %d MiB live the limit is %d", live>>20, limit>>20)
		}
	}
	if live := int64(1 << 30); memoryLimit(live, memoryCeiling) < live+live/8 {
		t.Error("a heap that can't fit has no room to grow")
	}
}
