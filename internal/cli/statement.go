package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/big"
	"os"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/sheet/books"
	"meridian.example/meridian/internal/sheet/export"
)

const statementPage = 50

type statementCommand struct {
	Account     string  `arg:"" optional:"" help:"Such as mars:42."`
	AllAccounts bool    `help:"In place of one account, take every account of the outpost that the token may read."`
	ByAccount   bool    `help:"With --all-accounts and --format csv, print one statement after another, as the table does."`
	Find        *string `type:"text" placeholder:"TEXT" help:"List only the payments that have this UETR or end-to-end id."`
	Day         *uint64 `placeholder:"N" help:"In place of a period, take what this day's close has booked. See 'meridian day'."`
	periodFlags
	byFlag
	Follow      bool          `help:"Print entries as they arrive, and again as they become final, through failovers."`
	CursorFile  *string       `placeholder:"FILE" help:"With --follow, keep the place in this file, and resume from it."`
	LateDetails bool          `help:"With --follow, give a credit again in the state late_details once its pending details have come. The table always does."`
	Expiries    bool          `help:"With --follow, give a request to pay again in the state expired once its time has passed with no answer. The table always does, at the account's home."`
	Format      string        `enum:",text,csv,jsonl,camt053" default:"" placeholder:"text|csv|jsonl|camt053" help:"csv is safe to open in a spreadsheet. jsonl is lossless. camt053 is ISO 20022."`
	Currency    currencyLabel `placeholder:"CODE" help:"The code for camt053. It must be the network's currency, if that has been named."`
	Limit       *uint32       `placeholder:"N" help:"Entries in a page. By default 50, or all of them for a period, csv or jsonl."`
	All         bool          `help:"Print every page."`
	Page        string        `placeholder:"PAGE" help:"Go on from where an earlier page ended, in the same period."`
	At          string        `placeholder:"OUTPOST" help:"Ask this outpost, in place of the account's home."`
	Unreleased  bool          `help:"In JSON and CSV, also list dated payments to the account that wait for their release. The table always has them."`
	timeoutFlag
}

func (*statementCommand) Help() string {
	return `Lists an account's pending and final entries, newest first. A period has the entries that were accepted in it, or with --by stamp those stamped in it, and says if more may still arrive. It comes with opening, running and closing balances.

A day's statement is booked even in a blackout. It opens with the balance that the last day closed with. Money that was spent ahead of its entries is one line, in_transit, which the next day reverses.

With --all-accounts the entries are oldest first. JSON and CSV have each entry once, with the balances of both its accounts.

With --follow it starts at --since, or else with what is pending now, and goes on oldest first. Every entry comes exactly once as "final", and at most once before that as "accepted", "incoming" or "spendable".

Examples:

	meridian statement mars:42
	meridian statement mars:42 --since 2027-03-01 --until 2027-04-01 --format csv > march.csv
	meridian statement mars:42 --find inv-1041
	meridian statement mars:42 --follow --cursor-file till.cursor --token-file shop.token
	meridian statement --all-accounts --at mars --since 2027-03-01 --until 2027-04-01 --format csv --by-account > march.csv
	meridian statement --all-accounts --at mars --day 12 --format camt053 > day.xml
	meridian statement --all-accounts --at mars --follow --json --cursor-file bank.cursor --token-file bank.token`
}

type statementSummary struct {
	Account       string `json:"account,omitempty"`
	At            string `json:"at"`
	NextPage      string `json:"next_page"`
	FinalPosition uint64 `json:"final_position"`
	// Opening and Closing are set for a period. For all accounts they are sums.
	Opening *int64     `json:"opening_minor,omitempty,string"`
	Closing *int64     `json:"closing_minor,omitempty,string"`
	Day     *dayReport `json:"day,omitempty"`
	// PeriodFinal is set for a period that has an end.
	PeriodFinal *bool `json:"period_final,omitempty"`
	coverageReport
	// Advised is what has cleared ahead of the final history, whether its entries are listed or still to come.
	Advised        string    `json:"advised_minor,omitempty"`
	ClearedThrough time.Time `json:"cleared_through,omitzero"`
	// Unlisted is the part that is still to come. It is set if one page has the whole statement.
	Unlisted string `json:"advised_unlisted_minor,omitempty"`
	// UnreleasedLeftOut counts the dated credits that only --unreleased lists.
	UnreleasedLeftOut uint32 `json:"unreleased_left_out,omitempty"`
	// DetailsPending counts the listed entries whose details are on their way. DetailsAwaited and DetailsLost name the outposts whose details a search may lack.
	DetailsPending uint32   `json:"details_pending,omitempty"`
	DetailsAwaited []string `json:"details_awaited,omitempty"`
	DetailsLost    []string `json:"details_lost,omitempty"`
}

