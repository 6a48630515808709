package lab

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"meridian.example/meridian/internal/replica/folder"
)

// confirmWait is how long a running replica gets to take up a change of faults.
const confirmWait = 20 * time.Second

func kill(_ context.Context, h hit) error { return h.end(true) }

func stop(_ context.Context, h hit) error { return h.end(false) }

// end reserves the replica's UDP port against other labs while the replica is down. Its closed
// connections already reserve its TCP ports.
func (r Replica) end(force bool) error {
	_, _ = reservePort(loopbackAt(guardOf(r.link))) // whoever else has that port keeps them off too
	return endProcess(r.Dir, force)
}

func powerOff(r Replica) error {
	if err := r.end(true); err != nil {
		return err
	}
	if _, err := editFaults(r, func(f *folder.Faults) { f.Reboots++ }); err != nil {
		return err
	}
	return folder.ForgetWitness(r.Dir)
}

func restart(ctx context.Context, h hit) error {
	if h.PID() != 0 {
		// A replica whose fsyncs fail is going to halt, however long it takes to notice.
		if f, err := folder.ReadFaults(h.Dir); err != nil || !f.FailFsync {
			return err
		}
		if err := kill(ctx, h); err != nil {
			return err
		}
	}
	if err := saveIfSmall(h.Replica); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startWait)
	defer cancel()
	return h.lab.startReplica(ctx, h.run, h.Replica)
}

func pause(_ context.Context, h hit) error {
	pid, err := signalHolder(h.Dir, syscall.SIGSTOP)
	if err == nil && !within(confirmWait, func() bool { u, ok := UsageOf(pid); return u.Paused || !ok }) {
		return fmt.Errorf("%s has not paused", h.Name)
	}
	return err
}

func wake(_ context.Context, h hit) error {
	_, err := signalHolder(h.Dir, syscall.SIGCONT)
	return err
}

func isolate(in, out bool) func(context.Context, hit) error {
	return func(_ context.Context, h hit) error {
		return h.editFaults(func(f *folder.Faults) { f.IsolateIn, f.IsolateOut, f.IsolateBuilding = in, out, h.withBuilding })
	}
}

func setDistance(_ context.Context, h hit) error {
	return h.editFaults(func(f *folder.Faults) { f.Distance = time.Duration(*h.value) })
}

func setClock(_ context.Context, h hit) error {
	return h.editFaults(func(f *folder.Faults) { f.ClockOffset = time.Duration(*h.value * float64(time.Millisecond)) })
}

func fillDisk(_ context.Context, h hit) error {
	return h.editFaults(func(f *folder.Faults) {
		if f.FreeDisk = new(int64); h.value != nil {
			*f.FreeDisk = int64(*h.value)
		}
	})
}

func freeDisk(_ context.Context, h hit) error {
	return h.editFaults(func(f *folder.Faults) { f.FreeDisk = nil })
}

func failFsync(_ context.Context, h hit) error {
	return h.editFaults(func(f *folder.Faults) { f.FailFsync = true })
}

// editFaults changes the faults that a replica simulates itself. A replica that is paused or down
// applies them when it is back.
func (h hit) editFaults(edit func(*folder.Faults)) error {
	faults, err := editFaults(h.Replica, edit)
	if err != nil {
		return err
	}
	pid, err := signalHolder(h.Dir, syscall.SIGUSR1)
	if err != nil {
		return err
	}
	if !within(confirmWait, func() bool { u, ok := UsageOf(pid); return !ok || u.Paused || confirmed(h.Replica, faults) }) {
		return fmt.Errorf("%s has not taken up the fault; see %s", h.Name, h.LogPath())
	}
	return nil
}

func editFaults(r Replica, edit func(*folder.Faults)) (folder.Faults, error) {
	f, err := folder.ReadFaults(r.Dir)
	if err != nil {
		return f, err
	}
	edit(&f)
	f.Serial++
	return f, folder.WriteFaults(r.Dir, f)
}

func confirmed(r Replica, f folder.Faults) bool {
	applied, err := folder.ConfirmedFaults(r.Dir)
	return err == nil && applied.Serial == f.Serial
}
