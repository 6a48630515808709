package raftgroup

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// The ways in which a request fails. Only ErrUnknown leaves a proposal in doubt.
var (
	ErrNotLeader  = errors.New("this replica is not the leader")
	ErrNoMajority = errors.New("no majority of the outpost's replicas is available")
	ErrOverloaded = errors.New("the replica has too much work queued")
	ErrUnknown    = errors.New("the leader was lost before the outcome was known")
	// ErrSuperseded refuses a snapshot whose machine has been closed, or that
	// is older than the one on disk.
	ErrSuperseded = errors.New("the snapshot has been superseded")
)

// MaxProposal is the size of the largest proposal.
const MaxProposal = 32 << 20

// MaxMessage bounds what a Transport has to carry in one message.
const MaxMessage = MaxProposal + 1<<20

// Snapshot is a machine's state after the entry at Index.
type Snapshot struct {
	Index uint64
	State []byte
	// Rest, if set, writes the end of the state, which may be too long for memory. A snapshot that has been read has all of it in State.
	Rest func(io.Writer) error
	// Files are relative to the machine's folder, and may be in sub-folders.
	Files []disk.File
	// Verify, if set, fails if Files are no longer as the machine wrote them. SaveSnapshot calls
	// it after it has computed their checksums. Otherwise damage since the last snapshot would be
	// checksummed as if it were good data.
	Verify func() error
}

// Committed is an entry of the log. Indexes rise, but skip the group's own entries.
type Committed struct {
	Index uint64
	// Data is read-only, and may be kept.
	Data []byte
	// Tag is the value given to Propose. It is set only on the replica that proposed the entry.
	Tag any
}

// Machine is the replicated state machine. It is called on Config.ApplyLoop.
// An error that wraps disk.ErrCorrupt makes the replica mend the file or rejoin. A disk.ColdRead makes it fetch those bytes and start again.
// Any other is fatal.
type Machine interface {
	// Open is called at start, after a snapshot is installed and after
	// rejoining. dir exists. snap is nil at genesis.
	Open(dir string, snap *Snapshot) error
	// Close follows a successful Open. Once it returns, the machine must not touch its files, nor
	// call SaveSnapshot or Damaged about them.
	Close()
	// Apply applies entries in order.
	Apply(entries []Committed) error
	// SetLeading(true) says that this replica is the leader, and has applied every entry of
	// earlier terms. SetLeading(false) says that it is no longer the leader.
	SetLeading(leading bool)
	// Layout tells the scrub that of a snapshot's file, and may give nil. It alone is called on any loop.
	Layout(file string) disk.Layout
}

// Lane is a class of traffic. No lane may hold up another.
type Lane uint8

// The lanes.
const (
	LaneControl Lane = iota // heartbeats, votes and acknowledgements
	LaneLog                 // entries
	LaneBulk                // snapshots, and data forwarded to the leader
	Lanes       = iota
)

// Transport carries messages to the other replicas' Deliver. It may drop,
// repeat and reorder them, but not change them.
type Transport interface {
	// Send never blocks, and is called from several loops. msg is read-only, and may be kept.
	Send(to network.Slot, lane Lane, msg []byte)
}

// Witness remembers the disk's latest state somewhere outside the disk, so that an old copy can be
// recognized. Package witness has a real one and a simulated one.
type Witness interface {
	Last() (witness.Record, bool)
	Record(witness.Record) error
	// Place tells an operator where it is kept.
	Place() string
}

