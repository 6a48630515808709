package streamstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACheckpointKeepsItsWidthIfTheStoreGrowsBeforeItIsSaved(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, small, nil)
	c := s.Checkpoint()
	s.Widen(small.Streams + 1)
	manifest, _, err := c.Save()
	check(t, err)
	check(t, c.Release())
	open(t, fs, small, manifest)
}
