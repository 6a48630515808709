// Package archiving is the part of the ledger that says which cold files may leave the replicas' disks (R28).
//
// The leader first commits a pin on some files, which stops the vault's pruning. It then reads them back from the vault and from the
// archive, and commits that they are verified. Only then does a replica list them as archived in its snapshot, and delete them.
// A file is named here by its mark, which is a hash of its name, its content and the lineage.
package archiving

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger/part"
)

// Part is the ledger's part. It exists from format 7 on.
var Part = part.Define[State, Command]("archive")

// ErrStale refuses a command that was meant for another state.
var ErrStale = errors.New("the archive's state has moved on")

// State is the part's state. A command never changes what its slices hold, so a copy may be kept.
type State struct {
	// Changed is the index of the last command that changed the state.
	Changed uint64
	// Whole is the making of the archive that was last found to have every archived file. It is empty once that is in doubt.
	Whole string
	// Pinned has the files that are being verified.
	Pinned []uint64
	// Verified has those that both stores have given back since they were pinned, and Sum is a hash of them.
	Verified []uint64
	Sum      uint64
	// Tables describes the tables of keys among the verified files, and PinnedTables those among the pinned. One replica may merge a table that
	// leaves another, so both stores go by these as well as by a snapshot. TablesAt is the index at which the last was verified.
	Tables, PinnedTables [][]byte
	TablesAt             uint64
}

// Command has one field set beside After.
type Command struct {
	// After is the state's Changed, as the leader saw it before it looked at the stores.
	After uint64
	// Pin pins some files, in place of any others. It needs a whole archive.
	Pin []uint64 `json:",omitempty"`
	// Tables goes with Pin.
	Tables [][]byte `json:",omitempty"`
	// Unpin gives the pinned files up, and Verify lets them leave.
	Unpin  bool `json:",omitempty"`
	Verify bool `json:",omitempty"`
	// Doubt keeps all files where they are, until Whole names an archive that has been read through.
	Doubt bool   `json:",omitempty"`
	Whole string `json:",omitempty"`
}

// Apply implements part.State.
func (s *State) Apply(env part.Env, c *Command) error {
	switch {
	case c.After != s.Changed:
		return ErrStale
	case len(c.Pin) > 0 && s.Whole != "":
		s.Pinned, s.PinnedTables = c.Pin, c.Tables
	case c.Verify && len(s.Pinned) > 0:
		for _, mark := range s.Pinned {
			s.Sum = xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, mark), s.Sum)
		}
		s.Verified, s.Pinned = append(s.Verified, s.Pinned...), nil
		if len(s.PinnedTables) > 0 {
			s.Tables, s.TablesAt = append(s.Tables, s.PinnedTables...), env.Index
		}
	case c.Unpin:
		s.Pinned = nil
	case c.Doubt || c.Whole != "":
		s.Whole, s.Pinned = c.Whole, nil
	default:
		return ErrStale
	}
	if s.Changed = env.Index; s.Pinned == nil {
		s.PinnedTables = nil
	}
	return nil
}

// Restore implements part.State. The marks are the old lineage's. The files that have left stay pinned, since the snapshot lists them as archived.
func (s *State) Restore(env part.Env) {
	if s.Changed != 0 {
		*s = State{Changed: env.Index, Whole: s.Whole}
	}
}

// Hash implements part.Large.
func (s *State) Hash() uint64 {
	if s.Changed == 0 {
		return 0
	}
	data := binary.LittleEndian.AppendUint64([]byte(s.Whole), s.Changed)
	for _, mark := range s.Pinned {
		data = binary.LittleEndian.AppendUint64(data, mark)
	}
	return xxh3.HashSeed(data, s.Sum) | 1
}

// Freeze implements part.Large.
func (s *State) Freeze() func() []byte {
	frozen := *s
	frozen.Verified, frozen.Tables = slices.Clip(s.Verified), slices.Clip(s.Tables)
	return func() []byte {
		data, _ := json.Marshal(frozen) // numbers and a string always have JSON
		return data
	}
}

// Load implements part.Large.
func (s *State) Load(data []byte) error {
	if err := json.Unmarshal(data, s); err != nil {
		return disk.Corruptf("it is malformed: %v", err)
	}
	return nil
}

// VerifiedSet gives Verified for look-ups.
func (s *State) VerifiedSet() map[uint64]bool {
	set := make(map[uint64]bool, len(s.Verified))
	for _, mark := range s.Verified {
		set[mark] = true
	}
	return set
}
