package ledger

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/storage/block"
)

// Format 1 restored an outpost by numbered restores, each in phases. Nothing proposes those any
// more. This file only replays them, since a log or a backup of that format may
// have some, and ends one that is under way when the format rises.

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

func (e V1Restore) recovering() bool { return e.ID != 0 && (e.Phase != Reopened || !e.Cleared) }

func (e V1Restore) after(old V1Restore) bool {
	return cmp.Or(cmp.Compare(e.ID, old.ID), cmp.Compare(e.Phase, old.Phase), cmp.Compare(e.Limit, old.Limit)) > 0
}

// V1RestoreUpdate moves a stream on to a later restore or phase.
type V1RestoreUpdate struct {
	Stream entry.Outpost
	V1Restore
}

func (s *recoveryState) v1Restore(stream entry.Outpost) V1Restore {
	if s.V1Restores == nil {
		return V1Restore{}
	}
	return s.V1Restores[stream]
}

func (s *recoveryState) setV1Restore(stream entry.Outpost, e V1Restore) {
	all := make([]V1Restore, s.outposts)
	copy(all, s.V1Restores)
	all[stream], s.V1Restores = e, all
}

func (s *recoveryState) beginV1Restore(id uint64) {
	old := s.v1Restore(s.home)
	s.setV1Restore(s.home, V1Restore{ID: max(id, old.ID+1), Phase: Gathering, Earlier: old.LastCleared()})
	if s.Halted {
		s.Halted, s.Fork = false, ""
	}
}

// restartV1Restore turns a restore that is under way into one of format 2. It needs the lock.
func (rc *recoverer) restartV1Restore() {
	if e := rc.state.v1Restore(rc.home); e.recovering() {
		// The reading is that of the last command, which no other copy of this state has committed.
		life := xxh3.Hash(wire.Int(wire.Uint(nil, e.ID), rc.order.Reading))
		rc.beginLife(closing.NewLife(life), uint64(rc.order.Reading))
	}
}

// followV1Restore ignores an update that is out of date, as its proposer may have been.
func (rc *recoverer) followV1Restore(update *V1RestoreUpdate) {
	if int(update.Stream) >= rc.outposts {
		return
	}
	old, next := rc.state.v1Restore(update.Stream), update.V1Restore
	if !next.after(old) {
		return
	}
	next.Cleared, next.Earlier = false, old.LastCleared()
	if update.Stream != rc.home {
		if next.ID == old.ID {
			next.Cleared, next.Heard = old.Cleared, old.Heard
		}
	} else if !old.recovering() || next.Phase == Reopened && rc.streams.ownCount() < old.Limit {
		return
	}
	rc.state.setV1Restore(update.Stream, next)
}

// clearStreams discards the ends of old streams that can never be reached. It
// runs between steps, when nothing is being ingested.
func (rc *recoverer) clearStreams() error {
	if rc.format.get() != Format1 {
		return nil
	}
	for i, e := range rc.state.V1Restores {
		stream := entry.Outpost(i)
		if e.Cleared || e.Phase < Sealed || stream == rc.home && e.Phase == Sealed {
			continue
		}
		e.Heard = rc.heard(stream, e.Heard)
		if err := rc.streams.store.DiscardParked(stream, 0, rc.accounts.Unpend); err != nil {
			return err
		}
		rc.streams.view, e.Cleared = rc.streams.store.View(), true
		rc.state.setV1Restore(stream, e)
		if stream == rc.home {
			rc.reopen(e)
		}
	}
	return nil
}

func (rc *recoverer) reopen(e V1Restore) {
	s, count := rc.state, rc.streams.ownCount()
	rc.order.Cover(e.Heard.Time)
	r := Restoration{Ended: rc.order.Reading, Backup: s.KeysUpTo, Recovered: count, Issued: max(count, e.Heard.Count)}
	s.Restorations = append(slices.Clone(s.Restorations), r)
	rc.log.Warn("recovered from a backup", "era", e.ID, "keys_kept_to", r.Backup, "entries_recovered_to", r.Recovered, "entries_issued_to", r.Issued)
}

// screenSealed removes from a step what a seal keeps out.
func (s *recoveryState) screenSealed(next *Step) {
	next.Pieces = slices.DeleteFunc(next.Pieces, func(p block.Piece) bool {
		e := s.v1Restore(p.Stream)
		return e.Phase == Sealed && p.Last() > e.Limit
	})
	next.Watermarks = slices.DeleteFunc(next.Watermarks, func(m StreamWatermark) bool { return s.v1Restore(m.Stream).Phase == Sealed })
}
