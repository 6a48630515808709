package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
)

type restoreBackupCommand struct {
	From      string `arg:"" optional:"" help:"A folder that 'backup create' wrote, or a stopped replica's data folder."`
	FromPeers bool   `help:"Use no backup. The other outposts give back all that they received."`
	localReplica
	KeepTokens bool     `help:"Leave the backup's tokens working, but for the admin folder's. --revoke must name all that were revoked since. If another outpost heard of one more, all are ended."`
	Revoke     []string `placeholder:"ID" help:"Tokens that were revoked after the backup was made."`
	consent
}

func (*restoreBackupCommand) Help() string {
	return `Stop every replica of the outpost, run this for one of them, and start that one and the others, whose data folders must be empty. Restore the backup or disk that goes furthest: the question says how far this one does. If it contradicts another outpost's copy, the restore stops, and its alarm says what to do. The outpost answers no payments or reads until every other outpost has agreed where its old stream ends. 'meridian status' then shows what was lost, and 'backup compare' lists what only an old copy has. docs/runbook.md has the whole procedure.

Examples:

	meridian backup restore /backups/mars-monday --dir /var/lib/meridian --keep-tokens --revoke 3f9c2a71d04be815
	meridian backup restore /var/lib/meridian/data --dir /var/lib/meridian
	meridian backup restore --from-peers --dir /var/lib/meridian`
}

const restoreWarning = `This starts %s again from %s. Of what it did after that:
  - Entries that no other outpost received are lost, acknowledged or not.
  - The others come back without their keys. A request that repeats one, however
    late, is answered with possible_duplicate, and moves no money.
  - Refusals are forgotten, so a retry of one is decided afresh.
  - Revocations are forgotten. So every token is ended, unless you give
    --keep-tokens. The admin folder's always are, and this writes a new one.
Conjunction plans that are not yet promised are dropped. No outpost makes anything
new final until all of them have agreed where the old stream ends.
%[3]sRestore %[1]s?`

// source reads the backup, if there is one, and says in words what the restore starts from.
func (c *restoreBackupCommand) source(r *folder.Replica) (b folder.Backup, end folder.End, what string, err error) {
	if c.FromPeers {
		return folder.Backup{Outpost: r.Network.Name(r.Home)}, end, "the network's opening balances", nil
	}
	b, err = r.ReadBackup(c.From)
	if end, what = b.End(), "its backup"; err == nil && b.Made.IsZero() {
		if end, err = r.EndOf(b.Data); err != nil {
			err = fmt.Errorf("restore from %s: %w", c.From, err)
		}
		what = "the data in " + c.From
	}
	return b, end, what + " " + describeEnd(end), err
}

func describeEnd(end folder.End) string {
	if end.Waiting {
		return "in the middle of a restore, with the copy that it began from and all that other outposts have sent back since"
	}
	return fmt.Sprintf("as of %s, up to log entry %d of term %d", words.Time(end.At), end.Index, end.Term)
}

// chooseTheLatest is what the operator must know before the restored outpost starts.
func chooseTheLatest(ctx context.Context, r *folder.Replica, b folder.Backup, source folder.End) string {
	text := "Restore the backup or disk that goes furthest. Once the other outposts have agreed, no later copy brings a payment back.\n"
	own, err := r.EndOf(r.DataDir)
	switch {
	case err != nil:
	case own.Waiting:
		text += compareWithWaiting(ctx, r, b)
	case own.Beyond(source):
		text += fmt.Sprintf("WARNING: %s's own data goes further: %s.\n", r.Name(), describeEnd(own))
	}
	return text
}

// compareWithWaiting goes by entries, since a waiting restore's date and log grow whether or not a peer sends it any.
func compareWithWaiting(ctx context.Context, r *folder.Replica, source folder.Backup) string {
	const risk = "Restore that data if another outpost has been lost since it began, as it may be the last copy of what that one sent back.\n"
	count := func(data string) ([]entry.Number, error) {
		counts := make([]entry.Number, len(r.Network.Outposts))
		if data == "" { // the restore is from peers
			return counts, nil
		}
		return counts, replica.Inspect(ctx, r, folder.Backup{Data: data}, r.Dir, func(l *ledger.Ledger) error {
			for o := range counts {
				counts[o] = l.Count(entry.Outpost(o))
			}
			return nil
		})
	}
	own, ownErr := count(r.DataDir)
	other, err := count(source.Data)
	if err = cmp.Or(ownErr, err); err != nil {
		return fmt.Sprintf("WARNING: %s's own data is in the middle of a restore, and may go further (%v).\n", r.Name(), err) + risk
	}
	var text string
	for o := range own {
		if own[o] > other[o] {
			text += fmt.Sprintf("WARNING: %s's own data goes further: its waiting restore has %d of %s's entries, and this copy has %d.\n", r.Name(), own[o], r.Network.Name(entry.Outpost(o)), other[o])
		}
	}
	if text != "" {
		text += risk
	}
	return text + fmt.Sprintf("This copy has %d of %s's entries, and the waiting restore in %s's own data has %d.\n", other[r.Home], source.Outpost, r.Name(), own[r.Home])
}

