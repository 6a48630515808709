package advising

import (
	"iter"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// Streams is the entries that the outpost holds, at one moment.
type Streams interface {
	CountAt(s entry.Outpost, stamp entry.Stamp) (entry.Number, error)
	Scan(s entry.Outpost, r entry.Range, visit func([]entry.Entry)) error
	Chain(s entry.Outpost, count entry.Number) ([16]byte, error)
}

// Accounts is the credits of the final history.
type Accounts interface {
	Len() int
	FinalCreditsOf([]entry.Account) []entry.Total
	FinalCredits(home entry.Outpost) iter.Seq2[entry.Account, entry.Total]
}

// A round writes one advice. Rounds come several times as often as the links send one, so that those
// find a fresh one. A larger advice takes longer to write and to send, so its rounds are rarer (journal/advices.md).
// One that has no base goes by all the accounts that there are.
const (
	leastRound      = 10 * time.Second
	roundPerAccount = 125 * time.Microsecond
	roundPerListed  = 60 * time.Microsecond
)

// A link repeats an advice of largeAdvice accounts less often than every 40 s, so from there on new credits go in a recent advice too.
// That lists who was paid in the time between two whole rounds and recentSlack, so it is sent a few times and joins on to any whole advice.
const (
	largeAdvice = 1 << 14
	recentSlack = 2 * time.Minute
)

// Draft is the small part of the advice that is being kept up for one outpost. Its fields are part of the stored format.
type Draft struct {
	Receiver entry.Outpost
	// Through only rises. Goal is each stream's entries up to it, while a round is under way.
	Through entry.Stamp
	Goal    []entry.Number `json:",omitempty"`
	// Summed is by stream: the entries that the totals include. Floor is the highest stamp that they started with.
	Summed []entry.Number
	Floor  entry.Stamp
	// Due is when the next round may start. It is 0 while the receiver is not behind.
	Due entry.Time
	// Hash is that of the last advice, which puts it in the digest.
	Hash uint64

	// The rest is zero until every outpost reads format 5.

	// Base is the stamp that the receiver has confirmed, and Listed how many accounts the last advice had.
	Base   entry.Stamp `json:",omitempty"`
	Listed int         `json:",omitempty"`
	// The totals know each account that was paid after Since, once the entries of Earlier have been read too.
	Since   entry.Stamp `json:",omitempty"`
	Earlier *Recount    `json:",omitempty"`
	// These leave it to the step's work to read the final credits: of the accounts that the totals have, and of all others.
	SkipsToFinal bool `json:",omitempty"`
	ListsAll     bool `json:",omitempty"`

	// The rest is zero until every outpost reads format 7, and while the advice is small.

	// Window is how far back the round's recent advice goes, and ListedRecent how many accounts the last one had.
	Window       time.Duration `json:",omitempty"`
	ListedRecent int           `json:",omitempty"`
	// OnlyRecent means that the round writes nothing else, as none does that starts before WholeDue.
	OnlyRecent bool       `json:",omitempty"`
	WholeDue   entry.Time `json:",omitempty"`
}

// Author is an outpost's drafts.
type Author struct {
	Home entry.Outpost
	// Grown says that the roster has more than the founders.
	Grown bool
	// Final is read by the background work, which holds no lock.
	Final Accounts
	// Drafts is replaced and never changed in place.
	Drafts []Draft
	// These are by receiver. Advices are not stored, since the next round writes them again.
	totals  [entry.MaxOutposts]*totals
	advices [entry.MaxOutposts]written
}

// written is the newest advices for one outpost. Either may be nil.
type written struct{ whole, recent []advice.Chunk }

// Outlook is what a step knows.
type Outlook struct {
	// Behind has a bit for each outpost that should get advices.
	Behind uint64
	// Based means that advices may have a base. Confirmed is then that of the step.
	Based     bool
	Confirmed []entry.Stamp
	// Large is the accounts in an advice from which a recent one goes beside it, or 0 if none may.
	Large int
	// KeepsAhead means that a draft which is far ahead of the final history doesn't wait for it. Before format 6 it did.
	KeepsAhead bool
	// Usable is each stream's usable watermark. Limit bounds every advice besides.
	Usable []entry.Stamp
	Limit  func() (entry.Stamp, error)
	Now    entry.Time
	// StepEntries is how many entries one step may sum.
	StepEntries int
	Streams     Streams
	Final       history.Point
	Accounts    Accounts
	// Horizon is the stamp before which no entry may be read.
	Horizon entry.Stamp
}

// Schedule starts the rounds that are due, and drops the drafts that would be no loss.
func (a *Author) Schedule(o *Outlook) error {
	var drafts []Draft
	for to := range entry.Outpost(len(o.Usable)) {
		d := Draft{Receiver: to}
		if i := slices.IndexFunc(a.Drafts, func(d Draft) bool { return d.Receiver == to }); i >= 0 && o.Based == (a.Drafts[i].Base != 0) {
			d = a.Drafts[i]
		}
		if o.Behind&(1<<to) == 0 || to == a.Home {
			// It may fall behind again, and a draft can stand for weeks of entries.
			if a.advices[to], d.Goal, d.Due, d.WholeDue = (written{}), nil, 0, 0; d.Summed == nil || d.Through <= o.Final.Stamp {
				a.totals[to] = nil
				continue
			}
		} else if d.Goal == nil && o.Now >= d.Due {
			if err := a.startRound(&d, o); err != nil {
				return err
			}
		}
		drafts = append(drafts, d)
	}
	a.Drafts = drafts
	return nil
}

func (a *Author) startRound(d *Draft, o *Outlook) error {
	d.Due = o.Now.Add(max(leastRound, time.Duration(o.Accounts.Len())*roundPerAccount))
	if o.Based {
		d.pace(o)
		d.Base = max(d.Base, 1)
		if o.Confirmed != nil && o.Confirmed[d.Receiver] > 0 {
			d.Base = o.Confirmed[d.Receiver]
		}
	}
	through, err := o.Limit()
	if err != nil {
		return err
	}
	for s, usable := range o.Usable {
		if entry.Outpost(s) != d.Receiver {
			through = min(through, usable)
		}
	}
	if d.Summed == nil || o.Final.Stamp <= through && d.Through <= o.Final.Stamp && d.lacks(o.Final.Counts) > a.costOfSkipping(d, o) {
		a.startFromFinal(d, o)
	}
	if err := a.reachBack(d, o); err != nil {
		return err
	}
	if through > o.Final.Stamp {
		aboutToBeFinal, err := d.countsAt(o.Streams, min(through, o.Usable[d.Receiver]))
		if err != nil {
			return err
		}
		worthWaiting := o.StepEntries
		if o.KeepsAhead { // no credit clears until the finalizer has come as far as the draft
			worthWaiting += between(o.Final.Counts, d.Summed)
		}
		if d.lacks(aboutToBeFinal) > worthWaiting {
			through = o.Final.Stamp // the finalizer is about to sum those entries anyway
		}
	}
	if d.Through = max(d.Through, through); d.Through >= d.Floor {
		d.Goal, err = d.countsAt(o.Streams, d.Through)
	}
	return err
}

// pace says what a round with a base writes, and when the next is due.
func (d *Draft) pace(o *Outlook) {
	every := max(leastRound, time.Duration(d.Listed)*roundPerListed)
	if d.Due = o.Now.Add(every); o.Large == 0 || d.Listed < o.Large {
		d.Window, d.ListedRecent, d.OnlyRecent, d.WholeDue = 0, 0, false, 0
		return
	}
	if d.Window, d.OnlyRecent = every+recentSlack, o.Now < d.WholeDue; !d.OnlyRecent {
		d.WholeDue = d.Due
	}
	d.Due = min(d.WholeDue, o.Now.Add(max(leastRound, time.Duration(d.ListedRecent)*roundPerListed)))
}

// costOfSkipping is how many entries could be summed in the time that startFromFinal takes.
func (a *Author) costOfSkipping(d *Draft, o *Outlook) int {
	if d.Base == 0 {
		return o.Accounts.Len()
	}
	return min(o.Accounts.Len(), o.StepEntries+a.totals[d.Receiver].len/2)
}

func (a *Author) startFromFinal(d *Draft, o *Outlook) {
	switch {
	case d.Base == 0:
		a.beginTotals(d.Receiver)
		a.totals[d.Receiver].listAll(o.Accounts, d.Receiver, 1)
	case d.Summed == nil:
		a.beginTotals(d.Receiver)
		d.Since = o.Final.Stamp
	default:
		d.SkipsToFinal = true
	}
	d.Summed, d.Floor = slices.Clone(o.Final.Counts), o.Final.Stamp
	d.Summed[d.Receiver] = 0
}

func (a *Author) beginTotals(to entry.Outpost) { a.totals[to] = newTotals(to) }

// reachBack finds who was paid between the base and the draft's start. It lists every account if that costs less than reading those entries, or they may be cold.
func (a *Author) reachBack(d *Draft, o *Outlook) error {
	if d.Base >= d.Since {
		return nil
	} else if d.Base < o.Horizon {
		d.Earlier, d.Since, d.ListsAll = nil, 0, true
		return nil
	}
	from, err := d.countsAt(o.Streams, d.Base)
	if err != nil {
		return err
	}
	end, err := d.countsAt(o.Streams, d.Since)
	if d.Earlier != nil {
		end = d.Earlier.End
	}
	if d.Earlier, d.Since = (&Recount{from, end}), d.Base; between(from, end) > o.Accounts.Len() {
		d.Earlier, d.Since, d.ListsAll = nil, 0, true
	}
	return err
}

func (d *Draft) countsAt(streams Streams, stamp entry.Stamp) (counts []entry.Number, err error) {
	counts = make([]entry.Number, len(d.Summed))
	for s := range entry.Outpost(len(counts)) {
		if s != d.Receiver && err == nil {
			counts[s], err = streams.CountAt(s, stamp)
		}
	}
	return counts, err
}

// lacks is how many of the entries up to counts are still to be summed.
func (d *Draft) lacks(counts []entry.Number) int {
	return between(d.Summed, counts) - int(counts[d.Receiver])
}

// between is how many entries lie above one count of each stream, up to another.
func between(from, to []entry.Number) (entries int) {
	for s, count := range to {
		entries += int(max(count, from[s]) - from[s])
	}
	return entries
}

// Behind is that of the last Outlook.
func (a *Author) Behind() (outposts uint64) {
	for _, d := range a.Drafts {
		if d.Due != 0 {
			outposts |= 1 << d.Receiver
		}
	}
	return outposts
}

// Advices gives the newest advices for each outpost that is behind.
func (a *Author) Advices() (all [][]advice.Chunk) {
	for _, d := range a.Drafts {
		for _, chunks := range [...][]advice.Chunk{a.advices[d.Receiver].whole, a.advices[d.Receiver].recent} {
			if chunks != nil {
				all = append(all, chunks)
			}
		}
	}
	return all
}

// Forget drops every draft.
func (a *Author) Forget() { *a = Author{Home: a.Home, Grown: a.Grown, Final: a.Final} }

// Widen follows a roster that has grown.
func (a *Author) Widen(outposts int) {
	a.Drafts, a.Grown = slices.Clone(a.Drafts), true
	for i := range a.Drafts {
		d := &a.Drafts[i]
		if d.Goal, d.Summed = entry.Fit(d.Goal, outposts), entry.Fit(d.Summed, outposts); d.Earlier != nil {
			d.Earlier = &Recount{entry.Fit(d.Earlier.Done, outposts), entry.Fit(d.Earlier.End, outposts)}
		}
	}
}
