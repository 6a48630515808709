package advising

import (
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// Work is one step's summing. It is a pure function of the state at that step.
type Work func() (Result, error)

// Result is what a step's Work came to.
type Result struct {
	// Entries is how many it read. More means that it stopped at its limit.
	Entries int
	More    bool
	// Listed is how many accounts it wrote in advices that have a base.
	Listed  int
	drafts  []Draft
	advices map[entry.Outpost][]advice.Chunk
}

// Begin gives the work of the rounds that are under way, up to limit entries.
func (a *Author) Begin(streams Streams, lastClosing uint64, limit int) Work {
	drafts := a.Drafts
	return func() (r Result, err error) {
		if !slices.ContainsFunc(drafts, func(d Draft) bool { return d.Goal != nil || d.SkipsToFinal || d.ListsAll }) {
			return r, nil
		}
		r.drafts, r.advices = slices.Clone(drafts), map[entry.Outpost][]advice.Chunk{}
		for i := range r.drafts {
			d := &r.drafts[i]
			if a.readFinal(d); d.Goal == nil {
				continue
			}
			read, err := a.sum(d, streams, limit-r.Entries)
			if r.Entries += read; err != nil {
				return r, err
			}
			if d.Earlier != nil || !slices.Equal(d.Summed, d.Goal) {
				r.More = true
			} else {
				if r.advices[d.Receiver], err = a.write(d, streams, lastClosing); err != nil {
					return r, err
				}
				r.Listed += d.Listed
			}
		}
		return r, nil
	}
}

// readFinal does what Schedule has left to the background.
func (a *Author) readFinal(d *Draft) {
	if d.SkipsToFinal {
		a.totals[d.Receiver].skipToFinal(a.Final, d.Floor)
	}
	if d.ListsAll {
		a.totals[d.Receiver].listAll(a.Final, d.Receiver, d.Floor)
	}
	d.SkipsToFinal, d.ListsAll = false, false
}

// sum reads up to limit of the entries that a round needs.
func (a *Author) sum(d *Draft, streams Streams, limit int) (read int, err error) {
	paid, before := payments{to: a.totals[d.Receiver]}, d.Summed
	if d.Base != 0 {
		paid.final = a.Final
	}
	defer paid.flush()
	if d.Summed, err = scan(streams, before, d.Goal, limit, paid.reader(d.Receiver, true)); err != nil {
		return 0, err
	}
	if read = between(before, d.Summed); d.Earlier == nil {
		return read, nil
	}
	before = d.Earlier.Done
	done, err := scan(streams, before, d.Earlier.End, limit-read, paid.reader(d.Receiver, false))
	d.Earlier = d.Earlier.after(done)
	return read + between(before, done), err
}

// write ends a round.
func (a *Author) write(d *Draft, streams Streams, lastClosing uint64) ([]advice.Chunk, error) {
	h := &advice.Header{Author: a.Home, Receiver: d.Receiver, LastClosing: lastClosing, Through: d.Through, Counts: d.Goal, Grown: a.Grown}
	for s := 0; d.Base != 0 && s < len(h.Counts); s++ {
		chain, err := chainAt(streams, entry.Outpost(s), h.Counts[s])
		if h.Chains = append(h.Chains, chain); err != nil {
			return nil, err
		}
	}
	var count int
	chunks := advice.CutSince(h, d.Base, a.totals[d.Receiver].paidAfter(d.Base, &count))
	if d.Goal, d.Hash = nil, 0; d.Base != 0 {
		d.Listed = count
	}
	for _, c := range chunks {
		d.Hash = xxh3.HashSeed(c.Encoded, d.Hash)
	}
	return chunks, nil
}

func chainAt(streams Streams, s entry.Outpost, count entry.Number) (advice.Chain, error) {
	chain, err := streams.Chain(s, count)
	return advice.Chain(chain[:]), err
}

// Preserve must be shown each step's final moves before they are settled, after that step's Work and on its terms. An
// account that the totals lack has its final credits as its total, so the totals must take those before they change.
func (a *Author) Preserve(moves *history.Moves) {
	for _, d := range a.Drafts {
		if d.Base == 0 {
			continue
		}
		paid := payments{to: a.totals[d.Receiver], final: a.Final}
		for id := range moves.RemoteCredits(d.Receiver) {
			if _, kept := paid.to.get(id); !kept {
				paid.add(payment{payee: id})
			}
		}
		paid.flush()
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
