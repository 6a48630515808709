package closing

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
)

// A credit that seems lost may lie in a last disk's tail, which only its own outpost can see. Covering it
// and making it again would pay it twice. So wherever a spent credit may be missing, each tail is made again
// in place: as its incarnation opens, and under the stamps that it had, as far as those are still free.
//
// The closer then counts only the covers that are needed before any tail begins. The rest are left to the
// outpost whose tail can begin first, which has room for them all. It rehearses with its tail, and covers what
// is still missing. If there are other tails it must see those first, so the closing opens a life that nobody
// has in its place. That holds finality before its tail, and it is opened by the next closing.
//
// If the first tail's stream has too few stamps for those covers, or would date them after their spending, the lost stream with
// the most stamps takes its part: it waits, tail or not. If none has enough, covers may lie order.RoomForCovers after the advices that
// they stand for. From format 5 on no spending is that close to its credit, so the stream of the first lost credit then has room for all.

// tails sums up the cuts that open with a tail.
type tails struct {
	count int
	// first is the cut whose tail can begin first, above the stamp after. That is Endless if there is none.
	first int
	after entry.Stamp
}

// tailsOf is given, by cut, the stamp that its first entries must lie above.
func tailsOf(c *Closing, after []entry.Stamp, has func(Cut) bool) tails {
	t := tails{after: history.Endless}
	for i, cut := range c.Cuts {
		if !has(cut) {
			continue
		}
		if t.count++; t.count == 1 || roomier(c, after, i, t.first) {
			t.first, t.after = i, after[i]
		}
	}
	return t
}

// roomier reports whether cut i can begin before cut j: by stamp, or else by date.
func roomier(c *Closing, after []entry.Stamp, i, j int) bool {
	return cmp.Or(cmp.Compare(after[i], after[j]), cmp.Compare(c.Cuts[i].Dated, c.Cuts[j].Dated)) < 0
}

// layout is a way to make a closing's tails, and the shortfalls without them.
type layout struct {
	tails     tails
	short     []history.Shortfall
	spendable []entry.Stamp
}

// rehearseForTails gives the tails that are to be made in place, and the shortfalls without them. They are needed if one may have a credit
// that was spent: by a kept entry, or by another tail on an advice. A credit that another tail spent as final is on that tail's disk, and so is kept.
// It raises r.Spendable if it grants the grace.
func (l *Leader) rehearseForTails(c *Closing, r history.Rehearsal, after []entry.Stamp) (tails, []history.Shortfall, error) {
	none, roomiest := tails{after: history.Endless}, c.Cuts[tailsOf(c, after, func(Cut) bool { return true }).first].Stream
	remakes := func(cut Cut) bool { return cut.Remade != 0 }
	orRoomiest := func(cut Cut) bool { return remakes(cut) || cut.Stream == roomiest }
	var chosen *layout
	for _, way := range []struct {
		has       func(Cut) bool
		spendable []entry.Stamp
	}{
		{remakes, r.Spendable},
		{orRoomiest, r.Spendable},
		{remakes, l.withGrace(r.Spendable)},
		{orRoomiest, l.withGrace(r.Spendable)},
	} {
		t := tailsOf(c, after, way.has)
		short, err := l.Rehearse(history.Rehearsal{Counts: r.Counts, Spendable: way.spendable, Split: t.after, ByDate: r.ByDate, OnArrival: r.OnArrival})
		early, late := splitAt(short, t.after)
		advised := t.count > 1 && slices.ContainsFunc(c.Cuts, func(cut Cut) bool { return cut.Remade != 0 && l.Peers[cut.Stream].Tail.Advised > t.after })
		if err != nil {
			return none, nil, err
		} else if late == nil && !advised {
			t = none
		}
		_, earlyFit := place(early, c.Cuts, after)
		_, lateFit := place(late, []Cut{{}}, []entry.Stamp{t.after}) // even if the tails bring nothing
		if !earlyFit || !lateFit {
			continue
		}
		inTime := !slices.ContainsFunc(late, func(s history.Shortfall) bool { return s.Spent < c.Cuts[t.first].Dated })
		if chosen == nil || inTime {
			chosen = &layout{t, short, way.spendable}
		}
		if inTime {
			break
		}
	}
	if chosen != nil {
		copy(r.Spendable, chosen.spendable)
		return chosen.tails, chosen.short, nil
	}
	r.Split = none.after
	short, err := l.Rehearse(r)
	return none, short, err
}

// spentAhead reports whether p is a survivor that has spent on an advice which its frontier has not passed.
func (p *Peer) spentAhead() bool {
	return !p.Recovering && p.Spendable != 0 && p.FinalStamp > p.Frontier
}

