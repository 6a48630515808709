package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
)

type creditCommand struct {
	Show showCreditCommand `cmd:"" default:"1" help:"Show each outpost's choice."`
	Set  setCreditCommand  `cmd:"" help:"Change an outpost's choice."`
	timeoutFlag
}

func (*creditCommand) Help() string {
	return `By default, money from another outpost can be spent once it is final, which waits for the farthest outpost, and for any that is dark. With on-arrival it can be spent as soon as the payment has arrived. Finality and the order of the history stay the same.

Examples:

	meridian credit show
	meridian credit set earth-1 on-arrival`
}

// creditFlag is embedded in the commands that start a network.
type creditFlag struct {
	Credit *string `enum:"on-arrival,final" placeholder:"on-arrival|final" help:"When every outpost lets money from the others be spent. A new network waits until it is final."`
}

func (f creditFlag) rule() string {
	if f.Credit == nil {
		return ""
	}
	return *f.Credit
}

type creditReport struct {
	Outpost string    `json:"outpost"`
	Credit  string    `json:"credit"`
	ID      string    `json:"id,omitempty"`
	Since   time.Time `json:"since,omitzero"`
}

func newCreditReport(c *api.Credit_Choice) creditReport {
	return creditReport{c.Outpost, c.Credit, c.Id, optionalTime(c.Since)}
}

type creditsReport struct {
	Outposts []creditReport `json:"outposts"`
}

func (r *creditsReport) write(w io.Writer) {
	rows := newTable(w)
	fmt.Fprintln(rows, "OUTPOST\tCREDIT\tSINCE")
	for _, o := range r.Outposts {
		since := "-"
		if !o.Since.IsZero() {
			since = words.Time(o.Since)
		}
		fmt.Fprintf(rows, "%s\t%s\t%s\n", o.Outpost, o.Credit, since)
	}
	rows.Flush()
}

type showCreditCommand struct{}

func (*showCreditCommand) Help() string {
	return `An outpost that can't be asked is shown as the others last heard of it.

Example:

	meridian credit show --json`
}

func (*showCreditCommand) Run(ctx context.Context, env *Env) error {
	type answer struct {
		from string
		*api.Credit
	}
	answers, err := askEach(ctx, env, "", func(ctx context.Context, name string, outpost *client.Client) (answer, error) {
		credit, err := outpost.GetCredit(ctx, &api.GetCreditRequest{})
		return answer{name, credit}, err
	}, nil)
	if len(answers) > 0 && client.Unsettled(err) {
		env.notef("Going by the others' news where an outpost did not answer (%v).", err)
	} else if err != nil {
		return err
	}
	r := new(creditsReport)
	for i, newest := range answers[0].Outposts {
		for _, a := range answers {
			if i >= len(a.Outposts) { // it has yet to hear of that outpost
				continue
			}
			if choice := a.Outposts[i]; a.from == choice.Outpost {
				newest = choice
				break
			} else if choice.Since.AsTime().After(newest.Since.AsTime()) {
				newest = choice
			}
		}
		r.Outposts = append(r.Outposts, newCreditReport(newest))
	}
	return env.Print(r, r.write)
}

type setCreditCommand struct {
	Outpost string `arg:"" help:"Such as earth-1."`
	Credit  string `arg:"" enum:"on-arrival,final" help:"on-arrival or final."`
	keyFlag
}

func (*setCreditCommand) Help() string {
	return `The choice is an entry in the history, and is safe to change while payments flow or links are dark. Going back to final makes later credits wait, and takes back none that can be spent already.

Examples:

	meridian credit set earth-1 on-arrival
	meridian credit set earth-1 final`
}

func (c *setCreditCommand) Run(ctx context.Context, env *Env) error {
	var keyed receipt
	if err := c.setKey(env, &keyed); err != nil {
		return err
	}
	outpost, err := env.Client(ctx, c.Outpost)
	if err != nil {
		return err
	}
	credit, err := outpost.SetCredit(ctx, &api.SetCreditRequest{Credit: c.Credit, Key: keyed.Key})
	if err != nil {
		return err
	}
	var r creditReport
	for _, choice := range credit.Outposts {
		if choice.Outpost == c.Outpost {
			r = newCreditReport(choice)
		}
	}
	if r.Credit != c.Credit {
		env.notef("This key has had its effect before, and the choice has been changed since.")
	}
	return env.Print(r, func(w io.Writer) {
		when := "once it is final"
		if r.Credit == api.CreditOnArrival {
			when = "as soon as it arrives"
		}
		fmt.Fprintf(w, "At %s, money from other outposts can now be spent %s.\n", c.Outpost, when)
	})
}
