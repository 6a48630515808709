package sim

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
	"meridian.example/meridian/internal/replica/status"
)

// Machine is where a replica runs. It outlives its processes.
type Machine struct {
	// loops are the kinds of loop that its replica has made.
	loops []string
	w     *World
	Home  entry.Outpost
	Slot  network.Slot
	// starved keeps entries and snapshots from it.
	starved bool

	disk    *vfs.MemFS
	witness *witness.Memory
	boots   int
	// file is its network file, while that is not the world's.
	file      *network.Network
	keys      keyFiles
	newcomers []roster.Site
	// onWrite sees each operation that changes the disk, and may fail it.
	onWrite func(errorfs.Op) error
	// onRead does the same for the other operations.
	onRead func(errorfs.Op) error
	// ownVault, if set, is what its network file names in place of the outpost's vault.
	ownVault *Vault
	// onVault does the same for every operation on its vault.
	onVault                  func(errorfs.Op) error
	VaultFault, ArchiveFault VaultFault
	diskDelay                time.Duration
	diskFree                 int64
	clockOffset              time.Duration
	uptimeOffset             time.Duration
	frozenAt                 entry.Time
	deaf, mute               bool
	// longest, if set, is the longest message that gets through to its peers.
	longest int
	wiring  wiring
	// sendDelay holds up what it sends to its peers, and stutters pauses it again and again.
	sendDelay time.Duration
	stutters  bool
	cpu       health.CPU
	// It misses the datagrams that arrive before missesUntil, though its outpost's other replicas receive them.
	missesUntil  time.Duration
	missesCopies bool // it gets only the datagrams that are sent straight to it
	unheard      bool // all that it sends on links is lost

	process *loop.Process // nil while it is down
	sockets loop.Loop
	Replica *replica.Replica
	lastID  uint64
	paused  bool
}

// raftID is the last id that the replica showed. One that has only just started shows none.
func (m *Machine) raftID() uint64 {
	if m.Replica == nil {
		return m.lastID
	}
	return cmp.Or(m.Replica.Group().Status().ID, m.lastID)
}

func (m *Machine) String() string { return fmt.Sprintf("%s/%d", m.w.Net.Name(m.Home), m.Slot+1) }

// Wall implements replica.Host.
func (m *Machine) Wall() entry.Time {
	if m.frozenAt != 0 {
		return m.frozenAt
	}
	return m.w.missionTime().Add(m.clockOffset)
}

// Uptime implements replica.Host.
func (m *Machine) Uptime() time.Duration { return m.w.Net.Mission(m.w.Sim.Now()) + m.uptimeOffset }

// Boot implements replica.Host.
func (m *Machine) Boot() string { return fmt.Sprint(m.boots) }

// Describe implements replica.Host.
func (m *Machine) Describe(s *status.Member) { s.DiskFreeBytes, s.CPU = m.diskFree, m.cpu }

// runtime names a process's loops after its machine, so that one disk can be slow.
type runtime struct {
	*loop.Process
	m *Machine
}

func (r runtime) NewLoop(kind string) loop.Loop {
	r.m.loops = append(r.m.loops, kind)
	return r.Process.NewLoop(r.m.loopName(kind))
}

func (m *Machine) loopName(kind string) string {
	return kind + " " + string([]byte{byte(m.Home), '0' + byte(m.Slot)})
}

// Start starts the replica unless it is running. An injected disk error may stop it.
func (m *Machine) Start() {
	if m.process != nil || m.w.stopped.Has(m.Home) || m.w.machine(m.Home, m.Slot) != m {
		return
	}
	w, process := m.w, m.w.Sim.NewProcess()
	m.process, m.sockets, m.paused = process, process.NewLoop("sockets"), false
	halt := func(err error) {
		if m.process == process {
			w.Require(errors.Is(err, errorfs.ErrInjected) || w.planted && errors.Is(err, raftgroup.ErrForked), "%v halted: %v", m, err)
			m.Kill()
			if w.supervised {
				w.Sim.After(0, m.Start)
			}
		}
	}
	replica, err := replica.Start(replica.Config{
		Runtime: runtime{process, m}, Host: m, Dir: dataDir,
		FS: errorfs.Wrap(osLike{m.disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if m.process != process {
				return errorfs.ErrInjected // the rest of the task in which it died
			}
			hook := m.onWrite
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
				hook = m.onRead
			}
			if hook == nil {
				return nil
			}
			return hook(op)
		})),
		Network: w.fileAt(m.Home), Home: m.Home, Slot: m.Slot, Openings: network.Listed(w.openings), Keys: m.keys.open(m), SaveKeys: m.keys.save, Addresses: m.networkFile, AllUpgraded: w.allUpgraded,
		Newcomers: m.newcomers, SaveNewcomers: func(sites []roster.Site) error { m.newcomers = sites; return nil },
		Transport: port{m, process}.transport(), Witness: m.witness, Vault: m.mount(process, &w.Vaults, &m.VaultFault), Archive: m.mount(process, &w.Archives, &m.ArchiveFault), SendDatagram: port{m, process}.sendDatagram,
		Log: slog.New(slog.NewMultiHandler(m.logger().Handler(), divergenceCheck{slog.DiscardHandler, m})), OnFatal: halt, Options: w.Options,
	})
	m.lastID = m.raftID()
	if m.Replica = replica; err != nil {
		halt(err)
	}
}

func (m *Machine) networkFile() *network.Network { return cmp.Or(m.file, m.w.Net) }

// machine finds the one in a slot. An empty slot has one that never runs.
func (w *World) machine(home entry.Outpost, slot network.Slot) *Machine {
	for _, m := range w.Outposts[home] {
		if m.Slot == slot {
			return m
		}
	}
	if m := w.joiner; m != nil && m.Home == home && m.Slot == slot {
		return m
	}
	return &Machine{w: w, Home: home, Slot: slot}
}

func (m *Machine) logger() *slog.Logger {
	if !*narrate {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration("at", m.w.Sim.Now())
		}
		return a
	}})).With("replica", m.String())
}

// Receive runs f in the machine's process after a delay, if there is one by then.
func (m *Machine) Receive(delay time.Duration, f func(*replica.Replica)) {
	m.w.Sim.After(delay, func() {
		if replica := m.Replica; m.process != nil {
			m.sockets.Post(func() { f(replica) })
		}
	})
}
