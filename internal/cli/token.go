package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/replica/folder"
)

type tokenCommand struct {
	Issue  issueCommand      `cmd:"" help:"Make a token."`
	List   listTokensCommand `cmd:"" help:"List the tokens, those of the admin folder too."`
	Revoke revokeCommand     `cmd:"" help:"End a token at once."`
	timeoutFlag
}

func (*tokenCommand) Help() string {
	return `A token is good at one outpost. A holder's pays from and reads one account, a gateway's does so for every account there, an auditor's reads everything, and an operator's does everything. These commands need an operator's.

Examples:

	meridian token issue --account mars:42 --out shop.token
	meridian token list --at mars
	meridian token revoke 3f9c2a71d04be815`
}

type tokenReport struct {
	ID        string      `json:"id"`
	Outpost   string      `json:"outpost"`
	Role      string      `json:"role"`
	Account   string      `json:"account"`
	ReadOnly  bool        `json:"read_only"`
	Label     string      `json:"label"`
	IssuedAt  time.Time   `json:"issued_at,omitzero"`
	ExpiresAt time.Time   `json:"expires_at,omitzero"`
	Revoked   bool        `json:"revoked"`
	Share     token.Share `json:"share,omitzero"`
	Secret    string      `json:"token,omitempty"`
	Link      string      `json:"link,omitempty"`
	File      string      `json:"file,omitempty"`
	// inFolder says that the admin folder holds or held the token, and so has the better label.
	inFolder bool
}

func newTokenReport(outpost string, t *api.Token) tokenReport {
	return tokenReport{
		ID: t.Id, Outpost: outpost, Role: t.Role, Account: t.Account, ReadOnly: t.ReadOnly, Label: t.Label,
		IssuedAt: optionalTime(t.IssuedAt), ExpiresAt: optionalTime(t.ExpiresAt), Revoked: t.Revoked,
		Share: token.Share{Burst: t.Share.GetBurst(), PerSecond: t.Share.GetPerSecond()},
	}
}

type issueCommand struct {
	Role      string  `enum:"holder,gateway,auditor,operator" default:"holder" placeholder:"ROLE" help:"holder (the default), gateway, auditor or operator."`
	Account   string  `placeholder:"ACCOUNT" help:"A holder's account."`
	At        string  `placeholder:"OUTPOST" help:"Where it is good. A holder's is good at the account's home."`
	ReadOnly  bool    `help:"The holder may look but not pay."`
	Label     string  `placeholder:"TEXT" help:"A note on whom it is for."`
	Expires   span    `default:"90d" aliases:"ttl" placeholder:"90d" help:"How long it lasts, on your clock."`
	Burst     *uint64 `placeholder:"200000" help:"How many payments it may make at once. A holder's default is 200000; other roles have no limit unless given one."`
	PerSecond *uint64 `aliases:"rate" placeholder:"100" help:"How many it may make a second once its burst is spent. A holder's default is 100."`
	Link      bool    `help:"Give a link that signs in to the console once, in place of the token."`
	Out       string  `placeholder:"FILE" help:"Write it to a new file that only you can read, in place of printing it."`
}

func (*issueCommand) Help() string {
	return `The outpost keeps no copy of the token, so it is shown only this once.

Examples:

	meridian token issue --account mars:42 --read-only --label "Till 2" --out till.token
	meridian token issue --account mars:7 --burst 1000000 --per-second 5000 --out payroll.token
	meridian token issue --role auditor --at luna --expires 30d > auditor.token
	meridian token issue --account mars:42 --link`
}

func (c *issueCommand) Run(ctx context.Context, env *Env) (err error) {
	switch holder := c.Role == api.RoleHolder; {
	case holder && c.Account == "":
		return usagef("give --account for a holder's token, or choose another --role")
	case !holder && (c.Account != "" || c.ReadOnly):
		return usagef("only a holder's token has --account or --read-only; for one that reads everything, use --role auditor")
	case c.Burst != nil && *c.Burst == 0, c.PerSecond != nil && *c.PerSecond == 0:
		return usagef("--burst and --per-second are at least 1; for a token that can't pay, use --read-only")
	case holder:
		_, _, err = env.account(ctx, c.Account)
	}
	if err = cmp.Or(err, checkText("--label", c.Label)); err != nil {
		return err
	}
	outpost, at, err := env.ask(ctx, c.At, homeName(c.Account))
	if err != nil {
		return err
	}
	n, err := env.Network(ctx)
	if err != nil {
		return err
	}
	var r tokenReport
	issue := func() error {
		issued, err := outpost.IssueToken(ctx, &api.IssueTokenRequest{
			Role: c.Role, Account: c.Account, ReadOnly: c.ReadOnly, Label: c.Label, Lifetime: durationpb.New(time.Duration(c.Expires)),
			Share: c.share(), Link: c.Link,
		})
		if err != nil {
			return err
		}
		if r = newTokenReport(at, issued.Token); c.Link {
			r.Link, err = signInLink(n, issued.Secret)
		} else {
			r.Secret = issued.Secret
		}
		return err
	}
	if c.Out == "" {
		err = issue()
	} else {
		err = c.issueToFile(&r, issue)
	}
	if err != nil {
		return err
	}
	return env.Print(r, func(w io.Writer) {
		fmt.Fprintf(env.Stderr, "Issued the %s's token %s, good at %s until %s.\n", r.Role, r.ID, at, words.Time(r.ExpiresAt))
		if r.File == "" {
			fmt.Fprintln(w, cmp.Or(r.Link, r.Secret))
		}
	})
}

