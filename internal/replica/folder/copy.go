package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// lastRunFile names the folder from which the replica was last started. In a copy it therefore names the original.
const lastRunFile = "last-run"

// CheckNotACopy fails if the folder is a copy of one that is still on this machine, and otherwise notes where it is.
//
// Once a copy has run, the witness counts the original as out of date for good, since the copy may have acknowledged payments.
// So the operator must choose between them now, while nothing is at stake. Safety rests on the witness and not on this,
// so a file that can't be read or written stops nothing.
func (r *Replica) CheckNotACopy() error {
	here, err := filepath.Abs(r.Dir)
	if err != nil {
		return err
	}
	path := filepath.Join(r.Dir, lastRunFile)
	content, _ := disk.ReadFile(vfs.Default, path, version)
	last := string(content)
	if last == here {
		return nil
	}
	if last != "" && r.isCopyOf(filepath.Join(last, DataFolder)) {
		return fmt.Errorf("%s is a copy of %s, which could not be used again once the copy had run; "+
			"to move %s here, rename or delete that folder first, and to rehearse, use another machine", here, last, r.Name())
	}
	if disk.WriteFile(vfs.Default, path, version, []byte(here)) == nil {
		_ = ownLike(path, r.Dir)
	}
	return nil
}

// isCopyOf takes an original whose disk hangs for gone, since that is why a replica is moved.
func (r *Replica) isCopyOf(original string) bool {
	const patience = 5 * time.Second
	same := make(chan bool, 1)
	go func() {
		same <- !sameFile(original, r.DataDir) && raftgroup.SameReplica(vfs.Default, r.DataDir, original)
	}()
	select {
	case is := <-same:
		return is
	case <-time.After(patience):
		return false
	}
}

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, other := os.Stat(b)
	return err == nil && other == nil && os.SameFile(first, second)
}
