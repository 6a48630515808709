package ledger

// migrate brings the state that an earlier format left to a later one, and sets that format. It needs the lock.
func (l *Ledger) migrate(to Format) error {
	if l.format.Get() < Format2 {
		l.keys.AdoptKeyless()
		l.restorer.RestartV1Restore()
	}
	l.keys.CompleteGuards(to)
	if l.format.Get() < Format3 && to >= Format3 {
		l.adviser.CountAgain()
	}
	if l.format.Get() < Format5 && to >= Format5 {
		if err := l.foundRoster(); err != nil {
			return err
		}
	}
	if l.format.Get() < Format7 && to >= Format7 {
		l.recovery.BoundSettledTail(l.Home, l.streams.OwnCount())
	}
	begins6 := l.format.Get() < Format6 && to >= Format6
	if begins6 {
		if err := l.mendLostMemos(); err != nil {
			return err
		}
	}
	l.format.Set(to)
	if l.accounts.FollowFormat(); begins6 {
		l.recovery.LeaveLostNumbers(l.accounts, l.own.Banks.Reserved())
	}
	return nil
}
