package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
)

type balanceCommand struct {
	Account string `arg:"" help:"Such as mars:42."`
	At      string `placeholder:"OUTPOST" help:"Ask this outpost, in place of the account's home."`
	AsOf    point  `placeholder:"POSITION|TIME" help:"The balance just before this time, or after this position of the history. A time is UTC unless it has an offset, and a date means its first moment."`
	byFlag
	timeoutFlag
}

func (*balanceCommand) Help() string {
	return `"Available" is what can be spent now, and only the account's home knows it. A credit from the same outpost is available at once, and one from elsewhere when it is final. After a blackout, or where credit is on-arrival, it is available sooner, and shows as "cleared ahead" until it is final. "Dated in" is dated payments that wait for their time.

--as-of a time counts every entry accepted before then, final or not, and says if more may still arrive. So it is the closing balance of a statement --until that time. With --by stamp it counts the entries stamped before then, and needs them to be final.

Examples:

	meridian balance mars:42
	meridian balance mars:42 --at earth-1 --json
	meridian balance mars:42 --as-of 2027-03-31T18:00:00+02:00`
}

type balanceReport struct {
	Account        string    `json:"account"`
	Name           string    `json:"name"`
	At             string    `json:"at"`
	Final          int64     `json:"final_minor,string"`
	Available      *int64    `json:"available_minor,string,omitempty"`
	ClearedAhead   int64     `json:"cleared_ahead_minor,string"`
	SpentAhead     string    `json:"spent_ahead_minor,omitempty"`
	ClearedThrough time.Time `json:"cleared_through,omitzero"`
	PendingIn      string    `json:"pending_in_minor"`
	PendingOut     string    `json:"pending_out_minor"`
	DatedIn        *int64    `json:"dated_in_minor,string,omitempty"`
	Held           *int64    `json:"held_minor,string,omitempty"`
	PerDay         *int64    `json:"per_day_minor,string,omitempty"`
	PaidToday      *int64    `json:"paid_today_minor,string,omitempty"`
	ForwardTo      string    `json:"forward_to,omitempty"`
	ForwardLost    bool      `json:"forward_lost,omitempty"`
	Frozen         *bool     `json:"frozen,omitempty"`
	FinalPosition  uint64    `json:"final_position"`
	AsOfPosition   *uint64   `json:"as_of_position,omitempty"`
	// PeriodFinal is set with --as-of.
	PeriodFinal *bool `json:"period_final,omitempty"`
	coverageReport
}

func (c *balanceCommand) Run(ctx context.Context, env *Env) error {
	if _, _, err := env.account(ctx, c.Account); err != nil {
		return err
	}
	outpost, at, err := env.ask(ctx, c.At, homeName(c.Account))
	if err != nil {
		return err
	}
	b, err := outpost.GetBalance(ctx, &api.GetBalanceRequest{Account: c.Account, AsOf: c.bound(c.AsOf)})
	if err != nil {
		return err
	}
	r := &balanceReport{
		Account: b.Account, Name: b.Name, At: at, Final: b.FinalMinor, Available: b.AvailableMinor,
		PendingIn: b.PendingInMinor, PendingOut: b.PendingOutMinor, FinalPosition: b.FinalPosition, AsOfPosition: b.AsOfPosition,
		ClearedAhead: b.ClearedAheadMinor, SpentAhead: b.SpentAheadMinor, ClearedThrough: optionalTime(b.ClearedThrough),
		coverageReport: c.coverageReport(b.Coverage),
	}
	if b.AvailableMinor != nil { // only its home knows, and only of now
		r.Frozen, r.DatedIn, r.Held = &b.Frozen, &b.DatedInMinor, &b.HeldMinor
	}
	if r.ForwardTo, r.ForwardLost, r.PerDay = b.ForwardTo, b.ForwardLost, b.PerDayMinor; r.PerDay != nil {
		r.PaidToday = &b.PaidTodayMinor
	}
	if c.AsOf.bound != nil {
		r.PeriodFinal = new(b.Coverage == nil || b.Coverage.Final)
	}
	return env.Print(r, func(w io.Writer) { c.write(w, r) })
}

func (c *balanceCommand) write(w io.Writer, r *balanceReport) {
	fmt.Fprintf(w, "%s %s\n\n", r.Account, words.Printable(r.Name))
	line := func(label, amount string) { fmt.Fprintf(w, "%-12s%16s\n", label, amount) }
	if r.Complete != nil {
		line("Balance", words.Amount(r.Final))
		fmt.Fprintf(w, "\nAfter all that was accepted before %s, as %s sees it.\n%s", c.AsOf.exactTime(), r.At, r.caveat(r.At))
		return
	}
	if r.Available != nil {
		line("Available", words.Amount(*r.Available))
	}
	if r.DatedIn != nil && *r.DatedIn != 0 {
		line("Dated in", words.Amount(*r.DatedIn))
	}
	if r.Held != nil && *r.Held != 0 {
		line("On hold", words.Amount(*r.Held))
	}
	line("Final", words.Amount(r.Final))
	if r.AsOfPosition != nil {
		fmt.Fprintf(w, "\nAs of position %d", *r.AsOfPosition)
		if c.AsOf.bound.GetTime() != nil {
			fmt.Fprintf(w, ", the last before %s", c.AsOf.exactTime())
		}
		fmt.Fprintln(w, ".")
		return
	}
	line("Pending in", words.Sum(r.PendingIn))
	line("Pending out", words.Sum(r.PendingOut))
	fmt.Fprintf(w, "\nAs %s sees it, at final position %d.\n", r.At, r.FinalPosition)
	if r.ClearedAhead > 0 {
		fmt.Fprintf(w, "%s of what is available has cleared ahead: other outposts have paid it, and the entries aren't final here yet.\n", words.Amount(r.ClearedAhead))
	}
	if r.SpentAhead != "" {
		fmt.Fprintf(w, "%s that cleared ahead has been spent.\n", words.Sum(r.SpentAhead))
	}
	if !r.ClearedThrough.IsZero() {
		fmt.Fprintf(w, "All payments to it up to %s have cleared.\n", words.Time(r.ClearedThrough))
	}
	if r.PerDay != nil {
		fmt.Fprintf(w, "Its limit is %s a day, and it has used %s of that today.\n", words.Amount(*r.PerDay), words.Amount(*r.PaidToday))
	}
	switch {
	case r.ForwardTo != "":
		fmt.Fprintf(w, "The account is closed, and its money goes to %s.\n", r.ForwardTo)
	case r.ForwardLost:
		fmt.Fprintln(w, "The account is closed, and a restore has lost the one that was to get its money. Close it again, into an open one.")
	case r.Frozen != nil && *r.Frozen:
		fmt.Fprintln(w, "The account is frozen: it can be paid, but can't pay.")
	}
}