func (c *statementCommand) checkFlags() error {
	switch {
	case c.AllAccounts == (c.Account != ""):
		return usagef("give an account, or else --all-accounts")
	case c.AllAccounts && (c.Page != "" || c.Limit != nil):
		return usagef("--all-accounts has no pages, so it can't go with --page or --limit; choose a period with --since and --until")
	case c.ByAccount && (!c.AllAccounts || c.Follow || c.Format != "csv"):
		return usagef("--by-account needs --all-accounts and --format csv, and can't go with --follow")
	case c.Follow && (c.Until.bound != nil || c.Page != "" || c.Limit != nil || c.All):
		return usagef("--follow has no end and no pages, so it can't go with --until, --page, --limit or --all")
	case c.CursorFile != nil && !c.Follow:
		return usagef("--cursor-file needs --follow")
	case c.LateDetails && !c.Follow:
		return usagef("--late-details needs --follow")
	case c.Expiries && !c.Follow:
		return usagef("--expiries needs --follow")
	case c.Limit != nil && (*c.Limit == 0 || c.All):
		return usagef("give a --limit of at least 1, or else --all")
	}
	return cmp.Or(c.checkDay(), c.checkFind(), c.checkCamt(), c.check())
}

// encoder says which columns the rows have.
func (c *statementCommand) encoder(ctx context.Context, env *Env) (e export.Encoder, err error) {
	e = export.Encoder{ByID: c.AllAccounts, Keys: c.AllAccounts && c.Find == nil, Balances: !c.Follow && c.Find == nil && (c.AllAccounts || c.hasBalances())}
	if c.AllAccounts {
		e.Network, err = env.Network(ctx)
	} else {
		e.Network, e.Account, err = env.account(ctx, c.Account)
	}
	return e, err
}

func (c *statementCommand) Run(ctx context.Context, env *Env) error {
	if err := c.checkFlags(); err != nil {
		return err
	}
	encoder, err := c.encoder(ctx, env)
	if err != nil {
		return err
	}
	outpost, at, err := env.ask(ctx, c.At, homeName(c.Account))
	if err != nil {
		return err
	}
	encoder.Grown = grownAt(ctx, outpost, encoder.Network, c.Follow)
	out := &statementWriter{listing: env.newListing(encoder, c.Format, c.Follow)}
	out.text = !env.JSON && !c.exporting()
	if c.Follow {
		if err := c.follow(ctx, env, outpost, c.AllAccounts || at == homeName(c.Account), out); !errors.Is(ctx.Err(), context.Canceled) {
			return feedEnd(ctx, err)
		}
		return nil // Ctrl-C is how a feed ends
	}
	summary := &statementSummary{Account: c.Account, At: at}
	if c.Format == formatCamt {
		return c.printCamt(ctx, env, outpost, out, summary)
	}
	list := c.list
	if c.Find != nil {
		list = c.find
	} else if c.AllAccounts {
		list = c.listAll
	}
	if err = list(ctx, env, outpost, out, summary); !out.text {
		err = out.end(summary, err)
	} else if err == nil {
		fmt.Fprintf(env.Stdout, "\n%d entries, as %s sees them at final position %d.\n", out.rows, at, summary.FinalPosition)
		if summary.Day != nil {
			fmt.Fprint(env.Stdout, summary.Day.sentence(at))
		}
		if summary.Opening != nil {
			fmt.Fprintf(env.Stdout, "The period opens with %s and closes with %s.\n", words.Amount(entry.Amount(*summary.Opening)), words.Amount(entry.Amount(*summary.Closing)))
		}
	}
	if err == nil && out.encoder.Format != export.JSONList {
		fmt.Fprint(env.Stderr, summary.ahead())
	}
	if err == nil {
		fmt.Fprint(env.Stderr, summary.detailsCaveat())
	}
	if err == nil && summary.UnreleasedLeftOut > 0 {
		fmt.Fprintf(env.Stderr, "Dated payments that wait for their release are left out: %d. Add --unreleased to list them.\n", summary.UnreleasedLeftOut)
	}
	if err == nil && (out.text || c.Until.bound != nil) {
		fmt.Fprint(env.Stderr, summary.caveat(at))
	}
	if err == nil && summary.NextPage != "" && out.encoder.Format != export.JSONList {
		fmt.Fprintf(env.Stderr, "There are older entries: add --page=%s for the next page, or --all.\n", summary.NextPage)
	}
	return err
}

