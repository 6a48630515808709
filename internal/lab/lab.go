// Package lab runs an emulated network as real processes on one machine, and
// switches faults on in it. Upkeep also finds and calls the replicas of a production network through it.
//
// All that it knows of a network is in the network's folder, so any number of
// programs can Attach to one at once. A process is found by the lock that it
// holds on its own folder, never by a remembered pid.
//
// Whoever calls Start calls Stop or Destroy. If it dies first, its network stops
// too, unless it was started detached.
//
// The subpackages supply the network's links and traffic, and judge what it does:
//
//	emulator  the links between outposts, with delay, jitter, loss and blackouts
//	workload  seeded accounts and payment traffic
//	trace     the CSV files of payments and faults that `bench replay` runs
//	bench     the scenarios of `meridian bench` and `meridian demo`
//	check     the promise checker, which shares no logic with the ledger
//	audit     fetches histories through the API, for check to replay
//	labtest   starts networks of real processes in tests
//	rig       serves the API inside a test's own process
//	sim       tests of whole networks on one thread, replayable from a seed
//	trial     tests of the promises on real processes, independent of check
package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/replica/folder"
)

// Lab is a handle on a network. It is safe for concurrent use.
type Lab struct {
	Admin   *folder.Admin
	Network *network.Network
	// Resumed says that Start found the network there already.
	Resumed bool
	// Stalled says why outposts of a resumed network were not serving when Start
	// returned. They are left running, since an operator can only help them then.
	Stalled []error

	root     string
	madeRoot bool     // Start made it, so Destroy may remove it
	lifeline *os.File // closing it stops the network; see Keep
}

// Attach opens the network in dir, which may be only its admin folder. The
// network need not be running, emulated or on this machine, but faults need an
// emulated one, and those other than link faults need it to have come from Start.
func Attach(dir string) (*Lab, error) {
	admin, err := folder.LoadAdmin(dir)
	if err != nil {
		return nil, err
	}
	return attach(admin), nil
}

func attach(admin *folder.Admin) *Lab {
	return &Lab{Admin: admin, Network: admin.Network, root: admin.Root()}
}

// Reread gives a handle on the network as its folder has it now, since another process may have changed its replicas.
// If the folder can't be read, it gives l.
func (l *Lab) Reread() *Lab {
	if now, err := Attach(l.Admin.Dir); err == nil && now.Network.ID == l.Network.ID {
		return now
	}
	return l
}

// Dir is the folder that holds the network.
func (l *Lab) Dir() string { return l.root }

// Anchor ties mission time to the wall clock, until the network is stopped.
func (l *Lab) Anchor() (folder.Anchor, error) {
	if l.Network.Emulator == nil {
		return folder.Anchor{}, nil
	}
	return folder.ReadAnchor(l.Admin.Dir)
}

// Links reports the emulator's weather and counters, in the order of Network.Links.
func (l *Lab) Links(ctx context.Context) ([]emulator.LinkState, error) {
	control, err := emulator.Dial(l.Admin)
	if err != nil {
		return nil, err
	}
	return control.Links(ctx)
}

// Replica is one replica of the network, whether or not it runs.
type Replica struct {
	Home entry.Outpost
	Slot network.Slot
	Name string // such as "mars/2"
	API  string // host:port
	Dir  string // "" if its folder is not on this machine
	link string // host:port of its datagrams
}

// Replica describes the replica in a slot.
func (l *Lab) Replica(home entry.Outpost, slot network.Slot) Replica {
	at := l.Network.Outposts[home].Replicas[slot]
	r := Replica{Home: home, Slot: slot, Name: l.Network.ReplicaName(home, slot), API: at.API, link: at.Link}
	if dir := folder.ReplicaDir(l.root, l.Network, home, slot); folder.HasNetwork(dir) { // a renewal leaves a folder with only a certificate and keys
		r.Dir = dir
	}
	return r
}

// Replicas lists every replica of the network.
func (l *Lab) Replicas() []Replica {
	var all []Replica
	for home, slot := range l.Network.Slots() {
		all = append(all, l.Replica(home, slot))
	}
	return all
}

// ReplicasAt lists an outpost's replicas in order.
func (l *Lab) ReplicasAt(home entry.Outpost) (replicas []Replica) {
	for slot := range l.Network.Outposts[home].Listed().All() {
		replicas = append(replicas, l.Replica(home, slot))
	}
	return replicas
}

// FindReplica reads "mars/2" or "mars/leader".
func (l *Lab) FindReplica(ctx context.Context, name string) (Replica, error) {
	outpost, which, _ := strings.Cut(name, "/")
	home, err := l.Network.Outpost(outpost)
	if err != nil {
		return Replica{}, err
	}
	if which == leaderWord {
		return l.Leader(ctx, home)
	}
	slot, err := parseSlot(l.Network, home, name)
	if err != nil {
		return Replica{}, err
	}
	return l.Replica(home, slot), nil
}

// parseSlot reads the number in the name of one of home's replicas.
func parseSlot(n *network.Network, home entry.Outpost, name string) (network.Slot, error) {
	outpost, which, _ := strings.Cut(name, "/")
	count := len(n.Outposts[home].Replicas)
	number, err := strconv.Atoi(which)
	if err != nil || number < 1 || number > count {
		return 0, fmt.Errorf("%q is not a replica; write %s/leader, or %[2]s/1 to %[2]s/%d", name, outpost, count)
	}
	if n.Outposts[home].Replicas[number-1].Removed {
		return 0, fmt.Errorf("%s has been removed", name)
	}
	return network.SlotNumbered(number), nil
}

// PID is the process that runs from the replica's folder on this machine, or 0.
func (r Replica) PID() int {
	if r.Dir == "" {
		return 0
	}
	return folder.Holder(r.Dir)
}

// Here reports whether the replica lives on this machine. Its folder alone does
// not show that: `init` leaves folders here for replicas that run elsewhere.
func (r Replica) Here() bool { return r.Dir != "" && (network.IsLoopback(r.API) || r.PID() != 0) }

// DataDir is where the replica keeps its data.
func (r Replica) DataDir() string { return filepath.Join(r.Dir, folder.DataFolder) }

// LogPath is the file that the replica's output goes to.
func (r Replica) LogPath() string { return filepath.Join(r.Dir, logFile) }

// EmulatorPID is the emulator's process on this machine, or 0.
func (l *Lab) EmulatorPID() int { return folder.Holder(folder.EmulatorDir(l.root)) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// poll calls done until it reports true or fails, or ctx ends.
func poll(ctx context.Context, every time.Duration, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(every):
		}
	}
}

// Supervised reports whether Start is running the network on this machine, as
// faults on replicas need.
func (l *Lab) Supervised() bool { return exists(runPath(l.root)) }
