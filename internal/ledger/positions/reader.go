package positions

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/streamstore"
)

// History is the final history at one moment.
type History struct {
	// Names lists the outposts.
	Names   []string
	View    *streamstore.View
	Archive *history.Archive
	// Final counts the final entries of each stream, and Assignments has at least all among them.
	Final       []entry.Number
	Assignments []Assignment
	// Scan is View.Scan, and ends once nobody waits for it. EachStream runs f for all streams, perhaps side by side.
	Scan       func(entry.Outpost, entry.Range, func([]entry.Entry)) error
	EachStream func(f func(entry.Outpost) error) error
}

// A party is a bank, an outpost's other accounts, or one of the ways by which money enters and leaves the ledger.
type party = int32

const (
	cash party = iota
	covers
	firstBank
)

// flows sums what each party has paid each other.
type flows map[[2]party]entry.Total

func (f flows) add(more flows) {
	for pair, sum := range more {
		f[pair] = f[pair].Plus(sum)
	}
}

// reader answers one question about a History.
type reader struct {
	*History
	cache *Cache
	// order has the final assignments.
	order []Assignment
	lots  lots
	// names is by party.
	names   []string
	parties map[string]party
	// sums is the balances by lot after the entries of summed, or nil. Assignments often lie close together.
	sums   []entry.Amount
	summed []entry.Number
}

func (c *Cache) reader(h *History) *reader {
	r := &reader{History: h, cache: c, order: finalOrder(h.Assignments, h.Final), parties: map[string]party{}}
	r.lots = lotsOf(r.order, len(h.Names))
	name := func(name string) {
		if _, known := r.parties[name]; !known {
			r.parties[name], r.names = party(len(r.names)), append(r.names, name)
		}
	}
	name("(cash)")
	name("(covers)")
	for _, outpost := range h.Names {
		name(entry.NoBank(outpost))
	}
	for i := range r.order {
		name(r.order[i].Bank)
	}
	return r
}

// owners gives each lot's party after some of the final assignments.
type owners struct {
	of []party
	// due is the assignments that are still to come.
	due []Assignment
}

func (r *reader) firstOwners() *owners {
	o := &owners{of: make([]party, len(r.lots)), due: r.order}
	for lot, first := range r.lots {
		if !first.None() {
			o.of[lot] = firstBank + party(first.Home())
		}
	}
	return o
}

// reach applies the assignments that sort before a stream's entry. It gives the stamp of the next.
func (r *reader) reach(o *owners, stamp entry.Stamp, stream entry.Outpost) entry.Stamp {
	for ; len(o.due) > 0; o.due = o.due[1:] {
		a := &o.due[0]
		if !a.precedes(stamp, stream) {
			return a.Stamp
		}
		for lot, end := r.lots.span(a); lot < end; lot++ {
			o.of[lot] = r.parties[a.Bank]
		}
	}
	return math.MaxInt64
}

// scanFlows sums some final entries of a stream one by one. It also gives the last one's stamp.
func (r *reader) scanFlows(s entry.Outpost, within entry.Range) (_ flows, last entry.Stamp, _ error) {
	rows := make([][]entry.Total, len(r.names)) // a stream's payers are of few parties
	o, next := r.firstOwners(), entry.Stamp(math.MinInt64)
	err := r.Scan(s, within, func(entries []entry.Entry) {
		for i := range entries {
			e := &entries[i]
			if last = e.Stamp; last >= next {
				next = r.reach(o, last, s)
			}
			from := o.of[r.lots.of(e.From)]
			if e.Kind == entry.Cover {
				from = covers
			}
			if rows[from] == nil {
				rows[from] = make([]entry.Total, len(r.names))
			}
			rows[from][o.of[r.lots.of(e.To)]].Add(e.Amount)
		}
	})
	sums := flows{}
	for from, row := range rows {
		for to, sum := range row {
			if sum != (entry.Total{}) {
				sums[[2]party{party(from), party(to)}] = sum
			}
		}
	}
	return sums, last, err
}

// streamFlows sums a stream's final entries after one count and up to another. It takes whole spans from the cache.
func (r *reader) streamFlows(s entry.Outpost, after, upTo entry.Number) (flows, error) {
	sums, span := flows{}, r.cache.span
	for after < upTo {
		var some flows
		var err error
		end := min(upTo, after-after%span+span)
		if end-after == span {
			some, err = r.spanFlows(s, end)
		} else {
			some, _, err = r.scanFlows(s, entry.Range{First: after + 1, Last: end})
		}
		if err != nil {
			return nil, err
		}
		sums.add(some)
		after = end
	}
	return sums, nil
}

// change is what some entries do to the parties.
type change struct {
	flows flows
	// moved is by party: the balances that assignments have brought it, less those that they have taken.
	moved []entry.Amount
}

