package recovery

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/storage/block"
)

// Phase is how far the recovery of a stream has come.
type Phase uint8

// The phases, in order.
const (
	Gathering Phase = iota + 1
	Sealed
	Reopened
)

// V1Restore is a stream's latest restoration, as far as this outpost knows. It is
// zero if there has been none.
type V1Restore struct {
	// ID rises with each restoration.
	ID    uint64
	Phase Phase
	// Limit is the last entry that peers take in while the stream is Sealed.
	Limit entry.Number
	// Heard bounds what is known of the old stream, held or not: its length,
	// and its highest watermark or promise. A peer sets it as it clears the
	// stream, and the stream's home as it reopens.
	Heard entry.Watermark
	// Cleared means that nothing from before the seal is parked here.
	Cleared bool
	// Earlier is the latest restore before this one to have been cleared here, or 0.
	Earlier uint64 `json:",omitempty"`
}

// LastCleared is the latest restore to have been cleared here, or 0.
func (e V1Restore) LastCleared() uint64 {
	if e.Cleared {
		return e.ID
	}
	return e.Earlier
}

// Recovering reports whether the restore is under way.
func (e V1Restore) Recovering() bool { return e.ID != 0 && (e.Phase != Reopened || !e.Cleared) }

// After reports whether e has come further than old.
func (e V1Restore) After(old V1Restore) bool {
	return cmp.Or(cmp.Compare(e.ID, old.ID), cmp.Compare(e.Phase, old.Phase), cmp.Compare(e.Limit, old.Limit)) > 0
}

// V1RestoreUpdate moves a stream on to a later restore or phase.
type V1RestoreUpdate struct {
	Stream entry.Outpost
	V1Restore
}

// V1Restore gives a stream's latest restore by format 1.
func (s *State) V1Restore(stream entry.Outpost) V1Restore {
	if s.V1Restores == nil {
		return V1Restore{}
	}
	return s.V1Restores[stream]
}

// SetV1Restore replaces it.
func (s *State) SetV1Restore(stream entry.Outpost, e V1Restore) {
	all := make([]V1Restore, s.Outposts)
	copy(all, s.V1Restores)
	all[stream], s.V1Restores = e, all
}

// BeginV1Restore starts such a restore of the outpost's own stream.
func (s *State) BeginV1Restore(id uint64) {
	old := s.V1Restore(s.Home)
	s.SetV1Restore(s.Home, V1Restore{ID: max(id, old.ID+1), Phase: Gathering, Earlier: old.LastCleared()})
	if s.Halted {
		s.Halted, s.Fork = false, ""
	}
}

// ScreenSealed removes from a step what a seal keeps out.
func (s *State) ScreenSealed(next *intake.Step) {
	next.Pieces = slices.DeleteFunc(next.Pieces, func(p block.Piece) bool {
		e := s.V1Restore(p.Stream)
		return e.Phase == Sealed && p.Last() > e.Limit
	})
	next.Watermarks = slices.DeleteFunc(next.Watermarks, func(m intake.StreamWatermark) bool { return s.V1Restore(m.Stream).Phase == Sealed })
}
