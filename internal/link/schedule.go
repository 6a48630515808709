package link

import (
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// schedule is the contact plan, read on the links' own clock. A link is always either in a planned
// gap or in a pass, which is a run of contacts with no gap between them. Time that the plan doesn't
// speak for counts as a pass, so with no plan there is one endless pass.
type schedule struct {
	contacts *contacts.Plan
	// ignored has the links on which the plan has been wrong. They have no gaps.
	ignored map[network.LinkID]time.Duration
	origin  entry.Time // the outpost's time when the links' clock read zero
}

// maxJoined bounds the search for either end of a pass. An end that is further away than this many
// contacts is taken to be nearer than it is.
const maxJoined = 64

// newSchedule ignores the plan while the outpost's time is unknown.
func newSchedule(plan *contacts.Plan, ignored map[network.LinkID]time.Duration, clock entry.Time, now time.Duration) schedule {
	if clock == 0 {
		return schedule{}
	}
	return schedule{contacts: plan, ignored: ignored, origin: clock.Add(-now)}
}

func (c schedule) local(t entry.Time) time.Duration {
	if t == contacts.Forever {
		return pending
	}
	return min(t.Sub(c.origin), pending)
}

// of is the plan that a link obeys, or nil.
func (c schedule) of(id network.LinkID) *contacts.Plan {
	if _, wrong := c.ignored[id]; wrong {
		return nil
	}
	return c.contacts
}

func (c schedule) covers(id network.LinkID, t time.Duration) bool {
	return c.of(id).Covers(id, c.origin.Add(t))
}

func (c schedule) gap(id network.LinkID, t time.Duration) bool {
	return c.of(id).Gap(id, c.origin.Add(t))
}

// began is the start of the gap or pass that a link is in at t.
func (c schedule) began(id network.LinkID, t time.Duration) time.Duration {
	at := c.origin.Add(t)
	c.contacts = c.of(id)
	from, until := c.contacts.Period()
	if c.contacts.Gap(id, at) {
		if last, ok := c.contacts.Latest(id, at); ok {
			return c.local(last.End)
		}
		return c.local(from)
	}
	for i := 0; i < maxJoined && !c.contacts.Gap(id, at); i++ {
		switch last, ok := c.contacts.Latest(id, at); {
		case !ok:
			return -pending
		case last.End > at:
			at = last.Start - 1
		default: // the plan is over
			at = until - 1
		}
	}
	return c.local(at + 1)
}

// gapEnd is the end of the gap that a link is in at t.
func (c schedule) gapEnd(link network.Link, t time.Duration) time.Duration {
	return c.local(c.of(link.ID()).Window(link, c.origin.Add(t)).Start)
}

// passEnd is the end of the pass that a link is in at t.
func (c schedule) passEnd(link network.Link, t time.Duration) time.Duration {
	at := c.origin.Add(t)
	c.contacts = c.of(link.ID())
	for i := 0; i < maxJoined && at != contacts.Forever && !c.contacts.Gap(link.ID(), at); i++ {
		at = c.contacts.Window(link, at).End
	}
	return c.local(at)
}

// contact is the plan's best guess at a link's rate and delay at t. In a gap that is the last
// contact, whose datagrams may still be arriving, but no faster than the network file says. A
// link that ignores the plan goes no slower than the file says.
func (c schedule) contact(link network.Link, t time.Duration) (contacts.Contact, bool) {
	id, at := link.ID(), c.origin.Add(t)
	last, ok := c.contacts.Latest(id, at)
	if ok && last.End <= at {
		last.Rate = min(last.Rate, link.Rate)
	}
	if c.of(id) == nil {
		last.Rate = max(last.Rate, link.Rate)
	}
	return last, ok && c.contacts.Covers(id, at)
}
