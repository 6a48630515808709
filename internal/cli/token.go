package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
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
	return `A token is good at one outpost. A holder's pays from and reads one account, a gateway's does so for every account there, a bank's also opens, funds and freezes accounts but only in its own ranges, an auditor's reads everything, an upkeep token keeps the outpost running but can't read or move money, and an operator's does everything. These commands need an operator's, or a bank's for its own holders. An upkeep token may list and revoke.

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
	Person    string      `json:"person,omitempty"`
	IssuedAt  time.Time   `json:"issued_at,omitzero"`
	ExpiresAt time.Time   `json:"expires_at,omitzero"`
	Revoked   bool        `json:"revoked"`
	Share     token.Share `json:"share,omitzero"`
	// These four are a bank's.
	Bank         string `json:"bank,omitempty"`
	Accounts     string `json:"accounts,omitempty"`
	DepositLimit *int64 `json:"deposit_limit_minor,omitempty,string"`
	NetDeposits  *int64 `json:"net_deposits_minor,omitempty,string"`

	Secret string `json:"token,omitempty"`
	Link   string `json:"link,omitempty"`
	File   string `json:"file,omitempty"`
	// inFolder says that the admin folder holds or held the token, and so has the better label.
	inFolder bool
}

func newTokenReport(outpost string, t *api.Token) tokenReport {
	return tokenReport{
		ID: t.Id, Outpost: outpost, Role: t.Role, Account: t.Account, ReadOnly: t.ReadOnly, Label: t.Label, Person: t.Person,
		IssuedAt: optionalTime(t.IssuedAt), ExpiresAt: optionalTime(t.ExpiresAt), Revoked: t.Revoked,
		Share: token.Share{Burst: t.Share.GetBurst(), PerSecond: t.Share.GetPerSecond()},
		Bank:  t.Bank, Accounts: t.Accounts, DepositLimit: t.DepositLimitMinor, NetDeposits: t.NetDepositsMinor,
	}
}

// deposits says how a token's bank stands against its limit, or is "" if the outpost doesn't say.
func (t *tokenReport) deposits() string {
	switch {
	case t.NetDeposits == nil:
		return ""
	case t.DepositLimit == nil:
		return fmt.Sprintf("net deposits of %s, with no limit", words.Amount(entry.Amount(*t.NetDeposits)))
	}
	return fmt.Sprintf("net deposits of %s, with a limit of %s", words.Amount(entry.Amount(*t.NetDeposits)), words.Amount(entry.Amount(*t.DepositLimit)))
}

type issueCommand struct {
	Role           string  `enum:"holder,bank,gateway,auditor,upkeep,operator" default:"holder" placeholder:"ROLE" help:"holder (the default), bank, gateway, auditor, upkeep or operator."`
	Person         string  `placeholder:"NAME" help:"Whom an operator's token is for, so that they can ask for and give approvals. It needs the admin folder."`
	Account        string  `placeholder:"ACCOUNT" help:"A holder's account."`
	Accounts       string  `placeholder:"30000-39999" help:"All of a bank's account numbers at this outpost. Put commas between several ranges."`
	Bank           string  `placeholder:"NAME" help:"The bank's name, which is the same at every outpost. By default it keeps the one that it has."`
	DepositLimit   *string `placeholder:"AMOUNT" help:"The most that the bank may deposit, net of withdrawals, with all its tokens. By default it keeps its limit. A bank needs one when it is new, when accounts change hands, and after a restore."`
	UnusedAccounts string  `placeholder:"35000-39999" help:"The numbers that the bank has never given out. After a restore, its openings need these, or must name their accounts."`
	At             string  `placeholder:"OUTPOST" help:"Where it is good. A holder's is good at the account's home."`
	ReadOnly       bool    `help:"The holder may look but not pay."`
	Label          string  `placeholder:"TEXT" help:"A note on whom it is for."`
	Expires        span    `default:"90d" aliases:"ttl" placeholder:"90d" help:"How long it lasts, on your clock."`
	Burst          *uint64 `placeholder:"200000" help:"How many payments it may make at once. A holder's default is 200000; other roles have no limit unless given one."`
	PerSecond      *uint64 `aliases:"rate" placeholder:"100" help:"How many it may make a second once its burst is spent. A holder's default is 100."`
	Link           bool    `help:"Give a link that signs in to the console once, in place of the token."`
	Out            string  `placeholder:"FILE" help:"Write it to a new file that only you can read, in place of printing it."`
	File           string  `placeholder:"SHEET" help:"Issue a holder's token for each row of an .xlsx or CSV file with the column account. --out gets them, as CSV."`
	keyFlag
}

func (*issueCommand) Help() string {
	return `The outpost keeps no copy of the token, so it is shown only this once.

