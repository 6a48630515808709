package replica

import (
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/vault"
)

func TestTheSharesOfABoundAddUpToNoMoreThanIt(t *testing.T) {
	for _, bound := range []int64{32 << 20, 128 << 20, 1 << 30, network.LeastDisk, 500 << 30} {
		b, o, files := newDiskBound(bound), Options{}, bound/16*10
		if b.fit(&o); vault.Crowded(files, bound) || !vault.Crowded(files+1, bound) {
			t.Fatalf("files don't leave at %d of %d", files, bound)
		}
		b.measured(files-bound/16, bound/16, 0)
		const mostBytesPerWork = 16
		log := max(o.Group.CatchUpBytes, o.Group.RetainBytes) + int64(o.Ledger.SnapshotWork)*mostBytesPerWork
		if spare := b.spare.Load(); spare < bound/16 || files+o.Group.ColdCacheBytes+log+spare > bound {
			t.Errorf("of %d bytes, the cache has %d, the log %d and the links %d", bound, o.Group.ColdCacheBytes, log, spare)
		}
		if b.measured(files, 0, bound/2); b.spare.Load() >= 0 {
			t.Errorf("the links may keep half of %d bytes", bound)
		}
		usual := o.Group.CatchUpBytes == raftgroup.DefaultCatchUpBytes && o.Group.RetainBytes == raftgroup.DefaultRetainBytes &&
			o.Group.SegmentBytes == raftgroup.DefaultSegmentBytes && o.Ledger.SnapshotWork == ledger.SnapshotWorkWithin(1<<40)
		if usual != (bound >= network.LeastDisk) {
			t.Errorf("with a bound of %d, the sizes are %+v", bound, o.Group)
		}
	}
}
