package cli

import (
	"context"
	"fmt"
	"io"
	"iter"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet"
)

// accountsFile reads a sheet with the columns account, name and balance. With no path it gives nil.
func (c *sheetChecks) accountsFile(ctx context.Context, env *Env, path string, n *network.Network) (iter.Seq2[network.Opening, error], error) {
	if path == "" {
		if c.given() {
			return nil, usagef("--total and --ignore-column are for a sheet; name it with --accounts")
		}
		return nil, nil
	}
	openings, err := c.readAccounts(ctx, env, path, "", n)
	if err != nil {
		return nil, fmt.Errorf("accounts file %s: %w", path, err)
	}
	return network.Listed(openings), nil
}

func (c *sheetChecks) readAccounts(ctx context.Context, env *Env, path, worksheet string, n *network.Network) ([]network.Opening, error) {
	options, err := c.options(env)
	if err != nil {
		return nil, err
	}
	options.Worksheet = worksheet
	return readSheet(ctx, env, path, func(source io.Reader) ([]network.Opening, []string, error) { return sheet.Accounts(source, n, options) })
}

// genesisAccounts is what a network began with, to be tied to the books that it came from.
type genesisAccounts struct {
	Accounts   int    `json:"opening_accounts"`
	TotalMinor string `json:"opening_total_minor"`
}

func countOpenings(openings network.Openings) (g genesisAccounts, _ error) {
	var total entry.Total
	for o, err := range openings {
		if err != nil {
			return g, err
		}
		g.Accounts++
		total.Add(o.Balance)
	}
	g.TotalMinor = total.String()
	return g, nil
}

func (g genesisAccounts) summary() string {
	return fmt.Sprintf("%d accounts, whose balances add up to %s", g.Accounts, words.Sum(g.TotalMinor))
}