Examples:

	meridian token issue --account mars:42 --read-only --label "Till 2" --out till.token
	meridian token issue --account mars:7 --burst 1000000 --per-second 5000 --out payroll.token
	meridian token issue --role auditor --at luna --expires 30d > auditor.token
	meridian token issue --role bank --bank ares --at mars --accounts 30000-39999 --deposit-limit 250000.00 --out bank.token
	meridian token issue --role operator --at mars --person alice --out alice.token
	meridian token issue --account mars:42 --link
	meridian token issue --file branch.csv --out tokens.csv`
}

// formerSenders lists the admin folder's earlier tokens, if the command sets a bank's limit and has such a folder.
func (c *issueCommand) formerSenders(admin *folder.Admin, outpost string) (senders []string, _ error) {
	if admin == nil || c.DepositLimit == nil {
		return nil, nil
	}
	home := slices.Index(admin.Network.Names(), outpost)
	if home < 0 {
		return nil, nil
	}
	held, err := admin.Tokens(entry.Outpost(home))
	for _, t := range held[:min(len(held), api.MaxFormerSenders)] { // the oldest, since only those from before format 6 matter
		senders = append(senders, fmt.Sprintf("%v.%x", t.ID, uint64(t.Life)))
	}
	return senders, err
}

func (c *issueCommand) Run(ctx context.Context, env *Env) (err error) {
	key, err := c.givenKey()
	if err = cmp.Or(err, checkText("--label", c.Label)); err != nil {
		return err
	}
	switch holder := c.Role == api.RoleHolder; {
	case c.Burst != nil && *c.Burst == 0, c.PerSecond != nil && *c.PerSecond == 0:
		return usagef("--burst and --per-second are at least 1; for a token that can't pay, use --read-only")
	case (c.Role == api.RoleBank) != (c.Accounts != ""), c.Accounts == "" && (c.DepositLimit != nil || c.UnusedAccounts != "" || c.Bank != ""):
		return usagef("a bank's token needs --role bank and --accounts, such as 30000-39999; no other has --bank, --accounts, --unused-accounts or --deposit-limit")
	case c.Person != "" && c.Role != api.RoleOperator:
		return usagef("only an operator's token has --person")
	case c.File != "":
		return c.issueFile(ctx, env)
	case holder && c.Account == "":
		return usagef("give --account for a holder's token, or choose another --role")
	case !holder && (c.Account != "" || c.ReadOnly):
		return usagef("only a holder's token has --account or --read-only; for one that reads everything, use --role auditor")
	case holder:
		if _, _, err = env.account(ctx, c.Account); err != nil {
			return err
		}
	}
	var limit *int64
	if c.DepositLimit != nil {
		amount, err := words.ParseAmount(*c.DepositLimit)
		if limit = new(int64(amount)); err != nil {
			return usagef("--deposit-limit: %w", err)
		}
	}
	outpost, at, err := env.ask(ctx, c.At, homeName(c.Account))
	if err != nil {
		return err
	}
	n, err := env.Network(ctx)
	if err != nil {
		return err
	}
	senders, err := c.formerSenders(env.adminOf(n), at)
	if err != nil {
		return err
	}
	var r tokenReport
	issue := func() error {
		issued, err := outpost.IssueToken(ctx, &api.IssueTokenRequest{
			Role: c.Role, Account: c.Account, ReadOnly: c.ReadOnly, Label: c.Label, Lifetime: durationpb.New(time.Duration(c.Expires)),
			Share: c.share(), Link: c.Link, Key: key, Bank: c.Bank, Accounts: c.Accounts, DepositLimitMinor: limit, UnusedAccounts: c.UnusedAccounts, FormerSenders: senders, Person: c.Person,
		})
		if err != nil {
			return err
		}
		if issued.Token.Revoked {
			return fmt.Errorf("this key issued the token %s, which has been revoked since; for a new token, use another --key", issued.Token.Id)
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
	if r.NetDeposits != nil && r.DepositLimit == nil {
		defer fmt.Fprintln(env.Stderr, "Warning: this bank can create any amount of money. To stop that, issue it a token with --deposit-limit.")
	}
	return env.Print(r, func(w io.Writer) {
		fmt.Fprintf(env.Stderr, "Issued the %s's token %s, good at %s until %s.\n", r.Role, r.ID, at, words.Time(r.ExpiresAt))
		if r.Accounts != "" {
			fmt.Fprintf(env.Stderr, "The bank %s has the accounts %s, and %s.\n", cmp.Or(r.Bank, "with no name"), r.Accounts, cmp.Or(r.deposits(), "its deposits are shown once the restore has ended"))
		}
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
	return console.Link(n.Outposts[claims.Home].Present()[0].API, code), nil
}

// share is nil unless a flag sets one. The outpost fills in a part that is missing.
func (c *issueCommand) share() *api.Share {
	if c.Burst == nil && c.PerSecond == nil {
		return nil
	}
	var none uint64
	return &api.Share{Burst: *cmp.Or(c.Burst, &none), PerSecond: *cmp.Or(c.PerSecond, &none)}
}

// createSecret makes a new file that only its owner can read.
func createSecret(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s exists already; delete it, or give --out another name", path)
	}
	return file, err
}

// issueToFile makes the file first, so that no token is issued with nowhere to go.
func (c *issueCommand) issueToFile(r *tokenReport, issue func() error) error {
	file, err := createSecret(c.Out)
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
