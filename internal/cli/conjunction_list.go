package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
)

type listPlansCommand struct {
	Outpost string `arg:"" optional:"" help:"Only this outpost's."`
}

func (*listPlansCommand) Help() string {
	return `An outpost that this token or this machine can't ask is shown by the others' news of it, which has its three nearest plans.

Example:

	meridian conjunction list mars`
}

type plansReport struct {
	Plans []planReport `json:"plans"`
	// NotAsked lists the outposts whose plans are known only from their announcements, or not at all.
	NotAsked []announcedPlans `json:"not_asked,omitempty"`
}

type announcedPlans struct {
	Outpost string `json:"outpost"`
	// ReportedBy is the outpost that received the announcement, or empty if none has.
	ReportedBy string  `json:"news_from"`
	ReportAge  float64 `json:"news_age_s"`
	// PromisedUntil is the outpost's watermark, if that is ahead of the clock.
	PromisedUntil time.Time `json:"promised_until,omitzero"`
}

// statuses asks the chosen outpost if the token allows that, or else every outpost that it allows. One
// answer is enough.
func (c *listPlansCommand) statuses(ctx context.Context, env *Env) (answers []*api.Status, err error) {
	names, err := env.usable(ctx)
	if err != nil {
		return nil, err
	}
	if i := slices.Index(names, c.Outpost); i >= 0 {
		names[0], names[i] = names[i], names[0]
	}
	for _, name := range names {
		outpost, err := env.Client(ctx, name)
		if err != nil {
			return nil, err
		}
		// However long --timeout is, an outpost that is down must leave time to ask the next.
		turn, cancel := ctx, func() {}
		if name != names[len(names)-1] || len(answers) > 0 {
			turn, cancel = context.WithTimeout(ctx, client.DefaultTimeout)
		}
		status, failure := freshStatus(turn, outpost)
		cancel()
		if failure != nil && (!client.Unsettled(failure) || len(answers) == 0 && name == names[len(names)-1]) {
			return nil, fmt.Errorf("%s: %w", name, failure)
		}
		if failure == nil {
			if answers = append(answers, status); c.Outpost != "" {
				break
			}
		}
	}
	return answers, nil
}

func (c *listPlansCommand) Run(ctx context.Context, env *Env) error {
	n, err := env.Network(ctx)
	if err != nil {
		return err
	}
	if c.Outpost != "" {
		if _, err := n.Outpost(c.Outpost); err != nil {
			return usagef("%w", err)
		}
	}
	answers, err := c.statuses(ctx, env)
	if err != nil {
		return err
	}
	var names []string
	for _, o := range answers[0].Outposts {
		names = append(names, o.Name)
	}
	for _, s := range answers {
		addUnheard(s, names)
	}
	r := &plansReport{Plans: []planReport{}}
	for i, o := range answers[0].Outposts {
		if cmp.Or(c.Outpost, o.Name) == o.Name && o.Membership.GetState() != api.MemberRetired {
			r.add(answers, i)
		}
	}
	return env.Print(r, r.write)
}

// add takes outpost i's plans from its own answer, or else from its freshest announcement.
func (r *plansReport) add(answers []*api.Status, i int) {
	name := answers[0].Outposts[i].Name
	if own := slices.IndexFunc(answers, func(s *api.Status) bool { return s.Location.Outpost == name }); own >= 0 {
		for _, p := range answers[own].Outposts[i].Plans {
			r.Plans = append(r.Plans, newPlanReport(name, p))
		}
		return
	}
	from := freshestAbout(answers, i)
	heard := announcedPlans{Outpost: name, ReportAge: from.Outposts[i].Age.AsDuration().Seconds()}
	if from.Outposts[i].Heard {
		heard.ReportedBy = from.Location.Outpost
	}
	now := from.Clock.AsTime()
	for _, o := range from.Outposts {
		if o.Name == from.Location.Outpost && i < len(o.Streams) && o.Streams[i].Watermark.AsTime().After(now) {
			heard.PromisedUntil = o.Streams[i].Watermark.AsTime()
		}
	}
	for _, p := range from.Outposts[i].Plans {
		if plan := newPlanReport(name, p); plan.Until.After(now) {
			plan.Promised = plan.Promised || !heard.PromisedUntil.Before(plan.Until)
			r.Plans = append(r.Plans, plan)
		}
	}
	r.NotAsked = append(r.NotAsked, heard)
}

func (r *plansReport) write(w io.Writer) {
	switch unheard := slices.ContainsFunc(r.NotAsked, func(n announcedPlans) bool { return n.ReportedBy == "" }); {
	case len(r.Plans) > 0:
		r.writePlans(w)
	case !unheard:
		fmt.Fprintln(w, "No conjunction is planned.")
	}
	for _, reported := range r.NotAsked {
		switch {
		case reported.ReportedBy != "":
			fmt.Fprintf(w, "For %s, that is by news at %s, %s old.\n", reported.Outpost, reported.ReportedBy, roughSeconds(reported.ReportAge))
		case reported.PromisedUntil.IsZero():
			fmt.Fprintf(w, "There is no news of %s, so its plans are unknown.\n", reported.Outpost)
		default:
			fmt.Fprintf(w, "There is no news of %s's plans, but it has promised to stamp nothing before %s, as for a conjunction.\n", reported.Outpost, words.Time(reported.PromisedUntil))
		}
	}
}

func (r *plansReport) writePlans(w io.Writer) {
	rows := newTable(w)
	defer rows.Flush()
	fmt.Fprintln(rows, "OUTPOST\tPLAN\tDARK FROM\tTO\tITS PAYMENTS WAIT UNTIL\tPROMISE")
	for _, p := range r.Plans {
		promise := "due " + words.Time(p.PromiseAt)
		if p.Promised {
			promise = "out"
		}
		fmt.Fprintf(rows, "%s\t%d\t%s\t%s\t%s\t%s\n", p.Outpost, p.ID, words.Time(p.Start), words.Time(p.End), words.Time(p.Until), promise)
	}
}
