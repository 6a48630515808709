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
	if err := l.migrate(to); err != nil {
		return err
	}
	l.log.Info("the outpost's format has risen", "format", to)
	return nil
}

// followFormat tells the stores which formats they may read and write. No background work may be running.
func (l *Ledger) followFormat() {
	l.streams.Finalizer.PageBalances = l.format.Get() >= Format5
	l.streams.Finalizer.ChecksOrder = l.format.Get() >= Format7
	l.streams.Store.SetReadable(l.format.Get().Readable())
	l.streams.Store.SetWritable(l.streams.CommonFormat.Blocks())
	if l.format.Get() >= Format7 {
		l.streams.Store.BindVolumes()
	}
	if l.format.Get() >= Format4 {
		l.streams.Store.LiftCaps()
		l.keys.PlaceSeals()
	}
	if l.format.Get() >= Format7 {
		l.streams.Store.KeepLevel()
	}
}
