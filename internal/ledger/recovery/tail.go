package recovery

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// TailState is the replicated state of a last disk's tail.
type TailState struct {
	// Marked lasts from the TailMark until the Restore. FirstMarked is the first own entry made meanwhile, or 0.
	Marked      bool         `json:",omitempty"`
	FirstMarked entry.Number `json:",omitempty"`
	// TailMarks counts the marks of Format4, and Noting lasts from one until its Restore. Numbered lists
	// the accounts that the ledger has chosen numbers for meanwhile.
	TailMarks uint64          `json:",omitempty"`
	Noting    bool            `json:",omitempty"`
	Numbered  []entry.Account `json:",omitempty"`
	// Ruling is that of the last Restore.
	Ruling Ruling `json:",omitempty"`
	// Tail lasts from the Restore until the outpost serves again.
	Tail *Tail `json:",omitempty"`
	// FirstNew has, for each incarnation that began with a tail, an id that is after all that it made again. It is nil before Format7.
	FirstNew []entry.ID `json:",omitempty"`
}

// Tail is the entries that followed number After, and the drops that matched keys to them.
type Tail struct {
	After   entry.Number
	Entries []entry.Entry
	Drops   Drops
	// Numbered accounts get new numbers if their openings are made again, since the other replicas may have given theirs out too.
	Numbered []entry.Account `json:",omitempty"`
	// Told is what the closer must know of it. It is zero before Format4.
	Told closing.Tail `json:",omitzero"`
	// Keyed is the number up to which entries that come back will get their keys from it. It is 0 before Format4.
	Keyed entry.Number `json:",omitempty"`
	// Overlooked counts its last entries that a closing has gone on without. They only give keys back.
	Overlooked int `json:",omitempty"`
	// Doubted is the first number that a closing of format 3 called lost, or 0. That closing doesn't say whether its life had this tail.
	Doubted entry.Number `json:",omitempty"`
}

// Ruling is an operator's word on the doubted entries of a tail. With none, the restore stops and asks for it.
type Ruling string

// The rulings.
const (
	Remake Ruling = "remake"
	Drop   Ruling = "drop"
)

// AwaitsRuling reports whether doubted entries would be made again if the restore went on.
func (s *State) AwaitsRuling() bool {
	t := s.Tail
	return s.Closing.Recovering && s.Ruling == "" && t != nil && t.Doubted != 0 && t.Told.Last >= t.Doubted
}

// Live is how many of its entries may be made again. They end with a whole batch.
func (t *Tail) Live() int { return entry.WholeBatches(t.Entries[:len(t.Entries)-t.Overlooked]) }

// End is the number that the tail's last entry had.
func (t *Tail) End() entry.Number { return t.After + entry.Number(len(t.Entries)) }

// Mark applies a tail command with that body. It needs the lock.
func (s *TailState) Mark(body []byte) {
	if s.Marked = true; len(body) > 0 {
		s.TailMarks, s.Noting = s.TailMarks+1, true
	}
}

// NoteNumbered follows the choice of an account's number. The list only grows, so a copy of the state can be stored while later commands run.
func (s *TailState) NoteNumbered(id entry.Account) {
	if s.Noting {
		s.Numbered = append(s.Numbered, id)
	}
}

// NoteMade follows the making of own entry n.
func (s *TailState) NoteMade(n entry.Number) {
	if s.Marked && s.FirstMarked == 0 {
		s.FirstMarked = n
	}
}
