package formats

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
	V1 Format = iota + 1
	V2
	V3
	V4
	V5
	V6
	V7
	V8
	// Newest is the newest that this release reads.
	Newest = V8
	// Floor is the oldest in which it can write a command or a snapshot. Earlier formats are only read and replayed.
	Floor = V5
)

// Read checks the version byte of a command or a snapshot.
func Read(what string, version byte) (Format, error) {
	if f := Format(version); f >= V1 && f <= Newest {
		return f, nil
	}
	return 0, disk.CheckVersion(what, version, byte(Newest))
}

// Current is the outpost's format, which the packages share. It is atomic so that reading it never waits for Apply.
type Current struct{ value atomic.Uint32 }

// Get gives the format as of the last command applied.
func (c *Current) Get() Format { return Format(c.value.Load()) }

// Set is for the apply loop alone.
func (c *Current) Set(f Format) { c.value.Store(uint32(f)) }

// LastKind is the last kind of entry that an outpost of this format knows. It
// names the kind, so that a release with more doesn't take them in too early.
func (f Format) LastKind() entry.Kind {
	switch {
	case f < V4:
		return entry.Unfreeze
	case f < V5:
		return entry.Cover
	case f < V7:
		return entry.Roster
	}
	return entry.Decline
}

// Blocks is the newest version of blocks that an outpost of this format knows.
func (f Format) Blocks() block.Format {
	if f < V3 {
		return block.Format1
	}
	return block.Format2
}

// Readable is what an outpost of this format takes in from the links. Format1 had no such rule.
func (f Format) Readable() *streamstore.Readable {
	if f < V2 {
		return nil
	}
	r := &streamstore.Readable{BlockVersion: f.Blocks(), LastKind: f.LastKind(), Memos: f >= V6}
	if f >= V5 {
		r.Extras = entry.FlagMore | entry.FlagInDoubt | entry.FlagRelease | entry.FlagOther | entry.FlagReach | entry.FlagTerms | entry.FlagOfBank
	}
	if f >= V7 {
		r.Extras |= entry.FlagDetailed
	}
	return r
}