func (c *statementCommand) exporting() bool { return c.Format == "csv" || c.Format == "jsonl" }

func (c *statementCommand) list(ctx context.Context, env *Env, outpost *client.Client, out *statementWriter, summary *statementSummary) error {
	limit := statementPage
	if c.Limit != nil {
		limit = int(*c.Limit)
	} else if c.All || c.exporting() || c.hasBalances() {
		limit = math.MaxInt
	}
	bar := env.exportProgress()
	defer bar.clear()
	request := &api.GetStatementRequest{Account: c.Account, Since: c.bound(c.Since), Until: c.bound(c.Until), Day: c.day(), Page: c.Page, Unreleased: c.Unreleased || out.text}
	for {
		request.Limit = uint32(min(limit-out.rows, api.MaxPage))
		page, err := outpost.GetStatement(ctx, request)
		if err == nil && request.Page == "" {
			c.noteCoverage(env, summary, page.Coverage)
			err = c.noteDay(summary, page.Day)
			summary.Opening, summary.Closing = page.OpeningMinor, page.ClosingMinor
			summary.noteAhead(page, request.Since == nil && request.Until == nil && page.NextPage == "")
		}
		if err != nil {
			return err
		}
		if err := out.write(page.Entries); err != nil {
			return err
		}
		summary.UnreleasedLeftOut += page.UnreleasedLeftOut
		summary.DetailsPending += page.DetailsPending
		request.Page, summary.NextPage, summary.FinalPosition = page.NextPage, page.NextPage, page.FinalPosition
		if page.NextPage == "" || out.rows >= limit {
			return nil
		}
		bar.show("Entries so far:", int64(out.rows), 0)
	}
}

// noteAhead takes in what the first page says has cleared ahead of its entries.
func (s *statementSummary) noteAhead(page *api.Statement, whole bool) {
	s.Advised, s.ClearedThrough = page.AdvisedMinor, optionalTime(page.ClearedThrough)
	unlisted, ok := new(big.Int).SetString(s.Advised, 10)
	if !ok || !whole || page.ClearedThrough == nil {
		return
	}
	for _, e := range page.Entries {
		if e.State == api.StateSpendable && e.Outpost != s.At && !e.Stamp.AsTime().After(s.ClearedThrough) { // a later one has cleared on arrival
			unlisted.Sub(unlisted, big.NewInt(e.AmountMinor))
		}
	}
	s.Unlisted = unlisted.String()
}

// ahead says what the listed entries leave out of the balance.
func (s *statementSummary) ahead() string {
	switch {
	case s.Advised == "" || s.Unlisted == "0":
		return ""
	case s.Unlisted != "":
		return fmt.Sprintf("Another %s from other outposts has cleared ahead of its entries. They will be listed when they arrive.\n", words.Sum(s.Unlisted))
	}
	return fmt.Sprintf("%s from other outposts has cleared ahead, and some of its entries may be still to arrive.\n", words.Sum(s.Advised))
}

