package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/backup"
)

type restoreBackupCommand struct {
	Copies    []string `arg:"" optional:"" help:"Backups, earlier vaults, and the data folders of stopped replicas. Name all that you have."`
	FromVault bool     `help:"Name no copy, since the outpost has a vault."`
	FromPeers bool     `help:"Go on even if there is no copy at all. The other outposts give back all that they received."`
	Discard   []string `placeholder:"COPY" sep:"none" help:"Go on without this copy, although it has more or can't be read. It is not deleted."`
	localReplica
	KeepTokens bool     `help:"Leave the copy's tokens working, but for the admin folder's. --revoke must name all whose revocation it lacks. If another outpost heard of one more, all are ended."`
	Revoke     []string `placeholder:"ID" help:"Tokens that were revoked after the copy was made."`
	CalledLost string   `enum:",remake,drop" default:"" placeholder:"remake|drop" help:"What to do with a last disk's payments that a restore by the third release called lost. Give it when the restore stops and asks."`
	consent
}

func (*restoreBackupCommand) Help() string {
	return `Stop every replica of the outpost, run this for one of them, and start that one and the others, whose data folders must be empty. It reads the vault, each copy that you name, and the replica's own data, set aside or not. It keeps all that any of them shows to have been committed, or else refuses and says why. The outpost answers no payments or reads until every other outpost has agreed where its old stream ends. 'meridian status' then shows what was lost. docs/restore.md has the whole procedure.

Examples:

	meridian backup restore --from-vault --dir /var/lib/meridian
	meridian backup restore /backups/mars /mnt/mars-2/data --discard vault --dir /var/lib/meridian
	meridian backup restore --from-peers --dir /var/lib/meridian`
}

func (c *restoreBackupCommand) Run(ctx context.Context, env *Env) error {
	restore := backup.Restore{
		Copies: c.Copies, Discard: c.Discard, FromVault: c.FromVault, FromPeers: c.FromPeers,
		KeepTokens: c.KeepTokens, Revoke: c.Revoke, CalledLost: recovery.Ruling(c.CalledLost), AdminDir: env.Dir,
	}
	if err := restore.Check(); err != nil { // a wrong flag is reported first
		return err
	}
	r, err := c.load(ctx, env)
	if err != nil {
		return err
	}
	report, err := restore.Run(ctx, c.person(env), r)
	if err != nil {
		return err
	}
	return env.Print(report, func(w io.Writer) { c.write(w, r, report) })
}

func (c *restoreBackupCommand) write(w io.Writer, r *folder.Replica, report *backup.Report) {
	fmt.Fprintf(w, "Restored %s from %s.\n", r.Name(), report.Source)
	if c.Yes { // or else the question has said it
		fmt.Fprint(w, report.OthersRead())
	}
	fmt.Fprintf(w, "Start %s, and the other replicas of %s with empty data folders.\n", r.Name(), report.Outpost)
	writeRestoredTokens(w, report.Tokens, report.Outpost)
	fmt.Fprintln(w, "New accounts skip the numbers that lost ones may have had. Open one of those only for its old holder.")
	writeOldData(w, report)
}

// writeOldData names each copy that may have payments which the restore did not keep.
func writeOldData(w io.Writer, report *backup.Report) {
	if report.OldData != "" {
		fmt.Fprintf(w, "Its old data is in %s. Once the restore has ended, list what only that has before you delete it:\n", report.OldData)
		fmt.Fprintf(w, "  meridian backup compare %s --dir %s\n", words.ShellQuote(report.OldData), words.ShellQuote(report.Dir))
	}
	for _, old := range report.Earlier {
		fmt.Fprintf(w, "An earlier restore set %s aside. Compare that too.\n", old)
	}
	for _, name := range report.ToCompare {
		fmt.Fprintf(w, "What only %s has was not kept. Once the restore has ended, write its payments as a sheet to pay again:\n", name)
		fmt.Fprintf(w, "  meridian backup compare %s --dir %s --sheet FILE\n", words.ShellQuote(name), words.ShellQuote(report.Dir))
	}
}

func writeRestoredTokens(w io.Writer, t backup.Tokens, outpost string) {
	if t.Kept {
		fmt.Fprintln(w, "Tokens issued after the backup are ended, and so are the admin folder's and those of lost accounts. Replace them with `meridian token issue`.")
		fmt.Fprintln(w, "If another outpost has heard of a revocation that neither the backup nor --revoke has, all the rest are ended as the restore ends.")
	} else {
		fmt.Fprintf(w, "Every token of %s is ended, the admin folder's too. Replace them with `meridian token issue`.\n", outpost)
	}
	fmt.Fprintln(w, "Each bank needs a token with --deposit-limit before it can deposit, and with --unused-accounts before it gets automatic numbers.")
	fmt.Fprintf(w, "A new operator's token is in %s.\n", t.File)
	if !t.InAdmin {
		fmt.Fprintf(w, "Move it to the admin folder, in place of its %s.\n", filepath.Base(t.File))
	}
}
