package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/request"
)

// releaseDue makes an entry that releases dated payments, if any are due (R23). It needs the lock, and no step's work may be running.
func (l *Ledger) releaseDue() error {
	l.moreDue.Store(false)
	if err := l.releaser.CatchUp(); err != nil || l.recovery.Unfit() {
		return err
	}
	if l.format.Get() >= Format6 && !l.streams.Doubts.Lasts(l.Home) {
		if err := l.releaser.DateRelease(l.order.Reading); err != nil {
			return err
		}
	}
	reach, more, err := l.releaser.Due(l.order.Reading)
	if err != nil || reach == (entry.Reach{}) {
		return err
	}
	// A dated payment shows that every outpost reads format 5, which one that was restored from an old copy may not have heard yet.
	l.streams.CommonFormat = max(l.streams.CommonFormat, Format5)
	l.own.Append(&request.Request{Kind: entry.Release}, reach.Extras())
	l.own.Flush()
	l.moreDue.Store(more)
	return l.releaser.CatchUp()
}
