package enrolling

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
)

// A cover creates money, and is settled by a withdrawal. An outpost that has left can make none,
// so its last entry hands what it owes to the outpost that got its money.

// Owed is the covers that this outpost has yet to settle, its own and those that leavers have handed to it.
func (c *Clerk) Owed() entry.Amount {
	var inherited, handedOn entry.Amount
	for leaver := range c.Roster.Left.All() {
		if last := c.Roster.First(entry.Last, leaver); leaver == c.Home {
			handedOn = last.Owed
		} else if c.Roster.Into(leaver).Home() == c.Home {
			inherited += last.Owed
		}
	}
	own := c.Accounts.Covered - c.Accounts.Settled
	return max(own+max(inherited-c.Accounts.Surplus, 0)-handedOn, 0)
}

// writeLast ends the outpost's stream, unless it owes a sum that some outpost could not read yet.
func (c *Clerk) writeLast() {
	last := entry.Motion{Act: entry.Last, Of: c.Home}
	if c.Format.Get() >= formats.V6 {
		last.Owed = c.Owed()
	}
	if last.Owed == 0 || c.Streams.CommonFormat >= formats.V6 {
		c.Own.Books.CloseLastDay()
		c.write(last)
	}
}
