package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/export"
	"meridian.example/meridian/internal/upkeep/lost"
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

func (c *compareBackupCommand) Run(ctx context.Context, env *Env) error {
	r, err := c.load(ctx, env)
	if err != nil {
		return err
	}
	out := env.newListing(export.Encoder{Network: r.Network, ByID: true}, c.Format, false)
	text, name := !env.JSON && (c.Format == "" || c.Format == "text"), r.Network.Name(r.Home)
	result, err := lost.Compare{Old: c.Old, Sheet: c.Sheet, SameHolder: c.SameHolder}.Run(ctx, person{env: env}, r, func(rows []lost.Missing) error {
		return writeMissing(out, rows, text)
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
		describeLostSheet(env.Stdout, result.Sheet)
	}
	describeLostRevocations(env.Stdout, result.Revocations, c.Old, name)
	return err
}

const missingLine = "%-20s  %-18s  %-10s  %-18s  %-18s  %14s  %s"

func writeMissing(out *listing, rows []lost.Missing, text bool) error {
	n := out.encoder.Network
	var b []byte
	if text && !out.begun {
		out.begun, b = true, fmt.Appendf(b, missingLine+"\n", "ACCEPTED", "ID", "KIND", "FROM", "TO", "AMOUNT", "MEMO")
	}
	for _, row := range rows {
		state, note := "missing", ""
		if row.MayBePaidAs != "" {
			state, note = "may_be_paid", "  (may be paid as "+row.MayBePaidAs+")"
		}
		if row.LeftOut != "" {
			note += "  (not in the sheet: " + row.LeftOut + ")"
		}
		if !text {
			b = out.encoder.Append(b, &export.Row{Entry: row.Entry, ID: row.ID(), State: state})
			continue
		}
		line := fmt.Sprintf(missingLine, words.Time(row.AcceptedAt.UTC()), n.FormatID(row.ID()), row.Kind,
			n.AppendAccount(nil, row.From), n.AppendAccount(nil, row.To), words.Amount(row.Amount), words.Printable(row.Memo))
		b = append(append(b, strings.TrimRight(line, " ")+note...), '\n')
	}
	_, err := out.Write(b)
	return err
}

func describeLostSheet(w io.Writer, s *lost.Sheet) {
	if s == nil {
		fmt.Fprintln(w, "To pay them again under their original keys, add --sheet FILE.")
		return
	}
	fmt.Fprintf(w, "%s has %d of them. Remove any that was made good in another way, and then run:\n  meridian pay --file %s --run NAME\n", s.File, s.Rows, words.ShellQuote(s.File))
	if s.LeftOut > 0 {
		fmt.Fprintf(w, "It leaves out %d, as marked, which their senders must send again. See to the openings, deposits and freezes first.\n", s.LeftOut)
	}
}

func describeLostRevocations(w io.Writer, revocations []*lost.Revocation, old, outpost string) {
	if len(revocations) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%d revocations are only in %s:\n", len(revocations), old)
	rows := newTable(w)
	defer rows.Flush()
	fmt.Fprintln(rows, "TOKEN\tROLE\tACCOUNT\tLABEL\tSTATE")
	for _, t := range revocations {
		state := "ended by the restore"
		if t.MayWork {
			state = fmt.Sprintf("MAY WORK AGAIN; run `meridian token revoke %s --at %s`", t.ID, outpost)
		}
		fmt.Fprintf(rows, "%s\t%s\t%s\t%s\t%s\n", t.ID, cmp.Or(t.Role, nothing), cmp.Or(t.Account, nothing), cmp.Or(words.Printable(t.Label), nothing), state)
	}
}
