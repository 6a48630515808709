package lab

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
)

// stopWait is how long a process gets to stop by itself before it is killed.
const stopWait = 15 * time.Second

// processDirs includes the folders of replicas that have been added since l was opened, or removed.
func (l *Lab) processDirs() []string {
	n, dirs := l.Reread().Network, []string{folder.EmulatorDir(l.root)}
	for home, o := range n.Outposts {
		for slot := range network.Slotted(o.Replicas) {
			dirs = append(dirs, folder.ReplicaDir(l.root, n, entry.Outpost(home), slot))
		}
	}
	return dirs
}

// Running reports whether any of the network's processes runs on this machine.
func (l *Lab) Running() bool { return len(l.PIDs()) > 0 }

// PIDs lists the emulator and the replicas that run on this machine.
func (l *Lab) PIDs() (pids []int) {
	for _, dir := range l.processDirs() {
		if pid := folder.Holder(dir); pid != 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// Stop ends every process of the network on this machine, paused ones too, and
// returns when they have gone. Start resumes the network from there.
func (l *Lab) Stop() error { return l.shutDown(false) }

// Destroy kills every process and deletes the network's folders.
func (l *Lab) Destroy() error {
	if err := l.shutDown(true); err != nil {
		return err
	}
	var err error
	for _, r := range l.Replicas() {
		if r.Dir != "" {
			err = errors.Join(err, folder.ForgetWitness(r.Dir))
		}
	}
	for _, dir := range slices.Concat(l.processDirs(), l.defaultVaults(), []string{l.Admin.Dir, folder.LabDir(l.root)}) {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	if l.madeRoot {
		os.Remove(l.root) // unless it holds something that isn't ours
	}
	return err
}

func (l *Lab) shutDown(kill bool) error {
	defer l.dropLifeline()
	if !exists(l.Admin.Dir) {
		return nil
	}
	unlock, err := lockLab(l.root)
	if err != nil {
		return err
	}
	defer unlock()
	return l.stop(kill)
}

func (l *Lab) stop(kill bool) error {
	ours := exists(runPath(l.root))
	pids := l.PIDs()
	if err := os.RemoveAll(runPath(l.root)); err != nil {
		return err
	}
	var stops errgroup.Group
	for _, dir := range l.processDirs() {
		stops.Go(func() error { return endProcess(dir, kill) })
	}
	// The keeper has nothing to save, and may be waiting for the lock that we hold.
	if dir := folder.LabDir(l.root); folder.Holder(dir) != os.Getpid() {
		stops.Go(func() error { return endProcess(dir, true) })
	}
	if err := stops.Wait(); err != nil || !ours {
		return err
	}
	if len(pids) == 0 {
		return l.holdClock()
	}
	// Detached processes are collected by init, in its own time. Until then they are still listed.
	defer within(reapWait, func() bool {
		return !slices.ContainsFunc(pids, func(pid int) bool { return syscall.Kill(pid, 0) == nil })
	})
	return l.holdClockAt(time.Now())
}
