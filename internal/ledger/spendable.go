package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/spendable"
)

// recordSpendable notes how far a step has made other outposts' credits spendable. It needs the lock.
func (l *Ledger) recordSpendable() {
	if l.format.Get() < Format5 {
		return
	}
	p := spendable.Progress{Now: l.order.Reading, Final: l.streams.Tip.Stamp, DatedLater: l.format.Get() >= Format6}
	// An outpost that is unfit lets nobody spend anything.
	if !l.recovery.Unfit() {
		p.Through = max(l.reached, p.Final-1, l.accounts.Coverage().Through())
		p.ByStream = l.clearer.State.Through
	}
	p.InDoubt = l.streams.Doubts.Lasts(l.Home)
	l.streams.Spendable.Follow(p)
	if l.format.Get() >= Format6 {
		p.Through, p.ByStream = max(l.reached, p.Final-1), nil
		spendable.FinalPart.In(l.parts).Follow(p)
		var firstRelease entry.Time
		if l.reached != 0 {
			firstRelease = l.releaser.FirstElsewhere
		}
		spendable.DuePart.In(l.parts).FollowDue(p, firstRelease)
	}
}
