package positions

import (
	"math"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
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

// book adds the flows to the parties' positions, or with a sign of -1 takes them away. Sums may wrap on the way, and the results fit.
func (f flows) book(positions []entry.Amount, sign entry.Amount) {
	for pair, sum := range f {
		positions[pair[0]] -= sign * entry.Amount(sum.Lo)
		positions[pair[1]] += sign * entry.Amount(sum.Lo)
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
	// hashes[i] stands for the first i of order.
	hashes []uint64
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
	r.hashes = append(make([]uint64, 0, len(r.order)+1), cacheVersion)
	var text []byte
	for i := range r.order {
		a := &r.order[i]
		name(a.Bank)
		text = wire.Bytes(wire.Words(text[:0], uint64(a.Stream), uint64(a.Stamp), uint64(a.First), uint64(a.Last)), a.Bank)
		r.hashes = append(r.hashes, xxh3.HashSeed(text, r.hashes[i]))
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

// between sums the final entries that one cut has and another lacks.
func (r *reader) between(after, upTo []entry.Number) (flows, error) {
	byStream := make([]flows, len(after))
	err := r.EachStream(func(s entry.Outpost) (err error) {
		byStream[s], err = r.streamFlows(s, after[s], upTo[s])
		return err
	})
	all := flows{}
	for _, sums := range byStream {
		all.add(sums)
	}
	return all, err
}
