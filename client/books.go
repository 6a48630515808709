package client

import (
	"cmp"
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
)

// Accounts yields every page of ListAccounts. The last one's TotalMinor is the trial balance.
func (c *Client) Accounts(ctx context.Context, request *api.ListAccountsRequest) iter.Seq2[*api.AccountList, error] {
	return func(yield func(*api.AccountList, error) bool) {
		next := proto.CloneOf(request)
		readAhead(ctx, c, false, cmp.Or(request.Limit, api.MaxPage), yield, func(ctx context.Context, limit uint32) (page *api.AccountList, show, last bool, err error) {
			next.Limit = limit
			page, err = c.ListAccounts(ctx, next)
			next.Page = page.GetNextPage()
			return page, err == nil, next.Page == "", err
		})
	}
}

// Books yields every page of GetBooks: first the token's accounts with their opening and closing balances, and then the period's entries.
func (c *Client) Books(ctx context.Context, request *api.GetBooksRequest) iter.Seq2[*api.Books, error] {
	return func(yield func(*api.Books, error) bool) {
		next := proto.CloneOf(request)
		readAhead(ctx, c, false, cmp.Or(request.Limit, api.MaxPage), yield, func(ctx context.Context, limit uint32) (page *api.Books, show, last bool, err error) {
			next.Limit = limit
			page, err = c.GetBooks(ctx, next)
			next.Page = page.GetNextPage()
			return page, err == nil, next.Page == "", err
		})
	}
}
