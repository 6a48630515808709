package roster

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Event is a held entry of the kind Roster.
type Event struct {
	entry.Motion
	Stream entry.Outpost
	Number entry.Number
	Stamp  entry.Stamp
	Date   entry.Time
}

// EventOf reads entry n of a stream.
func EventOf(stream entry.Outpost, n entry.Number, e *entry.Entry) (Event, error) {
	m, err := entry.MotionOf(stream, e.Memo)
	if err != nil {
		return Event{}, fmt.Errorf("entry %d of stream %d can't be read: %w", n, stream, err)
	}
	return Event{m, stream, n, e.Stamp, e.AcceptedAt}, nil
}

// FirstWatermark is that of the outpost which a Join lets in.
func (e *Event) FirstWatermark() entry.Stamp { return max(e.Start, e.Stamp) }

// Within reports whether there is such an event among so many entries of each stream.
func (e *Event) Within(counts []entry.Number) bool { return e != nil && e.Number <= counts[e.Stream] }

func inOrder(a, b Event) int {
	return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Stream, b.Stream))
}

// Note takes in an entry that is now held with no gap before it.
func (r *Roster) Note(e Event) {
	at, _ := slices.BinarySearchFunc(r.Events, e, inOrder)
	r.Events = slices.Insert(slices.Clone(r.Events), at, e)
	r.sortOut()
}

// Cut forgets the events that a restore drops from a stream.
func (r *Roster) Cut(stream entry.Outpost, kept entry.Number) {
	if r == nil || r.Events == nil {
		return
	}
	if r.Events = slices.DeleteFunc(slices.Clone(r.Events), func(e Event) bool { return e.Stream == stream && e.Number > kept }); len(r.Events) == 0 {
		r.Events = nil
	}
	r.sortOut()
}

func (r *Roster) sortOut() {
	var did [entry.Last + 1]entry.Outposts
	for _, e := range r.Events {
		did[e.Act] |= 1 << e.Of
	}
	newcomers := entry.FirstOutposts(len(r.Members)) &^ entry.FirstOutposts(r.Founders())
	r.Standing = Standing{Vacant: newcomers &^ did[entry.Join], Leaving: did[entry.Leave], Left: did[entry.Last]}
}

// First is the earliest such event about an outpost, or nil.
func (r *Roster) First(act entry.Act, of entry.Outpost) *Event {
	return r.find(func(e *Event) bool { return e.Act == act && e.Of == of })
}

func (r *Roster) find(is func(*Event) bool) *Event {
	for i := range r.Events {
		if is(&r.Events[i]) {
			return &r.Events[i]
		}
	}
	return nil
}

// Start is the stamp above which an outpost's entries lie. If the loss of a sponsor has left two joins, others
// count on the earlier watermark and the newcomer keeps to the later.
func (r *Roster) Start(of entry.Outpost) (start entry.Stamp) {
	for _, e := range r.Events {
		if e.Act == entry.Join && e.Of == of {
			start = max(start, e.FirstWatermark())
		}
	}
	return start
}

// Sponsor is the outpost that writes joins. duty is the entry that made it so, or nil for the first outpost.
func (r *Roster) Sponsor() (sponsor entry.Outpost, duty *Event) {
	for i, e := range r.Events {
		if e.Act == entry.Duty && (duty == nil || e.Term > duty.Term) {
			sponsor, duty = e.Of, &r.Events[i]
		}
	}
	return sponsor, duty
}

// Into is the account that a leaver has last named for its money.
func (r *Roster) Into(leaver entry.Outpost) (into entry.Account) {
	for _, e := range r.Events {
		if e.Act == entry.Leave && e.Of == leaver {
			into = e.Into
		}
	}
	return into
}

// Farewell is the entry by which an outpost has answered a Leave, or nil.
func (r *Roster) Farewell(by entry.Outpost, leave entry.ID) *Event {
	return r.find(func(e *Event) bool {
		return e.Stream == by && (e.Act == entry.Last || e.Act == entry.Farewell && e.After == leave)
	})
}

// Payers has the outposts whose payments to a leaver may not all be final yet. leave is the id of its first Leave.
// An outpost that joins later holds that entry before it serves, and so never pays the leaver.
func (r *Roster) Payers(leave entry.ID, final []entry.Number) (payers entry.Outposts) {
	announced := r.First(entry.Leave, leave.Stream).Stamp
	for o := range (entry.FirstOutposts(len(r.Members)) &^ r.Vacant).All() {
		if join := r.First(entry.Join, o); o != leave.Stream && (join == nil || join.Stamp <= announced) && !r.Farewell(o, leave).Within(final) {
			payers |= 1 << o
		}
	}
	return payers
}

// LeavingBefore has the outposts that announced their leave before another did.
func (r *Roster) LeavingBefore(leaver entry.Outpost) (earlier entry.Outposts) {
	for _, e := range r.Events {
		if e.Act == entry.Leave && e.Of == leaver {
			break
		} else if e.Act == entry.Leave {
			earlier |= 1 << e.Of
		}
	}
	return earlier
}

// Gone has the outposts that no closing needs: their last entries are final, or they have retired.
func (r *Roster) Gone(final []entry.Number) entry.Outposts {
	gone := r.Retired()
	for o := range r.Left.All() {
		if r.First(entry.Last, o).Within(final) {
			gone |= 1 << o
		}
	}
	return gone
}

// Unbounded is the bound of a stream that can bring nothing. It is never sent as a watermark, or a restore of its outpost could never stamp again.
const Unbounded entry.Stamp = math.MaxInt64 - 1<<50

// Bounds turns each stream's usable watermark, in place, into the stamp up to which nothing more can come from it.
//
// A vacant slot holds nobody back. That is safe because its first watermark is no lower than its join,
// and the sponsor's watermark passes the join only where that entry is held.
func (r *Roster) Bounds(usable []entry.Stamp) []entry.Stamp {
	return bounds(r, usable, (*Event).FirstWatermark)
}

// DateBounds is Bounds for the time before which all of each stream's entries are held.
func (r *Roster) DateBounds(heldBefore []entry.Time) []entry.Time {
	return bounds(r, heldBefore, func(join *Event) entry.Time { return join.Date })
}

func bounds[T ~int64](r *Roster, heard []T, first func(join *Event) T) []T {
	if r == nil || !r.Changed() {
		return heard
	}
	for o := range (r.Vacant | r.Left).All() {
		heard[o] = T(Unbounded)
	}
	for o := range r.Current().All() {
		if join := r.First(entry.Join, o); join != nil {
			heard[o] = max(heard[o], first(join))
		}
	}
	for i := range r.Events { // a join that has overtaken its site holds its sponsor's stream back
		if e := &r.Events[i]; e.Act == entry.Join && (int(e.Of) >= len(r.Members) || r.Members[e.Of].Incarnation != e.Incarnation) {
			heard[e.Stream] = min(heard[e.Stream], first(e))
		}
	}
	return heard
}

// Ceiling is the highest stamp that the outpost at home may make final. Beyond it, closings may go on without that outpost.
func (r *Roster) Ceiling(home entry.Outpost, genesis entry.Time) entry.Stamp {
	switch {
	case r == nil:
	case r.Stage == Knocking:
		return entry.OpeningsEnd(genesis)
	case r.Left.Has(home):
		return r.First(entry.Last, home).Stamp
	}
	return math.MaxInt64
}
