package node

import (
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/udp"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
	"meridian.example/meridian/internal/replica/status"
)

// host is the real machine, and the emulated faults that it acts out.
type host struct {
	folder  *folder.Replica
	version string
	boot    string
	started time.Time
	uptime  time.Duration // of the machine, at started
	faults  atomic.Pointer[folder.Faults]
	socket  *udp.Socket
	cpu     cpuMeter
	// startTrouble is the error of the last scrub of the folder.
	startTrouble atomic.Pointer[error]
	scrubbed     struct {
		edition string
		at      time.Time
	}
}

func newHost(f *folder.Replica, version string) (*host, error) {
	boot, err := witness.BootID()
	if err != nil {
		return nil, err
	}
	faults, err := f.Faults()
	if err != nil {
		return nil, err
	}
	var uptime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime); err != nil {
		return nil, err
	}
	// An emulated network's time stands still while it is stopped, which moves its anchor. That counts as a new boot.
	h := &host{folder: f, version: version, boot: fmt.Sprint(boot, f.Anchor.Wall.UnixNano()), started: time.Now(), uptime: time.Duration(uptime.Nano())}
	if faults.Reboots > 0 {
		h.boot += fmt.Sprint(" reboot ", faults.Reboots)
	}
	h.faults.Store(&faults)
	return h, nil
}

func (h *host) Wall() entry.Time {
	return h.folder.MissionTime(time.Now()).Add(h.faults.Load().ClockOffset)
}

func (h *host) Uptime() time.Duration {
	return h.folder.Network.Mission(h.uptime + time.Since(h.started))
}

func (h *host) Boot() string { return h.boot }

func (h *host) Describe(s *status.Member) {
	expires, err := h.folder.TLS.Check()
	s.Version, s.PID, s.CertsExpire, s.CertsExpiring = h.version, os.Getpid(), expires, time.Until(expires) < folder.RenewalWarning
	if err != nil {
		s.CertTrouble = err.Error()
	}
	if time.Now().After(expires) {
		s.Faults |= health.Uncertified
	}
	if err := h.startTrouble.Load(); err != nil && *err != nil {
		s.StartTrouble = (*err).Error()
	}
	s.ReceiverSilent, s.CPU = h.socket.ReceiverSilent(), h.cpu.read()
	s.GivenUp = folder.FirstGivenUpSheet(h.folder.Dir)
	if self, err := procfs.Self(); err == nil { // on Linux only
		if memory, err := self.Statm(); err == nil {
			s.RSSBytes = int64(memory.Resident) * int64(os.Getpagesize())
		}
	}
	usage, err := vfs.Default.GetDiskUsage(h.folder.DataDir)
	if err != nil { // a wiped replica may have no data folder yet
		usage, _ = vfs.Default.GetDiskUsage(h.folder.Dir)
	}
	s.DiskFreeBytes = int64(usage.AvailBytes)
	if free := h.faults.Load().FreeDisk; free != nil {
		s.DiskFreeBytes = *free
	}
}

// scrubFolderEvery keeps the reading of a genesis of 6 million accounts near the pace of the data's scrub.
const scrubFolderEvery = time.Minute

// watchFolderEvery is how soon a change to the folder is noticed.
const watchFolderEvery = 250 * time.Millisecond

// scrubFolder finds out whether the replica could start again, if its folder has changed or a scrub is due.
func (h *host) scrubFolder(log *slog.Logger) {
	edition := h.folder.Edition()
	if edition == h.scrubbed.edition && time.Since(h.scrubbed.at) < scrubFolderEvery {
		return
	}
	h.scrubbed.edition, h.scrubbed.at = edition, time.Now()
	err := h.folder.Scrub()
	if was := h.startTrouble.Swap(&err); err != nil && (was == nil || *was == nil) {
		log.Error("this replica could not start again", "err", err)
	}
}

// fs is the real file system. In an emulated network its fsync can be made to fail.
func (h *host) fs() vfs.FS {
	if h.folder.Network.Emulator == nil {
		return vfs.Default
	}
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && h.faults.Load().FailFsync {
			return fmt.Errorf("sync %s: %w (an emulated fault)", op.Path, syscall.EIO)
		}
		return nil
	}))
}
