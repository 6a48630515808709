package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet/openrun"
)

// openedSheet reports on a sheet of accounts. Each row is new, replayed, refused or unsettled.
type openedSheet struct {
	Rows      int `json:"rows"`
	New       int `json:"new"`
	Replayed  int `json:"replayed"`
	Refused   int `json:"refused"`
	Unsettled int `json:"unsettled"`
	// TotalMinor sums the balances of the new and the replayed rows.
	TotalMinor string           `json:"total_minor"`
	Refusals   []refusedOpening `json:"refusals"`
	// Resent is set if an attempt got no answer, so that this command may have opened some of the replayed rows.
	Resent bool `json:"resent,omitempty"`

	mu    sync.Mutex
	total entry.Total
}

type refusedOpening struct {
	Account string `json:"account"`
	Reason  string `json:"reason"`
	Message string `json:"message"`
	id      entry.Account
}

// openFile opens the accounts of the sheet in --file. It sends nothing unless the whole sheet can be read.
func (c *openCommand) openFile(ctx context.Context, env *Env) error {
	if c.Account != "" || c.At != "" || c.Name != "" || c.Balance != "0" {
		return usagef("a sheet has each account, name and balance; with --file, leave those out")
	}
	run := openrun.Run{Outposts: map[entry.Outpost]openrun.Outpost{}, AllowDuplicate: c.AllowDuplicate}
	var err error
	if run.Key, err = c.givenKey(); err != nil {
		return err
	}
	if run.Network, err = env.Network(ctx); err != nil {
		return err
	}
	rows, err := c.readAccounts(ctx, env, c.File, c.Worksheet, run.Network)
	for i := 0; err == nil && i < len(rows); i++ {
		if account := rows[i].Account; run.Outposts[account.Home()] == nil {
			run.Outposts[account.Home()], err = env.home(ctx, run.Network.FormatAccount(account))
		}
	}
	if err == nil && len(rows) == 0 {
		err = errors.New("it has no accounts")
	}
	if err != nil {
		return rejectSheet(env, c.File, "Run the same command again", err)
	}
	report, bar := &openedSheet{Rows: len(rows), Unsettled: len(rows), Refusals: []refusedOpening{}}, env.progress()
	run.Answered = func(batch []*network.Opening, answers []*api.Answer) {
		bar.show("Opening", int64(report.add(run.Network, batch, answers)), int64(len(rows)))
	}
	err = run.Open(ctx, rows)
	bar.clear()
	report.TotalMinor, report.Resent = report.total.String(), report.Replayed > 0 && env.inDoubt.Load()
	slices.SortFunc(report.Refusals, func(a, b refusedOpening) int { return cmp.Compare(a.id, b.id) })
	if err != nil {
		err = fmt.Errorf("%w\nRun the same command again to open the rest", err)
	} else if report.Refused > 0 {
		err = fmt.Errorf("%d of the %d rows were refused", report.Refused, report.Rows)
	}
	return errors.Join(err, env.Print(report, report.write))
}

// add counts a batch's answers, and gives how many rows are settled.
func (s *openedSheet) add(n *network.Network, rows []*network.Opening, answers []*api.Answer) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, answer := range answers {
		switch row := rows[i]; {
		case answer.Outcome != api.OutcomeAccepted:
			s.Refused++
			s.Refusals = append(s.Refusals, refusedOpening{n.FormatAccount(row.Account), answer.Reason, explainOpening(answer), row.Account})
			continue
		case answer.Replayed:
			s.Replayed++
		default:
			s.New++
		}
		s.total.Add(rows[i].Balance)
	}
	s.Unsettled -= len(rows)
	return s.Rows - s.Unsettled
}

// explainOpening words a refusal for a clerk, who has chosen no key.
func explainOpening(answer *api.Answer) string {
	const afresh = "; to have it decided afresh, run the sheet with a new --key"
	switch first := answer.FirstAnswer; {
	case first.GetOutcome() == api.OutcomeAccepted:
		return "an earlier sheet opened it with another name or balance, as " + first.Id
	case first != nil:
		return "an earlier sheet's row for it was refused with " + first.Reason + afresh
	case answer.Replayed && answer.Reason != ledger.AccountExists.String():
		return answer.Message + afresh
	}
	return answer.Message
}

func (s *openedSheet) write(w io.Writer) {
	const mostListed = 20
	for _, r := range s.Refusals[:min(len(s.Refusals), mostListed)] {
		fmt.Fprintf(w, "%s: %s: %s\n", r.Account, r.Reason, r.Message)
	}
	if more := len(s.Refusals) - mostListed; more > 0 {
		fmt.Fprintf(w, "%d more rows were refused, which --json lists.\n", more)
	}
	when := "earlier"
	if s.Resent {
		when = "either now or earlier"
	}
	fmt.Fprintf(w, "Of %d accounts, %d were opened now and %d %s. Their opening balances add up to %s.\n", s.Rows, s.New, s.Replayed, when, words.Sum(s.TotalMinor))
	if s.Unsettled > 0 {
		fmt.Fprintf(w, "%d rows have no answer.\n", s.Unsettled)
	}
}
