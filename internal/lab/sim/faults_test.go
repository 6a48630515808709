package sim

import (
	"bytes"
	"errors"
	"io"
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

// kill ends the process, whose connections then close.
func (m *machine) kill() {
	if m.process == nil {
		return
	}
	m.process.Kill()
	m.process = nil
	for _, peer := range m.w.outposts[m.home] {
		m.tell(peer, raftgroup.LaneControl, 0, func(g *raftgroup.Group) { g.PeerDown(m.slot) })
	}
}

// cutPower loses the process, the witness and all that was not synced, without a word to the peers.
func (m *machine) cutPower() {
	if m.process != nil {
		m.process.Kill()
	}
	m.process, m.disk = nil, m.disk.CrashClone(vfs.CrashCloneCfg{})
	m.reboot()
}

func (m *machine) reboot() { m.witness, m.boots = &witness.Memory{}, m.boots+1 }

func (m *machine) wipe() { m.disk = vfs.NewCrashableMem() }

func (m *machine) copyDisk() *vfs.MemFS {
	return m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func (m *machine) isolate(on bool) { m.deaf, m.mute = on, on }

func (m *machine) pause(on bool) {
	switch m.paused = on && m.process != nil; {
	case m.paused:
		m.process.Pause()
	case m.process != nil:
		m.process.Resume()
	}
}

// failWrite fails one of the machine's next few writes or syncs, and calls also at that moment.
func (m *machine) failWrite(also func()) {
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
func (w *world) failing(part string, share float64, errno syscall.Errno) func(errorfs.Op) error {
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
func (m *machine) files(dir string) (paths []string) {
	names, _ := m.disk.List(dir)
	slices.Sort(names)
	for _, name := range names {
		path := m.disk.PathJoin(dir, name)
		info, err := m.disk.Stat(path)
		m.w.must(err)
		if info.IsDir() {
			paths = append(paths, m.files(path)...)
		} else if info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// spoil flips a bit in one of a stopped replica's files, or cuts it short, and names it.
func (m *machine) spoil(truncate bool) string {
	w, paths := m.w, m.files(dataDir)
	if len(paths) == 0 {
		return ""
	}
	path := paths[w.rand.IntN(len(paths))]
	f, err := m.disk.Open(path)
	w.must(err)
	data, err := io.ReadAll(f)
	w.must(err)
	w.must(f.Close())
	if at := w.rand.IntN(max(1, len(bytes.TrimRight(data, "\x00")))); truncate {
		data = data[:at]
	} else {
		data[at] ^= 1 << w.rand.IntN(8)
	}
	w.must(m.disk.Remove(path))
	f, err = m.disk.Create(path, vfs.WriteCategoryUnspecified)
	w.must(err)
	_, err = f.Write(data)
	w.must(err)
	w.must(f.Sync())
	w.must(f.Close())
	m.disk = m.copyDisk() // makes the new name durable
	return path
}

// weather changes every link into or out of an outpost.
func (w *world) weather(home entry.Outpost, change func(*emulator.Weather)) {
	for _, l := range w.net.Links {
		if l.From == home || l.To == home {
			change(&w.links[l.ID()].Weather)
		}
	}
}

func (w *world) blackout(home entry.Outpost, dark bool) {
	w.weather(home, func(weather *emulator.Weather) { weather.Dark = dark })
}

// revive undoes the faults of an outpost's machines, but for their clocks.
func (w *world) revive(home entry.Outpost) {
	for _, m := range w.outposts[home] {
		m.onWrite, m.onRead, m.diskDelay, m.diskFree = nil, nil, 0, roomy
		m.cure()
		m.isolate(false)
		m.pause(false)
		m.start()
	}
}

// heal undoes every fault.
func (w *world) heal() {
	w.peerLoss, w.peerEcho, w.slowLoops = 0, 0, map[string]time.Duration{}
	for _, m := range w.machines() {
		m.clockOffset, m.frozenAt = 0, 0
	}
	for home := range w.outposts {
		w.revive(entry.Outpost(home))
	}
	for _, l := range w.net.Links {
		w.links[l.ID()].Weather = emulator.Usual(l)
	}
	clear(w.stalled)
	w.keepTo(nil)
}
