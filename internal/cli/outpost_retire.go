package cli

import (
	"context"
	"fmt"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
)

type retireOutpostCommand struct {
	Name      string `arg:"" help:"Such as ceres."`
	ForwardTo string `xor:"way" required:"" placeholder:"ACCOUNT" help:"Gets the money of every account that was not closed before."`
	Unjoined  bool   `xor:"way" required:"" help:"Turn away an outpost that was added and has not joined."`
	Wait      bool   `help:"Return only once it has retired."`
	consent
	timeoutFlag
}

func (*retireOutpostCommand) Help() string {
	return `The outpost announces that it is leaving, and the others stop paying it. Once every payment to it is final, it frees all holds and closes every account, frozen or not. Each payment has the account's number and name in its memo, and dated credits keep their dates. Keep it running until 'meridian status' says that it has retired. Then run this again, which takes it out of the admin folder, and stops it if 'up' runs it.

Examples:
	meridian outpost retire ceres --forward-to earth-1:900
	meridian outpost retire vesta --unjoined`
}

const retireQuestion = `This ends %s for good, and its name is never used again.
Every account there is closed, frozen or not, and every hold is freed. All their money goes to %s.
Retire %[1]s?`

func (c *retireOutpostCommand) Run(ctx context.Context, env *Env) error {
	a, err := env.rosterAdmin(ctx)
	if err != nil {
		return err
	}
	defer func() { a.unlock() }()
	home, err := a.outpost(c.Name)
	if err != nil {
		return err
	}
	result := rosterResult{Outpost: c.Name, membershipReport: membershipReport{Membership: api.MemberRetired}}
	if !a.Network.Active().Has(home) {
		return env.Print(result, result.write)
	}
	begin := c.announce
	if c.Unjoined {
		begin = c.withdraw
	}
	roster, err := begin(ctx, env, a, home)
	if err != nil {
		return err
	}
	if c.Wait && roster.Members[home].Membership.State != api.MemberRetired {
		if roster, err = a.await(ctx, home, home, api.MemberRetired); err != nil {
			return err
		}
		again, err := env.rosterAdmin(ctx)
		if err != nil {
			return err
		}
		a = again
	}
	if err := a.FollowRoster(ctx, roster); err != nil {
		return err
	}
	result.membershipReport = newMembershipReport(roster.Members[home].Membership)
	return env.Print(result, result.write)
}

// announce asks, and then has the outpost leave.
func (c *retireOutpostCommand) announce(ctx context.Context, env *Env, a *rosterAdmin, home entry.Outpost) (*api.Roster, error) {
	into, err := a.Network.ParseAccount(c.ForwardTo)
	if err != nil {
		return nil, usagef("--forward-to: %w", err)
	}
	roster, err := a.rosterAt(ctx, home)
	if err != nil { // it may have been stopped after it retired
		if roster, _ = a.rosterAt(ctx, into.Home()); int(home) >= len(roster.GetMembers()) {
			return nil, err
		}
	}
	if roster.Members[home].Membership.State == api.MemberRetired {
		return roster, nil
	} else if err != nil {
		return nil, fmt.Errorf("%s must be running to leave; if it is destroyed, restore it first with `meridian outpost move`: %w", c.Name, err)
	}
	return a.call(home, func(at *client.Client) (*api.Roster, error) {
		payee, err := at.GetBalance(ctx, &api.GetBalanceRequest{Account: c.ForwardTo})
		if err == nil {
			err = c.confirm(ctx, env, fmt.Sprintf(retireQuestion, c.Name, fmt.Sprintf("%s, %q", c.ForwardTo, payee.Name)))
		}
		if err != nil {
			return nil, err
		}
		return at.RetireOutpost(ctx, &api.RetireOutpostRequest{ForwardTo: c.ForwardTo})
	})
}

// withdraw asks, and then has the sponsor turn a newcomer away.
func (c *retireOutpostCommand) withdraw(ctx context.Context, env *Env, a *rosterAdmin, _ entry.Outpost) (*api.Roster, error) {
	sponsor, _, err := a.findSponsor(ctx)
	if err == nil {
		err = c.confirm(ctx, env, fmt.Sprintf("%s has no accounts yet. Its name and its slot are never used again.\nTurn %[1]s away?", c.Name))
	}
	if err != nil {
		return nil, err
	}
	return a.call(sponsor, func(at *client.Client) (*api.Roster, error) {
		return at.RetireOutpost(ctx, &api.RetireOutpostRequest{Withdraw: c.Name})
	})
}
