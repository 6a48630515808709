package lab

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/replica/folder"
)

const (
	// startWait is how long a start may take in all.
	startWait = 3 * time.Minute
	// serveWait is how long outposts get to elect leaders and replay their logs.
	serveWait = 45 * time.Second
)

// ErrRunning says that Start found the network running.
var ErrRunning = errors.New("a network is already running")

// Start creates or resumes the network in o.Dir, and returns once every outpost
// is serving (but see Lab.Stalled). If it fails, nothing is left running. ctx covers only the start.
func Start(ctx context.Context, o Options) (*Lab, error) {
	if o.Dir == "" {
		return nil, errors.New("a network needs a folder")
	}
	if admin, err := folder.LoadAdmin(o.Dir); err == nil {
		o.Dir = admin.Root()
	}
	madeRoot, madeLab := !exists(o.Dir), !exists(folder.LabDir(o.Dir))
	unlock, err := lockLab(o.Dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	l, err := prepare(o)
	if err != nil {
		if madeLab && !exists(folder.AdminDir(o.Dir)) {
			os.Remove(folder.LabDir(o.Dir))
		}
		if madeRoot {
			os.Remove(o.Dir) // unless the network is in it
		}
		return nil, err
	}
	l.madeRoot = madeRoot
	if err := l.launch(ctx, o); err != nil {
		err = errors.Join(err, l.stop(false))
		l.dropLifeline()
		return nil, err
	}
	return l, nil
}

func (l *Lab) launch(ctx context.Context, o Options) (err error) {
	current := run{ID: rand.Text(), Binary: o.Binary, Env: o.Env, starting: true}
	if current.Binary == "" {
		current.Binary, err = os.Executable()
	} else {
		current.Binary, err = filepath.Abs(current.Binary)
	}
	if err != nil {
		return err
	}
	// A keeper left from the last run could be waiting for the lock, and would then stop the new processes.
	if err := endProcess(folder.LabDir(l.root), true); err != nil {
		return err
	}
	if err := errors.Join(l.clearFaults(), l.releaseClock(), folder.WriteTOML(runPath(l.root), current)); err != nil {
		return err
	}
	if !o.Detach {
		if err := l.startKeeper(current); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startWait)
	defer cancel()
	if err := l.startEmulator(ctx, current, o.Seed); err != nil {
		return err
	}
	return l.startOutposts(ctx, current)
}

func (l *Lab) startEmulator(ctx context.Context, current run, seed uint64) error {
	p, err := l.spawn(current, "the emulator", folder.EmulatorDir(l.root), nil, "emulator", "--seed", strconv.FormatUint(seed, 10))
	if err != nil {
		return err
	}
	return p.await(ctx, func() bool {
		if l.EmulatorPID() == 0 {
			return false
		}
		_, err := l.Links(ctx)
		return err == nil
	})
}

func (l *Lab) startOutposts(ctx context.Context, current run) error {
	starts, starting := errgroup.WithContext(ctx)
	for _, r := range l.Replicas() {
		starts.Go(func() error { return l.startReplica(starting, current, r) })
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, serveWait)
	defer cancel()
	stalled := make([]error, len(l.Network.Outposts))
	var waits sync.WaitGroup
	for home := range l.Network.Active().All() {
		waits.Go(func() { stalled[home] = l.AwaitServing(waiting, home) })
	}
	waits.Wait()
	if !l.Resumed {
		return errors.Join(stalled...)
	}
	l.Stalled = slices.DeleteFunc(stalled, func(err error) bool { return err == nil })
	return context.Cause(ctx)
}

// startReplica returns once the replica has opened its data and applied its emulated faults.
func (l *Lab) startReplica(ctx context.Context, current run, r Replica) error {
	// The fsync fault ends with the process that met it, or the replica could never start again.
	faults, err := editFaults(r, func(f *folder.Faults) { f.FailFsync = false })
	if err != nil {
		return err
	}
	p, err := l.spawn(current, r.Name, r.Dir, nil, "node")
	if err != nil {
		return err
	}
	return p.await(ctx, func() bool { return confirmed(r, faults) })
}

// each works on replicas side by side.
func each(replicas []Replica, f func(Replica) error) error {
	var group errgroup.Group
	for _, r := range replicas {
		group.Go(func() error { return f(r) })
	}
	return group.Wait()
}

// clearFaults ends the faults that would keep a resumed network from serving.
// Clock offsets stay, since ending one would itself be a step in the clock.
func (l *Lab) clearFaults() error {
	err := each(l.Replicas(), func(r Replica) error {
		if f, err := folder.ReadFaults(r.Dir); err != nil || f.Serial == 0 {
			return err
		}
		_, err := editFaults(r, func(f *folder.Faults) {
			*f = folder.Faults{ClockOffset: f.ClockOffset, Reboots: f.Reboots, Serial: f.Serial}
		})
		return err
	})
	if err != nil {
		return fmt.Errorf("clear the last run's faults: %w", err)
	}
	return os.RemoveAll(hitsPath(l.root))
}
