package cli

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/export"
)

type holdListCommand struct {
	Account string `arg:"" help:"Such as mars:7."`
}

func (*holdListCommand) Help() string {
	return `Lists the holds on the account's money, and those that accounts of the same outpost have placed for it. The first to expire comes first.

Example:

	meridian hold list mars:7`
}

// listedEntry is a hold or a request to pay.
type listedEntry struct {
	ID   string `json:"id"`
	From string `json:"from"`
	To   string `json:"to"`
	Memo string `json:"memo"`
	terms
	export.Details
}

func listed(e *api.Entry) listedEntry {
	return listedEntry{e.Id, e.From, e.To, e.Memo, termsOf(e), export.DetailsOf(e)}
}

type holdList struct {
	Holds []listedEntry `json:"holds"`
	Count int           `json:"count"`
}

func (c *holdListCommand) Run(ctx context.Context, env *Env) error {
	home, err := env.home(ctx, c.Account)
	if err != nil {
		return err
	}
	holds, request := []listedEntry{}, &api.ListHoldsRequest{Account: c.Account, Limit: 1000}
	for more := true; more; more = request.Page != "" {
		page, err := home.ListHolds(ctx, request)
		if err != nil {
			return err
		}
		for _, e := range page.Holds {
			holds = append(holds, listed(e))
		}
		request.Page = page.NextPage
	}
	return env.Print(holdList{holds, len(holds)}, func(w io.Writer) {
		if len(holds) == 0 {
			fmt.Fprintf(w, "%s has no open holds at its home.\n", c.Account)
			return
		}
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "EXPIRES\tID\tHELD\tFROM\tFOR\tMEMO")
		for _, h := range holds {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", words.Time(h.ExpiresAt), h.ID, words.Amount(h.Held), h.From, h.To, memoColumn(h.Memo, h.Details))
		}
		_ = table.Flush()
	})
}
