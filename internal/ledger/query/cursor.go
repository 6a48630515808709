package query

import (
	"fmt"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
)

// A cursor is a tag, a number for each stream or two, and a stamp. Entries reach
// an outpost late and out of stamp order, so the stamp alone would not do. It
// ends with the ID of the closings that its numbers belong to, unless that is 0.
// Their cuts follow, in case every outpost is restored from backups that predate them.
// It doesn't say which read it belongs to: the caller must keep track of that.
const (
	statementCursor = 's'
	feedCursor      = 'f'
	// These have a time of acceptance in place of the stamp.
	acceptedStatementCursor = 't'
	acceptedFeedCursor      = 'g'
	// grownCursor and the number of streams come first, once outposts have joined.
	grownCursor = '+'
)

// unbounded is above every number.
const unbounded entry.Number = math.MaxInt64

func (m moment) encodeCursor(tag byte, numbers ...[]entry.Number) []byte {
	buf := append(m.appendWidth(nil), tag)
	for _, n := range slices.Concat(numbers...) {
		buf = wire.Uint(buf, n)
	}
	if id := m.closings.ID(); id != 0 {
		buf = wire.Uint(buf, id)
	}
	for _, c := range m.closings {
		buf = wire.Uint(wire.Uint(buf, c.ID), len(c.Cuts))
		for _, cut := range c.Cuts {
			buf = wire.Uint(wire.Uint(buf, cut.Stream), cut.Count)
		}
	}
	return buf
}

// readCuts reads a cursor's closings, which have only their ids and counts.
func readCuts(r *wire.Reader) (closings closing.Closings) {
	for len(r.Rest) > 0 && r.Err() == nil {
		c := closing.Closing{ID: r.Uint()}
		for range r.Below(entry.MaxOutposts + 1) {
			c.Cuts = append(c.Cuts, closing.Cut{Stream: entry.Outpost(r.Below(entry.MaxOutposts)), Count: entry.Number(r.Below(uint64(unbounded)))})
		}
		closings = append(closings, c)
	}
	return closings
}

// errUnknownRestore is the error of a cursor whose numbers may name other entries here, with no way to tell which.
var errUnknownRestore = fmt.Errorf("%w: it was made after a restore that this outpost doesn't know of; if this outpost doesn't learn of it, start again with `since`", ErrBadCursor)

// decodeCursor gives a cursor's numbers, and the closings that may have given them to other entries.
// The numbers are some lists by stream, and then some more.
func (m moment) decodeCursor(tag byte, cursor []byte, lists, more int) ([]entry.Number, closing.Closings, error) {
	was, cursor := m.cutWidth(cursor)
	r, streams := wire.Reader{Rest: cursor}, len(m.tip.Counts)
	if was > streams {
		return nil, nil, errUnknownOutpost
	}
	numbers, found := make([]entry.Number, lists*streams+more), r.Byte()
	for i := range numbers {
		if i >= lists*streams || i%streams < was { // it has seen nothing of an outpost that joined later
			numbers[i] = entry.Number(r.Below(uint64(unbounded) + 1))
		}
	}
	var id uint64
	if len(r.Rest) > 0 {
		id = r.Uint()
	}
	theirs := readCuts(&r)
	if r.Close() != nil || found != tag || theirs != nil && theirs.ID() != id {
		return nil, nil, ErrBadCursor
	}
	if since, known := m.closings.Since(id); known {
		return numbers, since, nil
	}
	shared := 0
	for shared < min(len(theirs), len(m.closings)) && theirs[shared].ID == m.closings[shared].ID {
		shared++
	}
	if theirs == nil || shared == len(m.closings) { // the cursor is of an earlier format, or this outpost is behind it
		return nil, nil, errUnknownRestore
	}
	// The cursor is from a branch that was given up. Both have the same entries up to either's first cut.
	return numbers, slices.Concat(theirs[shared:], m.closings[shared:]), nil
}

// clampToCuts lowers a count for each stream to what some closings kept, since later numbers now name other entries.
func clampToCuts(counts []entry.Number, closings closing.Closings) {
	for s := range counts {
		counts[s] = min(counts[s], closings.Kept(entry.Outpost(s)))
	}
}

var errUnknownOutpost = fmt.Errorf("%w: it was made where more outposts had joined than this one has heard of; try again later", ErrBadCursor)

func (m moment) appendWidth(buf []byte) []byte {
	if streams := len(m.tip.Counts); streams != m.founders {
		return append(buf, grownCursor, byte(streams))
	}
	return buf
}

// cutWidth gives the number of streams that a cursor was made for.
func (m moment) cutWidth(cursor []byte) (streams int, rest []byte) {
	if len(cursor) < 2 || cursor[0] != grownCursor {
		return m.founders, cursor
	}
	return int(cursor[1]), cursor[2:]
}

func countRanges(byStream []spans.Set) (count int) {
	for _, numbers := range byStream {
		count += len(numbers)
	}
	return count
}

// prependNumbers puts a tag and some numbers of each stream before a cursor, unless there are none.
func prependNumbers(tag byte, byStream []spans.Set, cursor []byte) []byte {
	if countRanges(byStream) == 0 {
		return cursor
	}
	buf := []byte{tag, byte(len(byStream))}
	for _, numbers := range byStream {
		buf = numbers.Append(buf)
	}
	return append(buf, cursor...)
}

// cutNumbers undoes prependNumbers. What is left of a damaged cursor is empty, which no feed takes.
func cutNumbers(tag byte, mostRanges int, cursor []byte) (byStream []spans.Set, rest []byte) {
	if len(cursor) == 0 || cursor[0] != tag {
		return nil, cursor
	}
	r := wire.Reader{Rest: cursor[1:]}
	byStream = make([]spans.Set, r.Below(entry.MaxOutposts+1))
	for s := range byStream {
		byStream[s] = spans.Read(&r)
	}
	if countRanges(byStream) > mostRanges {
		r.Fail()
	}
	return byStream, r.Rest
}
