package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	signed "meridian.example/meridian/api/receipt"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab/audit"
	"meridian.example/meridian/internal/lab/check"
)

type verifyCommand struct {
	Receipts   *string `placeholder:"FILE" help:"Payments that must be there: JSON objects as 'pay --json' prints them, CSV with an id column, or signed receipts, one to a line. Their accounts, amounts, times and memos are compared too."`
	Checkpoint *string `placeholder:"POSITION:HASH" help:"A hash saved earlier, which every history that long must still have. Or a file with a signed checkpoint, or with a signed receipt of a final payment."`
	Keys       string  `placeholder:"FILE" help:"What 'receipt keys' wrote, for checking signatures. By default the outposts are asked for their keys."`
	Resume     *string `placeholder:"FILE" help:"Go on from where the last verify with this file ended, and save how far this one gets. The first makes the file."`
	timeoutFlag
}

func (*verifyCommand) Help() string {
	return `Replays each outpost's final history from the start, with code that the ledger doesn't share: order, hashes, no negative balance, money conserved, and each a prefix of the longest. The names, daily limits, members and banks' positions that each outpost shows must follow from its history. An outpost for which it has no token is "not checked". After a restore it lists the entries that repeat one whose key was lost, since they may be retries that were paid twice. It exits with 1 if a rule is broken or the token is turned down, and with 3 if it could not finish: an outpost did not answer, or a receipt or the checkpoint is ahead of all that did.

With --resume it replays only the new entries. Each history must come to its own final hash from the one that was saved, so a history that has been rewritten fails. Old entries are read again only where a receipt, a refund or the checkpoint needs them, and must then be the same. Keep the file where the outposts' operators can't change it.

Examples:

	meridian verify
	meridian verify --resume audit.progress
	meridian pay earth-1:1 mars:42 12.50 --json >> receipts.jsonl
	meridian verify --receipts receipts.jsonl --checkpoint "$(cat last-checkpoint)"`
}

func (c *verifyCommand) Run(ctx context.Context, env *Env) (err error) {
	var a audit.Audit
	keys := sync.OnceValues(func() (*signed.Keys, error) { return c.keys(ctx, env) })
	if c.Checkpoint != nil {
		if a.Checkpoint, err = readCheckpoint(*c.Checkpoint, keys); err != nil {
			return err
		}
	}
	if a.Network, err = env.Network(ctx); err != nil {
		return err
	}
	if c.Resume != nil {
		if *c.Resume == "" {
			return usagef("--resume needs the name of a file")
		} else if a.Saved, err = audit.ReadSaved(*c.Resume, a.Network); err != nil {
			return err
		} else if _, err := os.Stat(filepath.Dir(*c.Resume)); err != nil {
			return fmt.Errorf("--resume could not save its file: %w", err)
		}
	}
	reachable, err := env.usable(ctx)
	if err != nil {
		return err
	}
	a.Clients = make([]*client.Client, len(a.Network.Outposts))
	for i, name := range a.Network.Names() {
		if slices.Contains(reachable, name) {
			if a.Clients[i], err = env.Client(ctx, name); err != nil {
				return err
			}
		}
	}
	if c.Receipts != nil {
		a.Receipts, err = readReceipts(*c.Receipts, a.Network, keys)
		if err != nil && grow(ctx, &a, nil) {
			a.Receipts, err = readReceipts(*c.Receipts, a.Network, keys)
		}
		if err != nil {
			return err
		}
	}
	result, err := runAudit(ctx, a)
	if errors.Is(err, check.ErrProgressAhead) {
		return &exitError{exitUnsettled, fmt.Errorf("the check is not finished: %w; keep the file, and try later or at another outpost", err)}
	} else if err != nil {
		return err
	}
	err = env.Print(result, func(w io.Writer) { c.write(w, result) })
	if result.Saved != nil {
		if unsaved := result.Saved.Write(*c.Resume); unsaved != nil {
			err = errors.Join(err, fmt.Errorf("the next verify can't go on from here: %w", unsaved))
		}
	}
	switch {
	case err != nil || result.Verified:
		return err
	case len(result.Findings) > 0:
		return errors.New("the histories break the rules above")
	}
	// A rejected token is a failure, since trying again later would not help.
	for _, o := range result.Outposts {
		if o.Err != nil && !client.Unsettled(o.Err) {
			return fmt.Errorf("%s could not be checked: %w", o.Name, o.Err)
		}
	}
	return &exitError{exitUnsettled, errors.New("the check is not finished: " + strings.Join(result.Unfinished, "; "))}
}

