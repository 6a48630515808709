package ledger

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
)

// A cursor is a tag, a number for each stream or two, and a stamp. Entries reach
// an outpost late and out of stamp order, so the stamp alone would not do. It
// ends with the ID of the lineage that its numbers belong to, unless that is 0.
// It doesn't say which read it belongs to: the caller must keep track of that.
const (
	statementCursor = 's'
	feedCursor      = 'f'
	// These have a time of acceptance in place of the stamp.
	acceptedStatementCursor = 't'
	acceptedFeedCursor      = 'g'
)

// unbounded is above every number.
const unbounded entry.Number = math.MaxInt64

func (m moment) encodeCursor(tag byte, numbers ...[]entry.Number) []byte {
	buf := []byte{tag}
	for _, n := range slices.Concat(numbers...) {
		buf = wire.Uint(buf, n)
	}
	if id := m.lineage.ID(); id != 0 {
		buf = wire.Uint(buf, id)
	}
	return buf
}

// decodeCursor gives a cursor's numbers, and the closings that came after it was made.
func (m moment) decodeCursor(tag byte, cursor []byte, count int) ([]entry.Number, closing.Lineage, error) {
	r := wire.Reader{Rest: cursor}
	numbers, found := make([]entry.Number, count), r.Byte()
	for i := range numbers {
		numbers[i] = entry.Number(r.Below(uint64(unbounded) + 1))
	}
	var id uint64
	if len(r.Rest) > 0 {
		id = r.Uint()
	}
	since, known := m.lineage.Since(id)
	if r.Close() != nil || found != tag || !known {
		return nil, nil, ErrBadCursor
	}
	return numbers, since, nil
}

// clampToCuts lowers a count for each stream to what some closings kept, since later numbers now name other entries.
func clampToCuts(counts []entry.Number, closings closing.Lineage) {
	for s := range counts {
		counts[s] = min(counts[s], closings.Kept(entry.Outpost(s)))
	}
}
