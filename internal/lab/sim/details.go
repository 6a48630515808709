package sim

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica"
)

// detailsLoad is the state of a world whose clients give their payments details. It is nil in any other.
type detailsLoad struct {
	*check.Details
	feeds []*detailsFeed
}

// detailsFeed follows some of an outpost's accounts, as a reader that asks for late details.
type detailsFeed struct {
	home entry.Outpost
	// account is the only one that it follows, unless it follows all.
	account entry.Account
	cursor  []byte
	// owed has the credits that it has been given with their details pending, and has yet to be given again.
	owed map[entry.ID]bool
	// drained says that its last page was empty.
	drained bool
}

// AddDetails has clients give most payments details, and follow feeds for them. Finish then checks what every outpost has shown.
func (w *World) AddDetails() {
	w.details, w.Options.Ledger.FilePages = &detailsLoad{Details: w.Checker.NewDetails()}, 2
	for home := range entry.Outpost(len(w.Outposts)) {
		for _, account := range []entry.Account{0, entry.NewAccount(home, 1)} {
			w.details.feeds = append(w.details.feeds, &detailsFeed{home: home, account: account, owed: map[entry.ID]bool{}})
		}
	}
	var follow func()
	follow = func() {
		w.followDetails(pick(w.Sim, w.details.feeds...))
		w.Sim.After(w.upTo(40*ms), follow)
	}
	follow()
}

// someDetails gives the details of a request that has its key. It draws nothing, so that other worlds stay as they are.
func (w *World) someDetails(r *ledger.Request) *entry.Details {
	if w.details == nil || r.Kind != entry.Payment && r.Kind != entry.Hold && r.Kind != request.Capture && r.Kind != request.Refund && !r.NeedsV7() {
		return nil
	}
	sum := xxh3.HashString128(r.Key)
	d := entry.Details{UETR: sum.Bytes(), EndToEndID: fmt.Sprint("INV-", sum.Hi%100_000)}
	d.UETR[6], d.UETR[8] = 0x40, 0x80
	switch sum.Lo % 8 {
	case 0, 1:
		return nil
	case 2:
		d = entry.Details{Remittance: "Miete für " + r.Key}
	case 3:
		d.Remittance = workload.Longest(r.Key)
	}
	return &d
}

// notePaid follows an answer to a request at its home.
func (w *World) notePaid(home entry.Outpost, r *ledger.Request, a ledger.Answer) {
	if w.details == nil || r.Kind == request.Cancel || a.Number == 0 || a.Outcome != ledger.Accepted && a.Reason != ledger.PossibleDuplicate {
		return
	}
	paid := check.DetailsPaid{KeyLost: a.Outcome != ledger.Accepted}
	if r.Details != nil {
		paid.Details = *r.Details
	}
	if r.Kind == request.Capture {
		paid.Hold = *r.Of
	}
	w.details.Paid(a.ID(home), paid)
}

func (w *World) sawDetails(l *ledger.Ledger, rows []ledger.Row, atRest bool) {
	life := l.Summary().Closings.Current(l.Home)
	for i := range rows {
		if row := &rows[i]; !row.To.None() {
			w.details.Saw(row.ID(), check.DetailsShown{At: l.Home, Life: life, Payee: row.To.Home(), State: row.DetailsState, Details: row.Details, AtRest: atRest})
			w.Require(row.DetailsState != entry.DetailsLost || row.To.Home() != l.Home || l.Summary().Details.Lossy().Has(row.ID().Stream), "the details of %v are lost, and a search would not say so", row.ID())
		}
	}
}

// readAt runs a read at a replica, unless that can't serve one.
func readAt(m *Machine, read func(*ledger.Ledger) error) {
	m.Receive(0, func(r *replica.Replica) {
		process := m.process
		r.ReadAsync(func(l *ledger.Ledger, err error) {
			if err == nil && m.process == process {
				_ = r.Check(read(l)) // it may have found damage, and the caller asks again
			}
		})
	})
}

