package arriving

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/part"
)

// Part has the choices and the cursors. It has no commands, since a choice is an entry.
var Part = part.Define[State, struct{}]("credit")

var errNoCommands = errors.New("credit on arrival has no commands")

// maxChoices bounds the choices that are remembered of each outpost.
const maxChoices = 16

// Choice is an entry with which an outpost has changed its rule. So those of one stream alternate, and the first is for credit on arrival.
type Choice struct {
	Stream    entry.Outpost
	Number    entry.Number
	Stamp     entry.Stamp
	Date      entry.Time
	OnArrival bool
}

// State is the small state. Its slices are replaced and never changed in place, so a copy is safe to share.
type State struct {
	// Choices has the latest of each stream, in order.
	Choices []Choice `json:",omitempty"`
	// Counts is by stream: the entries whose credits have cleared here. It is nil while nothing clears, and otherwise never
	// behind the final history. Those entries are all that the stream has up to its stamp in Through.
	Counts  []entry.Number `json:",omitempty"`
	Through []entry.Stamp  `json:",omitempty"`
	// Lagging means that more could have cleared than the steps so far had time for.
	Lagging bool `json:",omitempty"`
	// Ending means that the outpost has chosen to wait again. What had cleared stays so, until the final history has passed it.
	Ending bool `json:",omitempty"`
	// Reached is the highest that Counts has been, and so has all that a debit can have relied on.
	// After a withdrawal those entries clear again, whatever the clock says.
	Reached []entry.Number `json:",omitempty"`
	// Overreached means that a restore has put Reached beyond the clock, and no account has been found to need that part.
	Overreached bool `json:",omitempty"`
}

// Apply implements part.State.
func (*State) Apply(part.Env, *struct{}) error { return errNoCommands }

// Restore implements part.State. The choices stay as long as their entries do, and Clearer.Forget has ended the rest.
func (*State) Restore(part.Env) {}

// Last gives an outpost's latest choice that is held here. It is zero if there is none.
func (s *State) Last(o entry.Outpost) Choice {
	for _, c := range slices.Backward(s.Choices) {
		if c.Stream == o {
			return c
		}
	}
	return Choice{}
}

// OnArrival reports whether that choice is for credit on arrival.
func (s *State) OnArrival(o entry.Outpost) bool { return s.Last(o).OnArrival }

// ThroughAll is the stamp up to which every stream but the home's has cleared. It is endless while nothing clears.
func (s *State) ThroughAll(home entry.Outpost) entry.Stamp {
	all := history.Endless
	for stream, through := range s.Through {
		if entry.Outpost(stream) != home {
			all = min(all, through)
		}
	}
	return all
}

// EverChosen has a bit for each outpost that has chosen credit on arrival at some time.
func (s *State) EverChosen() (outposts uint64) {
	for _, c := range s.Choices {
		outposts |= 1 << c.Stream
	}
	return outposts
}

// Note takes in a stream's entry n, if that is a Choice.
func (s *State) Note(stream entry.Outpost, n entry.Number, e *entry.Entry) {
	if e.Kind != entry.Choice {
		return
	}
	own, others := s.split(stream)
	s.Choices = slices.Concat(others, own[max(len(own)+1-maxChoices, 0):], []Choice{{stream, n, e.Stamp, e.AcceptedAt, e.Memo == entry.OnArrival}})
}

// Cut follows a restore that has kept so many entries of a stream, and dropped so many of its choices.
func (s *State) Cut(stream entry.Outpost, kept entry.Number, dropped int) {
	if int(stream) < len(s.Reached) && s.Reached[stream] > kept {
		s.Reached = slices.Clone(s.Reached)
		s.Reached[stream] = kept
	}
	if dropped == 0 {
		return
	}
	own, others := s.split(stream)
	if dropped >= len(own) { // what is kept may have been forgotten, but choices alternate
		own = []Choice{{Stream: stream, OnArrival: s.OnArrival(stream) == (dropped%2 == 0)}}
	} else {
		own = own[:len(own)-dropped]
	}
	s.Choices = slices.Concat(others, own)
}

func (s *State) split(stream entry.Outpost) (own, others []Choice) {
	for _, c := range s.Choices {
		if c.Stream == stream {
			own = append(own, c)
		} else {
			others = append(others, c)
		}
	}
	return own, others
}

// Widen follows a roster that has grown.
func (s *State) Widen(outposts int) {
	s.Counts, s.Through, s.Reached = entry.Fit(s.Counts, outposts), entry.Fit(s.Through, outposts), entry.Fit(s.Reached, outposts)
}
