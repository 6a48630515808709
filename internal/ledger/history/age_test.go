package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
)

func TestKnownIssueThePointsOfAllHistoryAreHot(t *testing.T) {
	tip := Tip{Point: Origin(8)}
	a, err := OpenArchive(vfs.NewMem(), "history", Options{}, tip)
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	hotAt := func(position entry.Position) (hot int64) {
		tip.Position = position
		for _, f := range a.Files(tip) {
			if !f.Cold {
				hot += f.Size
			}
		}
		return hot
	}
	young, old := hotAt(16e9), hotAt(160e9)
	knowntest.ExpectFailure(t, old <= 2*young, "%d bytes are hot after one year, and %d after ten", young, old)
}
