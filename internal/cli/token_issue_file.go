package cli

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet"
	"meridian.example/meridian/internal/sheet/payrun"
)

// So many calls share the line, and a token takes as long on it as tokenRows payments.
const callsAtOnce, tokenRows = 8, 3

// tokenBatch is the accounts of one call, which are all at its outpost.
type tokenBatch struct {
	outpost  *client.Client
	accounts []entry.Account
}

// issueFile issues a holder's token for each account of the sheet in --file. It leaves a file only if that has them all.
func (c *issueCommand) issueFile(ctx context.Context, env *Env) error {
	if c.Role != api.RoleHolder || c.Account != "" || c.At != "" || c.Out == "" {
		return usagef("--file gives each account of a sheet a holder's token; name a new file for them with --out, and leave out --role, --account and --at")
	}
	n, err := env.Network(ctx)
	if err != nil {
		return err
	}
	accounts, err := readSheet(ctx, env, c.File, func(source io.Reader) ([]entry.Account, []string, error) { return sheet.Holders(source, n) })
	var batches []tokenBatch
	if err == nil {
		batches, err = tokenBatches(ctx, env, n, accounts)
	}
	if err != nil {
		return rejectSheet(env, c.File, "Run the same command again", err)
	}
	var keyed receipt
	if err := c.setKey(env, &keyed); err != nil {
		return err
	}
	file, err := createSecret(c.Out)
	if err != nil {
		return err
	}
	if err := errors.Join(c.issueAll(ctx, env, n, batches, keyed.Key, file), file.Sync(), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("%w\nTo get the same tokens, and no second ones, run it again with --key %s", err, words.ShellQuote(keyed.Key)), os.Remove(c.Out))
	}
	report := struct {
		Tokens int    `json:"tokens"`
		File   string `json:"file"`
		Key    string `json:"key"`
	}{len(accounts), c.Out, keyed.Key}
	return env.Print(report, func(w io.Writer) { fmt.Fprintf(w, "%s has the tokens of %d holders.\n", c.Out, len(accounts)) })
}

// tokenBatches sorts the accounts, so that the order of a sheet's rows doesn't change its calls.
func tokenBatches(ctx context.Context, env *Env, n *network.Network, accounts []entry.Account) (batches []tokenBatch, _ error) {
	var byHome [entry.MaxOutposts][]entry.Account
	for _, account := range accounts {
		byHome[account.Home()] = append(byHome[account.Home()], account)
	}
	for _, own := range byHome {
		if len(own) == 0 {
			continue
		}
		outpost, err := env.home(ctx, n.FormatAccount(own[0]))
		if err != nil {
			return nil, err
		}
		slices.Sort(own)
		for part := range slices.Chunk(own, api.MaxTokenBatch) {
			batches = append(batches, tokenBatch{outpost, part})
		}
	}
	return batches, nil
}

// issueAll makes several calls at a time, and writes their tokens in order.
func (c *issueCommand) issueAll(ctx context.Context, env *Env, n *network.Network, batches []tokenBatch, key string, out io.Writer) error {
	secret, bar := "token", env.progress()
	defer bar.clear()
	if c.Link {
		secret = "link"
	}
	_, err := fmt.Fprintf(out, "account,id,expires_at,%s\n", secret)
	for done := 0; err == nil && done < len(batches); done += callsAtOnce {
		bar.show("Issuing", int64(done), int64(len(batches)))
		var rows [callsAtOnce]bytes.Buffer
		var calls errgroup.Group
		for i, batch := range batches[done:min(done+callsAtOnce, len(batches))] {
			calls.Go(func() error { return c.issueBatch(ctx, n, batch, key, csv.NewWriter(&rows[i])) })
		}
		err = calls.Wait()
		for i := 0; err == nil && i < len(rows); i++ {
			_, err = rows[i].WriteTo(out)
		}
	}
	return err
}

func (c *issueCommand) issueBatch(ctx context.Context, n *network.Network, batch tokenBatch, key string, rows *csv.Writer) error {
	request := &api.IssueTokensRequest{ReadOnly: c.ReadOnly, Label: c.Label, Lifetime: durationpb.New(time.Duration(c.Expires)), Key: key, Share: c.share(), Link: c.Link}
	for _, account := range batch.accounts {
		request.Accounts = append(request.Accounts, n.FormatAccount(account))
	}
	response, err := payrun.WithTimeFor(callsAtOnce*tokenRows*len(batch.accounts), batch.outpost.IssueTokens)(ctx, request)
	if err != nil {
		return err
	}
	for _, issued := range response.Tokens {
		if c.Link {
			if issued.Secret, err = signInLink(n, issued.Secret); err != nil {
				return err
			}
		}
		t := issued.Token
		_ = rows.Write([]string{t.GetAccount(), t.GetId(), t.GetExpiresAt().AsTime().Format(time.RFC3339), issued.Secret}) // rows keeps the error
	}
	rows.Flush()
	return rows.Error()
}
