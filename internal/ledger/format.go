package ledger

import (
	"fmt"
	"sync/atomic"

	"meridian.example/meridian/internal/base/disk"
)

// Format is the version of the commands and snapshots that an outpost writes,
// and of the rules by which it applies them. It is replicated state, and only
// rises (R13).
//
// The first command of a newer version raises it. So the leader writes one only
// when every replica reads it, and whatever changes the effect of a command must
// wait for the format that brings the change.
type Format uint8

// The formats. A ledger begins at Config.Founded. If an earlier release founded the network
// that is Format1, since its first commands may come from any release.
const (
	Format1 Format = iota + 1
	Format2
	Format3
	Format4
	Format5
	// NewestFormat is the newest that this release reads.
	NewestFormat = Format5
)

// ErrOldFormat is the error of a command that the outpost's format doesn't have yet.
var ErrOldFormat = fmt.Errorf("%w: this needs a newer format, which begins once every replica of the outpost runs this release", ErrControl)

// Format is the outpost's format as of the last command applied. It takes no lock.
func (qs *Queries) Format() Format { return qs.format.get() }

// EveryOutpostReads reports whether what f adds to entries and datagrams may be used. Once true, it stays so.
func (s *Summary) EveryOutpostReads(f Format) bool { return s.CommonFormat >= f }

// readFormat checks the version byte of a command or a snapshot.
func readFormat(what string, version byte) (Format, error) {
	if f := Format(version); f >= Format1 && f <= NewestFormat {
		return f, nil
	}
	return 0, disk.CheckVersion(what, version, byte(NewestFormat))
}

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

// currentFormat is the outpost's format, which the parts share. It is atomic so that reading it never waits for Apply.
type currentFormat struct{ value atomic.Uint32 }

func (c *currentFormat) get() Format  { return Format(c.value.Load()) }
func (c *currentFormat) set(f Format) { c.value.Store(uint32(f)) }
