package bench

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"os/exec"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/vault"
)

// timeRestore destroys every disk. It times the restore from the vault, up to the first payment and until all replicas have the whole history.
func (a *ageing) timeRestore() error {
	if !a.network.Outposts[0].HasVault() {
		return nil
	}
	a.enter("restore", "timing a restore from the vault")
	// A restore reads the files that are new in the vault's last snapshot. The first round lets the vault catch up, so those are as many at every size.
	for range 2 {
		if err := a.growToSnapshot(); err != nil {
			return err
		}
		if err := a.awaitVault(); err != nil {
			return err
		}
	}
	var names []string
	for _, p := range a.replicas[0] {
		names = append(names, p.Name)
	}
	if err := cmp.Or(a.faults("kill", names...), a.faults("wipe", names...)); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	start := time.Now()
	restore := exec.CommandContext(a.ctx, cmp.Or(a.options.Binary, self), "backup", "restore", "--from-vault", "--keep-tokens", "--yes", "--dir", a.replicas[0][0].Dir)
	if said, err := restore.CombinedOutput(); err != nil {
		return fmt.Errorf("the restore failed: %w\n%s", err, said)
	}
	a.figures.add("restore_command_ms", milliseconds(time.Since(start)))
	a.figures.add("restore_hot_bytes", bytesIn(a.replicas[0][0].DataDir()))
	if err := a.faults("restart", names...); err != nil {
		return err
	}
	if err := a.startLoad(traffic{batch: 1, clients: 1, payments: 1}).wait(); err != nil {
		return err
	}
	a.figures.add("restore_ms", milliseconds(time.Since(start)))
	err = a.awaitHistory(a.replicas[0]...)
	a.figures.add("restore_filled_ms", milliseconds(time.Since(start)))
	return err
}

// awaitVault waits until the vault has the last snapshot and every payment. The load has been thousands of times the peak, so the snapshots may be far behind.
func (a *ageing) awaitVault() error {
	store, err := folder.VaultStore(a.lab.Dir(), a.network, 0)
	if err != nil {
		return err
	}
	v, err := vault.Open(store, vault.OwnerOf(a.network, 0))
	if err != nil {
		return err
	}
	lineage, err := raftgroup.LineageOf(vfs.Default, a.replicas[0][0].DataDir())
	if err != nil {
		return err
	}
	// A snapshot is sent only once enough log has followed the one before.
	wanted, l := a.snapshotIndex(), a.startLoad(traffic{rate: a.wallRate(), batch: 1})
	err = a.await("the vault to get the last snapshot", func() (bool, error) {
		head, err := v.Head(lineage)
		return head.Snapshot >= wanted || !a.sleep(time.Second), err
	})
	if err := cmp.Or(err, l.stop()); err != nil {
		return err
	}
	since := time.Now()
	return a.await("the vault to catch up", func() (bool, error) {
		status, _ := a.clients[0].GetStatus(a.ctx, &api.GetStatusRequest{})
		for _, o := range status.GetOutposts() {
			return o.VaultLag != nil && o.VaultLag.AsDuration()+settleFor < time.Since(since), nil
		}
		return false, nil
	})
}

// awaitHistory waits until some replicas have fetched their old files, for as long as they lack less and less.
func (a *ageing) awaitHistory(replicas ...*watchedReplica) error {
	least, whole := int64(math.MaxInt64), false
	for !whole {
		err := a.await("the old files to be fetched", func() (bool, error) {
			var lacking int64
			for _, p := range replicas {
				s := a.statusOf(p)
				if s.GetRole() != "leader" && s.GetRole() != "follower" {
					return false, nil
				}
				lacking += s.GetLackingBytes()
			}
			less := lacking < least
			least, whole = min(least, lacking), lacking == 0
			return less, nil
		})
		if err != nil {
			return err
		} else if !whole && !a.sleep(awaitPoll) {
			return a.err()
		}
	}
	return nil
}
