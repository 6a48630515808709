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

// Format 1 restored an outpost by eras and phases. Nothing proposes those any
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
	// Earlier is the latest era before this one to have been cleared here, or 0.
	Earlier uint64 `json:",omitempty"`
}

// LastCleared is the latest era to have been cleared here, or 0.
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

// V1RestoreUpdate moves a stream on to a later era or phase.
type V1RestoreUpdate struct {
	Stream entry.Outpost
	V1Restore
}

func (s *state) era(stream entry.Outpost) V1Restore {
	if s.V1Restores == nil {
		return V1Restore{}
	}
	return s.V1Restores[stream]
}

func (s *state) setEra(stream entry.Outpost, e V1Restore) {
	eras := make([]V1Restore, len(s.Marks))
	copy(eras, s.V1Restores)
	eras[stream], s.V1Restores = e, eras
}

func (s *state) beginEra(home entry.Outpost, id uint64) {
	old := s.era(home)
	s.setEra(home, V1Restore{ID: max(id, old.ID+1), Phase: Gathering, Earlier: old.LastCleared()})
	if s.Halted {
		s.Halted, s.Fork = false, ""
	}
}

// restartEra turns a restore that is under way into one of format 2. It needs the lock.
func (l *Ledger) restartEra() {
	if e := l.state.era(l.home); e.recovering() {
		// The reading is that of the last command, which no other copy of this state has committed.
		life := xxh3.Hash(wire.Int(wire.Uint(nil, e.ID), l.state.Reading))
		l.beginLife(closing.NewLife(life), uint64(l.state.Reading))
	}
}

// followEra ignores news that is out of date, as its proposer may have been.
func (l *Ledger) followEra(news *V1RestoreUpdate) {
	if int(news.Stream) >= l.outposts {
		return
	}
	old, next := l.state.era(news.Stream), news.V1Restore
	if !next.after(old) {
		return
	}
	next.Cleared, next.Earlier = false, old.LastCleared()
	if news.Stream != l.home {
		if next.ID == old.ID {
			next.Cleared, next.Heard = old.Cleared, old.Heard
		}
	} else if !old.recovering() || next.Phase == Reopened && l.view.Count(l.home) < old.Limit {
		return
	}
	l.state.setEra(news.Stream, next)
}

// clearStreams discards the ends of old streams that can never be reached. It
// runs between steps, when no intake does.
func (l *Ledger) clearStreams() error {
	if l.state.Format != Format1 {
		return nil
	}
	for i, e := range l.state.V1Restores {
		stream := entry.Outpost(i)
		if e.Cleared || e.Phase < Sealed || stream == l.home && e.Phase == Sealed {
			continue
		}
		e.Heard = l.heard(stream, e.Heard)
		if err := l.store.DiscardParked(stream, l.accounts.unpend); err != nil {
			return err
		}
		l.view, e.Cleared = l.store.View(), true
		l.state.setEra(stream, e)
		if stream == l.home {
			l.reopen(e)
		}
	}
	return nil
}

func (l *Ledger) reopen(e V1Restore) {
	s, count := &l.state, l.view.Count(l.home)
	s.Watermark = max(s.Watermark, e.Heard.Time)
	r := Restoration{Ended: s.Reading, Backup: s.KeysUpTo, Recovered: count, Issued: max(count, e.Heard.Count)}
	s.Restorations = append(slices.Clone(s.Restorations), r)
	l.log.Warn("recovered from a backup", "era", e.ID, "keys_kept_to", r.Backup, "entries_recovered_to", r.Recovered, "entries_issued_to", r.Issued)
}

// screenSealed removes from a step what a seal keeps out.
func (s *state) screenSealed(next *Step) {
	next.Pieces = slices.DeleteFunc(next.Pieces, func(p block.Piece) bool {
		e := s.era(p.Stream)
		return e.Phase == Sealed && p.Last() > e.Limit
	})
	next.Watermarks = slices.DeleteFunc(next.Watermarks, func(m StreamWatermark) bool { return s.era(m.Stream).Phase == Sealed })
}
