package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
)

type dayCommand struct {
	List  listDaysCommand `cmd:"" default:"withargs" help:"List the days that an outpost has closed."`
	Close closeDayCommand `cmd:"" help:"Close an outpost's day."`
	timeoutFlag
}

func (*dayCommand) Help() string {
	return `A close books every entry that its outpost holds, and needs no other outpost, so it works in a blackout. A credit that arrives later is booked on a later day. "statement --day" gives a day's statements. To close at a fixed time, give the outpost a day_close in the network file.

Examples:

	meridian day close --at mars
	meridian day list --at mars`
}

// dayReport is an api.Day.
type dayReport struct {
	Day        uint64          `json:"day"`
	ID         string          `json:"id"`
	OpenedAt   time.Time       `json:"opened_at"`
	ClosedAt   time.Time       `json:"closed_at"`
	Follows    uint64          `json:"follows"`
	Superseded bool            `json:"superseded"`
	Books      []bookingReport `json:"books"`
}

type bookingReport struct {
	Outpost string `json:"outpost"`
	LastID  string `json:"last_id"`
	Chain   string `json:"chain"`
}

func newDayReport(d *api.Day) *dayReport {
	r := &dayReport{Day: d.Day, ID: d.Id, OpenedAt: d.OpenedAt.AsTime(), ClosedAt: d.ClosedAt.AsTime(), Follows: d.Follows, Superseded: d.Superseded}
	for _, b := range d.Books {
		r.Books = append(r.Books, bookingReport{b.Outpost, b.LastId, b.Chain})
	}
	return r
}

// note says what is unusual about a day, or is "".
func (r *dayReport) note() string {
	switch {
	case r.Superseded:
		return "superseded, since a restore lost entries that it booked"
	case r.Follows+1 == r.Day:
		return ""
	case r.Follows == 0:
		return "in place of all the days before it, which are superseded"
	}
	return fmt.Sprintf("opens as day %d closed, since the days between are superseded", r.Follows)
}

// sentence describes the close for people.
func (r *dayReport) sentence(at string) string {
	text := fmt.Sprintf("Day %d of %s was closed at %s, as %s", r.Day, at, words.Time(r.ClosedAt), r.ID)
	if note := r.note(); note != "" {
		text += " (" + note + ")"
	}
	return text + ".\n"
}

type closeDayCommand struct {
	At  string  `placeholder:"OUTPOST" help:"The outpost whose day it is."`
	Day *uint64 `placeholder:"N" help:"Close this day, unless it has been closed. Give it in a script, so that a second run closes nothing."`
}

func (*closeDayCommand) Help() string {
	return `Closes the next day. The first books all entries so far. It needs an operator's token.

Examples:

	meridian day close --at mars
	meridian day close --at mars --day 12`
}

func (c *closeDayCommand) Run(ctx context.Context, env *Env) error {
	if c.Day != nil && *c.Day == 0 {
		return errDayZero
	}
	outpost, at, err := env.ask(ctx, c.At, "")
	if err != nil {
		return err
	}
	if c.Day == nil {
		days, err := outpost.ListDays(ctx, &api.ListDaysRequest{Limit: 1})
		if err != nil {
			return err
		}
		c.Day = &days.NextDay
	}
	day, err := outpost.CloseDay(ctx, &api.CloseDayRequest{Day: *c.Day})
	if client.Unsettled(err) {
		return fmt.Errorf("%w; to try again without closing two days, add --day %d", err, *c.Day)
	} else if err != nil {
		return err
	}
	r := newDayReport(day)
	return env.Print(r, func(w io.Writer) { fmt.Fprint(w, r.sentence(at)) })
}

var errDayZero = usagef("days are numbered from 1")

type listDaysCommand struct {
	At    string `placeholder:"OUTPOST" help:"The outpost whose days they are."`
	UpTo  uint64 `placeholder:"N" help:"Start at this day, in place of the last."`
	Limit uint32 `placeholder:"30" help:"How many to list, up to 1000."`
}

func (*listDaysCommand) Help() string {
	return `Lists the newest first, with any token of the outpost.

Example:

	meridian day list --at mars --json`
}

type daysReport struct {
	At      string       `json:"at"`
	Days    []*dayReport `json:"days"`
	NextDay uint64       `json:"next_day"`
}

func (c *listDaysCommand) Run(ctx context.Context, env *Env) error {
	outpost, at, err := env.ask(ctx, c.At, "")
	if err != nil {
		return err
	}
	days, err := outpost.ListDays(ctx, &api.ListDaysRequest{UpTo: c.UpTo, Limit: c.Limit})
	if err != nil {
		return err
	}
	r := &daysReport{At: at, Days: []*dayReport{}, NextDay: days.NextDay}
	for _, d := range days.Days {
		r.Days = append(r.Days, newDayReport(d))
	}
	return env.Print(r, func(w io.Writer) {
		if len(r.Days) == 0 {
			fmt.Fprintf(w, "%s has closed no day.\n", at)
			return
		}
		rows := newTable(w)
		fmt.Fprintln(rows, "DAY\tCLOSED\tID\tNOTE")
		for _, d := range r.Days {
			fmt.Fprintf(rows, "%d\t%s\t%s\t%s\n", d.Day, words.Time(d.ClosedAt), d.ID, cmp.Or(d.note(), nothing))
		}
		rows.Flush()
	})
}
