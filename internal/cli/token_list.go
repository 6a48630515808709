package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/replica/folder"
)

type listTokensCommand struct {
	At      string `placeholder:"OUTPOST" help:"Only this outpost's."`
	Account string `placeholder:"ACCOUNT" help:"Only this account's."`
}

func (*listTokensCommand) Help() string {
	return `Example:

	meridian token list --at mars`
}

// tokenFilter picks one token, or one account's, or else all.
type tokenFilter struct{ id, account string }

func (f tokenFilter) leavesOut(t tokenReport) bool {
	return f.id != "" && t.ID != f.id || f.account != "" && t.Account != f.account
}

// listTokens gives the tokens of the outposts that answered, with an error too. It waits for no more once one has the token wanted, if any.
func listTokens(ctx context.Context, env *Env, at string, wanted tokenFilter) ([]tokenReport, error) {
	lists, err := askEach(ctx, env, at, func(ctx context.Context, name string, outpost *client.Client) ([]tokenReport, error) {
		return env.tokensAt(ctx, name, outpost, wanted)
	}, func(tokens []tokenReport) bool {
		return slices.ContainsFunc(tokens, func(t tokenReport) bool { return t.ID == wanted.id })
	})
	if at == "" && client.Unsettled(err) {
		err = fmt.Errorf("%w; to ask just one outpost, add --at", err)
	}
	return append([]tokenReport{}, slices.Concat(lists...)...), err
}

func (env *Env) tokensAt(ctx context.Context, name string, outpost *client.Client, wanted tokenFilter) (tokens []tokenReport, _ error) {
	var last *api.ListTokensResponse
	for request, more := (&api.ListTokensRequest{Id: wanted.id, Account: wanted.account}), true; more; more = request.Page != "" {
		page, err := outpost.ListTokens(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, t := range page.Tokens {
			tokens = append(tokens, newTokenReport(name, t))
		}
		request.Page, last = page.NextPage, page
	}
	own, err := env.adminTokens(ctx, name, last)
	for _, t := range own {
		if i := slices.IndexFunc(tokens, func(r tokenReport) bool { return r.ID == t.ID }); i < 0 {
			tokens = append(tokens, t)
		} else if known := &tokens[i]; known.Role == "" || t.inFolder {
			t.IssuedAt, t.Revoked = known.IssuedAt, t.Revoked || known.Revoked
			*known = t
		}
	}
	tokens = slices.DeleteFunc(tokens, wanted.leavesOut)
	slices.SortStableFunc(tokens, func(a, b tokenReport) int { return a.IssuedAt.Compare(b.IssuedAt) })
	return tokens, err
}

// adminTokens returns the admin folder's own token and the one in --token-file. The admin folder
// signed them, so the outpost may have no record of them. A page of its list says which have ended.
func (env *Env) adminTokens(ctx context.Context, outpost string, page *api.ListTokensResponse) (tokens []tokenReport, err error) {
	n, err := env.Network(ctx)
	if err != nil {
		return nil, err
	}
	home, err := n.Outpost(outpost)
	if err != nil {
		return nil, err
	}
	if env.TokenFile != "" {
		if own, err := peekToken(n, env.TokenFile); err != nil || !own.Operates() { // a bank's list has only its own
			return nil, err
		}
	}
	admin := env.adminOf(n)
	add := func(t folder.AdminToken, label string) {
		rotated := token.EndedUnissued(t.Generation, t.ByAdmin, keyring.Generation(page.OldestTokens), keyring.Generation(page.KeyGeneration))
		tokens = append(tokens, tokenReport{
			ID: t.ID.String(), Outpost: outpost, Role: api.RoleOperator, Label: label, ExpiresAt: t.Expires.UTC(),
			Revoked: rotated || token.Outlived(t.Life, entry.Incarnation(page.AdminLife)), inFolder: admin != nil,
		})
	}
	if admin == nil {
		own, err := env.ownToken(n)
		if own != nil {
			add(folder.AdminToken{ID: own.ID, Expires: own.Expires, Life: own.Life, Generation: own.Generation, ByAdmin: own.ByAdmin}, token.AdminLabel)
		}
		return tokens, err
	}
	held, err := admin.Tokens(home)
	for _, t := range held {
		if t.Current {
			add(t, "admin/"+filepath.Base(admin.TokenPath(home)))
		} else {
			add(t, "an earlier admin/"+filepath.Base(admin.TokenPath(home)))
		}
	}
	return tokens, err
}

// adminOf gives the admin folder in --dir, or nil if that holds none of this network.
func (env *Env) adminOf(n *network.Network) *folder.Admin {
	return folder.AdminIn(env.Dir, n)
}

func (c *listTokensCommand) Run(ctx context.Context, env *Env) error {
	at, wanted := c.At, tokenFilter{}
	if c.Account != "" {
		n, account, err := env.account(ctx, c.Account)
		if err != nil {
			return err
		}
		at, wanted.account = cmp.Or(at, n.Name(account.Home())), n.FormatAccount(account)
	}
	tokens, incomplete := listTokens(ctx, env, at, wanted)
	if incomplete != nil && len(tokens) == 0 {
		return incomplete
	}
	report := struct {
		Tokens []tokenReport `json:"tokens"`
		Error  string        `json:"error,omitempty"`
	}{Tokens: tokens}
	if incomplete != nil {
		report.Error = incomplete.Error()
	}
	err := env.Print(report, func(w io.Writer) {
		rows := newTable(w)
		defer rows.Flush()
		fmt.Fprintln(rows, "ID\tOUTPOST\tROLE\tACCOUNT\tSTATE\tLABEL")
		for _, t := range tokens {
			role, state := cmp.Or(t.Role, nothing), "until "+words.Time(t.ExpiresAt)
			if t.Person != "" {
				role += ", " + t.Person
			}
			if t.ReadOnly {
				role += ", read-only"
			}
			if t.Share != (token.Share{}) && t.Share != token.HolderShare {
				role += fmt.Sprintf(", %d then %d/s", t.Share.Burst, t.Share.PerSecond)
			}
			if t.Bank != "" {
				role += ", " + t.Bank
			}
			if t.NetDeposits != nil {
				role += ", " + t.deposits()
			}
			if t.Revoked {
				state = "revoked"
			} else if t.ExpiresAt.Before(time.Now()) {
				state = "expired"
			}
			fmt.Fprintf(rows, "%s\t%s\t%s\t%s\t%s\t%s\n", t.ID, t.Outpost, role, cmp.Or(t.Account, t.Accounts, nothing), state, words.Printable(t.Label))
		}
	})
	return cmp.Or(err, incomplete)
}
