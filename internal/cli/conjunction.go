package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
)

type conjunctionCommand struct {
	Plan   planCommand       `cmd:"" help:"Let the other outposts keep finalizing while one is dark."`
	List   listPlansCommand  `cmd:"" help:"List the plans that are not over."`
	Cancel cancelPlanCommand `cmd:"" help:"Drop a plan whose promise is not yet out."`
	timeoutFlag
}

func (*conjunctionCommand) Help() string {
	return `Without a plan, nothing becomes final anywhere while one outpost is dark. With one, only that outpost waits, unless it is another's only relay. All times are mission time.

Examples:

	meridian conjunction plan mars --start +2h --for 14d
	meridian conjunction list
	meridian conjunction cancel mars`
}

type planReport struct {
	Outpost   string    `json:"outpost"`
	ID        uint64    `json:"id"`
	Start     time.Time `json:"start"`
	End       time.Time `json:"end"`
	PromiseAt time.Time `json:"promise_at"`
	Until     time.Time `json:"until"`
	Promised  bool      `json:"promised"`
}

func newPlanReport(outpost string, p *api.Plan) planReport {
	return planReport{outpost, p.Id, p.Start.AsTime(), p.End.AsTime(), p.PromiseAt.AsTime(), p.Until.AsTime(), p.Promised}
}

type planCommand struct {
	Outpost string `arg:"" help:"The outpost that goes dark."`
	Start   string `required:"" placeholder:"TIME|+2h" help:"When its links go dark: a time, or a time from now."`
	For     span   `required:"" placeholder:"14d" help:"How long they stay dark."`
	Notice  *span  `placeholder:"10m" help:"How long before the start the promise goes out."`
	Drain   *span  `placeholder:"4h" help:"How long after the end the promise lasts, for the backlog to arrive."`
	consent
}

func (*planCommand) Help() string {
	return `Shortly before going dark, the outpost promises to stamp nothing until the blackout and its drain are over. The promise can't be taken back, and reaches at most 30 days. This shows who will wait and until when, and asks before it plans. It does not black the links out.

Examples:

	meridian conjunction plan mars --start +2h --for 14d
	meridian conjunction plan ceres --start 2028-03-21T06:00Z --for 9d --yes`
}

// startTime reads a --start flag: "now", a time from now such as +2h, or a time.
func startTime(text string, now time.Time) (time.Time, error) {
	if text == "now" {
		return now, nil
	}
	if length, relative := strings.CutPrefix(text, "+"); relative {
		d, err := words.ParseDuration(length)
		return now.Add(d), err
	}
	return words.ParseTime(text)
}

func (c *planCommand) Run(ctx context.Context, env *Env) error {
	outpost, err := env.Client(ctx, c.Outpost)
	if err != nil {
		return err
	}
	status, err := freshStatus(ctx, outpost)
	if err != nil {
		return err
	}
	now := status.Clock.AsTime().Truncate(time.Second)
	start, err := startTime(c.Start, now)
	if err != nil {
		return usagef("--start: %w", err)
	}
	notice, drain, end := c.Notice.or(ledger.DefaultNotice), c.Drain.or(ledger.DefaultDrain), start.Add(time.Duration(c.For))
	plan := planReport{Outpost: c.Outpost, Start: start, End: end, PromiseAt: start.Add(-notice), Until: end.Add(drain)}
	switch {
	case c.For == 0:
		return usagef("--for must be more than 0")
	case !end.After(now):
		return fmt.Errorf("that blackout is over: mission time at %s is %s", c.Outpost, words.Time(now))
	case min(plan.Until.Sub(plan.PromiseAt), plan.Until.Sub(now)) > ledger.MaxPromise:
		return fmt.Errorf("a promise can't be taken back, so it may reach at most %d days ahead, notice and drain included; shorten --for", ledger.MaxPromise/(24*time.Hour))
	}
	known, err := outpost.ListConjunctions(ctx, &api.ListConjunctionsRequest{})
	if err != nil {
		return err
	}
	plan.explain(env.Stderr, now, status, known.CutOff)
	if err := c.confirm(ctx, env, "Plan it?"); err != nil {
		return err
	}
	made, err := outpost.PlanConjunction(ctx, &api.PlanConjunctionRequest{
		Start: timestamppb.New(start), Duration: durationpb.New(time.Duration(c.For)), Notice: durationpb.New(notice), Drain: durationpb.New(drain),
	})
	if client.Unsettled(err) {
		return fmt.Errorf("%w\nThe plan may have been made. Repeating it with --start %s is harmless", err, start.Format(time.RFC3339Nano))
	}
	if err != nil {
		return err
	}
	plan = newPlanReport(c.Outpost, made)
	return env.Print(plan, func(w io.Writer) {
		fmt.Fprintf(w, "Planned as %s's plan %d.", c.Outpost, plan.ID)
		if plan.PromiseAt.After(now) {
			fmt.Fprintf(w, " Until %s, `meridian conjunction cancel %s %d%s` drops it.", words.Time(plan.PromiseAt), c.Outpost, plan.ID, env.dirFlag())
		}
		fmt.Fprintln(w)
	})
}

