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
)

// RecentDays is how far back duplicates are looked for, in mission time. It
// spans a long weekend, and lets a weekly sheet through even two days early.
const RecentDays = 5

// likeness is what a duplicate shares with the payment that it repeats. Their memos must also pass sameMemo.
type likeness struct {
	from, to entry.Account
	amount   entry.Amount
	memo     paidText // bare
}

func (r *Row) likeness() likeness { return likeness{r.From, r.To, r.Amount, paidText{text: r.memo}} }

// orUnknown gives what is filed under a likeness, and under the same with an unknown text.
func orUnknown[T any](filed map[likeness][]T, l likeness) []T {
	same := filed[l]
	l.memo = paidText{unknown: true}
	if unknown := filed[l]; unknown != nil {
		return slices.Concat(same, unknown)
	}
	return same
}

func (l likeness) anyPayer() likeness { return likeness{0, l.to, l.amount, l.memo} }

// recentPayment is one that a search found.
type recentPayment struct {
	id       string
	accepted entry.Time
}

// spelling is the payments of one likeness that have the very same memo.
type spelling struct {
	memo     paidText
	payments []recentPayment // oldest first
}

// search finds the recent payments that are like some rows, whoever paid them. It asks the rows' homes.
type search [entry.MaxOutposts]outpostSearch

type outpostSearch struct {
	rows    int
	digests []uint32
	found   map[likeness][]*spelling
	err     error
	// textless has the rows that may lack their text, which may then be any payment's remittance.
	textless map[likeness]bool
}

func newSearch(rows []*Row) *search {
	var s search
	for _, row := range rows {
		if at := &s[row.From.Home()]; !row.allowed {
			at.rows++
			at.digests = ledger.AppendDigests(at.digests, row.To, row.Amount, row.Text())
			if row.MayLackText() {
				if at.textless == nil {
					at.textless = map[likeness]bool{}
				}
				at.digests, at.textless[row.likeness()] = append(at.digests, ledger.AnyMemoDigest(row.To, row.Amount)), true
			}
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
	s.digests, s.found = slices.Compact(s.digests), map[likeness][]*spelling{}
	if len(s.digests) == 0 {
		return nil
	}
	// A row may have been paid from any outpost whose keys this run can look up.
	for stream := range r.Outposts {
		if err := s.inStream(ctx, r, home, stream); err != nil {
			return err
		}
	}
	return nil
}

func (s *outpostSearch) inStream(ctx context.Context, r *Run, home, stream entry.Outpost) error {
	request := &api.FindPaymentsRequest{Outpost: r.Network.Name(stream), Within: durationpb.New(RecentDays * 24 * time.Hour)}
	for request.Digests = range slices.Chunk(s.digests, api.MaxDigests) {
		for more := true; more; more = request.Page != "" {
			page, err := RetryRateLimited(ctx, WithTimeFor(min(s.rows, api.MaxPage), r.Outposts[home].FindPayments), request)
			if err != nil {
				return err
			}
			for _, e := range page.Entries {
				from, badFrom := r.Network.ParseAccount(e.From)
				to, badTo := r.Network.ParseAccount(e.To)
				if err := cmp.Or(badFrom, badTo); err != nil {
					return err
				}
				paid := textOf(e)
				if e.Memo == "" && e.Remittance != "" && s.textless[likeness{from: from, to: to, amount: entry.Amount(e.AmountMinor)}] {
					paid = paidText{unknown: true}
				}
				like := likeness{from, to, entry.Amount(e.AmountMinor), paidText{bareMemo(paid.text), paid.unknown}}
				i := slices.IndexFunc(s.found[like], func(known *spelling) bool { return known.memo == paid })
				if i < 0 {
					i, s.found[like] = len(s.found[like]), append(s.found[like], &spelling{memo: paid})
				}
				same := s.found[like][i]
				same.payments = append(same.payments, recentPayment{e.Id, entry.TimeOf(e.AcceptedAt.AsTime())})
			}
			request.Page = page.NextPage
		}
	}
	return nil
}
