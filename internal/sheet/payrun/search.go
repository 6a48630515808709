package payrun

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet"
)

// RecentDays is how far back duplicates are looked for, in mission time. It
// spans a long weekend, and lets a weekly sheet through even two days early.
const RecentDays = 5

// likeness is what a duplicate shares with the payment that it repeats.
type likeness struct {
	from, to entry.Account
	amount   entry.Amount
	memo     string // as compared
}

func (r *Row) likeness() likeness { return likeness{r.From, r.To, r.Amount, r.memo} }

// recentPayment is one that a search found.
type recentPayment struct {
	id       string
	accepted entry.Time
}

// search finds the recent payments that are like some rows, at their payers' homes.
type search [entry.MaxOutposts]outpostSearch

type outpostSearch struct {
	digests []uint32
	found   map[likeness][]recentPayment // oldest first
	err     error
}

func newSearch(rows []*Row) *search {
	var s search
	for _, row := range rows {
		if at := &s[row.From.Home()]; !row.allowed {
			at.digests = append(at.digests, ledger.PaymentDigest(row.To, row.Amount, row.Memo))
		}
	}
	return &s
}

func (s *search) run(ctx context.Context, r *Run) {
	var searching sync.WaitGroup
	for home := range r.Outposts {
		searching.Go(func() {
			if err := s[home].run(ctx, r, home); err != nil {
				s[home].err = fmt.Errorf("%s: looking for duplicates: %w", r.Network.Name(home), err)
			}
		})
	}
	searching.Wait()
}

func (s *outpostSearch) run(ctx context.Context, r *Run, home entry.Outpost) error {
	slices.Sort(s.digests)
	s.found = map[likeness][]recentPayment{}
	request := &api.FindPaymentsRequest{Outpost: r.Network.Name(home), Within: durationpb.New(RecentDays * 24 * time.Hour)}
	for request.Digests = range slices.Chunk(slices.Compact(s.digests), api.MaxDigests) {
		for more := true; more; more = request.Page != "" {
			page, err := retryRateLimited(ctx, r.Outposts[home].FindPayments, request)
			if err != nil {
				return err
			}
			for _, e := range page.Entries {
				from, badFrom := r.Network.ParseAccount(e.From)
				to, badTo := r.Network.ParseAccount(e.To)
				if err := cmp.Or(badFrom, badTo); err != nil {
					return err
				}
				like := likeness{from, to, entry.Amount(e.AmountMinor), sheet.Identity(e.Memo)}
				s.found[like] = append(s.found[like], recentPayment{e.Id, entry.TimeOf(e.AcceptedAt.AsTime())})
			}
			request.Page = page.NextPage
		}
	}
	return nil
}
