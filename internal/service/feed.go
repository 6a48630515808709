package service

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/query"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

// feedSource is what tells the feed of one account from that of all the caller's.
type feedSource struct {
	label label
	topic watch.Topic
	start func(l *ledger.Queries, since ledger.Bound) ([]byte, error)
	read  func(l *ledger.Queries, cursor []byte, limit int) (ledger.Page, error)
	// expiries says whose requests to pay the feed has.
	expiries query.ExpiryFeed
}

// begin gives the cursor of a new feed.
func (f *feedSource) begin(l *ledger.Queries, since ledger.Bound) ([]byte, error) {
	cursor, err := f.start(l, since)
	if err != nil || !f.expiries.Asked {
		return cursor, err
	}
	return l.ExpiriesSince(since, cursor)
}

func (f *feedSource) next(l *ledger.Queries, cursor []byte, limit int) (ledger.Page, error) {
	feed := f.expiries
	feed.Limit, feed.Read = limit, func(cursor []byte) (ledger.Page, error) { return f.read(l, cursor, limit) }
	return l.FollowExpiries(feed, cursor)
}

func (s *queries) feedOf(ctx context.Context, in *api.AccountFeedRequest) (feedSource, error) {
	if in.AllAccounts && in.Account != "" {
		return feedSource{}, malformed("give an account or all_accounts, and not both")
	} else if who := callerOf(ctx); in.AllAccounts {
		accounts := who.Accounts()
		who.ChargeAsSweep()
		return feedSource{s.ofAccounts("feed", accounts), watch.Anything, (*ledger.Queries).FeedOfAllCursor, func(l *ledger.Queries, cursor []byte, limit int) (ledger.Page, error) {
			feed := l.FeedOfAll
			if in.LateDetails {
				feed = l.FeedOfAllWithDetails
			}
			page, err := feed(accounts, cursor, limit)
			who.hideFormerKeys(l, page.Rows)
			return page, err
		}, query.ExpiryFeed{Accounts: accounts, Asked: in.Expiries}}, nil
	}
	account, err := s.readable(ctx, in.Account)
	if err == nil && in.Expiries && account.Home() != s.home {
		err = rpc.Problemf(api.ReasonWrongOutpost, "only its home, %s, knows which of an account's requests to pay have expired", s.net().Name(account.Home()))
	}
	return feedSource{s.feedLabel(account), watch.Account(account), (*ledger.Queries).FeedCursor, func(l *ledger.Queries, cursor []byte, limit int) (ledger.Page, error) {
		if in.LateDetails {
			return l.FeedWithDetails(account, cursor, limit, in.Unreleased)
		} else if in.Unreleased {
			return l.FeedWithUnreleased(account, cursor, limit)
		}
		return l.Feed(account, cursor, limit)
	}, query.ExpiryFeed{Account: account, Asked: in.Expiries}}, err
}

func (s *queries) GetAccountFeed(ctx context.Context, in *api.AccountFeedRequest) (*api.AccountFeedPage, error) {
	source, sourceErr := s.feedOf(ctx, in)
	limit, limitErr := pageSize(in.Limit, api.FeedPage, api.MaxPage)
	at, cursorErr := resume(in.Cursor, source.label)
	if err := cmp.Or(sourceErr, limitErr, cursorErr); err != nil {
		return nil, err
	}
	since := bound(in.Since)
	if in.Since.GetAt() != nil && since == (ledger.Bound{}) {
		since.Position = 1 // position 0 is the very start, where no bound at all means now
	}
	var page ledger.Page
	var start string
	err := s.await(ctx, in.Wait.AsDuration(), &source.topic, func() (done bool, err error) {
		page, err = scan(ctx, s.reading, func(l *ledger.Queries) (_ ledger.Page, err error) {
			if err := at.trusted(); err != nil {
				return ledger.Page{}, err
			}
			if at.place == nil {
				if at.place, err = source.begin(l, since); err != nil {
					return ledger.Page{}, err
				}
				start = at.encode()
			}
			page, err := source.next(l, at.place, limit)
			if err == nil && !in.LateDetails {
				err = addDetails(ctx, l, page.Rows)
			} else if err == nil { // the feed has added all but those that returns borrow
				err = l.BorrowDetails(page.Rows, func(*ledger.Row) bool { return true })
			}
			if err == nil && page.Expired != nil {
				err = addDetails(ctx, l, page.Expired)
			}
			in.Cursor = cursor{label: at.label, place: page.Next}.encode()
			return page, err
		})
		if err == nil { // the next look need not go through the same entries
			at.place = page.Next
		}
		s.wakeAt(ctx, page.NextRelease)
		return len(page.Rows) > 0 || len(page.LateDetails) > 0 || len(page.Expired) > 0 || page.TakenBack != nil || page.More, err
	})
	if err != nil {
		return nil, s.aboutAccount(in.Account, err)
	}
	return &api.AccountFeedPage{
		Entries: s.entries(page.Rows), LateDetails: s.entries(page.LateDetails), Cursor: in.Cursor, StartCursor: start, FinalPosition: uint64(page.FinalPosition),
		Expired: s.entries(page.Expired),
		TakenBack: each(page.TakenBack, func(id *entry.ID) *api.TakenBack {
			return &api.TakenBack{Outpost: s.net().Name(id.Stream), Number: uint64(id.Number)}
		}),
	}, nil
}