// followDetails asks some replica for a feed's next page.
func (w *World) followDetails(f *detailsFeed) {
	readAt(pick(w.Sim, w.Outposts[f.home]...), func(l *ledger.Ledger) error {
		page, err := f.next(l)
		if errors.Is(err, ledger.ErrBadCursor) { // an operator has given up the branch that it followed
			f.cursor, f.owed = nil, map[entry.ID]bool{}
			return nil
		} else if f.drained = errors.Is(err, ledger.ErrNotFound); err != nil {
			return err
		}
		for _, void := range page.TakenBack {
			maps.DeleteFunc(f.owed, func(id entry.ID, _ bool) bool { return id.Stream == void.Stream && id.Number >= void.Number })
		}
		restored := l.Summary().Closings.Current(l.Home) != 0 // details that the feed gave may have become pending again
		for _, row := range page.LateDetails {
			w.Require(row.DetailsState != entry.DetailsPending, "a feed gave the late details of %v as pending", row.ID())
			w.Require(f.owed[row.ID()] || restored, "a feed gave the late details of %v twice, or without having given them as pending", row.ID())
			delete(f.owed, row.ID())
		}
		for _, row := range page.Rows {
			if row.DetailsState == entry.DetailsPending && (f.account.None() || row.To == f.account) {
				f.owed[row.ID()] = true
			}
		}
		w.sawDetails(l, append(page.LateDetails, page.Rows...), false)
		f.cursor, f.drained = page.Next, len(page.Rows)+len(page.LateDetails) == 0 && !page.More
		return nil
	})
}

func (f *detailsFeed) next(l *ledger.Ledger) (_ ledger.Page, err error) {
	if f.cursor == nil {
		if f.cursor, err = l.FeedCursor(ledger.Bound{}); err != nil {
			return ledger.Page{}, err
		}
	}
	if !f.account.None() {
		return l.FeedWithDetails(f.account, f.cursor, 20, false)
	}
	all, err := entry.ParseAccountRanges(fmt.Sprint("1-", entry.MaxAccountNumber))
	if err != nil {
		return ledger.Page{}, err
	}
	return l.FeedOfAllWithDetails(all, f.cursor, 500)
}

// settleDetails waits for all details to arrive, and judges what every replica and feed has shown. All entries must be final.
func (w *World) settleDetails() {
	if w.details == nil {
		return
	}
	for _, m := range w.staying() {
		shown, read := false, entry.Position(0)
		w.Await(2*time.Minute, m.String()+" to have and show all its details", func() bool {
			readAt(m, func(l *ledger.Ledger) (err error) {
				if !shown && l.Summary().Details.Awaited() == nil {
					err = w.showAllDetails(l, &read)
					shown = err == nil
				}
				return err
			})
			w.Sim.Run(20 * ms)
			return shown
		})
	}
	for _, f := range w.details.feeds {
		if f.drained = false; !(w.left | w.stopped).Has(f.home) {
			w.Await(time.Minute, "a feed with details to catch up", func() bool { w.followDetails(f); return f.drained })
			w.Require(len(f.owed) == 0, "a feed of %s never gave the details of %d credits: %v", w.Net.Name(f.home), len(f.owed), f.owed)
		}
	}
	for o := range w.left.All() {
		w.details.Retired(o)
	}
	w.t.Logf("the details that were shown: %v", w.details.Settle())
}

// showAllDetails goes on after the entries that it has read, since on a bounded disk they may not all fit in the cache.
func (w *World) showAllDetails(l *ledger.Ledger, read *entry.Position) error {
	reader, err := l.History(ledger.Period{Since: ledger.Bound{Position: *read + 1}})
	rows := 5000
	if w.Archives != nil { // the cache has eight small extents
		rows = 100
	}
	for err == nil {
		var page ledger.HistoryPage
		if page, err = reader.Rows(rows); err != nil || page.Count == 0 {
			break
		}
		if err = l.AddDetails(page.Rows, nil); err == nil {
			w.sawDetails(l, page.Rows, true)
			*read += entry.Position(page.Count)
		}
	}
	return err
}
