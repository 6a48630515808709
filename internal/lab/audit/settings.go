package audit

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger/roster"
)

// compareSettings holds the names, limits and roster that an outpost shows now against its own history.
func (a *Audit) compareSettings(ctx context.Context, checker *check.Checker, c *client.Client, history *check.Summary) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(lookers)
	if history.Settings.Roster != (check.Roster{}) {
		calls.Go(func() error { return compareRoster(ctx, checker, c, history) })
	}
	for _, id := range history.Settings.Accounts() {
		calls.Go(func() error { return a.compareAccount(ctx, checker, c, history, id) })
	}
	return calls.Wait()
}

func (a *Audit) compareAccount(ctx context.Context, checker *check.Checker, c *client.Client, history *check.Summary, id entry.Account) error {
	b, err := c.GetBalance(ctx, &api.GetBalanceRequest{Account: a.Network.FormatAccount(id)})
	if err != nil {
		return err
	}
	shown := check.ShownAccount{Name: b.Name, PerDay: check.NoLimit, Closed: b.ForwardTo != "" || b.ForwardLost}
	if b.PerDayMinor != nil {
		shown.PerDay = entry.Amount(*b.PerDayMinor)
	}
	if history.Settings.Contradicted(id, shown) == nil {
		return nil
	}
	later, err := a.kindsAfter(ctx, c, id, history.Length)
	if err == nil {
		checker.SawAccount(&history.Settings, id, shown, later)
	}
	return err
}

// kindsAfter lists the kinds of an account's entries after a position, final or not.
func (a *Audit) kindsAfter(ctx context.Context, c *client.Client, id entry.Account, after entry.Position) (kinds []entry.Kind, _ error) {
	request := &api.GetStatementRequest{Account: a.Network.FormatAccount(id), Since: &api.Bound{At: &api.Bound_Position{Position: uint64(after)}}, Limit: 1000}
	for {
		page, err := c.GetStatement(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			if kind := entryOf(a.Network, e).Kind; !slices.Contains(kinds, kind) {
				kinds = append(kinds, kind)
			}
		}
		if request.Page = page.NextPage; request.Page == "" {
			return kinds, nil
		}
	}
}

func compareRoster(ctx context.Context, checker *check.Checker, c *client.Client, history *check.Summary) error {
	status, err := c.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil || entry.Position(status.FinalPosition) < history.Length { // a replica that lags gives its status too
		return err
	}
	var shown check.Roster
	for o, outpost := range status.Outposts {
		m := outpost.Membership
		if m == nil { // the roster is growing at this moment
			return nil
		}
		if m.Step != roster.StepWhileVacant && m.Step != roster.StepWhileEclipsed {
			shown.Joined |= 1 << o
		}
		if m.State == api.MemberLeaving || m.State == api.MemberRetired {
			shown.Leaving |= 1 << o
		}
		if m.Step == roster.StepOnceLeft || m.State == api.MemberRetired {
			shown.Left |= 1 << o
		}
	}
	// A join can be final where its site has yet to arrive.
	shown.Joined |= ^entry.FirstOutposts(len(status.Outposts))
	checker.SawRoster(&history.Settings, shown)
	return nil
}
