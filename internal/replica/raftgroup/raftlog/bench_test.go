package raftlog

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkWrite gives a synced write of 1 KiB to a real file, and the part of it that checks the file's place.
func BenchmarkWrite(b *testing.B) {
	c := config(vfs.Default, rand.NewPCG(2, 2))
	c.Dir, c.SegmentBytes = b.TempDir(), DefaultSegmentBytes
	l := create(b, c)
	defer l.Close()
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			must(b, appendBytes(l, 1<<10))
		}
	})
	b.Run("place", func(b *testing.B) {
		for b.Loop() {
			must(b, l.tail.checkPlace(c.FS))
		}
	})
}
