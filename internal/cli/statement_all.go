package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"strconv"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/books"
	"meridian.example/meridian/internal/sheet/export"
)

// allAccounts prints the statements of all of a token's accounts.
type allAccounts struct {
	*statementCommand
	env     *Env
	outpost *client.Client
	out     *statementWriter
	summary *statementSummary
	bar     *progress
	// accounts counts those that have been read.
	accounts int64
}

func (c *statementCommand) listAll(ctx context.Context, env *Env, outpost *client.Client, out *statementWriter, summary *statementSummary) error {
	all := &allAccounts{statementCommand: c, env: env, outpost: outpost, out: out, summary: summary, bar: env.exportProgress()}
	defer all.bar.clear()
	if out.text || c.ByAccount {
		return all.byAccount(ctx)
	}
	return all.byTime(ctx)
}

// read hands each page of the books to take, and fills in the summary.
func (a *allAccounts) read(ctx context.Context, bar *progress, take func(*api.Books) error) error {
	defer bar.clear()
	s := a.summary
	var transit transitLines
	for page, err := range a.outpost.Books(ctx, &api.GetBooksRequest{Since: a.bound(a.Since), Until: a.bound(a.Until), Day: a.day()}) {
		if err == nil && s.Opening == nil {
			err = a.noteDay(s, page.Day)
		}
		if err != nil {
			return err
		}
		if s.Opening == nil {
			s.Opening, s.Closing, s.FinalPosition = new(int64), new(int64), page.FinalPosition
			a.noteCoverage(a.env, s, page.Coverage)
		}
		s.DetailsPending += page.DetailsPending
		for _, account := range page.Accounts {
			*s.Opening, *s.Closing, a.accounts = *s.Opening+account.OpeningMinor, *s.Closing+account.ClosingMinor, a.accounts+1
		}
		if err := transit.pass(page, take); err != nil {
			return err
		}
		bar.showPart("Reading", page.Progress)
	}
	return nil
}

// byTime prints each entry once, with the running balances of its two accounts. A JSON object has the accounts too.
func (a *allAccounts) byTime(ctx context.Context) error {
	out := a.out
	out.running, out.name = new(books.Running), "accounts"
	var b []byte
	err := a.read(ctx, a.bar, func(page *api.Books) error {
		b = b[:0]
		for _, account := range page.Accounts {
			id, err := out.encoder.Network.ParseAccount(account.Account)
			if err != nil {
				return err
			}
			if out.running.Open(id, entry.Amount(account.OpeningMinor)); out.encoder.Format == export.JSONList {
				b = out.encoder.AppendObject(b, "account", account.Account, "name", account.Name,
					"opening_minor", strconv.FormatInt(account.OpeningMinor, 10), "closing_minor", strconv.FormatInt(account.ClosingMinor, 10))
			}
		}
		if _, err := out.Write(b); err != nil || len(page.Entries) == 0 {
			return err
		}
		out.goOnTo("entries")
		return out.write(page.Entries)
	})
	if err == nil {
		out.goOnTo("entries")
	}
	return err
}

// gather reads the books into statements.
func (a *allAccounts) gather(ctx context.Context, statements *books.Statements) error {
	home, err := statements.Network.Outpost(a.summary.At)
	if err != nil {
		return err
	}
	return a.read(ctx, a.env.progress(), func(page *api.Books) error { return statements.Add(page, home) })
}

// eachLine hands the statements' lines to write, and shows how far it has come.
func (a *allAccounts) eachLine(ctx context.Context, statements *books.Statements, write func(*books.Line) error) (err error) {
	var line books.Line // one for them all, since it escapes
	var done int64
	for line, err = range statements.Lines() {
		if err == nil {
			err = cmp.Or(write(&line), ctx.Err())
		}
		if err != nil {
			return err
		}
		if line.Closing {
			done++
			a.bar.show("Writing", done, a.accounts)
		}
	}
	return nil
}

// byAccount prints one statement after another.
func (a *allAccounts) byAccount(ctx context.Context) error {
	statements := &books.Statements{Network: a.out.encoder.Network}
	defer statements.Close()
	if err := a.gather(ctx, statements); err != nil {
		return err
	}
	if a.out.header = export.LineHeader; a.out.text {
		a.out.header = a.out.textHeader()
	}
	w := bufio.NewWriterSize(a.out, 1<<16)
	err := a.eachLine(ctx, statements, func(line *books.Line) (err error) {
		var row export.Row
		if line.Entry != nil {
			a.out.rows++
			row, err = a.out.encoder.Row(line.Entry)
		}
		if err == nil {
			_, err = w.Write(a.appendLine(w.AvailableBuffer(), line, &row))
		}
		return err
	})
	if err != nil {
		return err
	}
	return w.Flush()
}

func (a *allAccounts) appendLine(b []byte, line *books.Line, row *export.Row) []byte {
	switch {
	case !a.out.text:
		return a.out.encoder.AppendLine(b, line, row)
	case line.Entry != nil:
		row.Balance = line.KnownBalance()
		return a.out.appendText(b, line.Entry, row, line.Change)
	case line.Closing:
		return fmt.Appendf(b, "Closing balance: %s\n", words.Amount(line.Balance))
	}
	return fmt.Appendf(b, "\n%s  %s\nOpening balance: %s\n", line.Account.Account, cmp.Or(words.Printable(line.Account.Name), nothing), words.Amount(line.Balance))
}
