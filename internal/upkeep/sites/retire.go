package sites

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
)

// Retire is an order for an outpost to leave for good. Its errors name the flags of `meridian outpost retire`.
type Retire struct {
	Name string
	// ForwardTo is the account that gets its money.
	ForwardTo string
	// Unjoined turns away an outpost that was added and has not joined.
	Unjoined bool
	// Agreed says that the operator needs no question, which spares counting the accounts.
	Agreed bool
	// Token, if set, gives the order in place of the admin folder's. An outpost that requires two people needs one that names a person.
	Token string
	// Wait has Run return only once the outpost has retired.
	Wait bool
}

// Run has the outpost begin to leave. Once it has left, Run takes it out of the admin folder.
func (c *Retire) Run(ctx context.Context, person operator.Person, f *admin.Folder) (*Result, error) {
	a := &rosterAdmin{f}
	home, err := admin.FindOutpost(a.Network, c.Name)
	if err != nil {
		return nil, err
	}
	result := &Result{Outpost: c.Name, Standing: Standing{Membership: api.MemberRetired}}
	finish := func() (*Result, error) {
		if result.Membership == api.MemberRetired {
			if err := a.StopOutpost(home); err != nil {
				return nil, err
			}
		}
		return result, nil
	}
	done := !a.Network.Active().Has(home)
	if done && c.Unjoined { // a restore may have undone that
		_, roster, err := a.findSponsor(ctx)
		if err != nil {
			return nil, err
		}
		done = int(home) >= len(roster.Members) || roster.Members[home].Membership.State == api.MemberRetired
	}
	if done {
		return finish()
	}
	begin := c.announce
	if c.Unjoined {
		begin = c.withdraw
	}
	roster, err := begin(ctx, person, a, home)
	if err != nil {
		return nil, err
	}
	if c.Wait && roster.Members[home].Membership.State != api.MemberRetired {
		if roster, err = a.awaitRetired(ctx, home); errors.Is(err, errRetiredMeanwhile) {
			return finish()
		} else if err != nil {
			return nil, err
		}
		again, err := admin.Lock(ctx, a.Lab)
		if err != nil {
			return nil, err
		}
		defer again.Unlock()
		a.Folder = again
	}
	if err := a.FollowRoster(ctx, roster); err != nil {
		return nil, err
	}
	result.Standing = NewStanding(roster.Members[home].Membership)
	return finish()
}

const retireQuestion = `This ends %s for good, and its name is never used again.
Its %d accounts hold %s in final balances.
Every one is closed, frozen or not, and every hold is freed. All their money goes to %s, %q.
Retire %[1]s?`

// awaitRetired returns once a leaver says that it has retired. If `up` runs the network, the sponsor must have heard that too.
// The leaver is stopped next, and the others would take it for dark for an hour.
func (a *rosterAdmin) awaitRetired(ctx context.Context, home entry.Outpost) (*api.Roster, error) {
	roster, err := a.await(ctx, home, home, api.MemberRetired)
	if sponsor, unknown := a.Network.Outpost(roster.GetSponsor()); unknown == nil && a.Supervised() {
		return a.await(ctx, sponsor, home, api.MemberRetired)
	}
	return roster, err
}

// announce asks, and then has the outpost leave.
func (c *Retire) announce(ctx context.Context, person operator.Person, a *rosterAdmin, home entry.Outpost) (*api.Roster, error) {
	into, err := a.Network.ParseAccount(c.ForwardTo)
	if err != nil {
		return nil, operator.Usagef("--forward-to: %w", err)
	}
	retired := func(r *api.Roster) bool {
		return int(home) < len(r.GetMembers()) && r.Members[home].Membership.State == api.MemberRetired
	}
	roster, err := a.rosterAt(ctx, home)
	if err != nil {
		err = fmt.Errorf("%s must be running to leave; if it is destroyed, restore it first with `meridian outpost move`: %w", c.Name, err)
	} else if !retired(roster) {
		roster, err = a.call(home, func(at *client.Client) (*api.Roster, error) {
			if err := c.ask(ctx, person, at); err != nil {
				return nil, err
			}
			return c.order(ctx, a, home)
		})
		if client.Reason(err) != api.ReasonHalted {
			return roster, err
		}
	}
	if err != nil { // it may have been stopped or restored after it retired
		if heirs, _ := a.rosterAt(ctx, into.Home()); retired(heirs) {
			return heirs, nil
		}
	}
	return roster, err
}

func (c *Retire) order(ctx context.Context, a *rosterAdmin, home entry.Outpost) (*api.Roster, error) {
	config, err := a.ClientConfig(home)
	if err != nil {
		return nil, err
	}
	config.Token = cmp.Or(c.Token, config.Token)
	leaver, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer leaver.Close()
	return leaver.RetireOutpost(ctx, &api.RetireOutpostRequest{ForwardTo: c.ForwardTo})
}

// ask shows what is at stake.
func (c *Retire) ask(ctx context.Context, person operator.Person, leaver *client.Client) error {
	payee, err := leaver.GetBalance(ctx, &api.GetBalanceRequest{Account: c.ForwardTo})
	if err != nil || c.Agreed {
		return err
	}
	var accounts int
	var money entry.Amount
	for page, err := range leaver.Accounts(ctx, &api.ListAccountsRequest{}) {
		if err != nil {
			return err
		}
		accounts, money = accounts+len(page.Accounts), entry.Amount(page.TotalMinor)
	}
	return person.Confirm(ctx, fmt.Sprintf(retireQuestion, c.Name, accounts, words.Amount(money), c.ForwardTo, payee.Name))
}

// withdraw asks, and then has the sponsor turn a newcomer away.
func (c *Retire) withdraw(ctx context.Context, person operator.Person, a *rosterAdmin, _ entry.Outpost) (*api.Roster, error) {
	sponsor, _, err := a.findSponsor(ctx)
	if err == nil {
		err = person.Confirm(ctx, fmt.Sprintf("No join of %s is known. If a restore has lost its join, this gives up all its accounts and payments.\nIts name and its slot are never used again.\nTurn %[1]s away?", c.Name))
	}
	if err != nil {
		return nil, err
	}
	return a.call(sponsor, func(at *client.Client) (*api.Roster, error) {
		return at.RetireOutpost(ctx, &api.RetireOutpostRequest{Withdraw: c.Name})
	})
}

// restoreNeeds reports whether an outpost is being restored from before a leaver had retired, and so waits for that leaver.
func (a *rosterAdmin) restoreNeeds(ctx context.Context, restored entry.Outpost, leaver *api.Roster_Member) bool {
	var alarms []*api.OutpostStatus_Alarm
	_, err := a.call(restored, func(at *client.Client) (*api.Roster, error) {
		status, err := at.GetStatus(ctx, &api.GetStatusRequest{})
		if err == nil {
			alarms = status.Outposts[restored].Alarms
		}
		return nil, err
	})
	return err == nil && leaver.Membership.State != api.MemberRetired &&
		slices.ContainsFunc(alarms, func(alarm *api.OutpostStatus_Alarm) bool { return alarm.Kind == string(status.AlarmRecovering) })
}