// detailsCaveat says which details are missing, or is "".
func (s *statementSummary) detailsCaveat() string {
	switch {
	case s.DetailsPending > 0:
		return fmt.Sprintf("Entries whose details are still on their way: %d. Ask again later for those.\n", s.DetailsPending)
	case s.DetailsAwaited != nil:
		return fmt.Sprintf("This may be incomplete: details are still on their way from %s.\n", strings.Join(s.DetailsAwaited, ", "))
	case s.DetailsLost != nil:
		return fmt.Sprintf("This may be incomplete: some details from %s may be lost.\n", strings.Join(s.DetailsLost, ", "))
	}
	return ""
}

// noteCoverage takes in what the first page says of the whole period.
func (c *statementCommand) noteCoverage(env *Env, summary *statementSummary, coverage *api.Coverage) {
	summary.coverageReport = c.coverageReport(coverage)
	switch until := c.bound(c.Until); {
	case until == nil:
	case until.GetPosition() != 0: // or the page would have been refused
		summary.PeriodFinal = new(true)
	case coverage == nil:
		fmt.Fprintf(env.Stderr, "%s can't say whether the period is complete until it has been upgraded.\n", summary.At)
	default:
		if summary.PeriodFinal = &coverage.Final; !coverage.Final && until.GetTime() != nil {
			fmt.Fprintf(env.Stderr, "The period is not yet final at %s, so more entries may fall in it.\n", summary.At)
		}
	}
}

