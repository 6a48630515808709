package restoring

import (
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/recovery"
)

// Format 1 restored an outpost by numbered restores, each in phases. Nothing proposes those any
// more. This file only replays them, since a log or a backup of that format may
// have some, and ends one that is under way when the format rises.

// RestartV1Restore turns a restore that is under way into one of format 2. It needs the lock.
func (rc *Restorer) RestartV1Restore() {
	if e := rc.State.V1Restore(rc.Home); e.Recovering() {
		// The reading is that of the last command, which no other copy of this state has committed.
		life := xxh3.Hash(wire.Int(wire.Uint(nil, e.ID), rc.Order.Reading))
		rc.beginLife(closing.NewLife(life), uint64(rc.Order.Reading))
	}
}

// FollowV1Restore ignores an update that is out of date, as its proposer may have been.
func (rc *Restorer) FollowV1Restore(update *recovery.V1RestoreUpdate) {
	if int(update.Stream) >= rc.Outposts {
		return
	}
	old, next := rc.State.V1Restore(update.Stream), update.V1Restore
	if !next.After(old) {
		return
	}
	next.Cleared, next.Earlier = false, old.LastCleared()
	if update.Stream != rc.Home {
		if next.ID == old.ID {
			next.Cleared, next.Heard = old.Cleared, old.Heard
		}
	} else if !old.Recovering() || next.Phase == recovery.Reopened && rc.Streams.OwnCount() < old.Limit {
		return
	}
	rc.State.SetV1Restore(update.Stream, next)
}

// ClearStreams discards the ends of old streams that can never be reached. It
// runs between steps, when nothing is being ingested.
func (rc *Restorer) ClearStreams() error {
	if rc.Format.Get() != formats.V1 {
		return nil
	}
	for i, e := range rc.State.V1Restores {
		stream := entry.Outpost(i)
		if e.Cleared || e.Phase < recovery.Sealed || stream == rc.Home && e.Phase == recovery.Sealed {
			continue
		}
		e.Heard = rc.heard(stream, e.Heard)
		if err := rc.Streams.Store.DiscardParked(stream, 0, rc.Accounts.Unpend); err != nil {
			return err
		}
		rc.Streams.View, e.Cleared = rc.Streams.Store.View(), true
		rc.State.SetV1Restore(stream, e)
		if stream == rc.Home {
			rc.reopen(e)
		}
	}
	return nil
}

func (rc *Restorer) reopen(e recovery.V1Restore) {
	s, count := rc.State, rc.Streams.OwnCount()
	rc.Order.Pass(e.Heard.Time)
	r := recovery.Restoration{Ended: rc.Order.Reading, Backup: s.KeysUpTo, Recovered: count, Issued: max(count, e.Heard.Count)}
	s.Restorations = append(slices.Clone(s.Restorations), r)
	rc.Log.Warn("recovered from a backup", "era", e.ID, "keys_kept_to", r.Backup, "entries_recovered_to", r.Recovered, "entries_issued_to", r.Issued)
}
