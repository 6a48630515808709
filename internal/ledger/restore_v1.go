package ledger

import (
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
)

// Format 1 restored an outpost by numbered restores, each in phases. Nothing proposes those any
// more. This file only replays them, since a log or a backup of that format may
// have some, and ends one that is under way when the format rises.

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
