package ledger

import (
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger/formats"
)

// standing is what every read depends on, whichever account it is about.
type standing struct {
	closings uint64
	unfit    bool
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
	if now := (standing{l.recovery.Closings.ID(), l.recovery.Unfit()}); now != l.standing {
		l.standing = now
		watches.WakeAll()
	}
}
