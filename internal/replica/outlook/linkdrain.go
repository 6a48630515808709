package outlook

import (
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link"
)

// New entries may take this many times as much of a link as is reckoned. A sender reckons with the cost of a backlog's
// entries, and live ones have taken up to half as much again (journal/link-states.md). A trial measures both together.
const reckoningError, trialError = 1.5, 1.05

// timeToSend is how long a link needs for some entries. That is known only if no likely error in the load would add
// over a fifth to it, because a backlog gets only what the load leaves.
func (o *Outlook) timeToSend(l network.Link, sender link.OutboundStatus, entries float64, load linkLoad) (_ time.Duration, known bool) {
	l.Rate = sender.FileRate
	for _, by := range []struct{ bitsPerEntry, error float64 }{{sender.BitsPerEntry, reckoningError}, {load.bitsPerEntry, trialError}} {
		if by.bitsPerEntry == 0 || load.failing {
			break
		}
		takes, _ := o.drain(l, by.bitsPerEntry, entries, load.demand)
		if atWorst, ends := o.drain(l, by.bitsPerEntry, entries, by.error*load.peak); ends && atWorst-takes <= max(takes/5, time.Minute) {
			return takes, true
		}
	}
	return 0, false
}

// longestDrain is how far ahead a backlog's end is looked for.
const longestDrain = 365 * 24 * time.Hour

// drain is how long a link takes to send some entries beside demand more a second, from the time that it is next booked.
// It reports false if the backlog would never end.
func (o *Outlook) drain(l network.Link, bitsPerEntry, entries, demand float64) (_ time.Duration, ends bool) {
	start := max(o.Plan.Window(l, o.Now).Start, o.Now)
	if entries == 0 {
		return 0, true
	}
	for t := start; t.Sub(start) < longestDrain; {
		c := o.Plan.Window(l, t)
		if c.Start > t && c.End == contacts.Forever && !o.Plan.Covers(l.ID(), c.Start) {
			return 0, false // it outlasts the plan, and the next one is not known
		}
		from := max(c.Start, t)
		entries += demand * from.Sub(t).Seconds()
		gains := float64(c.Rate)/bitsPerEntry - demand
		lasts := min(c.End.Sub(from), longestDrain)
		if entries <= gains*lasts.Seconds() {
			return from.Sub(start) + time.Duration(entries/gains*float64(time.Second)), true
		}
		entries, t = entries-gains*lasts.Seconds(), from.Add(lasts)
	}
	return 0, false
}
