package cli

import (
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
)

type closeCommand struct {
	accountFlags
	ForwardTo string `required:"" placeholder:"ACCOUNT" help:"The account that gets its money, at any outpost."`
	PayeeName string `placeholder:"N" help:"Refuse unless that account has this name."`
	duplicateFlag
}

func (*closeCommand) Help() string {
	return `Closing can't be undone. The account's home pays its balance on at once, even if it is frozen, and then each credit that was still on its way. New payments to it are refused wherever that is known. Close it again to name another account.

Example:

	meridian account close mars:42 --forward-to earth-1:7 --payee-name "Holder 7"`
}

func (c *closeCommand) Run(ctx context.Context, env *Env) error {
	if err := checkText("--payee-name", c.PayeeName); err != nil {
		return err
	}
	r := &receipt{ForwardTo: c.ForwardTo}
	return c.act(ctx, env, r, c.ForwardTo+" gets the money of the closed account", func(home *client.Client) (*api.Answer, error) {
		return home.CloseAccount(ctx, &api.CloseAccountRequest{
			Key: r.Key, Account: c.Account, ForwardTo: c.ForwardTo, Memo: c.Memo, PayeeName: c.PayeeName, AllowDuplicate: c.AllowDuplicate,
		})
	})
}

type renameCommand struct {
	Account string `arg:"" help:"Such as mars:42."`
	Name    string `arg:"" type:"text" help:"The holder's new name."`
	keyFlag
	duplicateFlag
}

func (*renameCommand) Help() string {
	return `--payee-name takes only the new name, at each outpost once light has brought it the news.

Example:

	meridian account rename mars:42 "Tharsis Bakery and Mill"`
}

func (c *renameCommand) Run(ctx context.Context, env *Env) error {
	if err := checkText("the name", c.Name); err != nil {
		return err
	}
	r, flags := &receipt{}, accountFlags{Account: c.Account, Memo: c.Name, keyFlag: c.keyFlag}
	return flags.act(ctx, env, r, "renamed", func(home *client.Client) (*api.Answer, error) {
		return home.RenameAccount(ctx, &api.RenameAccountRequest{Key: r.Key, Account: c.Account, Name: c.Name, AllowDuplicate: c.AllowDuplicate})
	})
}

type limitCommand struct {
	Account string `arg:"" help:"Such as mars:42."`
	PerDay  string `required:"" placeholder:"AMOUNT" help:"The most that it can pay in a UTC day, or none to lift the limit."`
	keyFlag
	duplicateFlag
}

func (*limitCommand) Help() string {
	return `Payments, refunds, withdrawals and holds count against the limit, from when the account first gets one.

Examples:

	meridian account limit mars:42 --per-day 500.00
	meridian account limit mars:42 --per-day none`
}

func (c *limitCommand) Run(ctx context.Context, env *Env) error {
	request, done := &api.LimitAccountRequest{Account: c.Account, AllowDuplicate: c.AllowDuplicate}, "lifted the daily limit of"
	if request.Limit = (&api.LimitAccountRequest_None{None: true}); c.PerDay != entry.NoLimit {
		amount, err := words.ParseAmount(c.PerDay)
		if err != nil {
			return usagef("--per-day: %w", err)
		}
		request.Limit, done = &api.LimitAccountRequest_PerDayMinor{PerDayMinor: int64(amount)}, words.Amount(amount)+" a day is the limit of"
	}
	r, flags := &receipt{}, accountFlags{Account: c.Account, keyFlag: c.keyFlag}
	return flags.act(ctx, env, r, done, func(home *client.Client) (*api.Answer, error) {
		request.Key = r.Key
		return home.LimitAccount(ctx, request)
	})
}