// explain says who will wait, and until when.
func (p *planReport) explain(w io.Writer, now time.Time, status *api.Status, cutOff []string) {
	var others []string
	for _, o := range status.Outposts {
		if o.Name != p.Outpost && o.GetMembership().GetState() != api.MemberRetired && !slices.Contains(cutOff, o.Name) {
			others = append(others, o.Name)
		}
	}
	promise, when := p.PromiseAt, "At "+words.Time(p.PromiseAt)
	if !promise.After(now) {
		promise, when = now, "At once"
	}
	fmt.Fprintf(w, `Mission time is %[2]s. %[1]s will be dark from %[3]s to %[4]s (%[5]s).
%[6]s it promises to stamp nothing before %[7]s. That can't be taken back.

Who waits:
  Payments from %[1]s, from the promise on: final only after %[7]s, up to %[8]s later,
    even if the links never go dark. They are still accepted, and spendable at once within %[1]s.
  Payments to %[1]s: spendable there only once its links are back.
`, p.Outpost, words.Time(now), words.Time(p.Start), words.Time(p.End), roughSeconds(p.End.Sub(p.Start).Seconds()),
		when, words.Time(p.Until), roughSeconds(p.Until.Sub(promise).Seconds()))
	if len(cutOff) == 0 {
		fmt.Fprintf(w, "Who doesn't:\n  Payments among %s become final as usual.\n\n", strings.Join(others, ", "))
	} else {
		fmt.Fprintf(w, `  Everyone: the only way between %[2]s and %[3]s is through %[1]s, so nothing is final anywhere in the blackout.
    To keep %[3]s finalizing, plan the same blackout for %[2]s too, with the light time to %[1]s added to --notice.

`, p.Outpost, strings.Join(cutOff, ", "), strings.Join(others, ", "))
	}
	if !p.Start.After(now) {
		fmt.Fprint(w, "If the links are dark already, the promise can't get out, and everyone waits as without a plan.\n\n")
	}
}

// ownPlans lists the plans that this command could cancel.
func ownPlans(ctx context.Context, env *Env, at string) ([]planReport, error) {
	plans, err := askEach(ctx, env, at, func(ctx context.Context, name string, outpost *client.Client) (plans []planReport, _ error) {
		list, err := outpost.ListConjunctions(ctx, &api.ListConjunctionsRequest{})
		if err != nil {
			return nil, fmt.Errorf("%w; name an outpost to ask only that one", err)
		}
		for _, p := range list.Plans {
			plans = append(plans, newPlanReport(name, p))
		}
		return plans, nil
	}, nil)
	return slices.Concat(plans...), err
}

type cancelPlanCommand struct {
	Outpost string `arg:"" optional:"" help:"The plan's outpost. It can be left out if there is only one plan."`
	ID      uint64 `arg:"" optional:"" help:"The plan's number, if the outpost has several."`
}

func (*cancelPlanCommand) Help() string {
	return `Examples:

	meridian conjunction cancel mars
	meridian conjunction cancel mars 2`
}

func (c *cancelPlanCommand) Run(ctx context.Context, env *Env) error {
	plans, err := ownPlans(ctx, env, c.Outpost)
	if err != nil {
		return err
	}
	plans = slices.DeleteFunc(plans, func(p planReport) bool { return c.ID != 0 && p.ID != c.ID })
	switch {
	case len(plans) == 0:
		if c.ID != 0 { // an earlier run may have left its cancellation short of the vault
			if err := cancelPlan(ctx, env, c.Outpost, c.ID); err != nil && client.Reason(err) != api.ReasonRejected {
				return err
			}
		}
		return fmt.Errorf("there is no such plan at an outpost that takes this token; `meridian conjunction list%s` shows those that are not over or cancelled", env.dirFlag())
	case len(plans) > 1:
		return usagef("there are %d plans; give an outpost and a plan's number, as `meridian conjunction list%s` shows them", len(plans), env.dirFlag())
	}
	plan := plans[0]
	if err := cancelPlan(ctx, env, plan.Outpost, plan.ID); err != nil {
		return err
	}
	return env.Print(map[string]any{"outpost": plan.Outpost, "id": plan.ID, "cancelled": true}, func(w io.Writer) {
		fmt.Fprintf(w, "Cancelled %s's plan %d. If it goes dark now, every outpost's finality waits for it.\n", plan.Outpost, plan.ID)
	})
}

func cancelPlan(ctx context.Context, env *Env, at string, id uint64) error {
	outpost, err := env.Client(ctx, at)
	if err != nil {
		return err
	}
	if _, err = outpost.CancelConjunction(ctx, &api.CancelConjunctionRequest{Id: id}); client.Reason(err) == api.ReasonVaultPending {
		return fmt.Errorf("%w; repeat `meridian conjunction cancel %s %d%s` until it says that there is no such plan", err, at, id, env.dirFlag())
	}
	return err
}