func (c *statementCommand) follow(ctx context.Context, env *Env, outpost *client.Client, atHome bool, out *statementWriter) error {
	request := &api.AccountFeedRequest{Account: c.Account, AllAccounts: c.AllAccounts, Since: c.bound(c.Since), Limit: api.MaxPage, Unreleased: c.Unreleased || out.text}
	request.LateDetails = c.LateDetails || out.text
	request.Expiries = c.Expiries || out.text && atHome
	if c.CursorFile != nil {
		var err error
		if request.Cursor, err = c.readCursor(); err != nil {
			return err
		}
	}
	if err := env.Stdout.endLine(); err != nil {
		return err
	}
	for page, err := range outpost.FollowAccount(ctx, request) {
		if err == nil {
			for _, e := range page.LateDetails {
				e.State = export.LateDetails
			}
			for _, e := range page.Expired {
				e.State = export.Expired
			}
			err = out.write(slices.Concat(page.Entries, page.LateDetails, page.Expired), page.TakenBack...)
		}
		if err == nil && c.CursorFile != nil {
			err = c.saveCursor(env.Stdout, page.Cursor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// subject names the feed in its cursor's file.
func (c *statementCommand) subject() string { return cmp.Or(c.Account, "all-accounts") }

// readCursor gives "" only if there is no file. One that has lost its cursor, or
// has another account's, would skip entries.
func (c *statementCommand) readCursor() (string, error) {
	saved, err := os.ReadFile(*c.CursorFile)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	account, cursor, _ := strings.Cut(strings.TrimSpace(string(saved)), " ")
	if account != c.subject() || cursor == "" {
		return "", usagef("%s has no cursor of %s; name a file that doesn't exist yet, and give --since so that no entry is missed", *c.CursorFile, c.subject())
	}
	return cursor, nil
}

// saveCursor syncs the output first, so that a crash or a power cut can repeat a page but never skip one.
func (c *statementCommand) saveCursor(printed *output, cursor string) error {
	if err := printed.sync(); err != nil {
		return err
	}
	return folder.WriteFile(*c.CursorFile, fmt.Appendln(nil, c.subject(), cursor))
}

// statementWriter adds a table for people to the formats of a listing.
type statementWriter struct {
	*listing
	text   bool
	rows   int
	buffer []byte
	// running is set if the rows are of many accounts, and need their balances.
	running *books.Running
}

// The columns are fixed, since a feed can't wait to see how wide they must be.
const statementLine = "%-20s  %-18s  %-9s  %14s  %-20s  %-20s  %s"

// amounts joins the columns of an amount and of any balance.
func (w *statementWriter) amounts(amount, balance string) string {
	if !w.encoder.Balances {
		return amount
	}
	return fmt.Sprintf("%14s  %14s", amount, balance)
}

func (w *statementWriter) textHeader() string {
	return fmt.Sprintf(statementLine+"\n", "ACCEPTED", "ID", "STATE", w.amounts("AMOUNT", "BALANCE"), "WHAT", "SPENDABLE BY", "MEMO")
}

func (w *statementWriter) write(entries []*api.Entry, before ...*api.TakenBack) error {
	b := w.buffer[:0]
	if w.text && !w.begun {
		w.begun, b = true, append(b, w.textHeader()...)
	}
	for _, void := range before {
		first, err := w.encoder.Row(&api.Entry{Id: fmt.Sprintf("%s-%d", void.Outpost, void.Number)})
		if err != nil {
			return err
		}
		if w.text {
			b = fmt.Appendf(b, "A restore has taken back %s's entries above, from number %d on. Any that it kept come again, under new ids.\n", void.Outpost, void.Number)
		} else {
			b = w.encoder.Append(b, &export.Row{ID: first.ID, State: export.TakenBack})
		}
	}
	for _, e := range entries {
		row, err := w.encoder.Row(e)
		if err != nil {
			return err
		}
		if w.running != nil {
			row.FromBalance, row.ToBalance = w.running.Post(&row.Entry)
		}
		if w.text {
			b = w.appendText(b, e, &row, row.Change(w.encoder.Account))
		} else {
			b = w.encoder.Append(b, &row)
		}
	}
	w.buffer, w.rows = b, w.rows+len(entries)
	_, err := w.Write(b)
	return err
}

func (w *statementWriter) appendText(b []byte, e *api.Entry, row *export.Row, change entry.Amount) []byte {
	if e.State == export.LateDetails { // with no amount, so that nobody takes it for a second payment
		return fmt.Appendf(b, "Details of %s above: %s\n", e.Id, memoColumn("", row.Details))
	}
	what := e.Kind
	if row.Kind == entry.Payment {
		if what = "to " + e.To; change > 0 {
			what = "from " + e.From
		}
	}
	amount := words.Amount(change)
	if change > 0 {
		amount = "+" + amount
	}
	if w.encoder.ByID && !w.encoder.Balances { // a feed of many accounts, where no one of them gives the amount a sign
		amount, what = words.Amount(row.Amount), e.Kind+" "+e.From+e.To
		if e.From != "" && e.To != "" {
			what = e.From + " to " + e.To
		}
	}
	balance, spendable := "", ""
	if row.Balance != nil {
		balance = words.Amount(*row.Balance)
	}
	if row.SpendableBy != 0 {
		spendable = spendableText(row.SpendableBy.UTC())
	} else if row.Dated() {
		spendable = "due " + row.ReleaseAt().UTC().Format("2006-01-02T15:04")
	}
	state := e.State
	if e.Unreleased && change >= 0 {
		state = "dated"
	}
	line := fmt.Sprintf(statementLine, acceptedText(row.AcceptedAt.UTC(), e.DateInDoubt), e.Id, state, w.amounts(amount, balance), what, spendable, aside(e)+memoColumn(e.Memo, row.Details))
	return append(append(b, strings.TrimRight(line, " ")...), '\n')
}

// aside says what the table's columns leave out of an entry.
func aside(e *api.Entry) string {
	switch {
	case e.ReturnReason != "":
		return "(return of " + e.RefundOf + ", " + e.ReturnReason + ") "
	case e.RefundOf != "":
		return "(refund of " + e.RefundOf + ") "
	case e.Request != "":
		return "(answers request " + e.Request + ") "
	case e.RequestedMinor != nil:
		return fmt.Sprintf("(%s asks %s for %s) ", e.From, e.To, words.Amount(*e.RequestedMinor))
	case e.Hold != "":
		return "(ends hold " + e.Hold + ") "
	case e.HeldMinor != nil:
		return fmt.Sprintf("(%s from %s for %s) ", words.Amount(*e.HeldMinor), e.From, e.To)
	case e.PerDayMinor != nil:
		return "(" + words.Amount(*e.PerDayMinor) + " a day) "
	case e.Kind == entry.Close.String():
		return "(" + e.From + " into " + e.To + ") "
	}
	return ""
}
