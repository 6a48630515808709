// Package openrun opens the accounts of a sheet. A row's key is made from its account, so a sheet
// that is run again, whatever its order, opens only what is left, and brings no balance in twice.
package openrun

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/sheet/payrun"
)

// senders is how many batches are on their way to an outpost, which keeps its log busy while answers travel.
const senders = 4

// readers is how many accounts of one batch's refused rows are read at once.
const readers = 4

// Outpost is the part of a client that a run needs.
type Outpost interface {
	OpenAccounts(context.Context, *api.OpenAccountsRequest) (*api.OpenAccountsResponse, error)
	GetAccountFeed(context.Context, *api.AccountFeedRequest) (*api.AccountFeedPage, error)
}

// Run is one attempt at a sheet.
type Run struct {
	Network *network.Network
	// Outposts must have the home of every row.
	Outposts map[entry.Outpost]Outpost
	// Key, if set, goes into every row's key. Rows that were refused under another are then decided afresh.
	Key            string
	AllowDuplicate bool
	// Answered gets the answers to each batch. Its calls may overlap.
	Answered func(rows []*network.Opening, answers []*api.Answer)
}

// Open sends every row to its home. An outpost that fails gets no more rows, and the others go on.
func (r *Run) Open(ctx context.Context, rows []network.Opening) error {
	byHome := map[entry.Outpost][]*network.Opening{}
	for i := range rows {
		home := rows[i].Account.Home()
		byHome[home] = append(byHome[home], &rows[i])
	}
	var homes errgroup.Group
	for home, rows := range byHome {
		homes.Go(func() error {
			// A failure cancels no batch that is on its way, since that would leave it in doubt.
			batches, failed := errgroup.WithContext(context.WithoutCancel(ctx))
			batches.SetLimit(senders)
			for batch := range slices.Chunk(rows, api.MaxBatch) {
				batches.Go(func() error {
					if failed.Err() != nil {
						return context.Cause(failed)
					}
					return r.send(ctx, home, batch, min(len(rows), senders*api.MaxBatch))
				})
			}
			return batches.Wait()
		})
	}
	return homes.Wait()
}

// send makes one call, with time for all the rows that may be on the line with it.
func (r *Run) send(ctx context.Context, home entry.Outpost, rows []*network.Opening, onTheLine int) error {
	prefix := "sheet:"
	if r.Key != "" {
		prefix = fmt.Sprintf("sheet %.8x:", sha256.Sum256([]byte(r.Key)))
	}
	request := &api.OpenAccountsRequest{Accounts: make([]*api.OpenAccountRequest, len(rows))}
	for i, row := range rows {
		// With numbers of one length, the keys of a sorted sheet rise, and such keys are the cheapest to keep.
		const tenDigits = 10_000_000_000
		request.Accounts[i] = &api.OpenAccountRequest{
			Key: prefix + strconv.FormatUint(tenDigits+uint64(row.Account.Number()), 10)[1:], Account: r.Network.FormatAccount(row.Account),
			Name: row.Name, BalanceMinor: int64(row.Balance), AllowDuplicate: r.AllowDuplicate,
		}
	}
	response, err := payrun.WithTimeFor(onTheLine, r.Outposts[home].OpenAccounts)(ctx, request)
	if err == nil && len(response.Answers) != len(rows) {
		err = errors.New("it did not answer every row")
	}
	if err == nil {
		err = r.findOpened(ctx, home, rows, response.Answers)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.Network.Name(home), err)
	}
	r.Answered(rows, response.Answers)
	return nil
}

// findOpened answers a refused row as a replay if its account was opened with the row's name and balance, under whatever key.
func (r *Run) findOpened(ctx context.Context, home entry.Outpost, rows []*network.Opening, answers []*api.Answer) error {
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(readers)
	for i, row := range rows {
		if answers[i].Outcome == api.OutcomeAccepted {
			continue
		}
		reading.Go(func() error {
			first := &api.AccountFeedRequest{Account: r.Network.FormatAccount(row.Account), Since: &api.Bound{At: &api.Bound_Position{}}, Limit: 1}
			page, err := payrun.RetryRateLimited(ctx, r.Outposts[home].GetAccountFeed, first)
			if reason := client.Reason(err); reason == api.ReasonNotFound || reason == api.ReasonForbidden {
				return nil
			}
			for _, e := range page.GetEntries() {
				if e.Kind == entry.Open.String() && e.Memo == row.Name && e.AmountMinor == int64(row.Balance) {
					answers[i] = &api.Answer{Outcome: api.OutcomeAccepted, Replayed: true, Id: e.Id}
				}
			}
			return err
		})
	}
	return reading.Wait()
}
