package holding

import (
	"iter"
	"math"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/calendar"
)

// tickBits leaves room for an account's number above an expiry, which is then in ticks of 67 ms.
const tickBits = 26

// Ticks is above the tick of any time.
const Ticks = 1 << (63 - tickBits)

func placeOf(id entry.Account, until entry.Time) int64 {
	return int64(id.Number())<<(63-tickBits) | int64(until)>>tickBits
}

// unexpired scans a list that is in the order of placeOf.
func (r Records) unexpired(list calendar.List, id entry.Account, now entry.Time, after calendar.Place) iter.Seq2[*calendar.Record, error] {
	if first := placeOf(id, now); after.At < first {
		after = calendar.Place{At: first}
	}
	return r.Calendar.Scan(calendar.Query{List: list, After: after, UpTo: calendar.Place{At: placeOf(id, math.MaxInt64), Stamp: entry.AnyStamp}})
}

// Unexpired lists the holds from or for an own account, soonest to expire first, after a place. A record's Amount is the hold's
// number. It passes over those that expired before the tick of now without reading them, but gives those that have ended otherwise.
func (r Records) Unexpired(id entry.Account, now entry.Time, after calendar.Place) iter.Seq2[*calendar.Record, error] {
	return r.unexpired(byAccount, id, now, after)
}