func (c *verifyCommand) keys(ctx context.Context, env *Env) (*signed.Keys, error) {
	if c.Keys != "" {
		return readKeys(c.Keys)
	}
	keys, _, err := askForKeys(ctx, env, "")
	return keys, err
}

// readCheckpoint takes POSITION:HASH, a signed checkpoint, or the name of a file that has a signed one.
func readCheckpoint(given string, keys audit.KeySource) (_ *audit.Checkpoint, err error) {
	digits, text, _ := strings.Cut(given, ":")
	position, badPosition := strconv.ParseUint(digits, 10, 64)
	if hash, badHash := audit.ParseHash(text); badPosition == nil && badHash == nil {
		return &audit.Checkpoint{Position: entry.Position(position), Hash: hash}, nil
	}
	if !audit.IsSigned(given) {
		if given, err = readSmall(given); err != nil || !audit.IsSigned(given) {
			return nil, usagef("--checkpoint is a position, a colon and 64 hexadecimal digits, as an earlier verify printed it, or a file that `meridian receipt checkpoint` wrote")
		}
	}
	checkpoint, err := audit.SignedCheckpoint(given, keys)
	if err != nil {
		return nil, fmt.Errorf("the signed checkpoint is not verified: %w", err)
	}
	return checkpoint, nil
}

// runAudit starts again if a history has turned out to have outposts that the audit didn't know of, since their entries look like breaches.
func runAudit(ctx context.Context, a audit.Audit) (*audit.Result, error) {
	result, err := a.Run(ctx)
	if (errors.Is(err, check.ErrProgressAhead) || err == nil && !result.Verified) && grow(ctx, &a, result) {
		return runAudit(ctx, a)
	}
	return result, err
}

// grow asks for the outposts that have been added, and reports whether there are any. It passes over those that gave an earlier run no answer.
func grow(ctx context.Context, a *audit.Audit, earlier *audit.Result) bool {
	known := len(a.Clients)
	for i, c := range a.Clients {
		if c != nil && (earlier == nil || !client.Unsettled(earlier.Outposts[i].Err)) {
			patience, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
			a.Network, _ = grownAt(patience, c, a.Network, false)() // with no answer, it stays as it is
			cancel()
		}
	}
	a.Clients = entry.Fit(a.Clients, len(a.Network.Outposts))
	return len(a.Clients) > known
}

// readReceipts rejects a file with no receipts, since every history would pass that check.
func readReceipts(path string, n *network.Network, keys audit.KeySource) (none audit.Receipts, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return none, err
	}
	defer file.Close()
	receipts, err := audit.ReadReceipts(file, n, keys)
	switch {
	case err != nil:
		return none, fmt.Errorf("%s: %w", path, err)
	case len(receipts.Payments) == 0:
		return none, fmt.Errorf("%s has no receipts: it lists no accepted payment, so nothing was verified. For a sheet, give the --results of a run that paid, not of a dry run", path)
	}
	return receipts, nil
}

