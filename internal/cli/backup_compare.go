package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/restoring"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/sheet/export"
)

type compareBackupCommand struct {
	Old string `arg:"" help:"A backup, a data folder that a restore set aside, or 'vault' for what the vault had before the last restore."`
	localReplica
	Format     string   `enum:",text,csv,jsonl" default:"" placeholder:"text|csv|jsonl" help:"text is the default. csv is safe to open in a spreadsheet. jsonl is lossless."`
	Sheet      string   `placeholder:"FILE" help:"Also write the payments to this new file, with their original keys, for 'pay --file'."`
	SameHolder []string `placeholder:"ACCOUNT" help:"Accounts that you have opened again for their old holders. The sheet then has their payments too."`
	timeoutFlag
}

func (*compareBackupCommand) Help() string {
	return `Lists the entries that an outpost made in an old copy of its data, and that the running outpost doesn't have. It also lists the tokens that only the old copy has as revoked. The entries moved no money, even if they were acknowledged, but a retry may have. A payment with the fields of one that came back without its key is marked, since that may be its retry. Run it on a replica's machine once the restore has ended. It leaves the old copy as it is, and needs room for two more in $TMPDIR.

Paying the sheet pays no row twice: a row whose key has been paid since is passed over, and a client that sends its request again afterwards gets the sheet's payment as its answer. Remove the rows that were made good in some other way first.

Examples:

	meridian backup compare /var/lib/meridian/data.old-20310302T101500.000 --dir /var/lib/meridian
	meridian backup compare mars-monday --replica mars/1 --sheet missing.csv`
}

type comparison struct {
	Outpost string `json:"outpost"`
	// Shared counts the entries that begin both streams, under the same ids or remade, and Missing those that follow them in the old copy.
	Shared  entry.Number `json:"shared"`
	Missing entry.Number `json:"missing"`
	// MayBePaid counts the missing payments that have the fields of a later entry which came back without its key.
	MayBePaid entry.Number `json:"may_be_paid,omitempty"`
	// NotCompared names the copy's earlier parts, and Gaps describes what it has lost to damage.
	NotCompared []string `json:"not_compared,omitempty"`
	Gaps        []string `json:"gaps,omitempty"`
	// Revocations are those that only the old copy has.
	Revocations []*lostRevocation `json:"lost_revocations,omitempty"`
	// Sheet is set if one was asked for.
	Sheet *writtenSheet `json:"sheet,omitempty"`
}

