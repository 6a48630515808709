package audit

import (
	"context"
	"io"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
)

// pagesAhead is how many pages are fetched while one is read. A replica merges
// one page on one core, which alone is slower than the checker.
const pagesAhead = 3

// span is some consecutive entries in packed form, once done is closed.
type span struct {
	done   chan struct{}
	packed []byte
	err    error
}

// exporter reads a packed history in order, and fetches it in parallel.
type exporter struct {
	ctx    context.Context
	cancel context.CancelFunc
	spans  chan *span
	unread []byte
}

// export streams the packed history after one position and up to another, until the reader is closed.
func export(ctx context.Context, c *client.Client, after, length uint64, compressed bool) io.ReadCloser {
	e := &exporter{spans: make(chan *span, pagesAhead)}
	e.ctx, e.cancel = context.WithCancel(ctx)
	go func() {
		defer close(e.spans)
		for first := after + 1; first <= length; first += api.MaxPackedPage {
			s := &span{done: make(chan struct{})}
			select {
			case e.spans <- s:
				go s.fetch(e.ctx, c, &api.HistoryRequest{
					Since: api.AtPosition(first), Until: api.AtPosition(min(length, first+api.MaxPackedPage-1)), Packed: true, Zstd: compressed,
				})
			case <-e.ctx.Done():
				return
			}
		}
	}()
	return e
}

// fetch outlasts a short outage, so that one doesn't waste a long export.
func (s *span) fetch(ctx context.Context, c *client.Client, request *api.HistoryRequest) {
	defer close(s.done)
	const attempts = 3
	for range attempts {
		if s.packed, s.err = fetchPacked(ctx, c, request); !client.Unsettled(s.err) {
			return
		}
	}
}

func fetchPacked(ctx context.Context, c *client.Client, request *api.HistoryRequest) (packed []byte, _ error) {
	for page, err := range c.History(ctx, request) {
		if err == nil && request.Zstd {
			page.Packed, err = client.Decompress(page)
		}
		switch {
		case err != nil:
			return nil, err
		case packed == nil:
			packed = page.Packed
		default:
			packed = append(packed, page.Packed...)
		}
	}
	return packed, nil
}

func (e *exporter) Read(p []byte) (int, error) {
	for len(e.unread) == 0 {
		s, ok := <-e.spans
		if err := e.ctx.Err(); err != nil {
			return 0, err
		}
		if !ok {
			return 0, io.EOF
		}
		if <-s.done; s.err != nil {
			return 0, s.err
		}
		e.unread = s.packed
	}
	n := copy(p, e.unread)
	e.unread = e.unread[n:]
	return n, nil
}

func (e *exporter) Close() error {
	e.cancel()
	return nil
}