// FollowAccount sends a first page at once, so that the caller has a cursor. After
// that an empty page is a heartbeat.
func (s *queries) FollowAccount(ctx context.Context, in *api.AccountFeedRequest, stream apiconnect.LedgerFollowAccountServerStream) error {
	for in.Wait = nil; !s.stopped(); in.Wait = durationpb.New(api.MaxWait) {
		page, err := s.GetAccountFeed(ctx, in)
		if err != nil {
			return err
		}
		if err := stream.Send(page); err != nil {
			return err
		}
	}
	return admission.ErrStopping
}

// pageCompressor works on two pages at a time, which bounds its memory and CPU.
var pageCompressor = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<20)) // the options are valid
	return encoder
})

func (s *queries) GetHistory(ctx context.Context, in *api.HistoryRequest) (*api.HistoryPage, error) {
	within, periodErr := period(in.Since, in.Until)
	if within.ByAcceptance() {
		periodErr = malformed(`the history is in order of stamps, so its bounds are a "position" or a "time"`)
	}
	limit, limitErr := pageSize(in.Limit, api.FeedPage, api.MaxPage)
	if in.Packed {
		limit, limitErr = pageSize(in.Limit, api.MaxPackedPage, api.MaxPackedPage)
	}
	if err := errors.Join(periodErr, limitErr); err != nil {
		return nil, err
	}
	// A reader that has had the last entry asks for the next position, and learns that it is done.
	atEnd := within.Until.Position != 0 && within.Since.Position == within.Until.Position+1
	var page ledger.HistoryPage
	var inDoubt []*api.DoubtSpan
	err := s.await(ctx, in.Wait.AsDuration(), new(watch.Anything), func() (done bool, err error) {
		page, err = scan(ctx, s.reading, func(l *ledger.Queries) (ledger.HistoryPage, error) {
			if err := l.CheckPeriod(within); err != nil && !atEnd {
				return ledger.HistoryPage{}, err
			}
			reader, err := l.History(within)
			if within.Since.Stamp != 0 || within.Until.Stamp != 0 {
				inDoubt = s.doubtSpans(l.DoubtsIn(within))
			}
			switch {
			case err != nil:
				return ledger.HistoryPage{}, err
			case in.Packed:
				return reader.Packed(limit)
			default:
				return reader.Rows(limit)
			}
		})
		return page.Count > 0 || page.Done, err
	})
	if err != nil {
		return nil, err
	}
	if in.Zstd && len(page.Packed) > 0 {
		page.Packed = pageCompressor().EncodeAll(page.Packed, make([]byte, 0, len(page.Packed)/2))
	}
	return &api.HistoryPage{
		Entries: s.entries(page.Rows), Packed: page.Packed, Count: uint32(page.Count),
		LastPosition: max(uint64(page.First)+uint64(page.Count), 1) - 1, Complete: page.Done, FinalPosition: uint64(page.FinalPosition),
		MarkBefore: page.Before, MarkAfter: page.After, DatesInDoubt: inDoubt,
		Incarnations: each(page.Closings.FirstIDs(), func(id *entry.ID) string { return s.net().FormatID(*id) }),
	}, nil
}

func (s *queries) FollowHistory(ctx context.Context, in *api.HistoryRequest, stream apiconnect.LedgerFollowHistoryServerStream) error {
	var place rpc.HistoryPlace
	for in.Wait = durationpb.New(api.MaxWait); !s.stopped(); {
		page, err := s.GetHistory(ctx, in)
		if err != nil {
			return err
		}
		if problem := place.Advance(page); problem != nil {
			return problem
		}
		if err := stream.Send(page); err != nil || page.Complete {
			return err
		}
		if page.Count > 0 {
			in.Since = api.AtPosition(page.LastPosition + 1)
		}
	}
	return admission.ErrStopping
}
