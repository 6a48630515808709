package ledger

import (
	"errors"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Finding an entry decodes its block. With the longest memos that takes 3 ms, which these count as about 10,000
// units of work. Lower figures would make snapshots more frequent (journal/bugs/refunds-slow-restart.md).
const storedBytesPerWork, memoBytesPerWork = 64, 512

// findNamed is Named for a command. It counts what a replay would spend, which has no block in its cache.
func (l *Ledger) findNamed(id entry.ID) (_ entry.Entry, spendable bool, _ error) {
	e, spendable, err := l.namedOrTold(id)
	if err != nil || e.Stamp == 0 {
		return e, spendable, err
	}
	stored, err := l.streams.View.DecodedToGet(id.Stream, id.Number)
	if errors.Is(err, disk.ErrCold) { // a replay would be told the entry too
		return e, spendable, nil
	}
	if stored > 0 { // memos that repeat take few stored bytes, so this one's length stands for its block's
		l.work += stored/storedBytesPerWork + block.Size*len(e.Memo)/memoBytesPerWork
	}
	return e, spendable, err
}

// calendarBytesPerWork counts a page of the calendar, which takes about 30 µs to read, as 100 units.
const calendarBytesPerWork = 128

// countDecoded follows a command. One request to pay can look a hundred others up, each in a page of every run.
func (l *Ledger) countDecoded() {
	decoded := &l.own.Holds.Decoded
	l.work, *decoded = l.work+*decoded/calendarBytesPerWork, *decoded%calendarBytesPerWork
}
