package intake

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/positions"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/ledger/streams"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Ingester is the half of a step's background work that takes in pieces and watermarks from the links.
type Ingester struct {
	streams.Membership
	Format *formats.Current
	Store  *streamstore.Store
	// Arrivals lists what the new entries do to accounts.
	Arrivals history.Lister
}

// Result is the result of taking in what the links brought.
type Result struct {
	streamstore.OfferResult
	// Moves are those of the entries that were seen. Openings are those of other outposts that are now held.
	Moves       *history.Moves
	SeenEntries int
	Openings    []entry.Entry
	// Reserved sums by account what their holds have changed, and Changes has their entries that close or rename an account.
	Reserved table.Table[entry.Amount]
	Changes  []entry.Entry
	// Requests are their requests to pay that ask this outpost's accounts, their answers to those from here, and their returns to here that have no details.
	Requests []entry.Entry
	// Events are their entries that change the roster.
	Events []roster.Event
	// Assignments are their entries that give accounts to banks.
	Assignments []positions.Assignment
	// Detailed is by stream, or nil: the last entry that is now held and has details for this outpost, or 0.
	Detailed  []entry.Number
	Heard     []order.Heard
	Conflicts []Conflict
	// Newest is the latest date of the entries that have come below a usable watermark, or 0.
	Newest entry.Time
	Err    error
}

// Conflict is a piece or a watermark that can't belong to a stream. Number is the entry at which that showed.
type Conflict struct {
	Stream entry.Outpost
	Number entry.Number
	Why    string
	// AgainstHeld means that the fault may lie with the entries that are held.
	AgainstHeld bool
}

// Ingest stores the pieces, and works out which watermarks have become usable.
func (ig *Ingester) Ingest(next *Step, known []order.Heard) (in Result) {
	// Beside a large backlog a live stream's share would be next to nothing, and its watermark would
	// fall minutes behind (journal/advices.md).
	least := 0
	if ig.Format.Get() >= formats.V3 {
		least = next.Limit / (4 * ig.Outposts)
	}
	if in.OfferResult, in.Err = ig.Store.Offer(next.Pieces, next.Limit, least); in.Err != nil {
		return in
	}
	for _, run := range in.Seen {
		ig.Arrivals.Add(run.Entries)
		in.SeenEntries += run.Count
	}
	in.Moves = ig.Arrivals.Take()
	report := func(s entry.Outpost, n entry.Number, againstHeld bool, format string, args ...any) {
		in.Conflicts = append(in.Conflicts, Conflict{s, n, ig.Names[s] + fmt.Sprintf(format, args...), againstHeld})
	}
	for _, f := range in.Forks {
		report(f.Stream, f.Number, f.AgainstHeld, "'s stream forks at entry %d: %s", f.Number, f.Why)
	}
	in.Heard, in.Detailed = slices.Clone(known), ig.lastDetailed(in.Held)
	for _, run := range in.Held {
		if run.Opens && run.Stream != ig.Home {
			others := func(e entry.Entry) bool { return e.Kind != entry.Open }
			in.Openings = append(in.Openings, slices.DeleteFunc(run.Entries.Unpack(nil), others)...)
		}
		for rest, n := run.Entries, run.First; (run.Manages || run.Flags&(entry.FlagTerms|entry.FlagReach) != 0) && run.Stream != ig.Home && len(rest) > 0; rest, n = rest[rest.First().Size():], n+1 {
			switch h, more := rest.First(), rest.FirstReserves(); {
			case more != 0:
				*in.Reserved.At(h.From()) += more
			case h.To().Home() == ig.Home && (rest.FirstIsOfRequest() || rest.FirstIsBareReturn()):
				in.Requests = rest[:h.Size()].Unpack(in.Requests)
			case h.Kind() == entry.Close || h.Kind() == entry.Rename:
				in.Changes = rest[:h.Size()].Unpack(in.Changes)
			case h.Kind() == entry.Assign:
				a, _ := positions.AssignmentOf(run.Stream, n, &rest[:h.Size()].Unpack(nil)[0]) // the store has checked its memo
				in.Assignments = append(in.Assignments, a)
			case h.Kind() == entry.Roster:
				if event, err := roster.EventOf(run.Stream, n, &rest[:h.Size()].Unpack(nil)[0]); err == nil {
					in.Events = append(in.Events, event)
				} else if ig.Format.Get() >= formats.V6 { // format 5 passed over the memos that it had blanked
					in.Err = err
					return in
				}
			}
		}
		if run.Entries.First().Stamp() <= known[run.Stream].Usable {
			report(run.Stream, run.First, true, " stamped entry %d below a watermark that it had advertised", run.First)
			if m := &in.Heard[run.Stream]; ig.Format.Get() >= formats.V2 {
				m.Broken = cmp.Or(m.Broken, entry.Watermark{Count: run.First - 1, Time: m.Usable})
			}
		}
	}
	// The order in which closed accounts are heard of decides when each is forwarded.
	slices.SortStableFunc(in.Changes, func(a, b entry.Entry) int { return cmp.Compare(a.From.Home(), b.From.Home()) })
	view := ig.Store.View()
	for _, m := range next.Watermarks {
		in.Heard[m.Stream] = in.Heard[m.Stream].With(m.Watermark).WithClock(order.ClockReport{Count: m.Count, Clock: m.Clock}, view.Count(m.Stream))
	}
	for s := range entry.Outpost(ig.Outposts) {
		if s == ig.Home {
			in.Heard[s] = order.Heard{}
			continue
		}
		in.Heard[s] = in.Heard[s].WithClock(order.ClockReport{}, view.Count(s))
		stampOf := func(n entry.Number) (entry.Stamp, error) {
			if n == view.Count(s) {
				return view.LastStamp(s), nil
			}
			e, _, err := view.Get(s, n)
			return e.Stamp, err
		}
		var whole entry.Entry
		if view.LastStamp(s) > in.Heard[s].Usable {
			if _, whole, in.Err = view.Whole(s, view.Count(s)); in.Err != nil {
				return in
			}
			in.Newest = max(in.Newest, whole.AcceptedAt)
		}
		var broken bool
		if in.Heard[s], broken, in.Err = in.Heard[s].Use(view.Count(s), whole.Stamp, stampOf); in.Err != nil {
			return in
		}
		if broken {
			report(s, in.Heard[s].Waiting[0].Count+1, true, " advertised a watermark that its own entries contradict")
		}
	}
	return in
}
