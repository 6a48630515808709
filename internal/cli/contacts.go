package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/contacts"
)

type contactsCommand struct {
	Show  showContactsCommand  `cmd:"" default:"withargs" help:"Show the plan, its next contacts, and which outposts have it."`
	Load  loadContactsCommand  `cmd:"" help:"Load a plan from CSV or from ION's commands. It replaces the last one everywhere."`
	Clear clearContactsCommand `cmd:"" help:"Drop the plan everywhere, so that links go by the network file again."`
	timeoutFlag
}

func (*contactsCommand) Help() string {
	return `A contact plan says when each link is booked, at what rate and with what delay. It is loaded at any one outpost, and spreads to the others. A wrong plan costs only time.

Examples:

	meridian contacts load examples/contacts.csv
	meridian contacts show`
}

// contactsAtFlag chooses the outpost to call. Any will do, since a plan spreads.
type contactsAtFlag struct {
	At string `placeholder:"OUTPOST" help:"The outpost to call (default: the first that the token allows)."`
}

func (f contactsAtFlag) call(ctx context.Context, env *Env) (*client.Client, string, error) {
	names, err := env.usable(ctx)
	if err != nil {
		return nil, "", err
	}
	return env.ask(ctx, f.At, names[0])
}

type contactMapFlag struct {
	Map []string `placeholder:"NODE=OUTPOST" help:"The outpost of each node in a contact plan. Other nodes are left out, unless they have an outpost's name."`
}

// nodes gives each node's outpost.
func (f contactMapFlag) nodes() (map[string]string, error) {
	nodes := map[string]string{}
	for _, pair := range f.Map {
		node, outpost, _ := strings.Cut(pair, "=")
		if node == "" || outpost == "" {
			return nil, usagef("--map: %q is not NODE=OUTPOST, such as dish-1=earth-1", pair)
		}
		if old, seen := nodes[node]; seen && old != outpost {
			return nil, usagef("--map gives the node %q two outposts", node)
		}
		nodes[node] = outpost
	}
	return nodes, nil
}

type loadContactsCommand struct {
	File string `arg:"" help:"CSV with source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s), or ION's 'a contact' and 'a range' lines."`
	contactMapFlag
	Start string `default:"now" placeholder:"TIME|+2h" help:"The time that the file's relative times count from (default: now)."`
	favorFlags
	DryRun bool `help:"Show the plan as it would be loaded, and change nothing."`
	consent
	contactsAtFlag
}

func (*loadContactsCommand) Help() string {
	return `A plan with a mistake is refused with its line, and changes nothing. It asks first if it would drop contacts of the present plan that are not over, or its favor. With --favor, it shows the longest promise and asks.

Examples:

	meridian contacts load examples/contacts.csv
	meridian contacts load examples/contacts.csv --favor earth-1
	meridian contacts load passes.csv --map dish-1=earth-1,dish-2=earth-1,orbiter=mars --start 2028-03-01
	meridian contacts load plan.ionrc --map 1=earth-1,4=mars --at mars`
}

func (c *loadContactsCommand) Run(ctx context.Context, env *Env) error {
	nodes, err := c.nodes()
	if err != nil {
		return err
	}
	request := &api.LoadContactsRequest{Map: nodes}
	if err := c.fill(request); err != nil {
		return err
	}
	if request.File, err = contacts.LoadFile(c.File); err != nil {
		return err
	}
	outpost, name, err := c.call(ctx, env)
	if err != nil {
		return err
	}
	status, err := freshStatus(ctx, outpost)
	if err != nil {
		return err
	}
	start, err := startTime(c.Start, status.Clock.AsTime().Truncate(time.Second))
	if err != nil {
		return usagef("--start: %w", err)
	}
	request.Start = timestamppb.New(start)
	preview, err := outpost.PreviewContacts(ctx, request)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	r := newLoadReport(name, preview)
	if c.DryRun {
		return env.Print(r, func(w io.Writer) { r.writeLoad(w); fmt.Fprintln(w, "This was a dry run, so nothing was changed.") })
	}
	asked := !c.Yes && (request.Favor != nil || len(r.Drops) > 0)
	if asked {
		r.writeLoad(env.Stderr)
		if err := c.confirm(ctx, env, "Load it?"); err != nil {
			return err
		}
	}
	loaded, err := outpost.LoadContacts(ctx, request)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if env.inDoubt.Load() { // a retry is compared with the plan that the unanswered attempt may have loaded
		loaded.Drops = preview.Drops
	}
	r = newLoadReport(name, loaded)
	return env.Print(r, func(w io.Writer) {
		if !asked { // otherwise it was shown with the question
			r.writeLoad(w)
		}
		fmt.Fprintf(w, "The plan spreads from %s by itself. `meridian contacts show%s` says who has it.\n", name, env.dirFlag())
	})
}

func newLoadReport(outpost string, loaded *api.LoadContactsResponse) *contactsReport {
	r := newContactsReport(outpost, loaded.Plan)
	r.Notes, r.Drops, r.LongestPromise = loaded.Notes, loaded.Drops, newPromiseReport(loaded.LongestPromise)
	return r
}

func (r *contactsReport) writeLoad(w io.Writer) {
	r.writeLinks(w)
	fmt.Fprintln(w)
	for _, note := range slices.Concat(r.Notes, r.Drops) {
		fmt.Fprintln(w, note)
	}
	if r.Favor.Outpost != "" {
		r.LongestPromise.write(w)
	}
}

type clearContactsCommand struct{ contactsAtFlag }

func (*clearContactsCommand) Help() string {
	return `Example:

	meridian contacts clear`
}

func (c *clearContactsCommand) Run(ctx context.Context, env *Env) error {
	outpost, name, err := c.call(ctx, env)
	if err != nil {
		return err
	}
	if _, err := outpost.ClearContacts(ctx, &api.ClearContactsRequest{}); err != nil {
		return err
	}
	return env.Print(map[string]any{"outpost": name, "cleared": true}, func(w io.Writer) {
		fmt.Fprintf(w, "The contact plan is cleared at %s, and will be at the other outposts as they hear of it.\n", name)
	})
}
