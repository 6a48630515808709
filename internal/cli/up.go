package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/lab"
)

// defaultBasePort is below the ports that any system hands out by itself.
const defaultBasePort = 7400

type upCommand struct {
	Speed    *float64 `placeholder:"60" help:"Mission seconds in a wall second (default: the network file's, or 60)."`
	Network  string   `placeholder:"FILE" help:"A network file, in place of the reference network."`
	Accounts string   `placeholder:"FILE" help:"A sheet with account,name,balance, in place of 60,000 funded accounts."`
	BasePort *int     `placeholder:"7400" help:"The first of the loopback ports to use; the reference network takes 58. With 0, a new network takes any that are free."`
	Leads    bool     `help:"Give each outpost of a new network its light time to the first as its lead."`
	Detach   bool     `help:"Return once it is serving, and leave it running until 'meridian down'."`
	currencyFlag
	creditFlag
	sheetChecks
	contactFlags
}

func (*upCommand) Help() string {
	return `If --dir holds a network already, it is resumed with its data and settings, and mission time goes on from where it stopped. Without --detach, Ctrl-C stops it.

Examples:

	meridian up --detach --currency EUR
	meridian up --dir /tmp/shop --accounts accounts.csv --speed 600 --base-port 9400
	meridian up --contacts planned.csv --actual-contacts actual.csv --map dish=earth-1,orbiter=mars`
}

func (c *upCommand) options(ctx context.Context, env *Env) (o lab.Options, n *network.Network, err error) {
	o = lab.Options{Dir: env.Dir, Leads: c.Leads, Detach: c.Detach}
	n = network.Reference()
	if existing, err := lab.Attach(env.Dir); err == nil {
		n = existing.Network
	} else {
		o.BasePort = defaultBasePort
	}
	if err := checkEmulation(c.Speed, c.BasePort); err != nil {
		return o, nil, err
	}
	if c.BasePort != nil {
		o.BasePort = *c.BasePort
	}
	if c.Speed != nil {
		o.Speed = *c.Speed
	}
	if c.Network != "" {
		if n, err = network.Load(c.Network); err != nil {
			return o, nil, err
		}
		o.Network = n
	}
	if c.Currency != "" {
		if n, err = c.name(n); err != nil {
			return o, nil, err
		}
		o.Network = n
	}
	o.Openings, err = c.accountsFile(ctx, env, c.Accounts, n)
	return o, n, err
}

func (c *upCommand) Run(ctx context.Context, env *Env) error {
	if err := env.useFolderRights(); err != nil {
		return err
	}
	options, n, err := c.options(ctx, env)
	if err != nil {
		return err
	}
	plans, err := c.plans()
	if err != nil {
		return err
	}
	if err := plans.Check(n); err != nil {
		return err
	}
	l, err := lab.Start(ctx, options)
	if err != nil {
		return err
	}
	result, err := describeUp(ctx, l)
	if err == nil {
		_, err = l.SetCredit(ctx, c.rule())
	}
	if err == nil {
		result.Notes, err = l.LoadContacts(ctx, plans)
	}
	if err == nil {
		err = env.Print(result, func(w io.Writer) { result.write(w, env, c.Detach) })
	}
	if err != nil {
		_ = l.Stop() // the first error is the one to report
		return err
	}
	for _, why := range l.Stalled {
		fmt.Fprintf(env.Stderr, "Warning: %v. `meridian status%s` says what its replicas are waiting for.\n", why, env.dirFlag())
	}
	if c.Detach {
		return nil
	}
	l.Wait(ctx)
	if ctx.Err() == nil {
		fmt.Fprintln(env.Stderr, "The network was stopped.")
		return nil
	}
	fmt.Fprintf(env.Stderr, "Stopping. `meridian up%s` resumes it.\n", env.dirFlag())
	return l.Stop()
}

type upResult struct {
	genesisAccounts
	Dir      string       `json:"dir"`
	Network  string       `json:"network"`
	Resumed  bool         `json:"resumed"`
	Speed    float64      `json:"speed"`
	Outposts []outpostURL `json:"outposts"`
	Console  string       `json:"console"`
	Curl     string       `json:"curl,omitempty"`
	Faults   []string     `json:"link_faults,omitempty"` // from before it was stopped
	Notes    []string     `json:"notes,omitempty"`       // on the contact plans
}

