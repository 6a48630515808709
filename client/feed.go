package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/rpc"
)

// feedWait is how long each request of a feed asks to be held.
const feedWait = 20 * time.Second

// leastPage is the fewest entries that a feed falls back to.
const leastPage = 32

// History yields the final history in pages, from request.Since up to
// request.Until or to what is final now, whichever comes first. It ends
// with api.ReasonHistoryChanged if a restore changes entries that it has yielded.
func (c *Client) History(ctx context.Context, request *api.HistoryRequest) iter.Seq2[*api.HistoryPage, error] {
	return c.history(ctx, request, false)
}

// FollowHistory is like History, but waits for more until request.Until is final or
// ctx ends. It skips and repeats nothing, and outlasts failovers and outages.
func (c *Client) FollowHistory(ctx context.Context, request *api.HistoryRequest) iter.Seq2[*api.HistoryPage, error] {
	return c.history(ctx, request, true)
}

func (c *Client) history(ctx context.Context, request *api.HistoryRequest, follow bool) iter.Seq2[*api.HistoryPage, error] {
	return func(yield func(*api.HistoryPage, error) bool) {
		next := proto.CloneOf(request)
		if follow {
			next.Wait = durationpb.New(feedWait)
		}
		var end uint64 // the final position at the first page
		var place rpc.HistoryPlace
		pages := &pageFetcher{client: c}
		defer pages.fetching.Wait()
		size := cmp.Or(request.Limit, api.FeedPage)
		if request.Packed {
			size = cmp.Or(request.Limit, api.MaxPackedPage)
		}
		readAhead(ctx, c, follow, size, yield, func(ctx context.Context, limit uint32) (page *api.HistoryPage, show, last bool, err error) {
			next.Limit = limit
			if page, err = pages.get(ctx, next); err != nil {
				return nil, false, false, err
			}
			if problem := place.Advance(page); problem != nil {
				return nil, false, false, errorOf(problem)
			}
			if end == 0 {
				end = page.FinalPosition
			}
			// A time that is not yet final has no position, so it stays until entries pass it.
			if page.Count > 0 {
				next.Since = api.AtPosition(page.LastPosition + 1)
			}
			return page, page.Count > 0, page.Complete || !follow && (page.Count == 0 || page.LastPosition >= end), nil
		})
	}
}

// FollowAccount yields what happens to an account until ctx ends. It skips and
// repeats nothing, and outlasts failovers and outages. To resume in a later run, save each
// page's Cursor once it is handled. Without a cursor, the first page is empty and marks the start.
func (c *Client) FollowAccount(ctx context.Context, request *api.AccountFeedRequest) iter.Seq2[*api.AccountFeedPage, error] {
	return func(yield func(*api.AccountFeedPage, error) bool) {
		next := proto.CloneOf(request)
		next.Wait = nil // so that "now" is fixed by a cursor before any waiting
		startFirst := func(page *api.AccountFeedPage, err error) bool {
			if page.GetStartCursor() != "" && len(page.Entries)+len(page.Expired) > 0 && !yield(&api.AccountFeedPage{Cursor: page.StartCursor, FinalPosition: page.FinalPosition}, nil) {
				return false
			}
			return yield(page, err)
		}
		readAhead(ctx, c, true, cmp.Or(request.Limit, api.FeedPage), startFirst, func(ctx context.Context, limit uint32) (page *api.AccountFeedPage, show, last bool, err error) {
			next.Limit = limit
			if page, err = c.GetAccountFeed(ctx, next); err != nil {
				return nil, false, false, err
			}
			show = len(page.Entries) > 0 || len(page.TakenBack) > 0 || len(page.LateDetails) > 0 || len(page.Expired) > 0 || next.Wait == nil
			next.Cursor, next.Since, next.Wait = page.Cursor, nil, durationpb.New(feedWait)
			return page, show, false, nil
		})
	}
}

// readAhead yields pages, and fetches each while the caller handles the one
// before. If patient, it keeps trying while the outpost is unavailable. It then asks
// for a smaller page, since the line may be too slow for a whole one, and doubles that with each page that comes.
func readAhead[P any](ctx context.Context, c *Client, patient bool, size uint32, yield func(P, error) bool,
	fetch func(ctx context.Context, limit uint32) (page P, show, last bool, err error),
) {
	ctx, cancel := context.WithCancel(ctx)
	pages := make(chan P)
	defer func() {
		cancel()
		for range pages { // wait for the fetcher to end
		}
	}()
	var failure error
	go func() {
		defer close(pages)
		for limit := size; ; {
			page, show, last, err := fetch(ctx, limit)
			if patient && Unsettled(err) && c.ctx.Err() == nil && rpc.Pause(ctx, maxBackoff) {
				limit = max(limit/4, min(leastPage, size))
				continue
			}
			limit = min(2*limit, size)
			if failure = err; show {
				pages <- page
			}
			if last || err != nil {
				return
			}
		}
	}()
	for page := range pages {
		if !yield(page, nil) {
			return
		}
	}
	if failure != nil {
		var none P
		yield(none, failure)
	}
}
