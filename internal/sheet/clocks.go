package sheet

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// clocks keeps the time at each payer's home while a file is read.
type clocks struct {
	ask   func(payer entry.Account) (time.Time, error)
	known map[entry.Outpost]time.Time
	// err is the first failure to learn a time. No date of the file has then been judged soundly.
	err error
}

func (o Options) clocks() *clocks {
	c := &clocks{ask: o.Now, known: map[entry.Outpost]time.Time{}}
	if c.ask == nil {
		c.ask = func(entry.Account) (time.Time, error) { return time.Now(), nil }
	}
	return c
}

func (c *clocks) at(payer entry.Account) time.Time {
	now, known := c.known[payer.Home()]
	if !known && c.err == nil {
		now, c.err = c.ask(payer)
		c.known[payer.Home()] = now
	}
	return now
}
