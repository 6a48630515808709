package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"meridian.example/meridian/internal/replica/folder"
)

// A run file keeps any process from outliving its network. The file exists from Start to Stop. Each
// child takes its folder's lock and then checks the file, while Stop removes the file and then looks
// for locks, so one of them always sees the other. A keeper process calls Stop if the caller of Start
// dies.

// runPoll is how soon a process notices that its run is over, or its folder gone.
const runPoll = 250 * time.Millisecond

// run is one stretch from Start to Stop.
type run struct {
	ID     string   `toml:"id"`
	Binary string   `toml:"binary"`
	Env    []string `toml:"env"`
	// starting is set while the whole network is being started, when no older release can be running. It is not stored.
	starting bool
}

func runPath(root string) string { return filepath.Join(folder.LabDir(root), "run.toml") }

func readRun(root string) (run, error) {
	var r run
	err := folder.ReadTOML(runPath(root), &r)
	return r, err
}

// WhileRunning is for a process that Start launched from dir with a run id, once
// it holds its lock. The context ends when that run does, at once if it has.
func WhileRunning(ctx context.Context, dir, id string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	over := func() bool {
		r, err := readRun(filepath.Dir(dir))
		return errors.Is(err, os.ErrNotExist) || err == nil && r.ID != id
	}
	if over() {
		cancel()
	}
	go func() {
		defer cancel()
		_ = poll(ctx, runPoll, func() (bool, error) { return over(), nil }) // either way the context ends
	}()
	return ctx, cancel
}

// Wait returns once the network has been stopped by someone else, or ctx ends.
func (l *Lab) Wait(ctx context.Context) {
	if current, err := readRun(l.root); err == nil {
		ctx, cancel := WhileRunning(ctx, l.Admin.Dir, current.ID)
		defer cancel()
		<-ctx.Done()
	}
}

func (l *Lab) startKeeper(current run) error {
	read, write, err := os.Pipe()
	if err != nil {
		return err
	}
	defer read.Close()
	l.lifeline = write
	_, err = l.spawn(current, "the keeper", folder.LabDir(l.root), read, "keeper")
	return err
}

func (l *Lab) dropLifeline() {
	if l.lifeline != nil {
		l.lifeline.Close()
	}
}

// Keep is the keeper process's work. It stops a run when the lifeline closes, which happens however
// the process at its other end dies. The children can't do that themselves, because a paused one runs
// no code.
func Keep(ctx context.Context, dir, id string, lifeline io.Reader) error {
	unlock, err := folder.Lock(dir)
	if err != nil {
		return err
	}
	defer unlock()
	l, err := Attach(filepath.Dir(dir))
	if err != nil {
		return err
	}
	ctx, cancel := WhileRunning(ctx, dir, id)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, lifeline) // an error also means that the owner has gone
	}()
	<-ctx.Done()
	if current, err := readRun(l.root); err == nil && current.ID == id {
		return l.Stop()
	}
	return nil
}

// lockLab excludes other callers, in any process, that would start or stop processes or inject faults into them.
func lockLab(root string) (unlock func(), err error) {
	dir := folder.LabDir(root)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return func() {
		// Closing the file would not release the lock while a child holds a copy between its fork and its exec.
		_ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN)
		f.Close()
	}, nil
}
