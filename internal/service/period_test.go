package service_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
)

func TestAFeedFromPositionZeroHasEverything(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}).Client(0, 0, client.Config{})
	threePayments(t, c)
	for since, want := range map[*api.Bound]string{api.AtPosition(0): "[100000 1 2 3]", nil: "[]"} {
		page := rig.Must(c.GetAccountFeed(rig.Context(t), &api.AccountFeedRequest{Account: "earth-1:2", Since: since}))(t)
		equal(t, fmt.Sprint("since ", since), amounts(page.Entries), want)
	}
}

func TestAPeriodThatEndsBeforeItStartsIsRefused(t *testing.T) {
	t.Parallel()
	c, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}).Client(0, 0, client.Config{}), rig.Context(t)
	paid := threePayments(t, c)
	position := func(i int) *api.Bound { return api.AtPosition(paid[i].Position) }
	stamp := func(i int) *api.Bound { return api.AtTime(paid[i].Stamp.AsTime()) }
	accepted := func(i int) *api.Bound { return api.AtAcceptance(paid[i].AcceptedAt.AsTime()) }
	hourAgo := api.AtAcceptance(paid[0].AcceptedAt.AsTime().Add(-time.Hour))
	for _, p := range []struct {
		since, until *api.Bound
		want         string // the statement, or "" if the period is refused
	}{
		{position(2), position(0), ""},
		{stamp(1), stamp(0), ""},
		{accepted(2), hourAgo, ""},
		{stamp(2), hourAgo, ""},
		{position(2), hourAgo, ""},
		{position(2), stamp(1), ""},
		{api.AtPosition(1000), stamp(2), ""},
		{stamp(1), position(0), ""},
		{position(1), position(1), "[2]"},
		{stamp(1), position(1), "[2]"},
		{position(1), stamp(2), "[2]"},
		{position(1), stamp(1), "[]"},
		{stamp(1), stamp(1), "[]"},
	} {
		t.Run(fmt.Sprint(p.since, p.until), func(t *testing.T) {
			statement, err := c.GetStatement(ctx, &api.GetStatementRequest{Account: "earth-1:2", Since: p.since, Until: p.until})
			_, settlementErr := c.GetSettlement(ctx, &api.GetSettlementRequest{Since: p.since, Until: p.until})
			errs := []error{err, settlementErr}
			if p.until.GetAcceptedAt() == nil {
				_, err := c.GetHistory(ctx, &api.HistoryRequest{Since: p.since, Until: p.until})
				errs = append(errs, err)
			}
			for _, err := range errs {
				if p.want == "" {
					wantMalformed(t, err, "ends before it starts")
				} else {
					equal(t, "the statement", amounts(rig.Must(statement, err)(t).GetEntries()), p.want)
				}
			}
		})
	}
	_, err := c.GetSettlement(ctx, &api.GetSettlementRequest{Since: position(1), Until: position(0)})
	wantMalformed(t, err, "ends before it starts")
	end := rig.Must(c.GetHistory(ctx, &api.HistoryRequest{Since: position(1), Until: position(0)}))(t)
	equal(t, "the history after its last page is complete", end.Complete, true)
}

func TestAPeriodFromAPositionToATimeOfAcceptanceHasWhatALeadStampedLater(t *testing.T) {
	t.Parallel()
	c, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}).Client(0, 0, client.Config{}), rig.Context(t)
	rig.Must(c.SetLead(ctx, &api.SetLeadRequest{Lead: durationpb.New(time.Hour)}))(t)
	paid := threePayments(t, c)
	until := api.AtAcceptance(paid[2].AcceptedAt.AsTime().Add(time.Minute))
	for _, since := range []*api.Bound{api.AtPosition(paid[1].Position), api.AtTime(paid[1].Stamp.AsTime())} {
		equal(t, fmt.Sprint("since ", since), amounts(rig.Must(c.GetStatement(ctx, &api.GetStatementRequest{Account: "earth-1:2", Since: since, Until: until}))(t).Entries), "[3 2]")
		rig.Must(c.GetSettlement(ctx, &api.GetSettlementRequest{Since: since, Until: until}))(t)
	}
}

func TestAStatementByStampNamesWhoIsAwaited(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: onlyFirst(1)})
	c := n.Client(0, 0, client.Config{})
	coverage := func(since, until *api.Bound) string {
		got := rig.Must(c.GetStatement(rig.Context(t), &api.GetStatementRequest{Account: "earth-1:2", Since: since, Until: until}))(t).Coverage
		return fmt.Sprint(got.GetComplete(), got.GetFinal(), got.GetAwaited())
	}
	later := n.Network.Genesis.Add(time.Second)
	awaitStatus(t, c, func(s *api.Status) bool {
		own := s.Outposts[0].Streams
		return len(own) > 0 && own[0].Watermark.AsTime().After(later)
	})
	equal(t, "until the genesis", coverage(nil, api.AtTime(n.Network.Genesis)), "true true []")
	equal(t, "until later", coverage(nil, api.AtTime(later)), "false false [earth-2]")
	equal(t, "with no end", coverage(api.AtTime(later), nil), "false false [earth-1 earth-2]")
}

// Dates are rounded to a tick, so many entries bear the very time at which one period ends and the next starts.
func TestBooksTieOutAtEveryEntrysTime(t *testing.T) {
	t.Parallel()
	c, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}).Client(0, 0, client.Config{}), rig.Context(t)
	paid := threePayments(t, c)
	for _, bound := range []func(*api.Entry) *api.Bound{
		func(e *api.Entry) *api.Bound { return api.AtTime(e.Stamp.AsTime()) },
		func(e *api.Entry) *api.Bound { return api.AtAcceptance(e.AcceptedAt.AsTime()) },
	} {
		balance := func(at *api.Bound) int64 {
			return rig.Must(c.GetBalance(ctx, &api.GetBalanceRequest{Account: "earth-1:2", AsOf: at}))(t).FinalMinor
		}
		if got := balance(bound(paid[0])); got > rig.Balance {
			t.Errorf("the balance as of the first payment's time is %d, so it counts that payment", got)
		}
		for i, first := range paid {
			for _, next := range paid[i:] {
				since, until := bound(first), bound(next)
				sum := balance(since)
				for _, e := range rig.Must(c.GetStatement(ctx, &api.GetStatementRequest{Account: "earth-1:2", Since: since, Until: until}))(t).Entries {
					sum += e.AmountMinor
				}
				equal(t, fmt.Sprint("the opening balance plus the statement from ", since, " to ", until), sum, balance(until))
			}
		}
	}
}
