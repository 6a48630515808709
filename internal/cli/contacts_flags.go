package cli

import (
	"time"

	"meridian.example/meridian/internal/lab"
)

// contactFlags give an emulated network its contact plans.
type contactFlags struct {
	Contacts       string `placeholder:"FILE" help:"A contact plan to load at every outpost."`
	ActualContacts string `placeholder:"FILE" help:"A contact plan that the emulator's links keep to. No replica is told of it."`
	contactMapFlag
	Start string `placeholder:"TIME|+2h" help:"The mission time that both plans' relative times count from (default: when the network is serving)."`
}

func (f contactFlags) plans() (c lab.Contacts, err error) {
	c = lab.Contacts{Planned: f.Contacts, Actual: f.ActualContacts}
	if c.Planned+c.Actual == "" && (f.Map != nil || f.Start != "") {
		return c, usagef("--map and --start need --contacts or --actual-contacts")
	}
	if f.Start != "" {
		c.Start = func(now time.Time) (time.Time, error) { return startTime(f.Start, now) }
		if _, err := c.Start(time.Now()); err != nil {
			return c, usagef("--start: %w", err)
		}
	}
	c.Map, err = f.nodes()
	return c, err
}
