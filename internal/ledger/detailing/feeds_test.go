package detailing_test

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// reader follows a feed with details, and fails its test if it is told late details twice, or of a credit that it didn't get as pending.
type reader struct {
	o       *Outpost
	read    func(cursor []byte) (ledger.Page, error)
	cursor  []byte
	pending map[entry.ID]bool
	// known has every row that came with details that were not pending, and late those that came as LateDetails.
	known, late map[entry.ID]ledger.Row
}

func follow(o *Outpost, id entry.Account, ofAll bool) *reader {
	r := &reader{o: o, pending: map[entry.ID]bool{}, known: map[entry.ID]ledger.Row{}, late: map[entry.ID]ledger.Row{}}
	r.read = func(cursor []byte) (ledger.Page, error) { return r.o.FeedWithDetails(id, cursor, 7, false) }
	if ofAll {
		accounts, err := entry.ParseAccountRanges("1-2")
		Must(o.T, err)
		r.read = func(cursor []byte) (ledger.Page, error) { return r.o.FeedOfAllWithDetails(accounts, cursor, 7) }
	}
	var err error
	r.cursor, err = o.FeedCursor(ledger.Bound{Position: 1})
	Must(o.T, err)
	return r
}

func (r *reader) next() (more bool) {
	page, err := r.read(r.cursor)
	Must(r.o.T, err)
	for _, row := range page.LateDetails {
		if _, twice := r.late[row.ID()]; twice || !r.pending[row.ID()] || row.DetailsState == entry.DetailsPending {
			r.o.T.Fatalf("the late details %+v came twice (%v), unasked or pending", row, twice)
		}
		r.late[row.ID()], r.known[row.ID()] = row, row
	}
	for _, row := range page.Rows {
		if row.DetailsState == entry.DetailsPending {
			r.pending[row.ID()] = true
		} else if row.DetailsState != entry.NoDetails {
			r.known[row.ID()] = row
		}
	}
	r.cursor = page.Next
	return len(page.Rows)+len(page.LateDetails) > 0 || page.More
}

func (r *reader) drain() {
	for r.next() {
		continue
	}
}

func TestAFeedGivesEachPendingCreditsDetailsOnceWhateverTheOrderOfParcels(t *testing.T) {
	for seed := range uint64(12) {
		random, all := rand.New(rand.NewPCG(seed, 0)), NewFoundedOutposts(t)
		earth, mars := all[Earth], all[Mars]
		r, paid := follow(mars, payee, seed%2 == 0), map[entry.Number]*entry.Details{}
		for range 60 {
			switch first := 1 + entry.Number(random.IntN(int(earth.Count(Earth)))); random.IntN(5) {
			case 0:
				for n, d := range payMany(earth, 1+random.IntN(30), payee, Account(Mars, 3), payee) {
					if earth.Row(Earth, n).To == payee {
						paid[n] = d
					}
				}
			case 1:
				mars.Step(earth.Entries(mars.Count(Earth) + 1))
			case 2:
				Converge(all)
			case 3:
				mars.Step(earth.ParcelsOf(Mars, numbers(first, first+entry.Number(random.IntN(20)))))
			}
			for range random.IntN(4) {
				r.next()
			}
		}
		Converge(all)
		r.drain()
		Want(t, "whether the feed went on past pending details", len(r.pending) > 0, true)
		mars.HearDetails(earth)
		r.drain()
		Want(t, "the late details", len(r.late), len(r.pending))
		for n, d := range paid {
			Want(t, "the details", r.known[entry.ID{Stream: Earth, Number: n}].Details, *d)
		}
		Want(t, "the credits", len(r.known), len(paid))
	}
}

func TestALiveCreditsDetailsDoNotWaitForTheBacklogs(t *testing.T) {
	for _, ofAll := range []bool{false, true} {
		all := NewFoundedOutposts(t)
		earth, mars := all[Earth], all[Mars]
		r := follow(mars, payee, ofAll)
		payMany(earth, 20, payee)
		mars.Step(earth.Entries(mars.Count(Earth) + 1))
		payMany(earth, 20, Account(Mars, 3))
		live := pay(earth, payee, "live")
		hearEarly(mars, earth, live)
		r.drain()
		Want(t, "the pending credits", len(r.pending), 21)
		mars.Step(earth.ParcelsOf(Mars, numbers(live, live)))
		r.drain()
		Want(t, "the late details", len(r.late), 1)
		Want(t, "the live credit's", r.late[entry.ID{Stream: Earth, Number: live}].Details, *invoice("live"))
	}
}

func TestACursorFitsARequestAndLosesNothingWithThousandsOfGaps(t *testing.T) {
	longtest.Slow(t)
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	paid := map[entry.Number]*entry.Details{}
	for range 10 {
		maps.Copy(paid, payMany(earth, 999, payee))
		dated := &ledger.Batch{}
		for i := range 400 { // the feed passes over the dated ones
			r := ledger.Request{From: payer, To: payee, Amount: 1, Key: earth.NewKey(), Details: invoice("")}
			if i%2 == 0 {
				r.Release = ledger.ReleaseAfter(time.Hour)
			}
			dated.Requests = append(dated.Requests, r)
		}
		earth.Submit(dated)
	}
	hearEveryOther(mars, earth)
	Converge(all)
	cursor, err := mars.FeedCursor(ledger.Bound{Position: 1})
	Must(t, err)
	known, longest := map[entry.Number]entry.Details{}, 0
	for round := range 40 {
		page, err := mars.FeedWithDetails(payee, cursor, 1000, false)
		Must(t, err)
		for _, row := range append(page.Rows, page.LateDetails...) {
			known[row.Number] = row.Details
		}
		if cursor, longest = page.Next, max(longest, len(page.Next)); round == 19 {
			mars.HearDetails(earth)
		}
	}
	if longest < 2*4096 || longest > 2*4096+100 {
		t.Errorf("the longest cursor has %d bytes", longest)
	}
	for n, d := range paid {
		Want(t, "the details", known[n], *d)
	}
}

