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
	// NotAsked lists the outposts whose plans are known only by news, or not at all.
	NotAsked []plansNews `json:"not_asked,omitempty"`
}

type plansNews struct {
	Outpost string `json:"outpost"`
	// NewsFrom is empty if there is no news.
	NewsFrom string  `json:"news_from"`
	NewsAge  float64 `json:"news_age_s"`
	// PromisedUntil is its watermark, if that is ahead of the clock.
	PromisedUntil time.Time `json:"promised_until,omitzero"`
}

// statuses asks the chosen outpost if it may, or else all that it may. One that answers is enough.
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
	r := &plansReport{Plans: []planReport{}}
	for i, o := range answers[0].Outposts {
		if cmp.Or(c.Outpost, o.Name) == o.Name {
			r.add(answers, i)
		}
	}
	return env.Print(r, r.write)
}

// add takes outpost i's plans from its own answer, or else from the freshest news of it.
func (r *plansReport) add(answers []*api.Status, i int) {
	name := answers[0].Outposts[i].Name
	if own := slices.IndexFunc(answers, func(s *api.Status) bool { return s.Location.Outpost == name }); own >= 0 {
		for _, p := range answers[own].Outposts[i].Plans {
			r.Plans = append(r.Plans, newPlanReport(name, p))
		}
		return
	}
	from := freshestNews(answers, i)
	heard := plansNews{Outpost: name, NewsAge: from.Outposts[i].Age.AsDuration().Seconds()}
	if from.Outposts[i].Heard {
		heard.NewsFrom = from.Location.Outpost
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
	switch unheard := slices.ContainsFunc(r.NotAsked, func(n plansNews) bool { return n.NewsFrom == "" }); {
	case len(r.Plans) > 0:
		r.writePlans(w)
	case !unheard:
		fmt.Fprintln(w, "No conjunction is planned.")
	}
	for _, news := range r.NotAsked {
		switch {
		case news.NewsFrom != "":
			fmt.Fprintf(w, "For %s, that is by news at %s, %s old.\n", news.Outpost, news.NewsFrom, roughSeconds(news.NewsAge))
		case news.PromisedUntil.IsZero():
			fmt.Fprintf(w, "There is no news of %s, so its plans are unknown.\n", news.Outpost)
		default:
			fmt.Fprintf(w, "There is no news of %s's plans, but it has promised to stamp nothing before %s, as for a conjunction.\n", news.Outpost, words.Time(news.PromisedUntil))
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
