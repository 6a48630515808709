package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/replica/status"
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
Its %d accounts hold %s in final balances.
Every one is closed, frozen or not, and every hold is freed. All their money goes to %s, %q.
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
	finish := func() error {
		if result.Membership == api.MemberRetired {
			if err := a.StopOutpost(home); err != nil {
				return err
			}
		}
		return env.Print(result, result.write)
	}
	done := !a.Network.Active().Has(home)
	if done && c.Unjoined { // a restore may have undone that
		_, roster, err := a.findSponsor(ctx)
		if err != nil {
			return err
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
	roster, err := begin(ctx, env, a, home)
	if err != nil {
		return err
	}
	if c.Wait && roster.Members[home].Membership.State != api.MemberRetired {
		if roster, err = a.awaitRetired(ctx, home); errors.Is(err, errRetiredMeanwhile) {
			return finish()
		} else if err != nil {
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
	return finish()
}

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
func (c *retireOutpostCommand) announce(ctx context.Context, env *Env, a *rosterAdmin, home entry.Outpost) (*api.Roster, error) {
	into, err := a.Network.ParseAccount(c.ForwardTo)
	if err != nil {
		return nil, usagef("--forward-to: %w", err)
	}
	retired := func(r *api.Roster) bool {
		return int(home) < len(r.GetMembers()) && r.Members[home].Membership.State == api.MemberRetired
	}
	roster, err := a.rosterAt(ctx, home)
	if err != nil {
		err = fmt.Errorf("%s must be running to leave; if it is destroyed, restore it first with `meridian outpost move`: %w", c.Name, err)
	} else if !retired(roster) {
		roster, err = a.call(home, func(at *client.Client) (*api.Roster, error) {
			if err := c.ask(ctx, env, at); err != nil {
				return nil, err
			}
			return at.RetireOutpost(ctx, &api.RetireOutpostRequest{ForwardTo: c.ForwardTo})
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

// ask shows what is at stake.
func (c *retireOutpostCommand) ask(ctx context.Context, env *Env, leaver *client.Client) error {
	payee, err := leaver.GetBalance(ctx, &api.GetBalanceRequest{Account: c.ForwardTo})
	if err != nil || c.Yes {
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
	return c.confirm(ctx, env, fmt.Sprintf(retireQuestion, c.Name, accounts, words.Amount(money), c.ForwardTo, payee.Name))
}

// withdraw asks, and then has the sponsor turn a newcomer away.
func (c *retireOutpostCommand) withdraw(ctx context.Context, env *Env, a *rosterAdmin, _ entry.Outpost) (*api.Roster, error) {
	sponsor, _, err := a.findSponsor(ctx)
	if err == nil {
		err = c.confirm(ctx, env, fmt.Sprintf("No join of %s is known. If a restore has lost its join, this gives up all its accounts and payments.\nIts name and its slot are never used again.\nTurn %[1]s away?", c.Name))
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