// signInLink is the address of the console at the first replica of the code's outpost.
func signInLink(n *network.Network, code string) (string, error) {
	claims, err := token.Peek(n, code)
	if err != nil {
		return "", err
	}
	if !claims.Link {
		return "", fmt.Errorf("%s runs a release that makes no links; upgrade it, or leave out --link", n.Name(claims.Home))
	}
	return console.Link(n.Outposts[claims.Home].Replicas[0].API, code), nil
}

// share is nil unless a flag sets one. The outpost fills in a part that is missing.
func (c *issueCommand) share() *api.Share {
	if c.Burst == nil && c.PerSecond == nil {
		return nil
	}
	var none uint64
	return &api.Share{Burst: *cmp.Or(c.Burst, &none), PerSecond: *cmp.Or(c.PerSecond, &none)}
}

// issueToFile makes the file first, so that no token is issued with nowhere to go.
func (c *issueCommand) issueToFile(r *tokenReport, issue func() error) error {
	file, err := os.OpenFile(c.Out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists already; delete it, or give --out another name", c.Out)
	}
	if err != nil {
		return err
	}
	if err = file.Close(); err == nil {
		err = issue()
	}
	if err == nil {
		err = folder.WriteFile(c.Out, fmt.Appendln(nil, cmp.Or(r.Link, r.Secret)))
	}
	if err != nil {
		return errors.Join(err, os.Remove(c.Out))
	}
	r.Secret, r.Link, r.File = "", "", c.Out
	return nil
}

type listTokensCommand struct {
	At string `placeholder:"OUTPOST" help:"Only this outpost's."`
}

func (*listTokensCommand) Help() string {
	return `Example:

	meridian token list --at mars`
}

// listTokens gives the tokens of the outposts that answered, with an error too. It waits for no more once one has the token wanted, if any.
func listTokens(ctx context.Context, env *Env, at, wanted string) ([]tokenReport, error) {
	lists, err := askEach(ctx, env, at, env.tokensAt, func(tokens []tokenReport) bool {
		return slices.ContainsFunc(tokens, func(t tokenReport) bool { return t.ID == wanted })
	})
	if at == "" && client.Unsettled(err) {
		err = fmt.Errorf("%w; to ask just one outpost, add --at", err)
	}
	return append([]tokenReport{}, slices.Concat(lists...)...), err
}

func (env *Env) tokensAt(ctx context.Context, name string, outpost *client.Client) (tokens []tokenReport, _ error) {
	var life entry.Incarnation
	for request, more := (&api.ListTokensRequest{}), true; more; more = request.Page != "" {
		page, err := outpost.ListTokens(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, t := range page.Tokens {
			tokens = append(tokens, newTokenReport(name, t))
		}
		request.Page, life = page.NextPage, entry.Incarnation(page.AdminLife)
	}
	own, err := env.adminTokens(ctx, name, life)
	for _, t := range own {
		if i := slices.IndexFunc(tokens, func(r tokenReport) bool { return r.ID == t.ID }); i < 0 {
			tokens = append(tokens, t)
		} else if known := &tokens[i]; known.Role == "" || t.inFolder {
			t.IssuedAt, t.Revoked = known.IssuedAt, t.Revoked || known.Revoked
			*known = t
		}
	}
	slices.SortStableFunc(tokens, func(a, b tokenReport) int { return a.IssuedAt.Compare(b.IssuedAt) })
	return tokens, err
}

// adminTokens returns the admin folder's own token and the one in --token-file. The admin folder
// signed them, so the outpost may have no record of them. life is the outpost's admin_life.
func (env *Env) adminTokens(ctx context.Context, outpost string, life entry.Incarnation) (tokens []tokenReport, err error) {
	n, err := env.Network(ctx)
	if err != nil {
		return nil, err
	}
	home, err := n.Outpost(outpost)
	if err != nil {
		return nil, err
	}
	admin := env.adminOf(n)
	add := func(t folder.AdminToken, label string) {
		tokens = append(tokens, tokenReport{
			ID: t.ID.String(), Outpost: outpost, Role: api.RoleOperator, Label: label, ExpiresAt: t.Expires.UTC(),
			Revoked: token.Outlived(t.Life, life), inFolder: admin != nil,
		})
	}
	if admin == nil {
		own, err := env.ownToken(n)
		if own != nil {
			add(folder.AdminToken{ID: own.ID, Expires: own.Expires, Life: own.Life}, token.AdminLabel)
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
	return adminIn(env.Dir, n)
}

func adminIn(dir string, n *network.Network) *folder.Admin {
	if admin, err := folder.LoadAdmin(dir); err == nil && admin.Network.ID == n.ID {
		return admin
	}
	return nil
}

func (c *listTokensCommand) Run(ctx context.Context, env *Env) error {
	tokens, incomplete := listTokens(ctx, env, c.At, "")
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
			if t.ReadOnly {
				role += ", read-only"
			}
			if t.Share != (token.Share{}) && t.Share != token.HolderShare {
				role += fmt.Sprintf(", %d then %d/s", t.Share.Burst, t.Share.PerSecond)
			}
			if t.Revoked {
				state = "revoked"
			} else if t.ExpiresAt.Before(time.Now()) {
				state = "expired"
			}
			fmt.Fprintf(rows, "%s\t%s\t%s\t%s\t%s\t%s\n", t.ID, t.Outpost, role, cmp.Or(t.Account, nothing), state, words.Printable(t.Label))
		}
	})
	return cmp.Or(err, incomplete)
}
