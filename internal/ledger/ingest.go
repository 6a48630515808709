package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/storage/streamstore"
)

// ingester is the half of a step's background work that takes in pieces and watermarks from the links.
type ingester struct {
	membership
	format *currentFormat
	store  *streamstore.Store
	// arrivals sums the new entries by account.
	arrivals history.Flows
}

// ingestResult is the result of taking in what the links brought.
type ingestResult struct {
	streamstore.OfferResult
	// flows sums the entries that were seen. openings are those of other outposts that are now held.
	flows     []history.Flow
	seen      int
	openings  []entry.Entry
	heard     []order.Heard
	conflicts []conflict
	err       error
}

// conflict is a piece or a watermark that can't belong to a stream. number is the entry at which that showed.
type conflict struct {
	stream entry.Outpost
	number entry.Number
	why    string
	// againstHeld means that the fault may lie with the entries that are held.
	againstHeld bool
}

// ingest stores the pieces, and works out which watermarks have become usable.
func (ig *ingester) ingest(next *Step, known []order.Heard) (in ingestResult) {
	// Beside a large backlog a live stream's share would be next to nothing, and its watermark would
	// fall minutes behind (journal/advices.md).
	least := 0
	if ig.format.get() >= Format3 {
		least = next.Limit / (4 * ig.outposts)
	}
	if in.OfferResult, in.err = ig.store.Offer(next.Pieces, next.Limit, least); in.err != nil {
		return in
	}
	for _, run := range in.Seen {
		ig.arrivals.AddPacked(run.Entries)
		in.seen += run.Count
	}
	in.flows = ig.arrivals.Take()
	report := func(s entry.Outpost, n entry.Number, againstHeld bool, format string, args ...any) {
		in.conflicts = append(in.conflicts, conflict{s, n, ig.names[s] + fmt.Sprintf(format, args...), againstHeld})
	}
	for _, f := range in.Forks {
		report(f.Stream, f.Number, f.AgainstHeld, "'s stream forks at entry %d: %s", f.Number, f.Why)
	}
	in.heard = slices.Clone(known)
	for _, run := range in.Held {
		if run.Opens && run.Stream != ig.home {
			others := func(e entry.Entry) bool { return e.Kind != entry.Open }
			in.openings = append(in.openings, slices.DeleteFunc(run.Entries.Unpack(nil), others)...)
		}
		if run.Entries.First().Stamp() <= known[run.Stream].Usable {
			report(run.Stream, run.First, true, " stamped entry %d below a watermark that it had advertised", run.First)
			if m := &in.heard[run.Stream]; ig.format.get() >= Format2 {
				m.Broken = cmp.Or(m.Broken, entry.Watermark{Count: run.First - 1, Time: m.Usable})
			}
		}
	}
	view := ig.store.View()
	for _, m := range next.Watermarks {
		in.heard[m.Stream] = in.heard[m.Stream].With(m.Watermark).WithClock(order.ClockReport{Count: m.Count, Clock: m.Clock}, view.Count(m.Stream))
	}
	for s := range entry.Outpost(ig.outposts) {
		if s == ig.home {
			in.heard[s] = order.Heard{}
			continue
		}
		in.heard[s] = in.heard[s].WithClock(order.ClockReport{}, view.Count(s))
		stampOf := func(n entry.Number) (entry.Stamp, error) {
			if n == view.Count(s) {
				return view.LastStamp(s), nil
			}
			e, _, err := view.Get(s, n)
			return e.Stamp, err
		}
		var broken bool
		if in.heard[s], broken, in.err = in.heard[s].Use(view.Count(s), stampOf); in.err != nil {
			return in
		}
		if broken {
			report(s, in.heard[s].Waiting[0].Count+1, true, " advertised a watermark that its own entries contradict")
		}
	}
	return in
}
