package vault

import (
	"testing"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

func TestTheLogDescribesTheFilesThatAReplicaMayNotList(t *testing.T) {
	for name, described := range map[string]bool{"keys/0-000001": true, "streams/volume-00-0-000001": true, "streams/00-000001": false, "details/000001": false} {
		f := transfer.File{File: disk.File{Name: name, Size: 10, Cold: true}, Extents: transfer.Extents{Bytes: 16, Sums: []uint64{7}}}
		if got := readTables(describeTables([]transfer.File{f}))[name]; got.Same(&f) != described {
			t.Errorf("%s is described as %+v", name, got)
		}
	}
}
