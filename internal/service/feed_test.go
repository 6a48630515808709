package service_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

func TestFinalHistory(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 2, Node: rig.Real})
	home, far, ctx := n.Client(0, 0, client.Config{}), n.Client(1, 0, client.Config{}), rig.Context(t)
	const payments, openings = 25, 2 * rig.Accounts
	awaitStatus(t, far, linkIsUp)
	var ids []string
	for i := range payments {
		ids = append(ids, rig.Must(home.Pay(ctx, &api.Payment{Key: fmt.Sprint(i), From: "earth-1:1", To: "earth-2:1", AmountMinor: 10}))(t).Id)
	}
	last := rig.Must(far.GetPayment(ctx, &api.GetPaymentRequest{Id: ids[payments-1], WaitFor: api.StateSpendable}))(t)
	equal(t, "state", last.State, api.StateFinal)
	equal(t, "position", last.Entry.Position, openings+payments)
	sameIDs := func(t *testing.T, entries []*api.Entry) {
		t.Helper()
		var got []string
		for _, e := range entries {
			got = append(got, e.Id)
		}
		equal(t, "ids", fmt.Sprint(got), fmt.Sprint(ids))
	}

	t.Run("packed pages hash to the hash", func(t *testing.T) {
		hash := sha256.New()
		for page, err := range far.History(ctx, &api.HistoryRequest{Packed: true, Limit: 7}) {
			hash.Write(rig.Must(page, err)(t).Packed)
		}
		equal(t, "hash", rig.Must(far.GetHash(ctx, &api.GetHashRequest{}))(t).Hash, fmt.Sprintf("%x", hash.Sum(nil)))
		_, err := far.GetHash(ctx, &api.GetHashRequest{Position: new(uint64(openings + payments + 1))})
		wantReason(t, err, api.ReasonNotFinal)
	})
	t.Run("a stream ends at until", func(t *testing.T) {
		stream := rig.Must(apiconnect.NewLedgerClient(grpcClient(t, n.Address(0, 1))).FollowHistory(bearing(ctx, n.Mint(token.Claims{Role: token.Auditor})),
			&api.HistoryRequest{Since: api.AtPosition(openings + 1), Until: api.AtPosition(openings + payments), Limit: 4}))(t)
		var entries []*api.Entry
		for page, err := stream.Receive(); !errors.Is(err, io.EOF); page, err = stream.Receive() {
			entries = append(entries, rig.Must(page, err)(t).Entries...)
		}
		sameIDs(t, entries)
	})
	t.Run("an empty page keeps the reader's place", func(t *testing.T) {
		// The second has read further at another outpost.
		for _, read := range []uint64{openings + payments, openings + payments + 100} {
			page := rig.Must(far.GetHistory(ctx, &api.HistoryRequest{Since: api.AtPosition(read + 1)}))(t)
			equal(t, "last position", page.LastPosition, read)
		}
	})
	t.Run("statement pages", func(t *testing.T) {
		var entries []*api.Entry
		for in := (&api.GetStatementRequest{Account: "earth-2:1", Since: api.AtPosition(openings + 1), Limit: 4}); ; {
			page := rig.Must(far.GetStatement(ctx, in))(t)
			entries = append(entries, page.Entries...)
			if in.Page = page.NextPage; in.Page == "" {
				break
			}
		}
		slices.Reverse(entries)
		sameIDs(t, entries)
	})
	t.Run("the past", func(t *testing.T) {
		for _, c := range []struct {
			at   *api.Bound
			want int64
		}{
			{api.AtPosition(openings + 3), rig.Balance + 30},
			{api.AtTime(last.Entry.Stamp.AsTime()), rig.Balance + 10*(payments-1)},
			{api.AtTime(time.Unix(0, 0)), 0},
		} {
			equal(t, c.at.String(), rig.Must(far.GetBalance(ctx, &api.GetBalanceRequest{Account: "earth-2:1", AsOf: c.at}))(t).FinalMinor, c.want)
		}
		sums := rig.Must(far.GetSettlement(ctx, &api.GetSettlementRequest{Until: api.AtPosition(openings + 3)}))(t)
		var flows []string
		for _, f := range sums.Flows {
			flows = append(flows, fmt.Sprint(f.From, ">", f.To, " ", f.GrossMinor, " ", f.NetMinor))
		}
		equal(t, "settlement", fmt.Sprint(flows, sums.Final), "[earth-1>earth-2 30 30 earth-2>earth-1 0 -30] true")
	})
	t.Run("bad requests", func(t *testing.T) {
		for _, c := range []struct {
			in     *api.GetStatementRequest
			reason string
		}{
			{&api.GetStatementRequest{Account: "earth-2:1", Page: "!"}, api.ReasonMalformed},
			{&api.GetStatementRequest{Account: "earth-2:1", Page: "AAAA"}, api.ReasonMalformed},
			{&api.GetStatementRequest{Account: "earth-2:1", Until: api.AtPosition(0)}, api.ReasonMalformed},
			{&api.GetStatementRequest{Account: "earth-2:1", Limit: api.MaxPage + 1}, api.ReasonTooLarge},
			{&api.GetStatementRequest{Account: "earth-2:99"}, api.ReasonNotFound},
		} {
			_, err := far.GetStatement(ctx, c.in)
			wantReason(t, err, c.reason)
		}
	})
}

