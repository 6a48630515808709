// Package shipping is the part of the ledger that records what has gone to the outpost's vault (R20).
//
// Nothing is written to the vault, or deleted from it, before this state allows it. So an object that
// the state doesn't explain shows that the outpost's disks are from the past, and a replica that acts
// on an earlier state does no harm.
package shipping

import (
	"cmp"
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/part"
)

// Part is the ledger's part.
var Part = part.Define[State, Command]("vault")

// ErrStale refuses a command that was meant for another state.
var ErrStale = errors.New("the vault's state has moved on")

// keptSnapshots is the newest, and one that a restore can fall back on, or may still be reading.
const keptSnapshots = 2

// State is the part's state. A command replaces its slices and pointers, and never changes what they refer to, so a copy may be kept.
type State struct {
	// Changed is the index of the last command that changed the state.
	Changed uint64 `json:",omitempty"`
	// Lineage is the last that began to ship. After a restore it is the parent, until the new one begins.
	Lineage *Lineage `json:",omitempty"`
	// BeganAt is the reading at which it began.
	BeganAt entry.Time `json:",omitempty"`
	// Shared is set from a restore until the new lineage begins. The log is the same as Lineage's up to that index.
	Shared uint64 `json:",omitempty"`
	// Seen is set for as long. It is how far the vault went when the restore read it, or nil if the restore did without the vault.
	Seen Ends `json:",omitzero"`
	// Halt says why the outpost serves nothing until it is restored, if it doesn't.
	Halt string `json:",omitempty"`

	// Marks has the mark at Confirmed, if there is one, and every later one. The log is shipped only up to a mark.
	Marks []Mark `json:",omitempty"`
	// The vault has the log after From, up to Confirmed.
	From, Confirmed uint64 `json:",omitempty"`
	// WholeAt is the reading up to which the vault was last known to have everything.
	WholeAt entry.Time `json:",omitempty"`
	// LogBytes is how much log has been shipped since the last snapshot was adopted.
	LogBytes int64 `json:",omitempty"`

	// Snapshots are those that the vault must keep, the newest first. All that older ones alone need may be deleted.
	Snapshots []Snapshot `json:",omitempty"`
	// Upload is the only one that may be adopted next. What earlier ones wrote may be deleted, unless a kept snapshot has it.
	Upload Upload `json:",omitzero"`
	// Damage is what is wrong with the newest snapshot, if anything.
	Damage *Damage `json:",omitempty"`

	// Decider is nil until a leader has named one, as it is before format 8.
	Decider *Decider `json:",omitempty"`
}

// Decider is the one vault that may let a building take over (R27).
type Decider struct {
	// Vault tells it from every other, and from a copy in another place.
	Vault string
	// Pending says that no vault may, since some replica may still take the one before for the decider.
	Pending bool `json:",omitempty"`
	// At is the index of the command that made it so.
	At uint64 `json:",omitempty"`
}

// Ends has, by lineage, the last index that a vault shows to have been committed.
type Ends map[uint64]uint64

// Beyond reports whether any lineage goes further than it did.
func (e Ends) Beyond(before Ends) bool {
	for lineage, end := range e {
		if end > before[lineage] {
			return true
		}
	}
	return false
}

// Lineage says where the log of a Raft group comes from.
type Lineage struct {
	ID uint64 `json:"id,string"`
	// Parent is the lineage that this one was restored from, if that is known.
	Parent *Parting `json:"parent,omitempty"`
	// Earlier lists the lineages that are known to have begun before this one.
	Earlier []uint64 `json:"earlier,omitempty"`
	// Restores counts the outpost's restores up to the one that began this lineage, as far as it knew them.
	Restores int `json:"restores,omitempty"`
	// RestoredAt dates the last of those, by a clock that may be wrong.
	RestoredAt entry.Time `json:"restored_at,string,omitempty"`
}

// Parting is an index of a lineage's log. A child has the same commands up to there, and may have some more.
type Parting struct {
	Lineage uint64 `json:"lineage,string"`
	Index   uint64 `json:"index"`
	// Absorbed is where the lineage ended in the vault as the child began, if the child's log has all of that.
	Absorbed uint64 `json:"absorbed,omitempty"`
}

// Mark is the index of a command that marks the log, and the ledger's digest and clock when it was applied.
type Mark struct {
	Index, Digest uint64
	Reading       entry.Time
}

// Snapshot is one that the vault has whole.
type Snapshot struct {
	// Upload, Index and Sum name its manifest.
	Upload, Index, Sum uint64
	Bytes              int64
	// Listing is its manifest's size.
	Listing int64 `json:",omitempty"`
}

// Upload asks a replica to send its next snapshot. It stays with one replica, since each has its own key tables.
type Upload struct {
	Number uint64
	Slot   network.Slot
}

// Damage describes damage, and lists extents that must not be used again.
type Damage struct {
	What    string
	Extents []string `json:",omitempty"`
}

