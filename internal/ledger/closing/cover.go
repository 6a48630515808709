package closing

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// An entry that is kept may have spent a credit that no copy has. A cover then stands in for that credit:
// an entry that brings the missing money in, at the start of some lost stream's new incarnation, and so
// below its floor. There is always room for it, since the credit itself lay above its own stream's kept
// entries and every survivor's frontier, and at least order.RoomForCovers before the payment.
//
// An old copy of a restored outpost may still run, and spend a credit that is newer than the promises, which
// then only seems lost. So the closer covers only for entries that it held when it bid, and otherwise bids again.
//
// There may be thousands, so a closing only counts them. Each restored outpost holds all that the closer
// rehearsed, and works its own out again. They then travel like any other entries.

// place makes a cover for each shortfall, by cut and in order, or reports that there is no room.
// after is by cut: the stamp that its covers must lie above.
//
// Each is stamped and dated as late as it can be, which leaves the history and the periods before the lost credit as they were shown.
// It goes to a stream whose clock had not passed the spending, and then to one that is known to have lost entries, if such a one has room.
func place(short []history.Shortfall, cuts []Cut, after []entry.Stamp) (covers [][]entry.Entry, ok bool) {
	covers = make([][]entry.Entry, len(cuts))
	slices.SortFunc(short, func(a, b history.Shortfall) int {
		return cmp.Or(cmp.Compare(b.By, a.By), cmp.Compare(b.Account, a.Account))
	})
	for _, s := range short {
		host, best := -1, entry.Entry{}
		for i, cut := range cuts {
			stamp := s.By
			if n := len(covers[i]); n > 0 {
				stamp = min(stamp, covers[i][n-1].Stamp-1)
			}
			if stamp > after[i] && (host < 0 || cut.fitness(&s) > cuts[host].fitness(&s)) {
				host, best = i, coverFor(&s, stamp)
			}
		}
		if host < 0 {
			return nil, false
		}
		covers[host] = append(covers[host], best)
	}
	for _, list := range covers {
		slices.Reverse(list)
	}
	return covers, true
}

func coverFor(s *history.Shortfall, stamp entry.Stamp) entry.Entry {
	return newCover(stamp, min(s.Spent, entry.Time(stamp).Reading()), s.Account, s.Amount)
}

func newCover(stamp entry.Stamp, date entry.Time, to entry.Account, amount entry.Amount) entry.Entry {
	return entry.Entry{Kind: entry.Cover, Stamp: stamp, AcceptedAt: date, To: to, Amount: amount, Memo: entry.CoverMemo}
}

// fitness is the higher, the likelier it is that the cut's stream had the credit that s lacks.
func (cut Cut) fitness(s *history.Shortfall) (score int) {
	if cut.Dated <= s.Spent {
		score += 2
	}
	if cut.Issued > cut.Count {
		score++
	}
	return score
}

// cover completes a closing that has its cuts and its needs. If it can't, it gives what to do instead.
//
// It counts credits by their dates too, beyond all that is final anywhere, from where each outpost rehearses. Only
// a debit from before format 5 can be dated before a credit that it spent, and no restore may stop for such a one.
func (l *Leader) cover(c *Closing) (*Move, Wait, error) {
	for _, p := range l.participants() {
		c.ByDate = max(c.ByDate, p.Frontier, 1)
	}
	move, wait, err := l.coverAsRehearsed(c)
	if wait.Reason == Unfunded && c.ByDate != 0 {
		c.ByDate = 0
		return l.coverAsRehearsed(c)
	}
	if c.Spendable == nil {
		c.ByDate = 0
	}
	return move, wait, err
}

