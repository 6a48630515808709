package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// Free disk space: plenty, too little for payments, and too little for other streams too.
const (
	roomy = 100 << 30
	tight = 700 << 20
	full  = 100 << 20
)

// Kill ends the process, whose connections then close.
func (m *Machine) Kill() {
	if m.process == nil {
		return
	}
	m.process.Kill()
	m.process = nil
	for _, peer := range m.w.Outposts[m.Home] {
		m.tell(peer, raftgroup.LaneControl, 0, func(g *raftgroup.Group) { g.PeerDown(m.Slot) })
	}
}

// CutPower loses the process, the witness and all that was not synced, without a word to the peers.
func (m *Machine) CutPower() {
	if m.process != nil {
		m.process.Kill()
	}
	m.process, m.disk = nil, m.disk.CrashClone(vfs.CrashCloneCfg{})
	m.reboot()
}

func (m *Machine) reboot() { m.witness, m.boots = &witness.Memory{}, m.boots+1 }

// Wipe gives a stopped machine an empty disk.
func (m *Machine) Wipe() { m.disk = vfs.NewCrashableMem() }

func (m *Machine) copyDisk() *vfs.MemFS {
	return m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// Isolate cuts the machine off from its outpost's other replicas, or joins it again.
func (m *Machine) Isolate(on bool) { m.deaf, m.mute = on, on }

// Pause freezes the process, or lets it go on.
func (m *Machine) Pause(on bool) {
	switch m.paused = on && m.process != nil; {
	case m.paused:
		m.process.Pause()
	case m.process != nil:
		m.process.Resume()
	}
}

// failWrite fails one of the machine's next few writes or syncs, and calls also at that moment.
func (m *Machine) failWrite(also func()) {
	left := m.w.rand.IntN(150)
	m.onWrite = func(errorfs.Op) error {
		if left--; left >= 0 {
			return nil
		}
		m.onWrite = nil
		also()
		return errorfs.ErrInjected
	}
}

// failing fails a share of the operations on paths that contain part. They fail
// with errno, which a replica may treat unlike other errors.
func (w *World) failing(part string, share float64, errno syscall.Errno) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if !strings.Contains(op.Path, part) || w.rand.Float64() >= share {
			return nil
		}
		if errno == syscall.EIO && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			return readError(op.Path)
		}
		return errors.Join(errno, errorfs.ErrInjected)
	}
}

// files lists the files under dir that hold anything.
func (m *Machine) files(dir string) (paths []string) {
	names, _ := m.disk.List(dir)
	slices.Sort(names)
	for _, name := range names {
		path := m.disk.PathJoin(dir, name)
		info, err := m.disk.Stat(path)
		m.w.Must(err)
		if info.IsDir() {
			paths = append(paths, m.files(path)...)
		} else if info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// spoil flips a bit in one of a stopped replica's files, or cuts it short. It gives the file's path, and what it had.
func (m *Machine) spoil(truncate bool) (path string, was []byte) {
	w, paths := m.w, m.files(dataDir)
	if len(paths) == 0 {
		return "", nil
	}
	path = paths[w.rand.IntN(len(paths))]
	was = m.contents(path)
	data := bytes.Clone(was)
	if at := w.rand.IntN(max(1, len(bytes.TrimRight(data, "\x00")))); truncate {
		data = data[:at]
	} else {
		data[at] ^= 1 << w.rand.IntN(8)
	}
	w.Must(m.disk.Remove(path))
	f, err := m.disk.Create(path, vfs.WriteCategoryUnspecified)
	w.Must(err)
	_, err = f.Write(data)
	w.Must(err)
	w.Must(f.Sync())
	w.Must(f.Close())
	m.disk = m.copyDisk() // makes the new name durable
	return path, was
}

func (m *Machine) contents(path string) []byte {
	f, err := m.disk.Open(path)
	m.w.Must(err)
	defer f.Close()
	data, err := io.ReadAll(f)
	m.w.Must(err)
	return data
}

// has reports whether a file begins with some content.
func (m *Machine) has(path string, content []byte) bool {
	_, err := m.disk.Stat(path)
	return err == nil && bytes.HasPrefix(m.contents(path), content)
}

// weather changes every link into or out of an outpost.
func (w *World) weather(home entry.Outpost, change func(*emulator.Weather)) {
	for _, l := range w.Net.Links {
		if l.From == home || l.To == home {
			change(&w.links[l.ID()].Weather)
		}
	}
}

// Blackout darkens every link into and out of an outpost, or lights them again.
func (w *World) Blackout(home entry.Outpost, dark bool) {
	w.weather(home, func(weather *emulator.Weather) { weather.Dark = dark })
}

// Revive undoes the faults of an outpost's machines, but for their clocks.
func (w *World) Revive(home entry.Outpost) {
	for _, m := range w.Outposts[home] {
		m.onWrite, m.onRead, m.diskDelay, m.diskFree = nil, nil, 0, roomy
		m.onVault, m.VaultFault, m.ArchiveFault = nil, VaultWell, VaultWell
		m.cure()
		m.Isolate(false)
		m.Pause(false)
		m.Start()
	}
}

// Heal undoes every fault.
func (w *World) Heal() {
	w.peerLoss, w.peerEcho, w.slowLoops = 0, 0, map[string]time.Duration{}
	for _, m := range w.Machines() {
		m.clockOffset, m.frozenAt = 0, 0
	}
	for home := range w.Outposts {
		w.Revive(entry.Outpost(home))
	}
	for _, l := range w.Net.Links {
		w.links[l.ID()].Weather = emulator.Usual(l)
	}
	clear(w.stalled)
	w.keepTo(nil)
	if !w.started {
		w.started = true
		afterFirstStart(w)
	}
}

// readError is what the operating system gives for a bad sector.
func readError(path string) error {
	return fmt.Errorf("%w: %w", errorfs.ErrInjected, &fs.PathError{Op: "read", Path: path, Err: syscall.EIO})
}

// cure undoes the sicknesses that revive and heal don't.
func (m *Machine) cure() {
	m.sendDelay, m.stutters, m.missesUntil, m.unheard = 0, false, 0, false
	m.longest, m.wiring.rate, m.wiring.apart = 0, 0, nil
	if m.process != nil {
		m.process.Release()
	}
}
