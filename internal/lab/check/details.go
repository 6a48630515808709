package check

import (
	"sync"

	"meridian.example/meridian/internal/base/entry"
)

// Details judges what outposts show of payments' details (R26). It keeps a few hundred bytes for each entry that it is told of.
type Details struct {
	checker *Checker

	mu   sync.Mutex
	paid map[entry.ID]*DetailsPaid
	// order has the ids as they were first shown, so that findings come in one order.
	order []entry.ID
	shown map[entry.ID][]DetailsShown
	// restores counts each outpost's, and retired has those that have left for good.
	restores [entry.MaxOutposts]int
	retired  entry.Outposts
}

// DetailsPaid is an answer that named a request's entry.
type DetailsPaid struct {
	Details entry.Details
	// Hold is set for a capture, which gets that hold's details if it has none.
	Hold entry.ID
	// KeyLost says that the answer was possible_duplicate.
	KeyLost bool
}

// DetailsShown is what one read told of an entry's details.
type DetailsShown struct {
	// At is the outpost that was asked, and Life its incarnation.
	At   entry.Outpost
	Life entry.Incarnation
	// Payee is the home of the entry's payee.
	Payee   entry.Outpost
	State   entry.DetailsState
	Details entry.Details
	// AtRest says that every link had been up for long enough to carry all details, and that no restore followed.
	AtRest bool
}

// NewDetails makes a judge of details that has seen nothing.
func (c *Checker) NewDetails() *Details {
	return &Details{checker: c, paid: map[entry.ID]*DetailsPaid{}, shown: map[entry.ID][]DetailsShown{}}
}

// Paid records an answer. The last for an id says whether its key is lost.
func (d *Details) Paid(id entry.ID, p DetailsPaid) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.paid[id] = &p
}

// Restored records that an outpost has lost its disks.
func (d *Details) Restored(o entry.Outpost) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.restores[o]++
}

// Retired records that an outpost has left.
func (d *Details) Retired(o entry.Outpost) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.retired |= 1 << o
}

// Saw records a read. The reads of one life must come in the order in which they took effect.
func (d *Details) Saw(id entry.ID, now DetailsShown) {
	d.mu.Lock()
	defer d.mu.Unlock()
	earlier := d.shown[id]
	if earlier == nil {
		d.order = append(d.order, id)
	}
	for i := len(earlier) - 1; i >= 0; i-- {
		was := &earlier[i]
		if was.At != now.At || was.Life != now.Life {
			continue
		}
		if was.State == now.State && was.Details == now.Details {
			was.AtRest = was.AtRest || now.AtRest
			return
		}
		if was.State != entry.DetailsPending {
			d.fail(id, &now, "and earlier as %s %+v", was.State, was.Details)
		}
		break
	}
	d.shown[id] = append(earlier, now)
}

func (d *Details) fail(id entry.ID, s *DetailsShown, format string, args ...any) {
	n := d.checker.network
	d.checker.Fail(RuleDetails, "%s showed the details of %s as %q %+v, "+format, append([]any{n.Name(s.At), n.FormatID(id), s.State, s.Details}, args...)...)
}

// Settle judges all the reads, once no more answers are to come. It counts those that showed each state.
func (d *Details) Settle() (counts map[entry.DetailsState]int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	counts = map[entry.DetailsState]int{}
	for _, id := range d.order {
		for i := range d.shown[id] {
			s := &d.shown[id][i]
			if counts[s.State]++; d.judgeState(id, s) && d.paid[id] != nil {
				d.judgeContent(id, s, d.paid[id])
			}
		}
	}
	return counts
}

// judgeState makes the checks that need no answer, and reports whether they passed.
func (d *Details) judgeState(id entry.ID, s *DetailsShown) bool {
	switch party := s.At == id.Stream || s.At == s.Payee; {
	case s.State != entry.DetailsPresent && !s.Details.None(), s.State == entry.DetailsPresent && s.Details.None():
		d.fail(id, s, "which contradicts itself")
	case s.State != entry.NoDetails && party == (s.State == entry.DetailsElsewhere):
		d.fail(id, s, "though just the payer's and the payee's outposts keep them")
	case s.State == entry.DetailsPending && (s.At == id.Stream || s.AtRest):
		d.fail(id, s, "though nothing was left to wait for")
	case s.State == entry.DetailsLost && !d.mayBeLost(id, s):
		d.fail(id, s, "though no restore can have lost them")
	default:
		return true
	}
	return false
}

// mayBeLost reports whether a restore explains lost details. It loses them only as it loses their keys.
func (d *Details) mayBeLost(id entry.ID, s *DetailsShown) bool {
	p, restores := d.paid[id], d.restores[id.Stream]
	switch {
	case s.At != id.Stream && d.retired.Has(id.Stream) && d.restores[s.At] > 0: // nobody is left to send them again
		return true
	case restores == 0:
		return false
	case p == nil || p.KeyLost || d.retired.Has(id.Stream): // a leaver may not have answered since its restore
		return true
	}
	// An earlier life may have lacked a key that the last one has.
	return restores > 1 && (s.At != id.Stream || !s.AtRest)
}

func (d *Details) judgeContent(id entry.ID, s *DetailsShown, p *DetailsPaid) {
	want, inherited := p.Details, p.Details.None() && p.Hold != (entry.ID{})
	if hold := d.paid[p.Hold]; inherited && hold == nil {
		return
	} else if inherited {
		want = hold.Details
	}
	switch {
	case s.State == entry.NoDetails && inherited && d.restores[id.Stream] > 0: // the hold's may have been lost
	case (s.State == entry.NoDetails) != want.None(), s.State == entry.DetailsPresent && s.Details != want:
		d.fail(id, s, "but the payer gave %+v", want)
	}
}
