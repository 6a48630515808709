package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/clearing"
	"meridian.example/meridian/internal/sheet"
	"meridian.example/meridian/internal/sheet/payrun"
)

type sheetFlags struct {
	File              string       `placeholder:"SHEET" help:"Pay an .xlsx or CSV file with the columns reference, from, to and amount, and perhaps memo, payee_name, release_at, uetr, end_to_end_id and remittance. Or an ISO 20022 file, pain.001. - is standard input."`
	Worksheet         string       `placeholder:"NAME" help:"Which of a workbook's worksheets to pay, if several have those columns."`
	Currency          currencyCode `placeholder:"CODE" help:"Go on only if this is the network's currency. A file that names another is refused in any case."`
	DebitNow          bool         `help:"Go on although a pain.001 file has an execution date that is still ahead. The payer is debited now, and the payee can spend from that date."`
	RunName           string       `name:"run" placeholder:"NAME" help:"Names this set of payments, such as payroll-2027-03. Within a run, a reference is paid at most once."`
	DryRun            bool         `help:"Check the sheet, its payers' funds and its payees, and show what would be paid, without paying."`
	Atomic            bool         `help:"Pay every row or none: up to 10,000, with payers at one outpost."`
	RetryRefused      bool         `help:"Try rows again that were refused before. Those that have been edited are tried anyway, unless they have a UETR."`
	AllowDuplicateRef []string     `placeholder:"REF" help:"Pay the rows with these references although they repeat a payment. --allow-duplicate says so of every row."`
	Results           string       `placeholder:"FILE" help:"Write each row's status, id and key to this CSV file, which 'verify --receipts' reads."`
	Report            string       `placeholder:"FILE" help:"Answer a pain.001 file with a pain.002, which has each payment's status, in this file."`
	RunsDir           string       `env:"MERIDIAN_RUNS_DIR" placeholder:"DIR" help:"Where each reference's payer is remembered (default: meridian/runs in your configuration folder). People who share runs must share it."`
	sheetChecks
}

func (f *sheetFlags) given() bool {
	return f.File != "" || f.Worksheet != "" || f.Currency != "" || f.DebitNow || f.RunName != "" || f.DryRun || f.Atomic || f.RetryRefused || f.Results != "" || f.Report != "" || f.AllowDuplicateRef != nil || f.sheetChecks.given()
}

func (f *sheetFlags) pay(ctx context.Context, env *Env, allowDuplicate bool, release ledger.ReleaseTime) (err error) {
	if f.File == "" {
		return usagef("--run, --worksheet, --currency, --debit-now, --total, --ignore-column, --dry-run, --atomic, --retry-refused, --allow-duplicate-ref, --results and --report are for a sheet; name it with --file")
	}
	if sheet.Identity(f.RunName) == "" {
		return usagef("name the run, such as --run payroll-2027-03; a sheet that is run again under the same name pays only what is left")
	}
	options, err := f.options(env)
	if err != nil {
		return err
	}
	options.Release, options.DebitNow = release, f.DebitNow
	if f.Report != "" && (f.DryRun || f.Report == f.Results) {
		return usagef("--report needs a file of its own, and can't go with --dry-run")
	} else if f.Report != "" {
		options.Report = new(iso20022.Report)
	}
	bar := env.progress()
	defer bar.clear()
	run := &payrun.Run{Name: f.RunName, Atomic: f.Atomic, RetryRefused: f.RetryRefused, AllowDuplicate: allowDuplicate, AllowedReferences: f.AllowDuplicateRef}
	if err := connectRun(ctx, env, run, reportRateLimits(env, bar)); err != nil {
		return fmt.Errorf("%w\nNothing was sent; run the same command again when that is put right", err)
	}
	if err := f.Currency.expect(run.Network); err != nil {
		return fmt.Errorf("%w\nNothing was sent", err)
	}
	rows, err := f.read(ctx, env, run, options)
	if err != nil {
		return rejectSheet(env, f.File, "Run the same command again, with the same run name", err)
	}
	if err := reportPayersOutages(ctx, env, run, rows); err != nil {
		return err
	}
	if run.Payers, err = f.openPayers(env, run.Network); err != nil {
		return err
	}
	defer run.Payers.Close()
	results, err := openResults("--results", f.Results, resultsHeader)
	if err != nil {
		return err
	}
	statuses, err := openResults("--report", f.Report, iso20022.CustomerReportStart)
	if err != nil {
		return err
	}
	work := run.Pay
	if f.DryRun {
		work = run.Preview
	}
	run.Progress = func(stage payrun.Stage, done, total int64) { bar.show(string(stage), done, total) }
	stuck := work(ctx, rows)
	bar.clear()

	report := newRunReport(run, rows, f.DryRun)
	if f.DryRun && stuck == nil {
		report.Warnings = append(report.Warnings, run.Forecast(ctx, rows)...)
	}
	err = errors.Join(results.write(env, run.Network, rows, report), statuses.writeStatuses(options.Report, rows), env.Print(report, report.write))
	return errors.Join(report.verdict(stuck), err)
}

