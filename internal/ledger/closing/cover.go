package closing

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// An entry that is kept may have spent a credit that no copy has. A cover then stands in for that credit:
// an entry that brings the missing money in, at the start of some lost stream's new incarnation, and so
// below its floor. There is always room for it, since the credit itself lay above its own stream's kept
// entries and every survivor's frontier, and before the payment.
//
// An old copy of a restored outpost may still run, and spend a credit that is newer than the promises, which
// then only seems lost. So the closer covers only for entries that it held when it bid, and otherwise bids again.
//
// There may be thousands, so a closing only counts them. Each restored outpost holds all that the closer
// rehearsed, and works its own out again. They then travel like any other entries.

// place makes a cover for each shortfall, by cut and in order, or reports that there is no room.
// after is by cut: the stamp that its covers must lie above.
//
// Each is stamped as late as it can be, which leaves the history before the lost credit as it
// was shown. It goes to a stream that is known to have lost entries, if one has room.
func place(short []history.Shortfall, cuts []Cut, after []entry.Stamp) (covers [][]entry.Entry, ok bool) {
	var hosts, others []int
	for i, cut := range cuts {
		if cut.Issued > cut.Count {
			hosts = append(hosts, i)
		} else {
			others = append(others, i)
		}
	}
	hosts = append(hosts, others...)
	covers = make([][]entry.Entry, len(cuts))
	slices.SortFunc(short, func(a, b history.Shortfall) int {
		return cmp.Or(cmp.Compare(b.By, a.By), cmp.Compare(b.Account, a.Account))
	})
	for _, s := range short {
		placed := false
		for _, i := range hosts {
			stamp := s.By
			if n := len(covers[i]); n > 0 {
				stamp = min(stamp, covers[i][n-1].Stamp-1)
			}
			if placed = stamp > after[i]; placed {
				covers[i] = append(covers[i], entry.Entry{Kind: entry.Cover, Stamp: stamp, To: s.Account, Amount: s.Amount, Memo: entry.CoverMemo})
				break
			}
		}
		if !placed {
			return nil, false
		}
	}
	for _, list := range covers {
		slices.Reverse(list)
	}
	return covers, true
}

// cover completes a closing that has its cuts and its needs. If it can't, it gives what to do instead.
func (l *Leader) cover(c *Closing) (*Move, Wait, error) {
	var frontier entry.Stamp
	spendable, relies := make([]entry.Stamp, len(l.Peers)), false
	for o, p := range l.Peers {
		if spendable[o] = c.Shown; !p.Recovering {
			spendable[o], frontier = cmp.Or(p.Spendable, history.Endless), max(frontier, p.Frontier)
			relies = relies || slices.ContainsFunc(c.Cuts, func(cut Cut) bool { return p.Final[cut.Stream] > cut.Count })
		}
	}
	short, err := l.Rehearse(c.counts(), spendable)
	if err != nil || short == nil && !relies {
		return nil, Wait{}, err
	}
	c.Spendable = spendable
	if wait := l.awaitFormat4(c); wait.Reason != 0 {
		return nil, wait, nil
	}
	if slices.ContainsFunc(short, func(s history.Shortfall) bool {
		cut, lost := c.Cut(s.Account.Home())
		return lost && (l.HeldAtPromise == nil || l.HeldAtPromise[cut.Stream] < cut.Count)
	}) {
		return &Move{Promise: l.outbid(l.self().Promised)}, Wait{}, nil
	}
	after := make([]entry.Stamp, len(c.Cuts))
	for i, cut := range c.Cuts {
		last, _, err := l.Streams.Get(cut.Stream, cut.Count)
		if err != nil {
			return nil, Wait{}, err
		}
		after[i] = max(frontier, last.Stamp)
	}
	covers, ok := place(short, c.Cuts, after)
	if !ok {
		return nil, l.await(Unfunded, func(o entry.Outpost, _ *Peer) bool {
			return slices.ContainsFunc(short, func(s history.Shortfall) bool { return s.Account.Home() == o })
		}), nil
	}
	for i, list := range covers {
		if cut := &c.Cuts[i]; list != nil {
			cut.Covers, cut.CoveredAfter, cut.Floor = entry.Number(len(list)), list[0].Stamp-1, max(cut.Floor, list[len(list)-1].Stamp)
		}
	}
	return nil, Wait{}, nil
}

// learn gives the move that learns a decided closing, with the covers that it asks of this outpost.
func (l *Leader) learn(c *Closing) (*Move, Wait, error) {
	own := slices.IndexFunc(c.Cuts, func(cut Cut) bool { return cut.Stream == l.Home })
	if !l.self().Opens(c, l.Home) || c.Cuts[own].Covers == 0 {
		return &Move{Learn: c}, Wait{}, nil
	}
	short, err := l.Rehearse(c.counts(), c.Spendable)
	if err != nil {
		return nil, Wait{}, err
	}
	after := make([]entry.Stamp, len(c.Cuts))
	for i, cut := range c.Cuts {
		if after[i] = cut.CoveredAfter; cut.Covers == 0 {
			after[i] = history.Endless
		}
	}
	covers, ok := place(short, c.Cuts, after)
	if !ok || entry.Number(len(covers[own])) != c.Cuts[own].Covers { // its final history is not one that the closer's leads to
		return nil, Wait{Reason: Disputed, Outposts: []entry.Outpost{l.Home}}, nil
	}
	return &Move{Learn: c, Covers: covers[own]}, Wait{}, nil
}

func (c *Closing) counts() (counts []entry.Number) {
	for _, need := range c.Needs {
		counts = append(counts, need.Count)
	}
	return counts
}
