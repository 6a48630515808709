package replica

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/restoring"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
)

// Host is the machine that a replica runs on. Its methods must be safe for concurrent use.
type Host interface {
	// Wall is the wall clock, in mission time. It may be wrong, and may jump.
	Wall() entry.Time
	// Uptime is monotonic mission time. It carries on across restarts for as long as Boot stays the same.
	Uptime() time.Duration
	Boot() string
	// Describe fills in the version, pid, memory, CPU, free disk and certificate expiry. It has one caller at a time, and may block.
	Describe(*status.Member)
}

// Config is all that a Replica needs of the world.
type Config struct {
	Runtime loop.Runtime
	Host    Host
	FS      vfs.FS
	Dir     string

	Network  *network.Network
	Home     entry.Outpost
	Slot     network.Slot
	Openings network.Openings
	Keys     *keyring.Ring
	// SaveKeys keeps what the ring has learned, for the next start. It must be kept outside Dir, which a restore replaces.
	SaveKeys func(keyring.Known) error
	// Newcomers is what SaveNewcomers was last given. That too must be kept outside Dir.
	Newcomers     []roster.Site
	SaveNewcomers func([]roster.Site) error
	// OnGivenUp, if set, is told of the entries that another outpost's restore drops here. It must not wait.
	OnGivenUp func(restoring.GivenUp)

	// AllUpgraded is an operator's word that no outpost runs a release from before format 6, whatever it last reported.
	AllUpgraded bool

	Transport raftgroup.Transport
	Witness   raftgroup.Witness
	// SendDatagram and FlushDatagrams are link.Config's Send and Flush.
	SendDatagram   func(network.LinkID, network.Destination, []byte) int
	FlushDatagrams func()
	// SendTo, if set, sends a datagram to a host:port that no link leads to. It has one caller at a time.
	SendTo func(address string, datagram []byte)
	// Addresses is link.Config's.
	Addresses func() *network.Network

	// OnAddresses, if set, is given the network whenever the file or the roster changes an address.
	OnAddresses func(*network.Network)
	// Vault is the store of the outpost's vault, or nil. NeedsVault makes it an alarm to have none.
	Vault      vault.Store
	NeedsVault bool
	// Archive is the store of its archive, or nil.
	Archive vault.Store

	Log *slog.Logger
	// OnFatal is called when the replica can't go on. The process should exit.
	OnFatal func(error)
	// OnGiveUp, if set, is told every health.Round whether calls that wait for this replica should be sent to another.
	OnGiveUp func(bool)
	Options  Options
}

// DefaultLowDisk is the LowDisk of every replica outside the simulator.
const DefaultLowDisk = 1 << 30

// Options sizes a replica. Zero values are the defaults.
type Options struct {
	// Below LowDisk free bytes a replica hands over leadership, and below half of that it pauses its log.
	// If no majority has LowDisk, the outpost turns payments away. Below half, it also stops taking in other streams (R9).
	LowDisk int64
	// StepLimit is the ledger.Step.Limit that this replica proposes.
	StepLimit int
	// ReadsFormat is the newest format that this replica says it reads. With a lower one, the simulator stands in for the previous release.
	ReadsFormat ledger.Format
	// OldestFormat lets the simulator make the state that a still earlier release left, to test its upgrade.
	OldestFormat ledger.Format
	Ledger       ledger.Options
	Group        raftgroup.Options
	Link         link.Options
	Vault        vault.Options
	// Memory is the budget that every part takes its share from.
	Memory *memory.Budget
}

// listed is raftgroup.Config's Listed.
func (c *Config) listed() (listed, removed network.SlotSet) {
	o := c.site()
	return o.Listed(), o.Removed()
}

// site is the outpost as the network file has it now.
func (c *Config) site() *network.Outpost {
	if c.Addresses != nil {
		return &c.Addresses().Outposts[c.Home]
	}
	return &c.Network.Outposts[c.Home]
}
