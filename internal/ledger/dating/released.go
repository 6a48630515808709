package dating

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/calendar"
)

// ownReleases lists the outpost's own Release entries by the time up to which each is complete. A record's
// Time is a reading from after its commit, and its Amount holds the Final of the Reach. Format 5 has the entry's own date.
const ownReleases = overdue + 1

func ownRelease(reach entry.Reach, home entry.Outpost, stamp entry.Stamp, by entry.Time) calendar.Record {
	if reach.Last != entry.AnyStamp {
		reach.Time--
	}
	return calendar.Record{List: ownReleases, Place: calendar.Place{At: int64(reach.Time), Stamp: stamp}, Stream: home, Time: by, Amount: entry.Amount(reach.Final)}
}

// DateRelease gives the newest own Release a time, if it has none, which holds for any before it too. now must have been read after its commit.
func (r *Releaser) DateRelease(now entry.Time) error {
	if !r.undated {
		return nil
	}
	r.undated = false
	newest, _, err := r.firstOf(calendar.Query{List: releasesBy(r.Home), After: calendar.Start, UpTo: calendar.End}, 1)
	if err != nil || newest.Stamp == 0 {
		return err
	}
	record := ownRelease(r.booked, r.Home, newest.Stamp, now)
	dated, _, err := r.firstOf(calendar.Query{List: ownReleases, After: calendar.Place{At: record.At, Stamp: record.Stamp - 1}, UpTo: record.Place}, 1)
	if err == nil && dated.Stamp == 0 {
		r.calendar.Add(record)
	}
	return err
}

// Undated reports whether a released payment may still lack the time of its release.
func (s *State) Undated() bool { return s.undated }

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
