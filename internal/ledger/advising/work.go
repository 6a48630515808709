package advising

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
)

// Work is one step's summing. It is a pure function of the state at that step.
type Work func() (Result, error)

// Result is what a step's Work came to.
type Result struct {
	// Entries is how many it read. More means that it stopped at its limit.
	Entries int
	More    bool
	drafts  []Draft
	advices map[entry.Outpost][]advice.Chunk
}

// Begin gives the work of the rounds that are under way, up to limit entries.
func (a *Author) Begin(streams Streams, lastClosing uint64, limit int) Work {
	drafts := a.Drafts
	return func() (r Result, err error) {
		if !slices.ContainsFunc(drafts, func(d Draft) bool { return d.Goal != nil }) {
			return r, nil
		}
		r.drafts, r.advices = slices.Clone(drafts), map[entry.Outpost][]advice.Chunk{}
		for i := range r.drafts {
			d := &r.drafts[i]
			if d.Goal == nil {
				continue
			}
			t, before := a.totals[d.Receiver], d.lacks(d.Goal)
			if d.Summed, err = scan(streams, d.Summed, d.Goal, limit-r.Entries, t.adder(d.Receiver)); err != nil {
				return r, err
			}
			if r.Entries += before - d.lacks(d.Goal); !slices.Equal(d.Summed, d.Goal) {
				r.More = true
				continue
			}
			chunks := advice.Cut(&advice.Header{Author: a.Home, Receiver: d.Receiver, LastClosing: lastClosing, Through: d.Through, Counts: d.Goal}, t.inOrder())
			r.advices[d.Receiver], d.Goal, d.Hash = chunks, nil, 0
			for _, c := range chunks {
				d.Hash = xxh3.HashSeed(c.Encoded, d.Hash)
			}
		}
		return r, nil
	}
}

// Install gives effect to the result of the last Work.
func (a *Author) Install(r *Result) {
	if r.drafts != nil {
		a.Drafts = r.drafts
	}
	for to, chunks := range r.advices {
		a.advices[to] = chunks
	}
}

// scan visits up to limit of the entries that lie between two counts of each stream, and gives the counts that it reached.
func scan(streams Streams, from, to []entry.Number, limit int, visit func(entry.Outpost, []entry.Entry)) ([]entry.Number, error) {
	reached := slices.Clone(from)
	for s := range reached {
		reached[s] = max(from[s], min(to[s], from[s]+entry.Number(limit)))
		limit -= int(reached[s] - from[s])
		stream := entry.Outpost(s)
		if err := streams.Scan(stream, entry.Range{First: from[s] + 1, Last: reached[s]}, func(entries []entry.Entry) { visit(stream, entries) }); err != nil {
			return nil, err
		}
	}
	return reached, nil
}

// credits reports whether another outpost's entry counts in the advices for home.
func credits(e *entry.Entry, home entry.Outpost) bool {
	return e.To.Home() == home && (e.Kind == entry.Payment || e.Kind == entry.Cover) && e.Amount != 0 && !e.Dated()
}

// adder adds the credits to an outpost's accounts. It must be given only other outposts' entries.
func (t *totals) adder(home entry.Outpost) func(entry.Outpost, []entry.Entry) {
	return func(_ entry.Outpost, entries []entry.Entry) {
		for i := range entries {
			if e := &entries[i]; credits(e, home) {
				t.At(e.To).Add(e.Amount)
			}
		}
	}
}

// inOrder lists the totals by account, since the table's own order differs between replicas.
func (t *totals) inOrder() []advice.Credit {
	ids, values := t.Accounts(), t.Values()
	if len(t.order) < len(ids) {
		for i := len(t.order); i < len(ids); i++ {
			t.order = append(t.order, int32(i))
		}
		slices.SortFunc(t.order, func(i, j int32) int { return cmp.Compare(ids[i], ids[j]) })
	}
	credits := make([]advice.Credit, len(ids))
	for n, i := range t.order {
		credits[n] = advice.Credit{Account: ids[i], Total: *values.At(int(i))}
	}
	return credits
}
