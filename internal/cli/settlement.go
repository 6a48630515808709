package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
)

type settlementCommand struct {
	periodFlags
	byFlag
	Banks  bool   `help:"Sum by bank, and give each bank's position. A bank's token may do this too, and gets its own rows."`
	At     string `placeholder:"OUTPOST" help:"The outpost to ask (default: the first). All give the same sums for a period that is final."`
	Format string `enum:"text,csv,positions-csv" default:"text" placeholder:"text|csv|positions-csv" help:"csv has a row for each direction. With --banks, positions-csv has one for each bank."`
	timeoutFlag
}

func (*settlementCommand) Help() string {
	return `Sums the final payments between each pair of outposts. Gross is what one side's accounts paid the other's, with any covers that a restore made in their place, and net is that less what came back. A payment counts in the period in which it was accepted, or with --by stamp in that of its stamp. It needs an auditor's or operator's token.

With --banks a bank's position is what its accounts hold together at the period's end. That is its opening position, its funding (deposits less withdrawals), any covers, the balances of accounts that have moved to it, and its net. A bank's net is what it received less what it paid, and all nets add up to zero.

Examples:

	meridian settlement --banks --since 2027-03-01 --until 2027-03-02
	meridian settlement --since 2027-03-01 --until 2027-04-01
	meridian settlement --since 60001 --until 2500000 --json`
}

type settlementReport struct {
	At            string       `json:"at"`
	Flows         []flowReport `json:"flows"`
	Banks         []bankReport `json:"banks,omitzero"`
	FirstPosition uint64       `json:"first_position"`
	LastPosition  uint64       `json:"last_position"`
	Final         bool         `json:"final"`
	FinalPosition uint64       `json:"final_position"`
	coverageReport
}

type flowReport struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Gross string `json:"gross_minor"`
	Net   string `json:"net_minor"`
}

func (c *settlementCommand) Run(ctx context.Context, env *Env) error {
	if err := c.check(); err != nil {
		return err
	} else if c.Format == "positions-csv" && !c.Banks {
		return usagef("--format positions-csv needs --banks")
	}
	n, err := env.Network(ctx)
	if err != nil {
		return err
	}
	outpost, at, err := env.ask(ctx, c.At, n.Name(0))
	if err != nil {
		return err
	}
	request := &api.GetSettlementRequest{Since: c.bound(c.Since), Until: c.bound(c.Until)}
	var s *api.Settlement
	var banks []bankReport
	if c.Banks {
		s, banks, err = settleBanks(ctx, outpost, request)
	} else {
		s, err = outpost.GetSettlement(ctx, request)
	}
	if err != nil {
		return err
	}
	r := &settlementReport{At: at, Banks: banks, Flows: []flowReport{}, FirstPosition: s.FirstPosition, LastPosition: s.LastPosition, Final: s.Final, FinalPosition: s.FinalPosition}
	r.coverageReport = c.coverageReport(s.Coverage)
	for _, f := range s.Flows {
		r.Flows = append(r.Flows, flowReport{f.From, f.To, f.GrossMinor, f.NetMinor})
	}
	return env.Print(r, func(w io.Writer) {
		switch c.Format {
		case "csv":
			r.writeCSV(w)
			w = env.Stderr
		case "positions-csv":
			r.writePositionsCSV(w)
			w = env.Stderr
		default:
			if r.writePairs(w); c.Banks {
				r.writePositions(w)
			}
		}
		r.writeCoverage(w, c.Until.bound != nil)
	})
}

func (r *settlementReport) writeCSV(w io.Writer) {
	fmt.Fprintln(w, "from,to,gross,net,first_position,last_position,final")
	for _, f := range r.Flows {
		fmt.Fprintf(w, "%s,%s,%s,%s,%d,%d,%t\n", f.From, f.To, words.Sum(f.Gross), words.Sum(f.Net), r.FirstPosition, r.LastPosition, r.Final)
	}
}

// writePairs shows each pair once, from the side that owes.
func (r *settlementReport) writePairs(w io.Writer) {
	gross, width := map[[2]string]string{}, 12
	for _, f := range r.Flows {
		gross[[2]string{f.From, f.To}], width = f.Gross, max(width, len(f.From))
	}
	line := fmt.Sprintf("%%-%[1]ds %%-%[1]ds %%18s %%18s %%18s\n", width)
	fmt.Fprintf(w, line, "FROM", "TO", "GROSS", "GROSS BACK", "NET")
	for _, f := range r.Flows {
		if !strings.HasPrefix(f.Net, "-") && (f.Net != "0" || f.From < f.To) {
			fmt.Fprintf(w, line, f.From, f.To, words.Sum(f.Gross), words.Sum(gross[[2]string{f.To, f.From}]), words.Sum(f.Net))
		}
	}
	fmt.Fprintln(w)
}

func (r *settlementReport) writeCoverage(w io.Writer, ends bool) {
	if r.LastPosition < r.FirstPosition {
		fmt.Fprint(w, "No final entries are in the period. ")
	} else {
		fmt.Fprintf(w, "Its entries lie in positions %d to %d. ", r.FirstPosition, r.LastPosition)
	}
	switch {
	case !ends:
		fmt.Fprintf(w, "That is all that is final at %s so far; give --until for sums that never change.\n", r.At)
	case r.Final:
		fmt.Fprintln(w, "The period is final: these sums never change.")
	default:
		fmt.Fprintf(w, "The period is not yet final at %s, so these sums may still grow.\n", r.At)
	}
	if !ends {
		r.Complete = nil // a period with no end is never complete, which needs no warning
	}
	fmt.Fprint(w, r.caveat(r.At))
}
