//go:build !purego

package history

import "meridian.example/meridian/internal/base/entry"

// Merging and summing are also written in assembly, which takes a third of the instructions
// (journal/finalizing.md). Each loop deals with entries up to the first unusual one, and says how far
// it got. Its caller deals with that entry in Go, which on other processors is how all are dealt with.

// quick is a variable so that tests can turn it off.
var quick = true

//nolint:unused // the assembly reads these
const (
	headerBytes = entry.CanonicalHeader
	numberMask  = entry.MaxAccountNumber
	kindMask    = entry.Extended - 1
	flagRelease = int(entry.FlagRelease)
)

// mergeQuickly is Merge.Append into the start of space, and sets *last if it takes any. It leaves
// the last entry of a run, and any that space might not hold.
func mergeQuickly(cursors []cursor, space []byte, frontier entry.Stamp, limit int, last *entry.Stamp) (size, n int) {
	if !quick {
		return 0, 0
	}
	return mergeRounds(cursors, space, frontier, limit, last)
}

// sumQuickly is Lister.add for undated entries with a payer, whose accounts have rows in pages and whose
// sums don't carry. Given streams and their gross sums, it is Finalizer.settle for such entries that are sound payments.
func sumQuickly(fs *Lister, entries entry.Packed, gross []entry.Total, streams int) (size int) {
	if !quick || len(fs.sums) == 0 {
		return 0
	}
	return sumEntries(fs, entries, gross, streams)
}

//go:noescape
func mergeRounds(cursors []cursor, space []byte, frontier entry.Stamp, limit int, last *entry.Stamp) (size, n int)

//go:noescape
func sumEntries(fs *Lister, entries entry.Packed, gross []entry.Total, streams int) (size int)
