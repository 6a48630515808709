package arriving

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/streams"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Clearer says when credits clear on arrival, and has the accounts follow. Its methods need the lock.
type Clearer struct {
	Format   *formats.Current
	State    *State
	Order    *order.State
	Accounts *money.Accounts
	Streams  *streams.Held
	Recovery *recovery.State

	// tally belongs to a step's work until that is installed.
	tally *tally
}

// clears reports whether credits may clear now. A restored outpost that once chose that needs them to find what it has spent.
func (c *Clearer) clears() bool {
	r := c.Recovery
	return (c.State.OnArrival(r.Home) || r.Summing || c.State.Ending) && r.Fork == "" && r.Suspects == 0 && !r.Closing.Frozen()
}

// due is the highest stamp whose time has come. The own watermark can't say that, since a lead or a promise puts it ahead of the clock.
// A restored outpost sums beyond it, because covers and what format 5 has spent may lie there.
func (c *Clearer) due() entry.Stamp {
	if c.Format.Get() < formats.V6 || c.Recovery.CatchingUp() {
		return history.Endless
	}
	return entry.Stamp(c.Order.Reading)
}

// WithdrawEarly takes back what a restored outpost has summed before its time, unless it is spent. It is for the step with which the outpost serves again.
// If the credits whose time has come then fall short of what an account has spent, all of it clears again.
func (c *Clearer) WithdrawEarly() error {
	for stream, count := range c.State.Reached {
		if count <= c.Streams.Tip.Counts[stream] {
			continue
		}
		last, _, err := c.Streams.View.Get(entry.Outpost(stream), count)
		if err != nil {
			return err
		}
		if last.Stamp > c.due() {
			c.Withdraw()
			c.State.Overreached = true
			break
		}
	}
	return nil
}

// Follow starts or stops the clearing, before a step's work begins.
func (c *Clearer) Follow() {
	s := c.State
	s.Ending = s.Ending && !s.OnArrival(c.Streams.Home) && c.aheadOfFinal()
	switch clears := c.clears(); {
	case clears && s.Counts == nil:
		s.Counts, s.Through, s.Lagging = slices.Clone(c.Streams.Tip.Counts), make([]entry.Stamp, c.Streams.Outposts), true
		s.Counts[c.Streams.Home] = 0
	case !clears && s.Counts != nil:
		c.Withdraw()
	}
}

// aheadOfFinal reports whether any entry has cleared and is not final.
func (c *Clearer) aheadOfFinal() bool {
	for stream, count := range c.State.Counts {
		if count > c.Streams.Tip.Counts[stream] {
			return true
		}
	}
	return false
}

// End stops the clearing, and leaves spendable what has cleared.
func (c *Clearer) End() { c.State.Ending = c.State.Counts != nil }

// Begin gives the work of a step that may make limit entries final, and further more. That runs without the lock.
func (c *Clearer) Begin(limit, further int) Work {
	var p *plan
	if s := c.State; s.Counts == nil {
		c.tally = nil
	} else {
		p = &plan{
			counts: s.Counts, through: s.Through, held: c.Streams.Counts(), final: c.Streams.Tip.Counts, ending: s.Ending,
			own: c.Order.Room.SpendableUpTo(c.Order.Watermark), due: c.due(), limit: entry.Number(limit), finalLimit: entry.Number(limit + further),
		}
		if !s.Overreached {
			p.reached = s.Reached
		}
		if p.frontier, _ = c.Recovery.Frontier(c.Order); c.tally == nil {
			c.tally = &tally{home: c.Streams.Home}
		}
		p.bounds = c.Streams.Roster.Bounds(c.Order.Usable(c.Streams.Home))
		for vacant := range c.Streams.Roster.Vacant.All() { // its join may come at any stamp that is not final
			p.bounds[vacant] = p.frontier
		}
	}
	credits := c.tally
	return func(view *streamstore.View, in *intake.Result) (s Summed, err error) {
		if s.choices, err = findChoices(view, in.Held); err != nil || p == nil || len(in.Conflicts) > 0 {
			return s, err
		}
		credits.reset()
		s.credits = credits
		err = p.sum(&s, view, in)
		s.prepared = c.Accounts.PrepareArrived(s.arrived)
		return s, err
	}
}

// Install gives effect to that work. final is each stream's entries that the same step has made final.
// The caller must pass the result to money's Install.
func (c *Clearer) Install(summed *Summed, final []entry.Number) (credits money.Prepared) {
	s := c.State
	for i, choice := range summed.choices {
		s.Note(choice.stream, choice.number, &summed.choices[i].entry)
	}
	switch {
	case s.Counts == nil:
	case summed.counts == nil: // the step met a conflict
		c.Withdraw()
	case summed.leftToFinality:
		s.Counts, s.Lagging = slices.Clone(final), true
		s.Counts[c.Streams.Home] = 0
	default:
		if c.Format.Get() < formats.V7 || s.Overreached { // their effect is needed at once
			c.Accounts.Arrive(summed.arrived)
		} else {
			credits = summed.prepared
		}
		reached := slices.Clone(summed.counts)
		for stream := range summed.counts {
			if summed.ending && entry.Outpost(stream) != c.Streams.Home { // the final history may have passed all that had cleared
				summed.counts[stream] = max(summed.counts[stream], final[stream])
			}
		}
		for stream, count := range s.Reached {
			reached[stream] = max(reached[stream], count)
		}
		s.Counts, s.Through, s.Lagging, s.Reached = summed.counts, summed.through, summed.More, reached
		s.Overreached = s.Overreached && (s.Lagging || !c.Accounts.SpentMoreThanArrived())
	}
	return credits
}

// Withdraw stops the clearing, and takes back the arrived money that is unspent.
func (c *Clearer) Withdraw() {
	c.Accounts.WithdrawArrived()
	c.State.Counts, c.State.Through, c.State.Lagging, c.State.Ending = nil, nil, false, false
}

// Forget takes back all arrived money, spent or not. It is for an outpost that is being restored.
func (c *Clearer) Forget() {
	c.Accounts.ForgetArrived()
	*c.State = State{Choices: c.State.Choices}
}

// EndSumming lets a restored outpost serve, once all has cleared that its kept entries and its tail can have spent. That
// includes the covers and the tails with which other outposts have opened, which lie at or below the floors of their cuts.
func (c *Clearer) EndSumming() {
	r := c.Recovery
	if !r.Summing || r.Shown != 0 || !c.clears() || c.State.Counts == nil || c.State.Lagging {
		return
	}
	for stream := range entry.Outpost(r.Outposts) {
		if stream != r.Home && !(r.Roster.Vacant | r.Roster.Left).Has(stream) && c.Order.Heard[stream].Usable < r.Closings.Floor(stream) {
			return
		}
	}
	r.Summing = false
}