// reportRateLimits says why a run is slow when its token has used up its share, at most once a minute.
func reportRateLimits(env *Env, bar *progress) func(client.Attempt) {
	var mu sync.Mutex
	var said time.Time
	return func(a client.Attempt) {
		if a.Err == nil || a.Err.RetryAfter < time.Second {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if time.Since(said) >= time.Minute {
			said = time.Now()
			bar.clear()
			fmt.Fprintf(env.Stderr, "%s: this token has used its share, which an operator can raise. The run waits its turn and goes on; if you stop it, the same command does the rest.\n", a.Err.Reason)
		}
	}
}

// connectRun gives a run the outposts that will take this command's token.
func connectRun(ctx context.Context, env *Env, run *payrun.Run, onAttempt func(client.Attempt)) (err error) {
	if run.Network, err = env.Network(ctx); err != nil {
		return err
	}
	n := run.Network
	names, err := env.usable(ctx)
	if err != nil {
		return err
	}
	claims, err := env.ownToken(n)
	if err != nil {
		return err
	}
	if claims != nil && !claims.Pays() {
		return &client.Error{Outcome: api.OutcomeInvalid, Reason: api.ReasonForbidden, Message: "this token may only read; use one that may pay"}
	}
	run.Outposts = map[entry.Outpost]payrun.Outpost{}
	for _, name := range names {
		home, err := n.Outpost(name)
		if err != nil {
			return err
		}
		config, err := env.ClientConfig(ctx, name)
		if err != nil {
			return err
		}
		config.OnAttempt = func(a client.Attempt) {
			run.NoteAttempt(a)
			onAttempt(a)
		}
		outpost, err := env.Open(config)
		if err == nil && claims != nil && claims.Person != "" {
			err = checkSheetNeedsNoApproval(ctx, outpost)
		}
		if run.Outposts[home] = outpost; err != nil {
			return err
		}
	}
	if claims == nil || claims.Account.None() {
		run.ReserveAtOnce = 4
	}
	run.MayRead = func(a entry.Account) bool { return claims == nil || claims.Reads(a) }
	run.MayPay = func(payer entry.Account) error {
		switch {
		case run.Outposts[payer.Home()] == nil:
			return fmt.Errorf("%s: %s is not at %s, where this token is good; pay it from a sheet of its own, with a token from its home", api.ReasonWrongOutpost, n.FormatAccount(payer), names[0])
		case claims != nil && !claims.May(token.Pay, payer):
			return fmt.Errorf("%s: this token may pay from %s, but not from %s", api.ReasonForbidden, cmp.Or(claims.Bank.Accounts.String(), n.FormatAccount(claims.Account)), n.FormatAccount(payer))
		}
		return nil
	}
	return nil
}

// reportPayersOutages watches the outposts that the rows are paid from.
func reportPayersOutages(ctx context.Context, env *Env, run *payrun.Run, rows []*payrun.Row) error {
	for home := range run.Outposts {
		if slices.ContainsFunc(rows, func(row *payrun.Row) bool { return row.From.Home() == home }) {
			if err := reportOutagesAt(ctx, env, run.Network.Name(home)); err != nil {
				return err
			}
		}
	}
	return nil
}

func reportOutagesAt(ctx context.Context, env *Env, outpost string) error {
	config, err := env.ClientConfig(ctx, outpost)
	if err == nil {
		env.reportOutages(ctx, outpost, config)
	}
	return err
}

func (f *sheetFlags) read(ctx context.Context, env *Env, run *payrun.Run, options sheet.Options) ([]*payrun.Row, error) {
	options.Worksheet = f.Worksheet
	var usingEnv sync.Mutex
	defer usingEnv.Lock() // for good, since a reading that is given up goes on
	options.Now = func(payer entry.Account) (time.Time, error) {
		err := run.MayPay(payer)
		if err == nil {
			usingEnv.Lock()
			err = reportOutagesAt(ctx, env, run.Network.Name(payer.Home()))
			usingEnv.Unlock()
		}
		if err != nil {
			return time.Time{}, err
		}
		return run.TimeAt(ctx, payer)
	}
	options.CheckCurrency = func(payer entry.Account) error {
		if mayPay := run.MayPay(payer) == nil; !mayPay { // Prepare refuses the sheet, and names the rows
			return nil
		}
		status, err := payrun.RetryRateLimited(ctx, run.Outposts[payer.Home()].GetStatus, new(api.GetStatusRequest))
		return cmp.Or(err, clearing.CheckCurrency(status, run.Network.Name(payer.Home())))
	}
	payments, err := readSheet(ctx, env, f.File, func(source io.Reader) ([]sheet.Payment, []string, error) {
		return sheet.Payments(source, run.Network, options)
	})
	if _, several := errors.AsType[*sheet.WorksheetsError](err); several {
		return nil, fmt.Errorf("%w, or choose one with --worksheet", err)
	}
	if err != nil {
		return nil, err
	}
	return run.Prepare(payments)
}

// whileWanted reads a file, and gives up when the context ends. Neither a pipe nor the calculation
// of a formula can be interrupted, so the reading then goes on until the program exits.
func whileWanted[T any](ctx context.Context, read func() (T, error)) (T, error) {
	var result, none T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, fmt.Errorf("it was still being read: %w", ctx.Err())
	}
}

// openPayers opens the run's record of payers. The record is in the user's own folder, so a repeated
// run finds it whatever its working directory and flags.
func (f *sheetFlags) openPayers(env *Env, n *network.Network) (*payrun.Payers, error) {
	dir := f.RunsDir
	if dir == "" {
		dir = filepath.Join(env.Dir, "runs")
		if config, err := os.UserConfigDir(); err == nil {
			dir = filepath.Join(config, "meridian", "runs")
		}
		if err := disk.MakeDir(vfs.Default, dir); err != nil { // for this user alone
			return nil, fmt.Errorf("the run's record can't be kept: %w; name another folder with --runs-dir", err)
		}
	}
	return payrun.OpenPayers(dir, n.ID, f.RunName)
}