// Config is what a replica is made of.
type Config struct {
	Runtime loop.Runtime
	FS      vfs.FS
	Dir     string
	Slot    network.Slot
	// Replicas counts the slots in the network file at the start, removed ones included.
	Replicas int
	// Listed, if set, gives the slots that the file has now, and those that it marks as removed. It must not block.
	Listed    func() (listed, removed network.SlotSet)
	Transport Transport
	Witness   Witness
	Machine   Machine
	ApplyLoop loop.Loop
	Log       *slog.Logger
	// Monitor may already watch other loops of the process. The group adds its own and ApplyLoop. If it is nil, the group makes one.
	Monitor *health.Monitor
	// About, if set, gives what the heartbeats should tell the other replicas' OnAbout, whatever state the group is in.
	// Neither may block.
	About   func() []byte
	OnAbout func(slot network.Slot, data []byte)
	// OnDeposed, if set, is called as soon as this replica is no longer the leader, even if ApplyLoop is stuck. It must not block.
	OnDeposed func()
	// OnColdStart, if set, is called when a majority without this replica has come back with disks that may be old. It must not block.
	OnColdStart func()
	// OnForward, if set, gets what another replica of the group passed to ForwardToLeader. It must not block.
	OnForward func(data []byte)
	// Space, if set, says how much room the replica in a slot has. It is called often, and must not block.
	Space func(slot network.Slot) Space
	// Spare, if set, is how many bytes this replica's disk can take before its space is critical, which may be negative. It must not block.
	Spare func() int64
	// OnDigest, if set, gets what another replica of the group passed to SendDigest. It runs in Deliver.
	OnDigest func(slot network.Slot, data []byte)
	// Shipped, if set, gives the index after which the log is wanted for the vault, if any is. RetainBytes bounds what is kept. It must not block.
	Shipped func() (index uint64, wanted bool)
	// Forked, if set, reports whether the machine knows its log to be one side of a fork. The replica then neither
	// overwrites another's data nor gives up its own. It must not block.
	Forked func() bool
	// FoundedBeforeLeaps says that the network is from before format 5, so that the folder may be too.
	FoundedBeforeLeaps bool
	// SumsExtents reports whether every replica reads snapshots with transfer.Extents. Nil means yes. It must not block.
	SumsExtents func() bool
	// ReadVault, if set, must call done once, on any goroutine, with what the vault has of a lineage's file, if anything. It must not block.
	ReadVault func(lineage uint64, p transfer.Part, done func([]byte))
	// ReadArchive is like ReadVault. Verified, if set, gives the marks of the files that may leave the disk now.
	ReadArchive func(p transfer.Part, done func([]byte))
	Verified    func() map[uint64]bool
	// Cold is FS as the machine sees it. It may be nil if no file of a snapshot is ever Cold.
	Cold *cold.FS
	// VaultHolds, if set, must say once whether ReadVault can give some files. Buildings, if set, gives the slots of each building. Neither may block.
	VaultHolds func(files []transfer.File, done func(bool))
	Buildings  func() []network.SlotSet
	// AmendVault is nil if the outpost has no vault. It must call done once, on any goroutine, and must not block.
	// VaultWaits goes with it, and is takeover.View's.
	AmendVault func(lineage uint64, a takeover.Amendment, done func(error))
	VaultWaits func() time.Duration
	// OnFatal is called once, when the replica has halted on an error such as
	// a failed sync. The process should exit.
	OnFatal func(error)
	Options Options
}

// Options are sizes. The zero value of each is right for production.
type Options struct {
	// SegmentBytes is the size of a log file. A simulation should use a few KiB.
	SegmentBytes int64
	// CacheBytes of the newest entries stay in memory.
	CacheBytes int
	// Memory is the budget that the log, the proposals and the peers' messages take their shares from.
	Memory *memory.Budget
	// PendingBytes bounds the proposals that await their outcome.
	PendingBytes int64
	// RetainBytes bounds the log that is kept behind the snapshot for a peer that lacks it. While
	// that peer is up or fetching a snapshot, the larger bound CatchUpBytes applies.
	RetainBytes, CatchUpBytes int64
	// Snapshots are copied in chunks of ChunkBytes. TransferRate, if set, caps the bytes a second, so that a
	// simulation has time for faults. Production needs no cap, since few chunks are ever under way (journal/age.md).
	ChunkBytes, TransferRate int64
	// FillRate is TransferRate for cold files that no read is waiting for.
	FillRate int64
	// ColdCacheBytes bounds what is kept on disk of the archived files that reads have sent for.
	ColdCacheBytes int64
}

// The defaults of the log's sizes.
const (
	DefaultSegmentBytes = raftlog.DefaultSegmentBytes
	DefaultRetainBytes  = 256 << 20
	DefaultCatchUpBytes = 2 << 30
)

func (o Options) withDefaults() Options {
	return Options{
		SegmentBytes:   cmp.Or(o.SegmentBytes, DefaultSegmentBytes),
		CacheBytes:     cmp.Or(o.CacheBytes, 8<<20),
		Memory:         o.Memory,
		PendingBytes:   cmp.Or(o.PendingBytes, memory.Proposals.Most),
		RetainBytes:    cmp.Or(o.RetainBytes, DefaultRetainBytes),
		CatchUpBytes:   cmp.Or(o.CatchUpBytes, DefaultCatchUpBytes),
		ChunkBytes:     cmp.Or(o.ChunkBytes, 256<<10),
		TransferRate:   o.TransferRate,
		FillRate:       o.FillRate,
		ColdCacheBytes: o.ColdCacheBytes,
	}
}