// net gives what the change adds to each party's position. Sums may wrap on the way, and the results fit.
func (c *change) net() []entry.Amount {
	net := slices.Clone(c.moved)
	for pair, sum := range c.flows {
		net[pair[0]] -= entry.Amount(sum.Lo)
		net[pair[1]] += entry.Amount(sum.Lo)
	}
	return net
}

// between sums the final entries that one cut has and another lacks.
func (r *reader) between(after, upTo []entry.Number) (*change, error) {
	byStream := make([]flows, len(after))
	err := r.EachStream(func(s entry.Outpost) (err error) {
		byStream[s], err = r.streamFlows(s, after[s], upTo[s])
		return err
	})
	c := &change{flows{}, make([]entry.Amount, len(r.names))}
	for _, sums := range byStream {
		c.flows.add(sums)
	}
	for i := 0; i < len(r.order) && err == nil; i++ {
		if a := &r.order[i]; after[a.Stream] < a.Number && a.Number <= upTo[a.Stream] {
			var moved flows
			moved, err = r.movedBy(a)
			for pair, sum := range moved {
				c.moved[pair[0]] -= entry.Amount(sum.Lo)
				c.moved[pair[1]] += entry.Amount(sum.Lo)
			}
		}
	}
	return c, err
}

// storedBefore gives the last stored balances up to a position, by lot, and the cut that they follow.
func (r *reader) storedBefore(position entry.Position) ([]entry.Amount, []entry.Number, error) {
	set, point, err := r.Archive.SetBefore(position)
	if err != nil {
		return nil, nil, err
	}
	sums := make([]entry.Amount, len(r.lots))
	err = r.Archive.EachBalance(set, 0, math.MaxUint32, func(id entry.Account, balance entry.Amount) bool {
		sums[r.lots.of(id)] += balance
		return true
	})
	return sums, point.Counts, err
}

// sumUpTo brings r.sums to the end of a prefix of the history.
func (r *reader) sumUpTo(prefix []entry.Number) error {
	position, had := history.PositionOf(prefix), history.PositionOf(r.summed)
	set, _, err := r.Archive.SetBefore(position)
	if err == nil && (r.sums == nil || had < set.Position || had > position) {
		r.sums, r.summed, err = r.storedBefore(position)
	}
	if err != nil {
		r.sums = nil
		return err
	}
	byStream := make([][]entry.Amount, len(prefix))
	err = r.EachStream(func(s entry.Outpost) error {
		sums := make([]entry.Amount, len(r.lots))
		byStream[s] = sums
		return r.Scan(s, entry.Range{First: r.summed[s] + 1, Last: prefix[s]}, func(entries []entry.Entry) {
			for i := range entries {
				sums[r.lots.of(entries[i].From)] -= entries[i].Amount
				sums[r.lots.of(entries[i].To)] += entries[i].Amount
			}
		})
	})
	if err != nil {
		return err
	}
	for _, sums := range byStream {
		for lot, sum := range sums {
			r.sums[lot] += sum
		}
	}
	r.summed = prefix
	return nil
}

// prefixTo gives the history up to an assignment.
func (r *reader) prefixTo(a *Assignment) ([]entry.Number, error) {
	prefix := make([]entry.Number, len(r.Final))
	return prefix, r.EachStream(func(s entry.Outpost) (err error) {
		stamp := a.Stamp
		if s > a.Stream {
			stamp--
		}
		prefix[s], err = r.View.CountAt(s, stamp)
		prefix[s] = min(prefix[s], r.Final[s])
		return err
	})
}

// scanMoved works out the balances that an assignment takes from other parties. prefix is the history up to it.
func (r *reader) scanMoved(a *Assignment, prefix []entry.Number) (flows, error) {
	if err := r.sumUpTo(prefix); err != nil {
		return nil, err
	}
	o, moved := r.firstOwners(), flows{}
	r.reach(o, a.Stamp, a.Stream)
	for lot, end := r.lots.span(a); lot < end; lot++ {
		moved.add(flows{{o.of[lot], r.parties[a.Bank]}: {Lo: uint64(r.sums[lot])}})
	}
	return moved, nil
}

// positionsAt gives each party's position after a cut of final entries. A cut by dates is no prefix of the history, so
// from the stored balances some streams go forwards and some back.
func (r *reader) positionsAt(cut []entry.Number) ([]entry.Amount, error) {
	sums, stored, err := r.storedBefore(history.PositionOf(cut))
	if err != nil {
		return nil, err
	}
	o := r.firstOwners()
	if i := slices.IndexFunc(r.order, func(a Assignment) bool { return a.Number > stored[a.Stream] }); i >= 0 {
		o.due = r.order[:i]
	}
	r.reach(o, math.MaxInt64, 0)
	forwards, err := r.between(stored, cut)
	if err != nil {
		return nil, err
	}
	back, err := r.between(cut, stored)
	if err != nil {
		return nil, err
	}
	positions := forwards.net()
	for p, net := range back.net() {
		positions[p] -= net
	}
	for lot, sum := range sums {
		positions[o.of[lot]] += sum
	}
	return positions, nil
}
