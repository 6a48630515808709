package cli

import (
	"context"
	"fmt"
	"strconv"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/export"
)

type listAccountsCommand struct {
	At   string `placeholder:"OUTPOST" help:"Whose accounts to list."`
	AsOf point  `placeholder:"POSITION|TIME" help:"Give the balances after this position, or just before this time. By default they are the final ones now."`
	byFlag
	Format string `enum:",text,csv,jsonl" default:"" placeholder:"text|csv|jsonl" help:"csv is safe to open in a spreadsheet. jsonl is lossless."`
}

func (*listAccountsCommand) Help() string {
	return `A trial balance: every account of the outpost that the token may read, and their total, all as of one moment.

Examples:

	meridian account list --at mars
	meridian account list --at mars --as-of 2027-04-01 --format csv --token-file bank.token > march.csv`
}

type trialBalance struct {
	At            string  `json:"at"`
	Count         int     `json:"count"`
	Total         int64   `json:"total_minor,string"`
	AsOfPosition  *uint64 `json:"as_of_position,omitempty"`
	FinalPosition uint64  `json:"final_position"`
	coverageReport
}

// The columns are fixed, since a long list can't wait to see how wide they must be.
const accountLine = "%-20s  %18s  %s\n"

func (c *listAccountsCommand) Run(ctx context.Context, env *Env) error {
	outpost, at, err := env.ask(ctx, c.At, "")
	if err != nil {
		return err
	}
	out, sum := env.newListing(export.Encoder{}, c.Format, false), &trialBalance{At: at}
	text := !env.JSON && c.Format != "csv" && c.Format != "jsonl"
	if out.name, out.header = "accounts", "account,name,final_minor\n"; text {
		out.header = fmt.Sprintf(accountLine, "ACCOUNT", "BALANCE", "NAME")
	}
	if err := out.end(sum, c.list(ctx, env, outpost, out, text, sum)); err != nil {
		return err
	}
	closing := fmt.Sprintf("%d accounts at %s hold %s in all.\n", sum.Count, at, words.Amount(entry.Amount(sum.Total)))
	if c.AsOf.bound == nil && sum.AsOfPosition != nil {
		closing += fmt.Sprintf("These are the final balances, after position %d. They leave out pending payments and new accounts, which in a blackout can be weeks' worth. To count those, give --as-of a time.\n", *sum.AsOfPosition)
	}
	if text {
		fmt.Fprint(env.Stdout, "\n", closing)
	} else if out.encoder.Format != export.JSONList {
		fmt.Fprint(env.Stderr, closing)
	}
	fmt.Fprint(env.Stderr, sum.caveat(at))
	return nil
}

func (c *listAccountsCommand) list(ctx context.Context, env *Env, outpost *client.Client, out *listing, text bool, sum *trialBalance) error {
	bar := env.exportProgress()
	defer bar.clear()
	var b []byte
	first := true
	for page, err := range outpost.Accounts(ctx, &api.ListAccountsRequest{AsOf: c.bound(c.AsOf)}) {
		if err != nil {
			return err
		}
		if first {
			first, sum.AsOfPosition, sum.FinalPosition, sum.coverageReport = false, page.AsOfPosition, page.FinalPosition, c.coverageReport(page.Coverage)
		}
		b, sum.Count, sum.Total = b[:0], sum.Count+len(page.Accounts), page.TotalMinor
		for _, a := range page.Accounts {
			switch {
			case text:
				b = fmt.Appendf(b, accountLine, a.Account, words.Amount(entry.Amount(a.FinalMinor)), words.Printable(a.Name))
			case out.encoder.Format <= export.ScreenCSV:
				b = out.encoder.AppendText(append(append(b, a.Account...), ','), a.Name)
				b = append(strconv.AppendInt(append(b, ','), a.FinalMinor, 10), '\n')
			default:
				b = out.encoder.AppendObject(b, "account", a.Account, "name", a.Name, "final_minor", strconv.FormatInt(a.FinalMinor, 10))
			}
		}
		if _, err := out.Write(b); err != nil {
			return err
		}
		bar.showPart("Accounts", page.Progress)
	}
	return nil
}
