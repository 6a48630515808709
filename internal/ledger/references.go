package ledger

import (
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger/finding"
)

// referencesDir has the index of references. It is written past the recorder, since no snapshot has it.
const referencesDir = "references"

func newReferenceIndex(c *Config) *finding.Index {
	return finding.New(c.FS, c.FS.PathJoin(c.Dir, referencesDir), 0)
}

// IndexReferences is finding.Index.Build for the log of details. A failure makes searches slower, and leaves the ledger sound.
func (l *Ledger) IndexReferences() (more bool, err error) {
	l.upkeep.guarded(func() error {
		more, err = l.References.Build(l.Queries)
		return nil
	})
	return more, err
}

// ReferenceBytes is the size of the index of references, which it reads from the disk.
func (l *Ledger) ReferenceBytes() int64 {
	return disk.BytesUnder(l.config.FS, l.config.FS.PathJoin(l.config.Dir, referencesDir))
}
