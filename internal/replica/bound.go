package replica

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/vault"
)

// measureEvery is how often a replica with a bound adds up the folders that no snapshot lists.
const measureEvery = time.Second

// diskBound keeps a replica's folder within the outpost's `disk`, in sixteenths (R28). Files leave once they take 10, with the index of references.
// The cache may have 2, and so may the log behind the snapshot. One is for the log since then, and one for what that adds to the files.
// The links borrow what the files leave of their 10, and that last one, which a real network's bound makes far larger than it need be.
type diskBound struct {
	// bytes is 0 if there is no bound.
	bytes int64
	// indexed is the size of the index of references, and spare is how many more bytes the links may take.
	indexed, spare atomic.Int64
}

func newDiskBound(bytes int64) *diskBound {
	b := &diskBound{bytes: bytes}
	b.spare.Store(math.MaxInt64) // or else a start would drop what the links have kept
	return b
}

// fit sizes the cache, and lowers the log's sizes where their defaults would pass their shares.
func (b *diskBound) fit(o *Options) {
	if o.Group.ColdCacheBytes = vault.CacheBytes(b.bytes); b.bytes == 0 {
		return
	}
	g, sixteenth := &o.Group, b.bytes/16
	g.CatchUpBytes = cmp.Or(g.CatchUpBytes, b.behindSnapshot())
	g.RetainBytes = cmp.Or(g.RetainBytes, min(raftgroup.DefaultRetainBytes, sixteenth))
	g.SegmentBytes = cmp.Or(g.SegmentBytes, min(raftgroup.DefaultSegmentBytes, sixteenth/8))
	o.Ledger.SnapshotWork = cmp.Or(o.Ledger.SnapshotWork, ledger.SnapshotWorkWithin(sixteenth))
}

func (b *diskBound) behindSnapshot() int64 { return min(raftgroup.DefaultCatchUpBytes, b.bytes/8) }

// measured takes the bytes of the snapshot's files, of the index of references, and of the links' folders.
func (b *diskBound) measured(kept, indexed, borrowed int64) {
	b.indexed.Store(indexed)
	b.spare.Store(b.bytes - b.bytes/16 - vault.CacheBytes(b.bytes) - b.behindSnapshot() - kept - indexed - borrowed)
}