type outpostURL struct {
	Name      string   `json:"name"`
	API       []string `json:"api"`
	TokenFile string   `json:"token_file"`
}

func describeUp(ctx context.Context, l *lab.Lab) (*upResult, error) {
	n := l.Network
	opened, err := countOpenings(l.Admin.EachOpening())
	if err != nil {
		return nil, err
	}
	code, err := l.Admin.LinkCode(n.First())
	if err != nil {
		return nil, err
	}
	links, err := l.Links(ctx)
	if err != nil {
		return nil, err
	}
	result := &upResult{
		Dir: l.Dir(), Network: n.ID, Resumed: l.Resumed, Speed: n.Speed, genesisAccounts: opened,
		Console: console.Link(l.ReplicasAt(n.First())[0].API, code), Curl: curlExample(l, l.Admin.EachOpening()), Faults: linkFaults(n, links),
	}
	for home := range n.Active().All() {
		out := outpostURL{Name: n.Name(home), TokenFile: l.Admin.TokenPath(home)}
		for _, r := range n.Outposts[home].Present() {
			out.API = append(out.API, r.API)
		}
		result.Outposts = append(result.Outposts, out)
	}
	return result, nil
}

// curlExample pays from the first account that can afford it, to Mars if
// there is an account there. With too few accounts it asks for the status.
func curlExample(l *lab.Lab, openings network.Openings) string {
	const amount = 12_50
	var from, to entry.Account
	home := l.Network.First()
	mars, _ := l.Network.Outpost("mars")
	for o, err := range openings {
		if err != nil || !from.None() && !to.None() && to.Home() == mars {
			break
		}
		switch {
		case !l.Network.Active().Has(o.Account.Home()):
		case from.None() && o.Balance >= amount:
			from, home = o.Account, o.Account.Home()
		case to.None() || o.Account.Home() == mars && to.Home() != mars:
			to = o.Account
		}
	}
	procedure, request := apiconnect.LedgerGetStatusProcedure, any(&api.GetStatusRequest{})
	if !from.None() && !to.None() {
		procedure, request = apiconnect.LedgerPayProcedure, map[string]string{
			"key": client.NewKey(), "from": l.Network.FormatAccount(from), "to": l.Network.FormatAccount(to), "amount_minor": fmt.Sprint(amount),
		}
	}
	body, _ := json.Marshal(request) // plain strings can't fail
	return fmt.Sprintf(`curl -sS http://%s%s -H "Authorization: Bearer $(cat %s)" -H 'Content-Type: application/json' -d '%s'`,
		l.ReplicasAt(home)[0].API, procedure, words.ShellQuote(l.Admin.TokenPath(home)), body)
}

func (r *upResult) write(w io.Writer, env *Env, detached bool) {
	verb := "Started"
	if r.Resumed {
		verb = "Resumed"
	}
	fmt.Fprintf(w, "%s the network in %s, at %vx. It began with %s.\n\n", verb, env.Dir, r.Speed, r.summary())
	rows := newTable(w)
	for _, o := range r.Outposts {
		fmt.Fprintf(rows, "  %s\t%s\n", o.Name, strings.Join(o.API, "\t"))
	}
	rows.Flush()
	if len(r.Faults) > 0 {
		fmt.Fprintf(w, "\nFaults from before are still on: %s\n", strings.Join(r.Faults, ", "))
	}
	if len(r.Notes) > 0 {
		fmt.Fprintf(w, "\n%s\n", strings.Join(r.Notes, "\n"))
	}
	fmt.Fprintf(w, "\nThe console (this link signs you in once, as the operator of %s):\n  %s\n", r.Outposts[0].Name, r.Console)
	fmt.Fprintf(w, "\nTry the API:\n  %s\n", r.Curl)
	stop := "Ctrl-C"
	if detached {
		stop = "`meridian down" + env.dirFlag() + "`"
	}
	fmt.Fprintf(w, "\n`meridian status%s` shows how it is doing, and %s stops it.\n", env.dirFlag(), stop)
}
