package raftgroup

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// A replica that has fallen behind the leader's log fetches the files that differ beside its own, so that it can vote meanwhile.
// If its disk has room for only one of the two sets, it rejoins instead, which mends its own files in place. As after
// damage, it deletes nothing until the others have committed that they can do without its data.

var errCrowded = errors.New("it is too far behind for the log, and its disk has no room for a snapshot beside its own data")

// rejoinIfCrowded runs on the files loop.
func (r *replica) rejoinIfCrowded() {
	g, f := r.g, r.g.folder
	offered, err := f.readSnapshot(f.path(offeredName))
	if err != nil || g.config.Spare == nil { // no fetch has got that far
		return
	}
	_, wanted := transfer.Split(offered.files, r.files)
	_, replaced := transfer.Split(r.files, offered.files)
	isArchived := func(f transfer.File) bool { return f.Archived }
	wanted, replaced = slices.DeleteFunc(wanted, isArchived), slices.DeleteFunc(replaced, isArchived)
	lacking := transfer.Bytes(wanted) - disk.BytesUnder(f.fs, f.path(incomingName)) - g.config.Spare()
	if lacking <= 0 || lacking > transfer.Bytes(replaced) {
		return
	}
	r.post(func() {
		if r.lacks(offered.point) && g.othersAreWell() {
			g.startRejoin(errCrowded)
		}
	})
}

// watchCrowding looks again now and then while the log is paused, since the disk may have filled in the middle of a fetch.
func (r *replica) watchCrowding() {
	if r.g.ticks%upTicks == 0 && r.logPaused(r.g.config.Slot) {
		r.onFiles(r.rejoinIfCrowded)
	}
}