func (l *Leader) coverAsRehearsed(c *Closing) (*Move, Wait, error) {
	var frontier entry.Stamp
	spendable, relies := make([]entry.Stamp, len(l.Peers)), false
	for o, p := range l.participants() {
		if spendable[o] = c.Shown; !p.Recovering {
			spendable[o], frontier = cmp.Or(p.Spendable, history.Endless), max(frontier, p.Frontier)
			relies = relies || slices.ContainsFunc(c.Cuts, func(cut Cut) bool { return p.Final[cut.Stream] > cut.Count })
		}
	}
	for o := range l.absent.All() {
		spendable[o] = history.Endless
	}
	var ended []int
	after := make([]entry.Stamp, len(c.Cuts))
	for i, cut := range c.Cuts {
		last, _, err := l.Streams.Get(cut.Stream, cut.Count)
		if err != nil {
			return nil, Wait{}, err
		}
		after[i] = max(frontier, last.Stamp, entry.Stamp(cut.Dated)-1)
		// Nobody waits for an outpost before its first watermark or after its last entry, so no cover may lie there.
		if l.Starts != nil {
			after[i] = max(after[i], l.Starts[cut.Stream])
		}
		var motion entry.Motion
		if last.Kind == entry.Roster {
			if motion, err = entry.MotionOf(cut.Stream, last.Memo); err != nil {
				return nil, Wait{}, fmt.Errorf("entry %d of stream %d can't be read: %w", cut.Count, cut.Stream, err)
			}
		}
		if motion.Act == entry.Last || l.self().Roster.Vacant.Has(cut.Stream) {
			ended = append(ended, i)
		}
	}
	if err := l.spendOnArrival(c, spendable, after); err != nil {
		return nil, Wait{}, err
	}
	for _, i := range ended {
		after[i] = history.Endless
	}
	way, err := l.layOut(c, spendable, after)
	if err == nil && way == nil {
		if c.ByDate != 0 { // a late date is better than a credit that is both covered and made again
			return nil, Wait{Reason: Unfunded}, nil
		}
		way, err = l.rehearse(c, tails{}, spendable)
	}
	if err != nil || way.short == nil && !relies && way.cuts == nil {
		return nil, Wait{}, err
	}
	return l.follow(c, way, after)
}

// follow writes a layout into a closing.
func (l *Leader) follow(c *Closing, way *layout, after []entry.Stamp) (*Move, Wait, error) {
	short := way.short
	c.Spendable = way.spendable
	if slices.ContainsFunc(short, func(s history.Shortfall) bool {
		cut, lost := c.Cut(s.Account.Home())
		return lost && (l.HeldAtPromise == nil || l.HeldAtPromise[cut.Stream] < cut.Count)
	}) {
		return &Move{Promise: l.outbid(l.self().Promised)}, Wait{}, nil
	}
	covers, ok := way.placeEarly(short, c.Cuts, after)
	if !ok {
		return nil, l.await(Unfunded, func(o entry.Outpost, _ *Peer) bool {
			return slices.ContainsFunc(short, func(s history.Shortfall) bool { return s.Account.Home() == o })
		}), nil
	}
	for i, list := range covers {
		if cut := &c.Cuts[i]; list != nil {
			cut.Covers, cut.OpensAfter, cut.Floor = entry.Number(len(list)), list[0].Stamp-1, max(cut.Floor, list[len(list)-1].Stamp)
		} else if slices.Contains(way.cuts, i) {
			cut.InPlace, cut.OpensAfter = true, after[i]
			for o, stamp := range c.Spendable { // only the grace for covers, and credit on arrival, can reach above the floor
				if !l.absent.Has(entry.Outpost(o)) && (l.Peers[o].spentAhead() || c.OnArrival&(1<<o) != 0) {
					cut.Floor = max(cut.Floor, stamp)
				}
			}
		}
	}
	for _, i := range way.waiting() {
		c.Cuts[i].Opens = NewLife(l.Random()) | vacant
	}
	return nil, Wait{}, nil
}

// learn gives the move that learns a decided closing, with the entries that it asks of this outpost.
func (l *Leader) learn(c *Closing) (*Move, Wait, error) {
	own := slices.IndexFunc(c.Cuts, func(cut Cut) bool { return cut.Stream == l.Home })
	if !l.self().Opens(c, l.Home) || c.Cuts[own].OpensAfter == 0 {
		return &Move{Learn: c}, Wait{}, nil
	}
	after := make([]entry.Stamp, len(c.Cuts))
	for i, cut := range c.Cuts {
		after[i] = cmp.Or(cut.OpensAfter, history.Endless)
	}
	tails := tailsOf(c, after, 0, func(cut Cut) bool { return cut.InPlace })
	r := history.Rehearsal{Counts: c.counts(), Home: l.Home, Spendable: c.Spendable, Hosts: tails.hosts, ByDate: c.ByDate, OnArrival: c.OnArrival}
	if c.Cuts[own].InPlace {
		return l.openInPlace(c, c.Cuts[own], r, slices.Index(tails.hosting, own))
	}
	short, err := l.Rehearse(r)
	if err != nil {
		return nil, Wait{}, err
	}
	covers, ok := tails.placeEarly(short, c.Cuts, after)
	if !ok || entry.Number(len(covers[own])) != c.Cuts[own].Covers {
		return l.disputed()
	}
	return &Move{Learn: c, Covers: covers[own]}, Wait{}, nil
}

// disputed is for an outpost whose final history is not one that the closer's leads to.
func (l *Leader) disputed() (*Move, Wait, error) {
	return nil, Wait{Reason: Disputed, Outposts: []entry.Outpost{l.Home}}, nil
}

func (c *Closing) counts() (counts []entry.Number) {
	for _, need := range c.Needs {
		counts = append(counts, need.Count)
	}
	return counts
}
