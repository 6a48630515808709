package contacts

import (
	"errors"
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Limits on a plan. A year of passes between two stations and three Mars relays has about 4,000 contacts.
const (
	MaxContacts  = 50_000
	MaxFileBytes = 8 << 20
	// MaxEncodedBytes allows for the longest encoding of every contact, and of every possible link.
	MaxEncodedBytes = 26*MaxContacts + 32<<10
)

const (
	// latest is 2100-01-01. Any two times before it, and a path's delays, add up without overflow.
	latest = entry.Time(4102444800 * time.Second)
	// maxOffset keeps a count of seconds since 1970 or 2000 from being taken for one since a plan's start.
	maxOffset = 3653 * 24 * time.Hour
	maxRate   = 10_000_000_000_000
	// maxBookings bounds a file's contacts and ranges, those that are left out too, and so the memory that reading takes.
	maxBookings = 3 * MaxContacts
)

var (
	errTooMany = fmt.Errorf("the plan has more than %d contacts; load it a part at a time, as each part comes due", MaxContacts)
	errTooLong = fmt.Errorf("the file has more than %d contacts and ranges; load it a part at a time, as each part comes due", maxBookings)
	errDelay   = errors.New("the delay must be from 0 seconds to 30 days")
	errTime    = errors.New("times must lie between 1970 and 2100")
)

func (c Contact) check() error {
	switch {
	case c.Start < 0 || c.Start > latest || c.End > latest && c.End != Forever:
		return errTime
	case c.End <= c.Start:
		return errors.New("the end must be later than the start")
	case c.Rate < network.MinRate || c.Rate > maxRate:
		return fmt.Errorf("the rate is %d bit/s; it must be from %d bit/s to 10 Tbit/s", c.Rate, network.MinRate)
	case c.Delay < 0 || c.Delay > network.MaxDelay:
		return errDelay
	}
	return nil
}
