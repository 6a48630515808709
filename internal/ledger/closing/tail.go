package closing

import (
	"cmp"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// A credit that seems lost may lie in a last disk's tail, which only its own outpost can see. Covering it
// and making it again would pay it twice. So wherever a spent credit may be missing, each tail is made again
// in place: as its incarnation opens, and under the stamps that it had, as far as those are still free.
//
// A lost stream can host a cover just when it could have had the credit: it must have a free stamp before the spending, and
// a clock that had not passed it. The closer counts only the covers that no stream with a tail can host. Each of the rest is
// left to the stream with the most stamps among those that can. That host rehearses with its tail, and covers what is still missing.
//
// A host must first see every tail that could have one of its credits. Until then a closing opens a vacant life in its
// place, which holds finality before its tail, and a later closing opens it.
//
// If a host has too few stamps, lost streams with no tail wait as hosts too. If none has enough, covers may lie the closer's Room after
// the advices that they stand for. From format 5 on no spending is that close to its credit, so the stream that lost a credit has room for it.

// tails is the cuts that open in place, by index.
type tails struct {
	cuts []int
	// hosting lists those of them that are hosts, in the same order. Each has fewer stamps than the last, and an earlier clock.
	hosting []int
	hosts   history.Hosts
}

// byRoom lists a closing's cuts, the one that can begin first at the start. after is by cut: the stamp that its first entries must lie above.
func byRoom(c *Closing, after []entry.Stamp) (cuts []int) {
	for i := range c.Cuts {
		cuts = append(cuts, i)
	}
	slices.SortStableFunc(cuts, func(i, j int) int {
		return cmp.Or(cmp.Compare(after[i], after[j]), cmp.Compare(c.Cuts[i].Dated, c.Cuts[j].Dated))
	})
	return cuts
}

// tailsOf takes the cuts that a test picks, and the roomiest so many, of those that have any room. A closing that doesn't go by dates has one host at most.
func tailsOf(c *Closing, after []entry.Stamp, roomiest int, picks func(Cut) bool) (t tails) {
	for rank, i := range byRoom(c, after) {
		if rank >= roomiest && !picks(c.Cuts[i]) || after[i] == history.Endless {
			continue
		}
		host := history.Host{After: after[i]}
		if t.cuts = append(t.cuts, i); c.ByDate != 0 {
			host.Dated = c.Cuts[i].Dated
		}
		if t.hosts == nil || host.Dated < t.hosts[len(t.hosts)-1].Dated {
			t.hosting, t.hosts = append(t.hosting, i), append(t.hosts, host)
		}
	}
	return t
}

// waiting lists the hosts that have yet to see another tail. No other host's tail can have a credit of the last host.
func (t tails) waiting() []int {
	if len(t.cuts) > len(t.hosting) {
		return t.hosting
	}
	return t.hosting[:max(len(t.hosting)-1, 0)]
}

// share gives the shortfalls of a host, or for -1 those that the closer counts.
func (t tails) share(host int, short []history.Shortfall) []history.Shortfall {
	return slices.DeleteFunc(slices.Clone(short), func(s history.Shortfall) bool { return t.hosts.Of(&s) != host })
}

// placeEarly places the covers that the closer counts, in the streams that don't open in place.
func (t tails) placeEarly(short []history.Shortfall, cuts []Cut, after []entry.Stamp) ([][]entry.Entry, bool) {
	after = slices.Clone(after)
	for _, i := range t.cuts {
		after[i] = history.Endless
	}
	return place(t.share(-1, short), cuts, after)
}

// fit reports whether every cover has room, even if the tails bring nothing, and whether each can be dated in time.
func (t tails) fit(short []history.Shortfall, cuts []Cut, after []entry.Stamp) (room, inTime bool) {
	for i, host := range t.hosts {
		if _, ok := place(t.share(i, short), []Cut{{}}, []entry.Stamp{host.After}); !ok {
			return false, false
		}
	}
	spent := map[entry.Account]entry.Time{}
	for _, s := range t.share(-1, short) {
		spent[s.Account] = s.Spent
	}
	covers, room := t.placeEarly(short, cuts, after)
	for i, list := range covers {
		if slices.ContainsFunc(list, func(e entry.Entry) bool { return spent[e.To] < cuts[i].Dated }) {
			return true, false
		}
	}
	return room, room
}

// layout is a way to make a closing's tails, and the shortfalls without them.
type layout struct {
	tails
	short     []history.Shortfall
	spendable []entry.Stamp
}

// layOut gives the plainest layout that dates every cover in time, or else the plainest with room for all, or else nil.
func (l *Leader) layOut(c *Closing, spendable, after []entry.Stamp) (chosen *layout, _ error) {
	for _, spendable := range [][]entry.Stamp{spendable, l.withGrace(spendable)} {
		for roomiest := range len(c.Cuts) + 1 {
			way, err := l.rehearse(c, tailsOf(c, after, roomiest, func(cut Cut) bool { return cut.Remade != 0 }), spendable)
			if err != nil {
				return nil, err
			}
			if room, inTime := way.fit(way.short, c.Cuts, after); inTime {
				return way, nil
			} else if room && chosen == nil {
				chosen = way
			}
		}
	}
	return chosen, nil
}

// rehearse keeps the tails only if one may have a credit that was spent: by a kept entry, or by another tail on an advice.
// A credit that another tail spent as final is on that tail's disk, and so is kept.
func (l *Leader) rehearse(c *Closing, t tails, spendable []entry.Stamp) (*layout, error) {
	short, err := l.Rehearse(history.Rehearsal{Counts: c.counts(), Spendable: spendable, Hosts: t.hosts, ByDate: c.ByDate, OnArrival: c.OnArrival})
	advised := len(t.cuts) > 1 && slices.ContainsFunc(c.Cuts, func(cut Cut) bool {
		return cut.Remade != 0 && l.Peers[cut.Stream].Tail.Advised > t.hosts[0].After
	})
	if len(t.share(-1, short)) == len(short) && !advised {
		t = tails{}
	}
	return &layout{t, short, spendable}, err
}

// spentAhead reports whether p is a survivor that has spent on an advice which its frontier has not passed.
func (p *Peer) spentAhead() bool {
	return !p.Recovering && p.Spendable != 0 && p.FinalStamp > p.Frontier
}

// withGrace moves on the stamps of the survivors that have spent ahead.
func (l *Leader) withGrace(spendable []entry.Stamp) []entry.Stamp {
	spendable = slices.Clone(spendable)
	for o, p := range l.participants() {
		if p.spentAhead() {
			spendable[o] += l.Room.Stamps()
		}
	}
	return spendable
}

// maxLayouts bounds the attempts to fit a tail and its covers together. Another is needed
// only when a cover has taken the stamp of one of the tail's entries.
const maxLayouts = 8

// openInPlace gives the move that opens this outpost's incarnation with its tail. host is its place in r.Hosts, or -1.
func (l *Leader) openInPlace(c *Closing, cut Cut, r history.Rehearsal, host int) (*Move, Wait, error) {
	tail, err := l.TailAfter(c)
	if err != nil {
		return nil, Wait{}, err
	}
	var covers []entry.Entry
	var own []history.Shortfall
	for attempt := 0; ; attempt++ {
		if attempt == maxLayouts {
			tail, own = nil, nil // it is then made again later, like any other
		}
		r.Tail = cut.restamp(tail, covers)
		short, err := l.Rehearse(r)
		if err != nil {
			return nil, Wait{}, err
		}
		// The closer has counted those that no host can take, unless the tail itself needs them.
		short = slices.DeleteFunc(short, func(s history.Shortfall) bool {
			if of := r.Hosts.Of(&s); of >= 0 {
				return of != host
			}
			return s.InTail == 0
		})
		// A debit that a cover has moved past some credit did not spend it. Dropping the cover would only move the debit back.
		if attempt == 0 {
			own = slices.DeleteFunc(slices.Clone(short), func(s history.Shortfall) bool { return s.InTail == 0 })
		}
		short = append(slices.DeleteFunc(short, func(s history.Shortfall) bool { return s.InTail != 0 }), own...)
		var ok bool
		if covers, ok = cut.coverAround(tail, short); !ok {
			return l.disputed()
		}
		// These covers are enough unless a credit of the tail now comes later than was rehearsed.
		if slices.EqualFunc(cut.restamp(tail, covers), r.Tail, func(made, rehearsed entry.Entry) bool { return made.Stamp <= rehearsed.Stamp }) {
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
	cut.keepTailDates(tail, others)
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

// keepTailDates has each shortfall covered before the tail's entries that are dated later. Dates never fall within a stream,
// so they would otherwise be dated back. The covers that this leaves no room take the stream's first stamps, and the tail moves up.
func (cut Cut) keepTailDates(tail []entry.Entry, short []history.Shortfall) {
	wanted, crowded := make([]entry.Stamp, len(short)), cut.OpensAfter
	for i, s := range short {
		wanted[i] = s.By
		if later := sort.Search(len(tail), func(j int) bool { return tail[j].AcceptedAt > s.Spent }); later < len(tail) {
			wanted[i] = min(s.By, tail[later].Stamp-1)
		}
	}
	for i, by := range slices.Sorted(slices.Values(wanted)) {
		if least := cut.OpensAfter + entry.Stamp(i+1); by < least {
			crowded = least
		}
	}
	for i := range short {
		short[i].By = min(short[i].By, max(wanted[i], crowded))
	}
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
