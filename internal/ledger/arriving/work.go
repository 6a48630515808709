package arriving

import (
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Work is one step's summing. It is a pure function of the state at that step and of what the step has taken in, which view includes.
type Work func(view *streamstore.View, in *intake.Result) (Summed, error)

// Summed is what a step's Work came to. It is valid until the next.
type Summed struct {
	// Reread counts the entries that it had to read again. More means that it stopped at its limit.
	Reread int
	More   bool

	// leftToFinality means that it summed nothing, and the cursors must move with the final history.
	leftToFinality bool
	ending         bool
	counts         []entry.Number
	through        []entry.Stamp
	credits        *tally
	// arrived has the sum of each account that the tally has paid.
	arrived  []advice.Credit
	prepared money.Prepared
	choices  []heldChoice
}

// Credits reports whether it lets any account spend more.
func (s *Summed) Credits() bool { return len(s.arrived) > 0 }

// Counts is what State.Counts will be, or nil if nothing clears.
func (s *Summed) Counts() []entry.Number { return s.counts }

type heldChoice struct {
	stream entry.Outpost
	number entry.Number
	entry  entry.Entry
}

// cursor moves through another outpost's stream, up to the stamp goal. It has passed count entries, which are all up to through.
type cursor struct {
	*tally
	stream        entry.Outpost
	count         entry.Number
	through, goal entry.Stamp
}

// takeRuns passes the entries that the step has made contiguous. last is the stamp of the stream's last.
func (c *cursor) takeRuns(runs []streamstore.Run, last entry.Stamp) {
	for i, run := range runs {
		switch {
		case run.Stream != c.stream || run.First != c.count+1:
		case last <= c.goal || i+1 < len(runs) && runs[i+1].Stream == c.stream && runs[i+1].Entries.First().Stamp() <= c.goal:
			c.whole, c.count = append(c.whole, run), c.count+entry.Number(run.Count)
		default:
			c.count += c.walk(run.Entries, c.goal, c.add)
		}
	}
}

func (c *cursor) take(entries []entry.Entry) {
	for i := 0; i < len(entries) && entries[i].Stamp <= c.goal; i++ {
		e := &entries[i]
		if c.count, c.through = c.count+1, e.Stamp; c.counts(e.Kind, e.From, e.To) && !e.Dated() {
			c.add(e.To, entry.Total{Lo: uint64(e.Amount)})
		}
	}
}

// reread passes entries that have waited on disk, as they do under a lead or a promise. It reports whether it has come to its goal, or else to the count last.
func (c *cursor) reread(view *streamstore.View, last entry.Number) (atGoal bool, _ error) {
	if c.count >= last {
		return false, nil
	}
	next, err := view.Read(c.stream, c.count+1) // this block is cached, since every step looks at it until its time comes
	if err != nil {
		return false, err
	}
	end := min(c.count+entry.Number(len(next)), last)
	if c.take(next[:end-c.count]); c.count < end || end == last {
		return c.count < end, nil
	}
	due, err := view.CountAt(c.stream, c.goal)
	if err != nil {
		return false, err
	}
	return due < last, view.Scan(c.stream, entry.Range{First: c.count + 1, Last: min(due, last)}, c.take)
}

// plan is what a step knows as its work begins.
type plan struct {
	// counts and through are the State's. held and final are by stream too: the entries that are held, and those that are final.
	counts, held, final []entry.Number
	through, bounds     []entry.Stamp
	// reached is by stream: the entries that may have been spent, and so don't wait for due. It may be nil.
	reached []entry.Number
	// own is the highest stamp that the outpost's next entry may spend, and due the highest that may clear before it is final.
	own, due entry.Stamp
	// The step rereads up to limit entries of a stream. It may make up to finalLimit final, as far as frontier.
	limit, finalLimit entry.Number
	frontier          entry.Stamp
	// ending is the State's.
	ending bool
}

// dueIn is due for one stream. A spent credit must clear again after a withdrawal, or later credits would only take its place.
func (p *plan) dueIn(view *streamstore.View, stream entry.Outpost) (entry.Stamp, error) {
	if p.due >= p.own || int(stream) >= len(p.reached) || p.reached[stream] <= p.counts[stream] {
		return p.due, nil
	}
	last, _, err := view.Get(stream, p.reached[stream])
	return max(p.due, last.Stamp), err
}

// goal is the stamp up to which a stream clears. While the clearing ends, a cursor moves only to keep ahead
// of the final history, and only until that has passed every credit that had cleared.
func (p *plan) goal(stream entry.Outpost, usable, due entry.Stamp) entry.Stamp {
	goal := min(max(usable, p.bounds[stream]), p.own, max(due, p.frontier, p.through[stream]))
	if p.ending {
		return min(goal, max(p.through[stream], p.frontier), slices.Max(p.through))
	}
	return goal
}

func (p *plan) sum(s *Summed, view *streamstore.View, in *intake.Result) error {
	s.counts, s.through, s.ending = slices.Clone(p.counts), slices.Clone(p.through), p.ending
	if left, err := p.leavesToFinality(view, s.credits.home); left || err != nil {
		s.leftToFinality, s.More = true, true
		return err
	}
	for stream := range entry.Outpost(len(p.counts)) {
		if stream == s.credits.home {
			continue
		}
		due, err := p.dueIn(view, stream)
		if err != nil {
			return err
		}
		c := cursor{s.credits, stream, p.counts[stream], p.through[stream], p.goal(stream, in.Heard[stream].Usable, due)}
		last, err := p.rereadTo(view, stream)
		if err != nil {
			return err
		}
		atGoal, err := c.reread(view, last)
		if err != nil {
			return err
		}
		s.Reread += int(c.count - p.counts[stream])
		c.takeRuns(in.Held, view.LastStamp(stream))
		if atGoal || last == p.held[stream] {
			c.through = c.goal
		} else {
			s.More = true
		}
		s.counts[stream], s.through[stream] = c.count, c.through
	}
	s.credits.addWhole(in)
	s.arrived = s.credits.list()
	return nil
}

// leavesToFinality reports whether nothing has cleared beyond the final history, and that has more than a step's work before it.
// Those credits become final as fast as they could be read again, so reading them would only slow it down (journal/credit-on-arrival.md).
func (p *plan) leavesToFinality(view *streamstore.View, home entry.Outpost) (bool, error) {
	var due entry.Number
	for stream := range entry.Outpost(len(p.counts)) {
		if stream == home || p.held[stream] == p.final[stream] {
			continue
		}
		if p.counts[stream] != p.final[stream] {
			return false, nil
		}
		count, err := view.CountAt(stream, p.frontier)
		if err != nil {
			return false, err
		}
		due += max(min(count, p.held[stream]), p.final[stream]) - p.final[stream]
	}
	return due > p.limit, nil
}

// rereadTo bounds a step's rereading. That must keep ahead of the final history, or a credit would be settled before it was summed.
func (p *plan) rereadTo(view *streamstore.View, stream entry.Outpost) (entry.Number, error) {
	last := p.counts[stream] + p.limit
	if last >= p.held[stream] {
		return p.held[stream], nil
	}
	mayBeFinal, err := view.CountAt(stream, p.frontier)
	return max(last, min(mayBeFinal, p.final[stream]+p.finalLimit, p.held[stream])), err
}

// findChoices reads those that a step has taken in. A run need not have their memos.
func findChoices(view *streamstore.View, runs []streamstore.Run) (choices []heldChoice, err error) {
	for _, run := range runs {
		for entries, n := run.Entries, run.First; run.Chooses && len(entries) > 0; entries, n = entries[entries.First().Size():], n+1 {
			if entries.First().Kind() != entry.Choice {
				continue
			}
			c := heldChoice{stream: run.Stream, number: n}
			if c.entry, _, err = view.Get(run.Stream, n); err != nil {
				return nil, err
			}
			choices = append(choices, c)
		}
	}
	return choices, nil
}