func (c *verifyCommand) write(w io.Writer, result *audit.Result) {
	rows := newTable(w)
	for _, o := range result.Outposts {
		if o.Checked {
			fmt.Fprintf(rows, "%s\t%d entries, %d payments, %d accounts, hash %.16s\n", o.Name, o.FinalPosition, o.Payments, o.Accounts, o.FinalHash)
		} else {
			fmt.Fprintf(rows, "%s\tnot checked: %s\n", o.Name, o.Why)
		}
	}
	rows.Flush()
	if i := slices.IndexFunc(result.Outposts, func(o audit.Outpost) bool { return o.ResumedAt > 0 }); i >= 0 {
		fmt.Fprintf(w, "\nIt went on from position %d. The entries up to there were checked earlier, and only their hash was compared now. Without --resume they are read again.\n", result.Outposts[i].ResumedAt)
	}
	if c.Receipts != nil {
		fmt.Fprintf(w, "\nReceipts: %d are final, and %d are not final yet.\n", result.ReceiptsFinal, result.ReceiptsPending)
		if result.ReceiptsLeftOut > 0 {
			fmt.Fprintf(w, "%d other rows are not accepted payments, and were left out.\n", result.ReceiptsLeftOut)
		}
	}
	if result.CheckpointCompared != "" {
		fmt.Fprintf(w, "\nThe checkpoint %s was compared.\n", result.CheckpointCompared)
	}
	for i := range result.Restores {
		writeRestore(w, &result.Restores[i])
	}
	if len(result.Covers) > 0 {
		fmt.Fprintln(w, "\nCOVERED: these accounts had spent credits that a restore lost. It brought the money in, and their payers owe it:")
	}
	for _, cover := range result.Covers {
		fmt.Fprintf(w, "  %s  %s to %s\n", cover.ID, words.Amount(cover.Amount), cover.Account)
	}
	for _, finding := range result.Findings {
		fmt.Fprintf(w, "\nBROKEN %v", finding)
	}
	switch {
	case !result.Verified:
		fmt.Fprintln(w)
		return
	case len(result.Restores) > 0:
		fmt.Fprintln(w, "\nThe histories that were checked keep the rules, and are prefixes of the longest. That can't show that nothing was lost or paid twice around the restores above.")
	case result.Complete:
		fmt.Fprintln(w, "\nVerified: every history keeps the rules, and is a prefix of the longest.")
	default:
		fmt.Fprintln(w, "\nVerified in part: the histories that were checked keep the rules, and are prefixes of the longest.")
	}
	fmt.Fprintf(w, "To show later that none of it has changed: --checkpoint %s\n", result.Checkpoint)
}

func writeRestore(w io.Writer, r *audit.Restore) {
	const shown = 10
	cost := "No entry is known to be lost, though one that reached no copy would leave no trace."
	if r.LostAtLeast > 0 {
		cost = fmt.Sprintf("It lost at least %d entries.", r.LostAtLeast)
	}
	if r.KeysUnknown {
		cost += " An unknown number of entries came back without their keys."
	} else if r.Keyless > 0 {
		cost += fmt.Sprintf(" %d entries came back without their keys.", r.Keyless)
	}
	fmt.Fprintf(w, "\n%s was restored on %s. %s\n", r.Outpost, r.EndedAt.Format(time.DateOnly), cost)
	if r.Remade > 0 {
		fmt.Fprintf(w, "It kept %d entries of its last disk under new ids, with their keys.\n", r.Remade)
	}
	switch {
	case r.KeysUnknown:
		fmt.Fprintln(w, "So nothing can tell whether a later entry repeats one of those.")
	case r.Keyless == 0:
	case r.PossibleDuplicates == 0:
		fmt.Fprintln(w, "No later entry in its final history repeats one of those.")
	default:
		fmt.Fprintf(w, "POSSIBLE DUPLICATES: %d later entries repeat one of those. Each was meant, or is a retry that was paid again:\n", r.PossibleDuplicates)
	}
	for _, repeat := range r.Listed[:min(len(r.Listed), shown)] {
		fmt.Fprintf(w, "  %s repeats %s\n", repeat.ID, repeat.DuplicateOf)
	}
	if len(r.Listed) > shown {
		fmt.Fprintf(w, "  --json lists %d of them.\n", len(r.Listed))
	}
	fmt.Fprintln(w, "A request that it refused just before may since have been paid. Nothing records that.")
}