func (c *restoreBackupCommand) Run(ctx context.Context, env *Env) error {
	if c.FromPeers == (c.From != "") {
		return usagef("give either a backup's folder or --from-peers")
	}
	if c.FromPeers && c.KeepTokens {
		return usagef("--keep-tokens needs a backup, since peers have no record of this outpost's tokens")
	}
	life := closing.NewLife(rand.Uint64())
	operator := folder.OperatorClaims(0, life) // its outpost is known once the folder is loaded
	operator.ID = token.OfRestore(life)
	command, err := c.firstCommand(operator)
	if err != nil {
		return err
	}
	r, err := c.load(ctx, env)
	if err != nil {
		return err
	}
	unlock, err := folder.Lock(r.Dir)
	if err != nil {
		return fmt.Errorf("%w; stop every replica of %s first", err, r.Network.Name(r.Home))
	}
	defer unlock()
	if err := r.FinishReplacing(); err != nil {
		return err
	}
	b, end, source, err := c.source(r)
	if err != nil {
		return err
	}
	if name, err := servingReplica(ctx, r); err != nil {
		return err
	} else if name != "" {
		return fmt.Errorf("%s is serving with a majority, so %s needs no restore; start %s with an empty data folder, and it rejoins by itself", name, b.Outpost, r.Name())
	}
	if b.Unproven {
		fmt.Fprintf(env.Stderr, "An earlier release wrote this data, and nothing in it proves that it is that of %s. Only the folder that it came from says so.\n", b.Outpost)
	}
	advice := chooseTheLatest(ctx, r, b, end)
	if err := c.confirm(ctx, env, fmt.Sprintf(restoreWarning, b.Outpost, source, advice)); err != nil {
		return err
	}
	earlier := r.OldData()
	aside, err := r.Restore(ctx, b, command)
	if err != nil {
		return err
	}
	operator.Home = r.Home
	tokens, err := replaceOperatorToken(env, r, operator)
	if err != nil {
		return err
	}
	tokens.kept = c.KeepTokens
	report := struct {
		backupReport
		restoredTokens
		Earlier []string `json:"earlier_old_data,omitempty"`
	}{backupReport{c.From, b.Outpost, end.At.UTC().Truncate(time.Second), end.Index, r.Name(), aside}, tokens, earlier}
	return env.Print(report, func(w io.Writer) {
		fmt.Fprintf(w, "Restored %s from %s.\n", r.Name(), source)
		if c.Yes { // or else the question has said it
			fmt.Fprint(w, advice)
		}
		fmt.Fprintf(w, "Start %s, and the other replicas of %s with empty data folders.\n", r.Name(), b.Outpost)
		tokens.write(w, b.Outpost)
		fmt.Fprintln(w, "New accounts skip the numbers that lost ones may have had. Open one of those only for its old holder.")
		if aside != "" {
			fmt.Fprintf(w, "Its old data is in %s. Once the restore has ended, list what only that has before you delete it:\n", aside)
			fmt.Fprintf(w, "  meridian backup compare %s --dir %s\n", shellQuote(aside), shellQuote(r.Dir))
		}
		for _, old := range earlier {
			fmt.Fprintf(w, "An earlier restore set %s aside. Compare that too.\n", old)
		}
	})
}

func (c *restoreBackupCommand) firstCommand(operator token.Claims) ([]byte, error) {
	restore := &ledger.Restore{Life: operator.Life, Rank: uint64(max(time.Now().UnixNano(), 0)), KeepTokens: c.KeepTokens}
	restore.Operator = &ledger.Token{ID: ledger.TokenID(operator.ID), Role: string(operator.Role), Label: token.RestoreLabel, Issued: time.Now(), Expires: operator.Expires}
	for _, text := range c.Revoke {
		id, err := token.ParseID(strings.TrimSpace(text))
		if err != nil {
			return nil, usagef("--revoke: %w", err)
		}
		restore.Revoke = append(restore.Revoke, ledger.TokenID(id))
	}
	return (&ledger.Control{Restore: restore}).Command(ledger.NewestFormat, 0) // the outpost's clock is not this machine's to set
}