// withGrace moves on the stamps of the survivors that have spent ahead.
func (l *Leader) withGrace(spendable []entry.Stamp) []entry.Stamp {
	spendable = slices.Clone(spendable)
	for o, p := range l.Peers {
		if p.spentAhead() {
			spendable[o] += order.RoomForCovers
		}
	}
	return spendable
}

// maxLayouts bounds the attempts to fit a tail and its covers together. Another is needed
// only when a cover has taken the stamp of one of the tail's entries.
const maxLayouts = 8

// openInPlace gives the move that opens this outpost's incarnation with its tail. last says that no other tail is to come.
func (l *Leader) openInPlace(c *Closing, cut Cut, r history.Rehearsal, last bool) (*Move, Wait, error) {
	tail, err := l.TailAfter(c)
	if err != nil {
		return nil, Wait{}, err
	}
	var covers []entry.Entry
	for attempt := 0; ; attempt++ {
		if attempt == maxLayouts {
			tail = nil // it is then made again later, like any other
		}
		r.Tail = cut.restamp(tail, covers)
		short, err := l.Rehearse(r)
		if err != nil {
			return nil, Wait{}, err
		}
		// The closer has counted those that come before any tail, and the next closing sees those that a later tail may fund.
		short = slices.DeleteFunc(short, func(s history.Shortfall) bool {
			return s.By <= r.Split && s.InTail == 0 || s.By > r.Split && !last
		})
		var ok bool
		if covers, ok = cut.coverAround(tail, short); !ok {
			return l.disputed()
		}
		if slices.Equal(cut.restamp(tail, covers), r.Tail) {
			return &Move{Learn: c, Covers: covers, Tail: len(tail)}, Wait{}, nil
		}
	}
}

// coverAround makes the covers of a stream that opens with a tail. One that the tail itself needs comes just before its entry.
func (cut Cut) coverAround(tail []entry.Entry, short []history.Shortfall) ([]entry.Entry, bool) {
	needs := map[int]*history.Shortfall{}
	var others []history.Shortfall
	for _, s := range short {
		if s.InTail != 0 {
			needs[s.InTail-1] = &s
		} else {
			others = append(others, s)
		}
	}
	placed, ok := place(others, []Cut{cut}, []entry.Stamp{cut.OpensAfter})
	if !ok {
		return nil, false
	}
	covers, free := slices.Clone(placed[0]), freeStamps{last: cut.OpensAfter, taken: placed[0]}
	for i := range tail {
		if s := needs[i]; s != nil {
			covers = append(covers, coverFor(s, free.from(tail[i].Stamp-1)))
		}
		free.from(tail[i].Stamp)
	}
	return byStamp(covers), true
}

// restamp moves each entry of a tail on to the first stamp that is free, if its own is not.
func (cut Cut) restamp(tail, covers []entry.Entry) []entry.Entry {
	tail = slices.Clone(tail)
	free := freeStamps{last: cut.OpensAfter, taken: covers}
	for i := range tail {
		tail[i].Stamp = free.from(tail[i].Stamp)
	}
	return tail
}

// freeStamps gives out rising stamps above last, and passes over those of some entries, which are in order.
type freeStamps struct {
	last  entry.Stamp
	taken []entry.Entry
}

func (f *freeStamps) from(least entry.Stamp) entry.Stamp {
	for f.last = max(f.last+1, least); len(f.taken) > 0 && f.taken[0].Stamp <= f.last; f.taken = f.taken[1:] {
		if f.taken[0].Stamp == f.last {
			f.last++
		}
	}
	return f.last
}

func byStamp(entries []entry.Entry) []entry.Entry {
	slices.SortFunc(entries, func(a, b entry.Entry) int { return cmp.Compare(a.Stamp, b.Stamp) })
	return entries
}

// Opening merges the entries that the new incarnation opens with. Times of acceptance never fall within
// a stream, so an entry is dated back if what follows it is earlier, and nothing is dated before Dated.
// A cover that falls inside an atomic batch becomes part of it.
func (cut Cut) Opening(tail, covers []entry.Entry) []entry.Entry {
	entries := byStamp(append(cut.restamp(tail, covers), covers...))
	for i := len(entries) - 2; i >= 0; i-- {
		entries[i].AcceptedAt = min(entries[i].AcceptedAt, entries[i+1].AcceptedAt)
	}
	for i := range entries {
		entries[i].AcceptedAt = max(entries[i].AcceptedAt, cut.Dated)
		if i > 0 && entries[i].Kind == entry.Cover {
			entries[i].Extras = entries[i].Extras.WithMore(entries[i-1].Extras.More())
		}
	}
	return entries
}