func TestABacklogsDebtsTakeOneRange(t *testing.T) {
	for _, ofAll := range []bool{false, true} {
		all := NewFoundedOutposts(t)
		r := follow(all[Mars], payee, ofAll)
		payMany(all[Earth], 600, payee, Account(Mars, 3), Account(Earth, 2))
		Converge(all)
		if r.drain(); len(r.pending) != 200 || len(r.cursor) > 60 {
			t.Errorf("the cursor has %d bytes for %d credits", len(r.cursor), len(r.pending))
		}
	}
}

func TestAReaderThatStopsAskingKeepsWhatItIsOwed(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	r := follow(mars, payee, false)
	pay(earth, payee, "a")
	Converge(all)
	r.drain()
	mars.HearDetails(earth)
	page, err := mars.Feed(payee, r.cursor, 10)
	Must(t, err)
	Want(t, "the late details that were not asked for", len(page.LateDetails), 0)
	r.cursor = page.Next
	r.drain()
	Want(t, "the late details", len(r.late), 1)
}

func TestAParcelWakesOnlyTheFeedsThatAwaitDetails(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	mars.Watches = new(watch.Index)
	mars.Crash()
	pay(earth, payee, "a")
	Converge(all)
	var woken []entry.Account
	for _, id := range []entry.Account{payee, Account(Mars, 2)} {
		follow(mars, id, false).drain()
		mars.Watches.Add(&watch.Watch{Wake: func() { woken = append(woken, id) }}, watch.Account(id))
	}
	mars.Tick(time.Second)
	Want(t, "the feeds that a step wakes", len(woken), 0)
	mars.HearDetails(earth)
	Want(t, "whether a parcel wakes just the payee's", len(woken) == 1 && woken[0] == payee, true)
}

func TestARestoreTakesBackWhatAFeedOwed(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	r, backup := follow(mars, payee, false), backUp(earth)
	dropped := pay(earth, payee, "dropped")
	mars.Step(earth.Entries(dropped))
	r.drain()
	all[Earth] = backup
	beginRestore(backup, mars, dropped-1)
	endRestore(all, backup)
	Want(t, "the number", pay(backup, payee, "new"), dropped)
	mars.HearDetails(backup)
	Converge(all)
	r.drain()
	Want(t, "the late details", len(r.late), 0)
	Want(t, "the new credit's details", r.known[entry.ID{Stream: Earth, Number: dropped, Incarnation: 7}].Details, *invoice("new"))
}

// hearEarly gives an outpost one entry that may lie beyond a gap.
func hearEarly(o, from *Outpost, n entry.Number) {
	piece, err := from.Summary().View.Piece(from.Self, n, n, true)
	Must(o.T, err)
	var step ledger.Step
	step.Pieces = append(step.Pieces, piece)
	o.Step(step)
}

func TestLateDetailsNeverComeBeforeTheCreditsInAGap(t *testing.T) {
	for _, ofAll := range []bool{false, true} {
		all := NewFoundedOutposts(t)
		earth, mars := all[Earth], all[Mars]
		r := follow(mars, payee, ofAll)
		pay(earth, payee, "before the gap")
		mars.Step(earth.Entries(mars.Count(Earth) + 1))
		payMany(earth, 20, payee)
		hearEarly(mars, earth, pay(earth, payee, "live"))
		r.drain()
		Converge(all)
		mars.HearDetails(earth)
		r.drain()
		Want(t, "the late details", len(r.late), 2)
		Want(t, "the credits", len(r.known), 22)
	}
}

func TestLateDetailsNeverComeBeforeADatedCredit(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	r := follow(mars, payee, false)
	pay(earth, payee, "a")
	earth.Request(ledger.Request{From: payer, To: payee, Amount: 1, Release: ledger.ReleaseAfter(time.Hour), Details: invoice("dated")})
	pay(earth, payee, "b")
	Converge(all)
	r.drain()
	for _, o := range all {
		o.Tick(2 * time.Hour)
	}
	Converge(all)
	mars.HearDetails(earth)
	r.drain()
	Want(t, "the late details", len(r.late), 2)
	Want(t, "the credits", len(r.known), 3)
}

func TestLateDetailsComeOnceThoughParcelsLeaveHundredsOfGaps(t *testing.T) {
	for _, ofAll := range []bool{false, true} {
		all := NewFoundedOutposts(t)
		earth, mars := all[Earth], all[Mars]
		r, paid := follow(mars, payee, ofAll), payMany(earth, 600, payee)
		hearEveryOther(mars, earth)
		Converge(all)
		r.drain()
		mars.HearDetails(earth)
		r.drain()
		Want(t, "the late details", len(r.late), len(r.pending))
		Want(t, "the credits", len(r.known), len(paid))
	}
}

// hearEveryOther gives an outpost the details of another's odd numbers.
func hearEveryOther(o, from *Outpost) {
	var step ledger.Step
	for n := entry.Number(1); n < from.Count(from.Self); n += 2 {
		step.Parcels = append(step.Parcels, from.ParcelsOf(o.Self, numbers(n, n)).Parcels...)
	}
	o.Step(step)
}
