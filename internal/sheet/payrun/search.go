package payrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet"
)

const (
	// RecentDays is how far back duplicates are looked for, in mission time. It
	// spans a long weekend, and lets a weekly sheet through even two days early.
	RecentDays = 5
	// maxSample is how many rows are enough to show that a sheet has had its memos dropped, added or reworded.
	maxSample = 10_000
	// bystanderPatience is how long a run waits to hear from an outpost that pays none of its rows.
	bystanderPatience = 2 * time.Second
)

// likeness is what a duplicate shares with the payment that it repeats. Its payer may differ.
type likeness struct {
	to     entry.Account
	amount entry.Amount
	memo   string // as compared
}

func (r *Row) likeness() likeness { return likeness{r.To, r.Amount, r.memo} }

// seek adds the digests that find a row's like payments, and those that alike gives.
func (s *search) seek(row *Row) {
	sampled := len(s.sample) < maxSample
	if sampled {
		s.sample[row] = true
	}
	if row.memo != s.lastMemo {
		s.lastMemo, s.lastRewritable = row.memo, rewritable(row.memo)
	}
	if sampled || s.lastRewritable {
		s.digests = append(s.digests, ledger.AnyMemoDigest(row.To, row.Amount))
	} else {
		s.digests = append(s.digests, ledger.PaymentDigest(row.To, row.Amount, row.Memo))
	}
}

// transfer is a payment without its memo.
type transfer struct {
	from, to entry.Account
	amount   entry.Amount
}

// maxMemos is how many different memos of one transfer a row is compared with, which bounds the work for each row.
const maxMemos = 64

// alike gives the likenesses, other than its own, of the payer's payments that a row may repeat:
// with a memo that was rewritten or, for a row of the sample, one that was reworded or is on only one side.
func (s *search) alike(row *Row) (others []likeness) {
	own := row.likeness()
	for _, memo := range s.memos[transfer{row.From, row.To, row.Amount}] {
		if memo != own.memo && (rewritten(own.memo, memo) || s.sample[row] && (memo == "" || reworded(memo, own.memo))) {
			others = append(others, likeness{row.To, row.Amount, memo})
		}
	}
	return others
}

// recentPayment is one that a search found.
type recentPayment struct {
	id       string
	from     entry.Account
	accepted entry.Time
}

// search finds the recent payments that are like some rows.
type search struct {
	*Run
	digests []uint32
	sample  map[*Row]bool
	// Most rows have the memo of the one before.
	lastMemo       string
	lastRewritable bool
	// paying has the outposts that the rows' payers are at, and down those known not to answer.
	paying, down [entry.MaxOutposts]bool
	seesPayees   bool

	mu    sync.Mutex
	found map[likeness][]recentPayment
	memos map[transfer][]string // the latest, as compared
	// failed says why an outpost didn't search its own payments, and unsearched why none did.
	failed, unsearched [entry.MaxOutposts]error
}

var errNotAsked = errors.New("it could not be asked")

// newSearch prepares a search for payments like some rows. Unanswered rows show which outposts are down.
func (r *Run) newSearch(rows, unanswered []*Row) *search {
	s := &search{Run: r, sample: map[*Row]bool{}, found: map[likeness][]recentPayment{}, memos: map[transfer][]string{}, digests: make([]uint32, 0, len(rows))}
	for _, row := range rows {
		s.seek(row)
		s.paying[row.From.Home()], s.seesPayees = true, s.seesPayees || row.To != row.From && r.MayRead(row.To)
	}
	for _, row := range unanswered {
		s.down[row.From.Home()] = true
	}
	return s
}

// run looks through the payments of every outpost where the token could see one like the rows.
func (s *search) run(ctx context.Context) {
	slices.Sort(s.digests)
	s.digests = slices.Compact(s.digests)
	var searching sync.WaitGroup
	for stream := range entry.Outpost(len(s.Network.Outposts)) {
		if s.paying[stream] || s.seesPayees {
			searching.Go(func() { s.searchAnywhere(ctx, stream) })
		}
	}
	searching.Wait()
}

// searchAnywhere asks an outpost for its own payments, or failing that asks a paying one for its copy.
func (s *search) searchAnywhere(ctx context.Context, stream entry.Outpost) {
	err := errNotAsked
	if s.Outposts[stream] != nil && (s.paying[stream] || !s.down[stream]) {
		err = s.searchAt(ctx, stream, stream)
	}
	s.failed[stream] = err
	for home := range entry.Outpost(len(s.Network.Outposts)) {
		if err == nil || !s.paying[home] || home == stream {
			continue
		}
		if err = s.searchAt(ctx, home, stream); err == nil && s.Outposts[stream] != nil {
			s.warn("%s did not answer, so its payments were compared only as far as they have reached %s", s.Network.Name(stream), s.Network.Name(home))
		}
	}
	s.unsearched[stream] = err
}

func (s *search) searchAt(ctx context.Context, at, stream entry.Outpost) error {
	request := &api.FindPaymentsRequest{Outpost: s.Network.Name(stream), Within: durationpb.New(RecentDays * 24 * time.Hour)}
	if !s.paying[at] {
		quick, cancel := context.WithTimeout(ctx, bystanderPatience)
		defer cancel()
		if _, err := s.Outposts[at].LookUpKeys(quick, &api.LookUpKeysRequest{}); err != nil {
			return err
		}
	}
	for request.Digests = range slices.Chunk(s.digests, api.MaxDigests) {
		for more := true; more; more = request.Page != "" {
			page, err := retryRateLimited(ctx, s.Outposts[at].FindPayments, request)
			if err == nil {
				err = s.keep(page.Entries)
			}
			if err != nil {
				return searchError(s.Network.Name(at), err)
			}
			request.Page = page.NextPage
		}
	}
	return nil
}

func searchError(outpost string, err error) error {
	if reason := client.Reason(err); reason == api.ReasonMalformed || reason == api.ReasonNotFound {
		return fmt.Errorf("%s can't look for duplicates until it has been upgraded (%v); wait for that, or pay without the check with --allow-duplicate", outpost, err.Error())
	}
	return fmt.Errorf("%s: looking for duplicates: %w", outpost, err)
}

func (s *search) keep(entries []*api.Entry) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		from, badFrom := s.Network.ParseAccount(e.From)
		to, badTo := s.Network.ParseAccount(e.To)
		if err := cmp.Or(badFrom, badTo); err != nil {
			return err
		}
		like := likeness{to, entry.Amount(e.AmountMinor), sheet.Identity(e.Memo)}
		s.found[like] = append(s.found[like], recentPayment{e.Id, from, entry.TimeOf(e.AcceptedAt.AsTime())})
		t := transfer{from, to, like.amount}
		if memos := s.memos[t]; !slices.Contains(memos, like.memo) {
			s.memos[t] = append(memos[max(0, len(memos)+1-maxMemos):], like.memo)
		}
	}
	return nil
}

// missed says why the search is of no use to rows that are paid at an outpost, if it isn't.
func (s *search) missed(home entry.Outpost) error {
	return cmp.Or(s.failed[home], cmp.Or(s.unsearched[:]...))
}
