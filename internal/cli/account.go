package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
)

type accountCommand struct {
	Open     openCommand         `cmd:"" help:"Open an account."`
	List     listAccountsCommand `cmd:"" help:"List the accounts with their balances, as of any time."`
	Deposit  depositCommand      `cmd:"" help:"Bring money into the ledger."`
	Withdraw withdrawCommand     `cmd:"" help:"Take money out of the ledger."`
	Freeze   freezeCommand       `cmd:"" help:"Stop an account from paying. It can still be paid."`
	Unfreeze unfreezeCommand     `cmd:"" help:"Let it pay again."`
	Rename   renameCommand       `cmd:"" help:"Change the holder's name."`
	Limit    limitCommand        `cmd:"" help:"Limit what an account can pay in a day."`
	Close    closeCommand        `cmd:"" help:"Close an account, and send its money to another."`
	timeoutFlag
}

func (*accountCommand) Help() string {
	return `An operator's or bank's work at an account's home outpost, which logs it with the token that did it. Like a payment, each has a key, so a repeat is harmless.

Examples:

	meridian account open mars --name "Tharsis Bakery"
	meridian account deposit mars:42 500.00 --key wire-7731
	meridian account freeze mars:42 --memo "Card reported lost"`
}

type openCommand struct {
	Account   string `arg:"" optional:"" help:"An outpost, which then picks the number, or an account such as mars:9100."`
	At        string `placeholder:"OUTPOST" help:"Another way to give the outpost."`
	Name      string `placeholder:"NAME" help:"The holder's name, which payers can check with --payee-name."`
	Balance   string `default:"0" placeholder:"AMOUNT" help:"The opening balance."`
	File      string `placeholder:"SHEET" help:"Open the accounts of an .xlsx or CSV file with the columns account, name and balance. - is standard input."`
	Worksheet string `placeholder:"NAME" help:"Which of a workbook's worksheets to read, if several have those columns."`
	sheetChecks
	keyFlag
	duplicateFlag
}

func (*openCommand) Help() string {
	return `Other outposts can pay the account once light has brought them the news.

A sheet needs no --key: running it again opens only what is left.

Examples:

	meridian account open mars --name "Tharsis Bakery"
	meridian account open luna:20000 --name "Crater Freight" --balance 2500.00
	meridian account open --file branch.csv --total 48200.00`
}

func (c *openCommand) Run(ctx context.Context, env *Env) error {
	if c.File != "" {
		return c.openFile(ctx, env)
	}
	if c.Worksheet != "" || c.given() {
		return usagef("--worksheet, --total and --ignore-column are for a sheet; name it with --file")
	}
	balance, err := words.ParseAmount(c.Balance)
	if err != nil {
		return usagef("--balance: %w", err)
	}
	if c.At != "" && c.Account != "" && homeName(c.Account) != c.At {
		return usagef("%s is not at %s; leave out --at", c.Account, c.At)
	}
	r := &receipt{Amount: int64(balance)}
	if err := cmp.Or(c.setKey(env, r), checkText("--name", c.Name)); err != nil {
		return err
	}
	answer, err := c.send(ctx, env, r)
	if err := r.take(env, answer, err); err != nil {
		return err
	}
	return r.report(env, fmt.Sprintf("%s opened with %s", r.Account, words.Amount(balance)))
}

func (c *openCommand) send(ctx context.Context, env *Env, r *receipt) (_ *api.Answer, err error) {
	var home *client.Client
	if strings.Contains(c.Account, ":") {
		r.Account = c.Account
		home, err = env.home(ctx, c.Account)
	} else {
		home, _, err = env.ask(ctx, cmp.Or(c.Account, c.At), "")
	}
	if err != nil {
		return nil, err
	}
	return home.OpenAccount(ctx, &api.OpenAccountRequest{Key: r.Key, Account: r.Account, Name: c.Name, BalanceMinor: r.Amount, AllowDuplicate: c.AllowDuplicate})
}

// accountFlags are the flags of a request about an existing account.
type accountFlags struct {
	Account string `arg:"" help:"Such as mars:42."`
	Memo    string `type:"text" placeholder:"M" help:"Up to 140 characters, for the statement."`
	keyFlag
}

// act sends a request to the account's home, and reports the answer.
func (f *accountFlags) act(ctx context.Context, env *Env, r *receipt, done string, send func(*client.Client) (*api.Answer, error)) error {
	r.Account, r.Memo = f.Account, f.Memo
	if err := cmp.Or(f.setKey(env, r), checkText("--memo", f.Memo)); err != nil {
		return err
	}
	var answer *api.Answer
	home, err := env.home(ctx, f.Account)
	if err == nil {
		answer, err = send(home)
	}
	if err := r.take(env, answer, err); err != nil {
		return err
	}
	return r.report(env, done+" "+f.Account)
}

type cashFlags struct {
	accountFlags
	Amount string `arg:"" help:"Such as 500.00."`
	duplicateFlag
}

func (f *cashFlags) move(ctx context.Context, env *Env, done string, call func(*client.Client, context.Context, *api.CashRequest) (*api.Answer, error)) error {
	amount, err := positiveAmount(f.Amount)
	if err != nil {
		return err
	}
	r := &receipt{Amount: int64(amount)}
	return f.act(ctx, env, r, words.Amount(amount)+" "+done, func(home *client.Client) (*api.Answer, error) {
		return call(home, ctx, &api.CashRequest{Key: r.Key, Account: f.Account, AmountMinor: r.Amount, Memo: f.Memo, AllowDuplicate: f.AllowDuplicate})
	})
}

type toggleFlags struct {
	accountFlags
	duplicateFlag
}

func (f *toggleFlags) toggle(ctx context.Context, env *Env, done string, call func(*client.Client, context.Context, *api.FreezeRequest) (*api.Answer, error)) error {
	r := &receipt{}
	return f.act(ctx, env, r, done, func(home *client.Client) (*api.Answer, error) {
		return call(home, ctx, &api.FreezeRequest{Key: r.Key, Account: f.Account, Memo: f.Memo, AllowDuplicate: f.AllowDuplicate})
	})
}

type depositCommand struct{ cashFlags }

func (*depositCommand) Help() string {
	return `Example:

	meridian account deposit mars:42 500.00 --key wire-7731 --memo "Wire 7731"`
}

func (c *depositCommand) Run(ctx context.Context, env *Env) error {
	return c.move(ctx, env, "deposited in", (*client.Client).Deposit)
}

type withdrawCommand struct{ cashFlags }

func (*withdrawCommand) Help() string {
	return `Example:

	meridian account withdraw mars:42 80.00 --key cash-0412`
}

func (c *withdrawCommand) Run(ctx context.Context, env *Env) error {
	return c.move(ctx, env, "withdrawn from", (*client.Client).Withdraw)
}

type freezeCommand struct{ toggleFlags }

func (*freezeCommand) Help() string {
	return `Example:

	meridian account freeze mars:42 --memo "Card reported lost"`
}

func (c *freezeCommand) Run(ctx context.Context, env *Env) error {
	return c.toggle(ctx, env, "froze", (*client.Client).Freeze)
}

type unfreezeCommand struct{ toggleFlags }

func (*unfreezeCommand) Help() string {
	return `Example:

	meridian account unfreeze mars:42`
}

func (c *unfreezeCommand) Run(ctx context.Context, env *Env) error {
	return c.toggle(ctx, env, "unfroze", (*client.Client).Unfreeze)
}
