package service_test

import (
	"fmt"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

func TestAllPagesOfTheBooksShowOneMomentAtAnyReplica(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Node: rig.Real}), rig.Context(t)
	b, other := newBank(t, n, "1-5", ample), newBank(t, n, "6-10", ample)
	pay := func() {
		paid := rig.Must(b.Pay(ctx, &api.Payment{Key: client.NewKey(), From: "earth-1:5", To: "earth-1:6", AmountMinor: 7}))(t)
		eventually(t, "finality", func() bool {
			return rig.Must(b.GetPayment(ctx, &api.GetPaymentRequest{Id: paid.Id, WaitFor: api.StateFinal}))(t).State == api.StateFinal
		})
	}
	pay()
	list, books := new(api.AccountList), new(api.Books)
	var closing, entries int64
	for i := 0; i == 0 || books.NextPage != ""; i++ {
		c := n.Client(0, network.Slot(i%3), client.Config{Token: b.Secret, Pinned: true})
		if i == 0 || list.NextPage != "" {
			list = rig.Must(c.ListAccounts(ctx, &api.ListAccountsRequest{Limit: 4, Page: list.NextPage}))(t)
		}
		books = rig.Must(c.GetBooks(ctx, &api.GetBooksRequest{Limit: 4, Page: books.NextPage}))(t)
		for _, a := range books.Accounts {
			closing += a.ClosingMinor
		}
		if entries += int64(len(books.Entries)); i == 0 {
			_, err := other.GetBooks(ctx, &api.GetBooksRequest{Page: books.NextPage})
			wantReason(t, err, api.ReasonMalformed)
		}
		pay()
	}
	const total = 5*rig.Balance - 7
	equal(t, "the totals, entries and progress", fmt.Sprint(list.TotalMinor, closing, entries, books.Progress), fmt.Sprint(total, total, 6, 1))

	holder := n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, 5)})})
	equal(t, "a holder's list", rig.Must(holder.ListAccounts(ctx, &api.ListAccountsRequest{AsOf: api.AtPosition(rig.Accounts + 4)}))(t).TotalMinor, rig.Balance-14)
}
