package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"meridian.example/meridian/internal/base/disk"
)

// The bytes that one Scrub reads. They trade the disk's time for how long damage can lie unseen
// (journal/scrub.md). The group's own files have a share of their own, so that they don't wait for a
// pass over years of history.
const (
	ownScrubBytes     = 512 << 10
	machineScrubBytes = 2 << 20
	// A history of over 0.9 TB is read faster, so that a pass takes five days of steps. That leaves two for the steps that come late.
	machineScrubSteps = 5 * 86400
)

// scrubbers read back all that a restart needs. They belong to the files loop.
type scrubbers struct{ own, machine disk.Scrubber }

func (r *replica) startScrubbers(generation uint64) {
	f := r.g.folder
	r.scrubbers.own = disk.Scrubber{FS: f.fs, Pace: ownScrubBytes, List: func() []disk.Written {
		return append(r.log.Files(), disk.WrittenWhole(f.path(identityName)), disk.WrittenWhole(f.path(snapshotName)))
	}}
	r.scrubbers.machine = disk.Scrubber{FS: f.fs, Pace: machineScrubBytes, Steps: machineScrubSteps, List: func() (all []disk.Written) {
		for _, file := range r.g.cold.ownFiles(f.state(generation), r.files) {
			all = append(all, disk.Written{Path: f.fs.PathJoin(f.state(generation), file.Name), Size: file.Size, Sum: file.Sum, Layout: r.g.config.Machine.Layout(file.Name)})
		}
		return all
	}}
}

// Scrub checks a few more megabytes of the disk in the background: the log, the snapshot and the
// files that it lists. What the machine has written since is no concern, as a restart writes it again.
func (g *Group) Scrub() {
	r := g.serving.Load()
	if r == nil {
		return
	}
	r.onFiles(func() {
		err := r.scrubbers.own.Step()
		if err == nil && !r.mending {
			err = r.scrubbers.machine.Step()
		}
		// A folder that has been moved away is not damaged.
		err = cmp.Or(r.log.CheckPlace(), err)
		if err != nil && !errors.Is(err, syscall.EMFILE) {
			r.mendInUse(fmt.Errorf("scrub: %w", err), r.report)
		}
	})
}