// Command has exactly one field set.
type Command struct {
	Begin    *Lineage  `json:",omitempty"`
	Mark     *Progress `json:",omitempty"`
	Reassign *Reassign `json:",omitempty"`
	Adopt    *Adopt    `json:",omitempty"`
	Halt     string    `json:",omitempty"`
	// Decide names a decider, in place of the one whose At it has.
	Decide *Decider `json:",omitempty"`
	// Slot is the replica that uploads first, with Begin.
	Slot network.Slot `json:",omitempty"`
}

// Progress is what the shipper has done since the last mark. Confirmed is a mark's index, or 0.
type Progress struct {
	From, Confirmed uint64
	Bytes           int64
}

// Reassign gives up the upload with a number, and begins the next.
type Reassign struct {
	Number uint64
	Slot   network.Slot
	Damage *Damage `json:",omitempty"`
}

// Adopt keeps the snapshot that the current upload has sent, and begins the next upload.
type Adopt struct{ Snapshot }

// Ships reports whether the state is that of a lineage.
func (s *State) Ships(lineage uint64) bool { return s.Lineage != nil && s.Lineage.ID == lineage }

// Whole reports whether the vault has an intact snapshot from which its log runs unbroken.
func (s *State) Whole() bool {
	return len(s.Snapshots) > 0 && s.Snapshots[0].Index >= s.From && s.Damage == nil
}

// Wanted is the lowest index of a snapshot that is worth sending.
func (s *State) Wanted() uint64 {
	switch {
	case len(s.Snapshots) == 0:
		return s.From
	case s.Damage != nil:
		return max(s.From, s.Snapshots[0].Index)
	}
	return max(s.From, s.Snapshots[0].Index+1)
}

// Spacing is the LogBytes from which another snapshot is worth sending to a vault that is whole. Each snapshot
// lists every extent of the history again, and this keeps that to a quarter of the log.
func (s *State) Spacing() int64 { return 4 * s.Snapshots[0].Listing }

// Apply implements part.State.
func (s *State) Apply(env part.Env, c *Command) error {
	switch {
	case c.Halt != "":
		s.Halt = c.Halt
	case s.Halt != "":
		return ErrStale
	case c.Begin != nil && !s.Ships(c.Begin.ID):
		var shared uint64
		if env.InTail { // this is the restore's parent, and if nothing had shipped before it then only the first entry is known to be shared
			shared = max(s.Shared, 1)
		}
		*s = State{Lineage: c.Begin, BeganAt: env.Reading, Shared: shared, Upload: Upload{1, c.Slot}}
		if c.Begin.Parent != nil { // the vault has what came before
			s.WholeAt = env.Reading
		}
	case c.Mark != nil && s.Lineage != nil && !env.InTail: // in a tail it has another index than the vault knows
		s.mark(env, c.Mark)
	case c.Reassign != nil && c.Reassign.Number == s.Upload.Number:
		s.Upload = Upload{s.Upload.Number + 1, c.Reassign.Slot}
		if c.Reassign.Damage != nil {
			s.Damage = c.Reassign.Damage
		}
	case c.Adopt != nil && c.Adopt.Upload == s.Upload.Number && (len(s.Snapshots) == 0 || c.Adopt.Index >= s.Snapshots[0].Index):
		s.adopt(c.Adopt.Snapshot)
	case c.Decide != nil && env.Format >= formats.V8 && s.Lineage != nil && c.Decide.At == cmp.Or(s.Decider, &Decider{}).At:
		s.Decider = &Decider{Vault: c.Decide.Vault, Pending: c.Decide.Pending, At: env.Index}
	default:
		return ErrStale
	}
	s.Changed = env.Index
	return nil
}

func (s *State) mark(env part.Env, p *Progress) {
	s.From, s.LogBytes = max(s.From, p.From), s.LogBytes+p.Bytes
	marks := s.Marks
	if at := slices.IndexFunc(marks, func(m Mark) bool { return m.Index == p.Confirmed }); at >= 0 {
		if marks, s.Confirmed = marks[at:], p.Confirmed; s.Whole() {
			s.WholeAt = marks[0].Reading
		}
	}
	s.Marks = append(slices.Clip(marks), Mark{env.Index, env.Digest, env.Reading})
}

func (s *State) adopt(snapshot Snapshot) {
	kept := []Snapshot{snapshot}
	if s.Damage == nil {
		kept = append(kept, s.Snapshots[:min(len(s.Snapshots), keptSnapshots-1)]...)
	}
	s.Snapshots, s.Damage, s.LogBytes = kept, nil, 0
	s.Upload.Number++
}

// Restore implements part.State. The rest stays, to tell the new lineage where it comes from.
func (s *State) Restore(env part.Env) {
	s.Diverge(env.Index)
	s.Changed, s.Halt = env.Index, ""
}

// Diverge notes that a restore has put a command of its own at an index.
func (s *State) Diverge(index uint64) {
	if s.Lineage != nil && s.Shared == 0 {
		s.Shared = index - 1
	}
}
