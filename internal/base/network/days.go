package network

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// TimeOfDay is a time in UTC such as "17:00", or "" for none.
type TimeOfDay string

const timeOfDayLayout = "15:04"

func (t TimeOfDay) check() error {
	if _, err := time.Parse(timeOfDayLayout, string(t)); err != nil && t != "" {
		return fmt.Errorf(`day_close is %.40q; it must be a time of day in UTC, from "00:00" to "23:59"`, string(t))
	}
	return nil
}

// Before gives the last time up to now at which the clock showed t, or 0 if t is none.
func (t TimeOfDay) Before(now entry.Time) entry.Time {
	if t == "" {
		return 0
	}
	parsed, _ := time.Parse(timeOfDayLayout, string(t)) // it has been checked
	sinceMidnight := time.Duration(parsed.Hour())*time.Hour + time.Duration(parsed.Minute())*time.Minute
	return entry.TimeOf(now.Add(-sinceMidnight).UTC().Truncate(24 * time.Hour)).Add(sinceMidnight)
}
