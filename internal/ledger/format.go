package ledger

import (
	"sync/atomic"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Format is the version of the commands and snapshots that an outpost writes,
// and of the rules by which it applies them. It is replicated state, and only
// rises (R13).
//
// The first command of a newer version raises it. So the leader writes one only
// when every replica reads it, and whatever changes the effect of a command must
// wait for the format that brings the change.
type Format uint8

// The formats. A ledger begins at Config.Founded. If an earlier release founded the network
// that is Format1, since its first commands may come from any release.
const (
	Format1 Format = iota + 1
	Format2
	Format3
	Format4
	Format5
	// NewestFormat is the newest that this release reads.
	NewestFormat = Format5
)

// readFormat checks the version byte of a command or a snapshot.
func readFormat(what string, version byte) (Format, error) {
	if f := Format(version); f >= Format1 && f <= NewestFormat {
		return f, nil
	}
	return 0, disk.CheckVersion(what, version, byte(NewestFormat))
}

// currentFormat is the outpost's format, which the parts share. It is atomic so that reading it never waits for Apply.
type currentFormat struct{ value atomic.Uint32 }

func (c *currentFormat) get() Format  { return Format(c.value.Load()) }
func (c *currentFormat) set(f Format) { c.value.Store(uint32(f)) }

// lastKind is the last kind of entry that an outpost of this format knows. It
// names the kind, so that a release with more doesn't take them in too early.
func (f Format) lastKind() entry.Kind {
	if f < Format4 {
		return entry.Unfreeze
	}
	return entry.Cover
}

// blocks is the newest version of blocks that an outpost of this format knows.
func (f Format) blocks() block.Format {
	if f < Format3 {
		return block.Format1
	}
	return block.Format2
}

// readable is what an outpost of this format takes in from the links. Format1 had no such rule.
func (f Format) readable() *streamstore.Readable {
	if f < Format2 {
		return nil
	}
	return &streamstore.Readable{BlockVersion: f.blocks(), LastKind: f.lastKind()}
}
