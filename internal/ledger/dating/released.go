package dating

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/calendar"
)

// ownReleases lists the outpost's own Release entries by the time up to which each is complete. A record's
// Time is when its entry was made, and its Amount holds the Final of the Reach.
const ownReleases = overdue + 1

func ownRelease(e *entry.Entry, home entry.Outpost) calendar.Record {
	reach := e.Extras.Reach()
	if reach.Last != entry.AnyStamp {
		reach.Time--
	}
	return calendar.Record{List: ownReleases, Place: calendar.Place{At: int64(reach.Time), Stamp: e.Stamp}, Stream: home, Time: e.AcceptedAt, Amount: entry.Amount(reach.Final)}
}

// mostSearched bounds the Release entries that are read for a payment which became final after its time.
const mostSearched = 4096

// ReleasedBy gives a time by which a payment to one of home's accounts had been released, or 0 if it finds none. It
// searches from the payment's own time, and then from finalBy, a time by which it was final.
func ReleasedBy(v calendar.View, home, stream entry.Outpost, payment *entry.Entry, finalBy entry.Time) entry.Time {
	release := payment.Extras.Fields().Release
	for _, from := range []entry.Time{release, max(release, finalBy)} {
		left := mostSearched
		for r, err := range v.Scan(calendar.Query{List: ownReleases, After: calendar.Place{At: int64(from)}, UpTo: calendar.End}) {
			if left--; err != nil || left < 0 { // the scrub reports damage
				break
			}
			if stream == home || payment.Stamp <= entry.Stamp(r.Amount) {
				return max(r.Time, release) // a leaver releases ahead
			}
		}
	}
	return 0
}
