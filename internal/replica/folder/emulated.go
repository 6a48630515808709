package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

const (
	anchorFile  = "anchor.toml"
	faultsFile  = "faults.toml"
	appliedFile = "faults-applied.toml"
)

// Anchor ties an emulated network's mission time to the wall clock. It is
// moved when the network resumes, so that time stands still while it is stopped.
type Anchor struct {
	Mission entry.Time `toml:"mission_ns"`
	Wall    time.Time  `toml:"wall"`
}

// At is the mission time at a wall time. The zero Anchor makes them the same.
func (a Anchor) At(wall time.Time, speed float64) entry.Time {
	if a.Wall.IsZero() {
		return entry.TimeOf(wall)
	}
	return a.Mission.Add(time.Duration(float64(wall.Sub(a.Wall)) * speed))
}

// wallAt is the inverse of At.
func (a Anchor) wallAt(t entry.Time, speed float64) time.Time {
	if a.Wall.IsZero() {
		return t.UTC()
	}
	return a.Wall.Add(time.Duration(float64(t.Sub(a.Mission)) / speed))
}

// ReadAnchor reads the anchor in a folder of an emulated network.
func ReadAnchor(dir string) (a Anchor, err error) {
	err = ReadTOML(filepath.Join(dir, anchorFile), &a)
	return a, err
}

// WriteAnchor replaces it.
func WriteAnchor(dir string, a Anchor) error { return WriteTOML(filepath.Join(dir, anchorFile), a) }

// Faults are the emulated faults that a replica injects into itself. It reads them at start and on
// SIGUSR1, and only in an emulated network.
type Faults struct {
	ClockOffset time.Duration `toml:"clock_offset_ns"` // mission time added to its wall clock
	IsolateIn   bool          `toml:"isolate_in"`      // it hears no other replica
	IsolateOut  bool          `toml:"isolate_out"`     // no other replica hears it
	// IsolateBuilding spares the replicas of its own building from those two.
	IsolateBuilding bool `toml:"isolate_building,omitempty"`
	// Distance is the wall time that is added to a round trip to another building. Each end adds half.
	Distance time.Duration `toml:"distance_ns,omitempty"`

	FreeDisk  *int64     `toml:"free_disk_bytes"`   // the free space to pretend; nil for the real figure
	FailFsync bool       `toml:"fail_fsync"`        // every fsync fails
	Vault     VaultFault `toml:"vault,omitempty"`   // what is wrong with its vault, as it sees it
	Reboots   uint64     `toml:"reboots,omitempty"` // how often its machine has been rebooted
	Serial    uint64     `toml:"serial"`            // rises with each change; see ConfirmFaults
}

// ReadFaults reads the faults in a replica's folder. No file means none.
func ReadFaults(dir string) (f Faults, err error) {
	err = readOptional(filepath.Join(dir, faultsFile), &f)
	return f, err
}

// WriteFaults replaces them.
func WriteFaults(dir string, f Faults) error { return WriteTOML(filepath.Join(dir, faultsFile), f) }

// Faults reads this replica's faults. In production there are none, whatever
// its folder holds.
func (r *Replica) Faults() (Faults, error) {
	if r.Network.Emulator == nil {
		return Faults{}, nil
	}
	return ReadFaults(r.Dir)
}

// ConfirmFaults records that the faults in f are now in effect, so that whoever asked for a fault
// can wait until it has begun.
func ConfirmFaults(dir string, f Faults) error { return WriteTOML(filepath.Join(dir, appliedFile), f) }

// ConfirmedFaults reads what ConfirmFaults last recorded.
func ConfirmedFaults(dir string) (f Faults, err error) {
	err = readOptional(filepath.Join(dir, appliedFile), &f)
	return f, err
}

// Emulator is all that the emulator needs in order to start. It has no link keys.
type Emulator struct {
	Dir     string
	Network *network.Network
	Token   string // guards the control endpoint
	TLS     *TLS
}

type emulatorSecrets struct {
	MadeFor
	Token string `toml:"control_token"`
}

// LoadEmulator reads the emulator's folder.
func LoadEmulator(dir string) (*Emulator, error) {
	var secrets emulatorSecrets
	err := ReadTOML(filepath.Join(dir, secretsFile), &secrets)
	if errors.Is(err, os.ErrNotExist) || err == nil && secrets.Token == "" {
		return nil, fmt.Errorf("%s is not the emulator's folder; point --dir at the one that `meridian init` wrote for a network with an [emulator]", dir)
	}
	if err != nil {
		return nil, err
	}
	e := &Emulator{Dir: dir, Token: secrets.Token}
	if e.Network, err = loadNetwork(dir, secrets.MadeFor); err != nil {
		return nil, err
	}
	e.TLS, err = loadTLS(dir, emulatorName, e.Network.Emulator.Control, "")
	return e, err
}