// Each feed loses the replica that it reads from, twice, while payments flow.
func TestFeedsResume(t *testing.T) {
	t.Parallel()
	const payments = 12
	for name, follow := range map[string]func(*testing.T, *client.Client, func([]*api.Entry) bool){
		"history": func(t *testing.T, c *client.Client, more func([]*api.Entry) bool) {
			for page, err := range c.FollowHistory(rig.Context(t), &api.HistoryRequest{Limit: 1}) {
				if !more(rig.Must(page, err)(t).Entries) {
					return
				}
			}
		},
		"account": func(t *testing.T, c *client.Client, more func([]*api.Entry) bool) {
			for page, err := range c.FollowAccount(rig.Context(t), &api.AccountFeedRequest{Account: "earth-1:2", Since: api.AtPosition(1), Limit: 1}) {
				if !more(rig.Must(page, err)(t).Entries) {
					return
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := rig.Start(t, rig.Options{Node: rig.Real})
			payer := n.Client(0, 0, client.Config{})
			var want, got []string
			pay := func() { want = append(want, rig.Must(payer.Pay(rig.Context(t), payment(fmt.Sprint(len(want)))))(t).Id) }
			pay()
			// The followers' APIs die, and the leader's goes on.
			led := awaitStatus(t, payer, func(s *api.Status) bool { return s.Location.Leader != "" })
			leader := network.Slot(slices.Index([]string{n.Address(0, 0), n.Address(0, 1), n.Address(0, 2)}, led.Location.Leader))
			first, second := (leader+1)%3, (leader+2)%3
			reader := n.Client(0, leader, client.Config{Pinned: true, Addresses: []string{n.Address(0, first), n.Address(0, second)}})
			follow(t, reader, func(entries []*api.Entry) bool {
				for _, e := range entries {
					if e.Kind != "payment" || e.State != api.StateFinal {
						continue
					}
					got = append(got, e.Id)
					if victim, due := map[int]network.Slot{3: first, 7: second}[len(got)]; due {
						n.Listener(0, victim).Kill()
					}
					for len(want) < min(len(got)+2, payments) {
						pay()
					}
				}
				return len(got) < payments
			})
			equal(t, "ids", fmt.Sprint(got), fmt.Sprint(want))
		})
	}
}

func TestTheFinalHashIsOfTheFinalPositionBesideIt(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	c, ctx := n.Client(0, 0, client.Config{}), rig.Context(t)
	var asking sync.WaitGroup
	var paid atomic.Bool
	defer asking.Wait()
	defer paid.Store(true)
	for range 16 {
		asking.Go(func() {
			for !paid.Load() {
				got, err := c.GetHash(ctx, &api.GetHashRequest{})
				if client.Reason(err) != api.ReasonRateLimited && (err != nil || got.Position != got.FinalPosition) {
					t.Errorf("got %v, %v", got, err)
					return
				}
			}
		})
	}
	for began := time.Now(); time.Since(began) < 3*time.Second; {
		rig.Must(c.Pay(ctx, &api.Payment{Key: client.NewKey(), From: "earth-1:1", To: "earth-1:2", AmountMinor: 1}))(t)
	}
}
