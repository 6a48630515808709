package bench

import (
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/replica/vault"
)

// timeLeaving waits until the old files have left a bounded disk, while payments go on. A load of thousands of times the peak can outrun that.
func (a *ageing) timeLeaving() error {
	bound := a.network.Outposts[0].Disk
	if bound == 0 {
		return nil
	}
	a.enter("leave", "waiting for old files to leave the disks")
	const standstill = 20 * time.Second // two rounds of the vault, which must have a file first
	var last *api.ReplicaStatus
	start, movedAt := time.Now(), time.Now()
	err := a.timePayments("leave", func() error {
		return a.await("old files to leave", func() (bool, error) {
			now := a.statusOf(a.victim)
			if now.GetArchivedBytes() != last.GetArchivedBytes() {
				movedAt = time.Now()
			}
			last = now
			return now != nil && !vault.Crowded(now.KeptBytes, bound) || time.Since(movedAt) > standstill, nil
		})
	})
	a.figures.add("leave_ms", milliseconds(movedAt.Sub(start)))
	a.figures.add("kept_bytes", last.GetKeptBytes())
	a.figures.add("archived_bytes", last.GetArchivedBytes())
	if vault.Overfull(last.GetKeptBytes(), bound) {
		a.caveat("the files that can't leave take more than three quarters of --disk")
	}
	return err
}

// noteDisk adds up the victim's data folder, after the reads that have filled its cache.
func (a *ageing) noteDisk() error {
	var all, log int64
	err := filepath.WalkDir(a.victim.DataDir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil //nolint:nilerr // The replica has deleted it meanwhile.
		}
		if info, err := entry.Info(); err == nil {
			if all += info.Size(); strings.HasSuffix(filepath.Dir(path), "/log") {
				log += info.Size()
			}
		}
		return nil
	})
	a.figures.add("disk_bytes", all)
	a.figures.add("disk_log_bytes", log)
	return err
}
