package dating

import (
	"meridian.example/meridian/internal/storage/calendar"
)

// FreeList is the first of the calendar's lists that other parts may use.
const FreeList = byPayee + 1

// File adds another part's record of an own entry to the calendar, which then saves it, and drops it with its entry.
// It drops that of another outpost's entry only if the entry had become final.
func (s *State) File(r calendar.Record) {
	s.filedSum += hash(uint64(r.At), uint64(r.Stamp), uint64(r.Time), uint64(r.Amount), uint64(r.Account)<<8|uint64(r.List))
	s.calendar.Add(r)
}
