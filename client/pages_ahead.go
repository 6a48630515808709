package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
)

// A replica merges a page on one core, so pagesAhead full pages are asked for at once. That stops once one takes quickPage,
// since on a narrow line they would only make each other late.
const pagesAhead, quickPage = 3, time.Second

// pageFetcher fetches the pages of one reader of the history, whose caller checks that each follows the last.
type pageFetcher struct {
	client   *Client
	ahead    []*pendingPage
	fetching sync.WaitGroup
}

// pendingPage has its page once done is closed, unless the call failed.
type pendingPage struct {
	first uint64
	page  *api.HistoryPage
	done  chan struct{}
}

// get is GetHistory. The request's other fields must stay the same when its start and its limit change.
func (f *pageFetcher) get(ctx context.Context, request *api.HistoryRequest) (page *api.HistoryPage, err error) {
	began := time.Now()
	if len(f.ahead) > 0 && f.ahead[0].first == request.Since.GetPosition() {
		<-f.ahead[0].done
		page, f.ahead = f.ahead[0].page, f.ahead[1:]
	}
	if page == nil {
		f.fetching.Wait()
		f.ahead = nil
		if page, err = f.client.GetHistory(ctx, request); err != nil {
			return nil, err
		}
	}
	if page.Count == api.MaxPackedPage && !page.Complete && time.Since(began) < quickPage {
		f.fetchAfter(ctx, request, page)
	}
	return page, nil
}

// fetchAfter asks only for pages that are known to be full, so none is shorter for having been asked early.
func (f *pageFetcher) fetchAfter(ctx context.Context, request *api.HistoryRequest, page *api.HistoryPage) {
	end := page.FinalPosition
	if until := request.Until.GetPosition(); until > 0 {
		end = min(end, until)
	}
	for n := uint64(len(f.ahead)); n < pagesAhead && page.LastPosition+(n+1)*api.MaxPackedPage <= end; n++ {
		p, later := &pendingPage{first: page.LastPosition + n*api.MaxPackedPage + 1, done: make(chan struct{})}, proto.CloneOf(request)
		later.Since, f.ahead = api.AtPosition(p.first), append(f.ahead, p)
		f.fetching.Go(func() {
			defer close(p.done)
			p.page, _ = f.client.GetHistory(ctx, later) // get asks again
		})
	}
}
