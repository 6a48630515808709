package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/sheet/books"
	"meridian.example/meridian/internal/sheet/camt"
)

const formatCamt = "camt053"

func (c *statementCommand) checkCamt() error {
	switch {
	case c.Format != formatCamt && c.Currency != "":
		return usagef("--currency needs --format camt053")
	case c.Format != formatCamt:
	case c.Follow || c.Page != "" || c.Limit != nil:
		return usagef("camt053 has whole statements, so it can't go with --follow, --page or --limit")
	case c.Since.isPosition() || c.Until.isPosition() || c.By == "stamp":
		return usagef("camt053 dates its balances, so give --since and --until as times, and leave out --by")
	}
	return nil
}

// printCamt prints the statements of one account or all as one document.
func (c *statementCommand) printCamt(ctx context.Context, env *Env, outpost *client.Client, out *statementWriter, summary *statementSummary) error {
	if n := out.encoder.Network; n.Currency != "" { // a statement moves no money, so without a code the flag may label it
		if err := currencyCode(c.Currency).expect(n); err != nil {
			return err
		}
	}
	a := &allAccounts{statementCommand: c, env: env, outpost: outpost, out: out, summary: summary, bar: env.exportProgress()}
	defer a.bar.clear()
	statements := &books.Statements{Network: out.encoder.Network}
	defer statements.Close()
	gather := a.gather
	if !c.AllAccounts {
		gather = a.gatherOne
	}
	if err := gather(ctx, statements); err != nil {
		return err
	}
	options, err := a.camtOptions(ctx)
	if err != nil {
		return err
	}
	w := camt.NewWriter(env.Stdout, options)
	env.printed = true
	if err := a.eachLine(ctx, statements, w.Write); err != nil {
		return err
	}
	if err := w.Close(); err != nil {
		return err
	}
	if a.bar.clear(); !options.Final {
		fmt.Fprintln(env.Stderr, "The closing balance is an expected one (XPCD). A booked one (CLBD) needs a --day, or an --until that is final.")
	}
	fmt.Fprint(env.Stderr, summary.detailsCaveat(), summary.caveat(summary.At))
	return nil
}

func (a *allAccounts) camtOptions(ctx context.Context) (camt.Options, error) {
	status, err := a.outpost.GetStatus(ctx, &api.GetStatusRequest{})
	n, now := a.out.encoder.Network, status.GetClock().AsTime()
	o := camt.Options{
		Network: n.ID, Currency: cmp.Or(string(a.Currency), n.Currency.Code()), Since: n.Genesis, Until: now.Add(time.Millisecond), Created: now,
		Final: a.summary.PeriodFinal != nil && *a.summary.PeriodFinal, DetailsPending: a.summary.DetailsPending > 0, Screen: isTerminal(a.env.Stdout),
	}
	if d := a.summary.Day; d != nil {
		o.Day, o.CloseID, o.Since, o.Until, o.Final = d.Day, d.ID, d.OpenedAt, d.ClosedAt, true
		return o, err
	}
	if a.Since.bound != nil {
		o.Since = a.Since.bound.GetTime().AsTime()
	}
	if a.Until.bound != nil {
		o.Until = a.Until.bound.GetTime().AsTime()
	}
	if err == nil && !o.Since.Before(o.Until) {
		err = usagef("the period lies before the network began, or is still to come")
	}
	return o, err
}

// gatherOne is gather for the one account that the command names.
func (a *allAccounts) gatherOne(ctx context.Context, statements *books.Statements) error {
	balance, err := a.outpost.GetBalance(ctx, &api.GetBalanceRequest{Account: a.Account})
	if err != nil {
		return err
	}
	bar, rows := a.env.progress(), int64(0)
	defer bar.clear()
	statements.Backwards, a.accounts = true, 1
	account, home := &api.Books_Account{Account: balance.Account, Name: balance.Name}, a.out.encoder.Account.Home()
	since := cmp.Or(a.bound(a.Since), api.AtAcceptance(statements.Network.Genesis.Truncate(time.Second))) // only a period has balances
	request := &api.GetStatementRequest{Account: a.Account, Since: since, Until: a.bound(a.Until), Limit: api.MaxPage, Unreleased: true}
	if a.Day != nil {
		request.Since, request.Day = nil, *a.Day
	}
	for first := true; first || request.Page != ""; first = false {
		page, err := a.outpost.GetStatement(ctx, request)
		if err == nil && first {
			err = a.noteDay(a.summary, page.Day)
		}
		switch {
		case err != nil:
			return err
		case first && page.OpeningMinor == nil:
			return fmt.Errorf("%s: the period's balances are not known, since the account had spent a credit whose entry has yet to arrive, or bears a later date; ask again once the period is complete, or choose a longer one", api.ReasonLateCredit)
		case first:
			account.OpeningMinor, account.ClosingMinor = page.GetOpeningMinor(), page.GetClosingMinor()
			a.noteCoverage(a.env, a.summary, page.Coverage)
		}
		if err := statements.Add(&api.Books{Entries: page.Entries}, home); err != nil {
			return err
		}
		a.summary.DetailsPending += page.DetailsPending
		request.Page, rows = page.NextPage, rows+int64(len(page.Entries))
		bar.show("Entries so far:", rows, 0)
	}
	return statements.Add(&api.Books{Accounts: []*api.Books_Account{account}}, home)
}