func (c *compareBackupCommand) Run(ctx context.Context, env *Env) error {
	r, err := c.load(ctx, env)
	if err != nil {
		return err
	}
	vouched := map[entry.Account]bool{}
	for _, text := range c.SameHolder {
		account, err := r.Network.ParseAccount(text)
		if err != nil {
			return usagef("--same-holder: %w", err)
		}
		vouched[account] = true
	}
	scratch, err := os.MkdirTemp("", "meridian-copy-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	opened, err := r.OpenCopy(ctx, c.Old, scratch)
	if err != nil {
		return err
	}
	name := r.Network.Name(r.Home)
	config, err := directConfig(r, token.Operator) // an auditor can't list tokens
	if err != nil {
		return err
	}
	outpost, err := env.Open(config)
	if err != nil {
		return err
	}
	// The outpost is asked first, since copying may take minutes.
	page, err := outpost.GetHistory(ctx, &api.HistoryRequest{Limit: 1})
	if err != nil {
		return fmt.Errorf("%s must be serving, with its restore at an end, to be compared: %w", name, err)
	}
	firsts, err := r.Network.ParseIDs(page.Incarnations)
	if err != nil {
		return err
	}
	out := env.newListing(export.Encoder{Network: r.Network, ByID: true}, c.Format, false)
	text, result := !env.JSON && (c.Format == "" || c.Format == "text"), comparison{Outpost: name, NotCompared: opened.Others}
	for _, other := range opened.Others {
		fmt.Fprintf(env.Stderr, "%s also has earlier data, which is left out here. To compare that, name %s.\n", c.Old, shellQuote(other))
	}
	for _, gap := range opened.Gaps {
		result.Gaps = append(result.Gaps, gap.Error())
		fmt.Fprintf(env.Stderr, "Some entries can't be compared: %s.\n", gap)
	}
	err = replica.Inspect(ctx, r, opened.Data, scratch, func(old *ledger.Ledger) (err error) {
		if result.Shared, err = sharedEntries(ctx, r, old, outpost, closing.FromFirstIDs(firsts)); err != nil {
			return err
		}
		result.Missing = old.Count(r.Home) - result.Shared
		if result.Revocations, err = findLostRevocations(ctx, r.Network, old, outpost); err != nil {
			return err
		}
		if c.Sheet != "" {
			if result.Sheet, err = writeSheet(ctx, c.Sheet, r, old, newHolders(r.Network, old, outpost, vouched), result.Shared); err != nil {
				return err
			}
		}
		return result.listMissing(ctx, old, outpost, r.Home, out, text)
	})
	switch {
	case !text:
		describeLostRevocations(env.Stderr, result.Revocations, c.Old, name)
		return out.end(result, err)
	case err != nil:
	case result.Missing == 0:
		fmt.Fprintf(env.Stdout, "%s has all %d entries that it made in %s.\n", name, result.Shared, c.Old)
	default:
		verdict := "They moved no money."
		if result.MayBePaid > 0 {
			verdict = fmt.Sprintf("%d of them may have been paid by a retry, as marked.", result.MayBePaid)
		}
		fmt.Fprintf(env.Stdout, "\n%d entries are only in %s, after %d that %s has too. %s\n", result.Missing, c.Old, result.Shared, name, verdict)
		result.Sheet.describe(env.Stdout)
	}
	describeLostRevocations(env.Stdout, result.Revocations, c.Old, name)
	return err
}

// runningEntry gets the entry that the running outpost has under an id.
func runningEntry(ctx context.Context, n *network.Network, outpost *client.Client, id entry.ID) (entry.Entry, error) {
	answer, err := outpost.GetPayment(ctx, &api.GetPaymentRequest{Id: n.FormatID(id), Unreleased: true})
	if err != nil {
		return entry.Entry{}, err
	}
	row, err := export.RowOf(n, answer.Entry)
	return row.Entry, err
}

// isAbsent reports whether runningEntry failed because no entry has the id.
func isAbsent(err error) bool {
	return slices.Contains([]string{api.ReasonNotFound, api.ReasonLost, api.ReasonRemade}, client.Reason(err))
}

// commonStart counts the entries of a stream that the old copy and the running outpost have under the same ids.
// The two never match again after those, since later entries differ in their ids, or else in their stamps and times of acceptance.
func commonStart(ctx context.Context, n *network.Network, old *ledger.Ledger, outpost *client.Client, stream entry.Outpost) (entry.Number, error) {
	var failure error
	shared := sort.Search(int(old.Count(stream)), func(i int) bool {
		found, err := old.Payment(stream, entry.Number(i+1))
		var e entry.Entry
		if err = cmp.Or(failure, err); err == nil {
			e, err = runningEntry(ctx, n, outpost, found.Row.ID())
		}
		if !isAbsent(err) {
			failure = err
		}
		return err != nil || e != found.Row.Entry
	})
	return entry.Number(shared), failure
}

// sharedEntries is commonStart for the outpost's own stream, and the entries after that which a restore made again from a last disk.
func sharedEntries(ctx context.Context, r *folder.Replica, old *ledger.Ledger, outpost *client.Client, closings closing.Closings) (entry.Number, error) {
	running := func(id entry.ID) (entry.Entry, error) { return runningEntry(ctx, r.Network, outpost, id) }
	shared, err := commonStart(ctx, r.Network, old, outpost, r.Home)
	if err != nil {
		return 0, err
	}
	for remade := restoring.NewRemade(r.Home, closings, shared); shared < old.Count(r.Home); shared++ {
		found, err := old.Payment(r.Home, shared+1)
		if err == nil {
			_, err = running(found.Row.ID())
		}
		kept := false
		if reason := client.Reason(err); reason == api.ReasonRemade || reason == api.ReasonNotFound { // as a restore in format 3 says it
			kept, err = remade.Has(found.Row.Entry, running)
		}
		if err != nil && !isAbsent(err) {
			return 0, err
		} else if !kept {
			break
		}
	}
	return shared, nil
}

const missingLine = "%-20s  %-18s  %-10s  %-18s  %-18s  %14s  %s"

// retries gives, by row, the id of an entry beyond the shared ones that has its fields and has lost its key, or "".
// An old copy may end in requests that it never committed, and that the other replicas paid when they were sent again.
func (c *comparison) retries(ctx context.Context, outpost *client.Client, n *network.Network, rows []ledger.Row) ([]string, error) {
	ids, unused := make([]string, len(rows)), rand.Text()
	var payments []int
	for i := range rows {
		if rows[i].Kind == entry.Payment {
			payments = append(payments, i)
		}
	}
	for part := range slices.Chunk(payments, api.MaxDescribedKeys) {
		var request api.LookUpKeysRequest
		for _, i := range part {
			request.Keys = append(request.Keys, &api.LookUpKeysRequest_Key{
				Payer: n.FormatAccount(rows[i].From), Key: unused, To: n.FormatAccount(rows[i].To), AmountMinor: int64(rows[i].Amount), Memo: rows[i].Memo,
			})
		}
		answer, err := outpost.LookUpKeys(ctx, &request)
		if err != nil {
			return nil, err
		}
		for i, result := range answer.Results {
			if id, err := n.ParseID(result.DuplicateOf); err == nil && id.Number > c.Shared {
				ids[part[i]] = result.DuplicateOf
				c.MayBePaid++
			}
		}
	}
	return ids, nil
}

func (c *comparison) listMissing(ctx context.Context, old *ledger.Ledger, outpost *client.Client, home entry.Outpost, out *listing, text bool) error {
	n, first := out.encoder.Network, c.Shared+1
	for {
		rows, err := old.Run(home, first)
		if err = errors.Join(err, ctx.Err()); err != nil || len(rows) == 0 {
			return err
		}
		retries, err := c.retries(ctx, outpost, n, rows)
		if err != nil {
			return err
		}
		var b []byte
		if text && !out.begun {
			out.begun, b = true, fmt.Appendf(b, missingLine+"\n", "ACCEPTED", "ID", "KIND", "FROM", "TO", "AMOUNT", "MEMO")
		}
		for i, row := range rows {
			state, note := "missing", ""
			if retries[i] != "" {
				state, note = "may_be_paid", "  (may be paid as "+retries[i]+")"
			}
			if c.Sheet != nil && c.Sheet.Why[n.FormatID(row.ID())] != "" {
				note += "  (not in the sheet: " + c.Sheet.Why[n.FormatID(row.ID())] + ")"
			}
			if !text {
				b = out.encoder.Append(b, &export.Row{Entry: row.Entry, ID: row.ID(), State: state})
				continue
			}
			line := fmt.Sprintf(missingLine, words.Time(row.AcceptedAt.UTC()), n.FormatID(row.ID()), row.Kind,
				n.AppendAccount(nil, row.From), n.AppendAccount(nil, row.To), words.Amount(row.Amount), words.Printable(row.Memo))
			b = append(append(b, strings.TrimRight(line, " ")+note...), '\n')
		}
		if _, err := out.Write(b); err != nil {
			return err
		}
		first += entry.Number(len(rows))
	}
}
