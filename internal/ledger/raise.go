package ledger

import "fmt"

// ErrOldFormat is the error of a command that the outpost's format doesn't have yet.
var ErrOldFormat = fmt.Errorf("%w: this needs a newer format, which begins once every replica of the outpost runs this release", ErrControl)

// raiseFormat is where a new format takes effect, just before the command that
// brings it. The last step's work is installed under the old rules, so no
// background work runs while the state is migrated.
func (l *Ledger) raiseFormat(to Format) error {
	if err := l.endStep(); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.format.get() < Format2 {
		l.keys.adoptKeyless()
		l.recoverer.restartV1Restore()
	}
	l.keys.completeGuards(to)
	if l.format.get() < Format3 && to >= Format3 {
		l.adviser.countAgain()
	}
	l.format.set(to)
	l.log.Info("the outpost's format has risen", "format", to)
	return nil
}

// followFormat tells the stores which formats they may read and write. No background work may be running.
func (l *Ledger) followFormat() {
	l.streams.store.SetReadable(l.format.get().readable())
	l.streams.store.SetWritable(l.streams.commonFormat.blocks())
	if l.format.get() >= Format4 {
		l.streams.store.LiftCaps()
		l.keys.PlaceSeals()
	}
}
