package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger/formats"
)

// standing is what every read depends on, whichever account it is about.
type standing struct {
	closings uint64
	unfit    bool
	retired  entry.Outposts
}

// wakeWatchers ends a command. The accounts have woken their own watchers as they changed.
func (l *Ledger) wakeWatchers(kind byte) {
	watches := l.config.Watches
	if watches.Changed(watch.Anything); kind == formats.BatchesCommand {
		return
	}
	if kind == formats.ControlCommand {
		watches.Changed(watch.Controls)
	}
	if now := (standing{l.recovery.Closings.ID(), l.recovery.Unfit(), l.Roster.Retired()}); now != l.standing {
		l.standing = now
		watches.WakeAll()
	}
}
