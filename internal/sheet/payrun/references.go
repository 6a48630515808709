package payrun

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// bystanderTime is how long a run waits for a first answer from an outpost that has none of its payers.
// Such an outpost must not keep a sheet from being paid.
const bystanderTime = 3 * time.Second

// withinReach reports whether a command that calls the payers' homes can expect a quick answer from another outpost.
// An emulated network is all on one machine. In a real one, that takes a link as short as those on one planet.
func (r *Run) withinReach(at entry.Outpost, homes *[entry.MaxOutposts]bool) bool {
	return r.Network.Emulator != nil || slices.ContainsFunc(r.Network.Links, func(l network.Link) bool {
		return homes[l.From] && l.To == at && l.Delay < bystanderTime/10
	})
}

// findPaidReferences refuses the New rows whose references an outpost has paid from another account.
// A row's own home would refuse it anyway, but only after the rows before it had been paid.
func (r *Run) findPaidReferences(ctx context.Context, rows []*Row) error {
	var homes [entry.MaxOutposts]bool
	rows = slices.DeleteFunc(having(New, rows), func(row *Row) bool { return !row.claimsReference() })
	for _, row := range rows {
		homes[row.From.Home()] = true
	}
	if len(rows) == 0 {
		return nil
	}
	var paid [entry.MaxOutposts][]*api.LookUpKeysResponse_Paid
	var failures [entry.MaxOutposts]error
	var asking sync.WaitGroup
	for at := range r.Outposts {
		if !homes[at] && !r.withinReach(at, &homes) {
			continue
		}
		asking.Go(func() {
			var err error
			if !homes[at] {
				soon, stop := context.WithTimeout(ctx, bystanderTime)
				defer stop()
				_, err = r.paidReferences(soon, at, rows[:1])
			}
			if err == nil {
				paid[at], err = r.paidReferences(ctx, at, rows)
			}
			if err != nil && (homes[at] || ctx.Err() != nil) {
				failures[at] = fmt.Errorf("%s: %w", r.Network.Name(at), err)
			} else if err != nil {
				r.warn("%s didn't answer, so it was not asked whether this run has paid a row from an account there", r.Network.Name(at))
			}
		})
	}
	asking.Wait()
	for _, p := range slices.Concat(paid[:]...) {
		if row := rows[p.Index]; p.Entry.From != r.Network.FormatAccount(row.From) { // or else it is the row's own, which was still on its way
			row.settle(Refused, p.Entry.Id, api.ReasonKeyReused, conflictMessage(p.Entry.Id, "from "+p.Entry.From))
		}
	}
	return cmp.Or(failures[:]...)
}

// paidReferences asks one outpost. The indexes of its answer are those of rows.
func (r *Run) paidReferences(ctx context.Context, at entry.Outpost, rows []*Row) (paid []*api.LookUpKeysResponse_Paid, _ error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookers)
	for first := 0; first < len(rows); first += api.MaxLookUps {
		group.Go(func() error {
			request := &api.LookUpKeysRequest{}
			for _, row := range rows[first:min(first+api.MaxLookUps, len(rows))] {
				request.References = append(request.References, &api.LookUpKeysRequest_Reference{Key: row.Key(), To: r.Network.FormatAccount(row.To)})
			}
			response, err := RetryRateLimited(ctx, WithTimeFor(min(len(rows), lookers*api.MaxLookUps), r.Outposts[at].LookUpKeys), request)
			mu.Lock()
			defer mu.Unlock()
			for _, p := range response.GetPaidReferences() {
				if int(p.Index) >= len(request.References) || p.Entry == nil {
					return errShort
				}
				p.Index += uint32(first)
				paid = append(paid, p)
			}
			return err
		})
	}
	err := group.Wait()
	return paid, err
}
