package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/folder"
)

type restoreBackupCommand struct {
	Copies    []string `arg:"" optional:"" help:"Backups, and the data folders of stopped replicas. Name all that you have."`
	FromVault bool     `help:"Name no copy, since the outpost has a vault."`
	FromPeers bool     `help:"Go on even if there is no copy at all. The other outposts give back all that they received."`
	Discard   []string `placeholder:"COPY" sep:"none" help:"Go on without this copy, although it has more or can't be read. It is not deleted."`
	localReplica
	KeepTokens bool     `help:"Leave the copy's tokens working, but for the admin folder's. --revoke must name all whose revocation it lacks. If another outpost heard of one more, all are ended."`
	Revoke     []string `placeholder:"ID" help:"Tokens that were revoked after the copy was made."`
	CalledLost string   `enum:",remake,drop" default:"" placeholder:"remake|drop" help:"What to do with a last disk's payments that a restore by the third release called lost. Give it when the restore stops and asks."`
	consent

	// moved says that the restore is part of a move.
	moved bool
	// leavesVault says that a move gives the outpost another vault. otherVaults has the places of those that the network file doesn't name.
	leavesVault bool
	otherVaults []string
}

func (*restoreBackupCommand) Help() string {
	return `Stop every replica of the outpost, run this for one of them, and start that one and the others, whose data folders must be empty. It reads the vault, each copy that you name, and the replica's own data, set aside or not. It keeps all that any of them shows to have been committed, or else refuses and says why. The outpost answers no payments or reads until every other outpost has agreed where its old stream ends. 'meridian status' then shows what was lost. docs/restore.md has the whole procedure.

Examples:

	meridian backup restore --from-vault --dir /var/lib/meridian
	meridian backup restore /backups/mars /mnt/mars-2/data --discard vault --dir /var/lib/meridian
	meridian backup restore --from-peers --dir /var/lib/meridian`
}

const restoreQuestion = `This starts %s again from %s.
%sOf what it did after that, the entries that reached another outpost come back without their keys. The rest is lost.
%s No outpost makes anything new final until all of them have agreed where the old stream ends.
Restore %[1]s?`

// seenCopy is one of the copies that a restore has read.
type seenCopy struct {
	Name   string    `json:"name"`
	MadeAt time.Time `json:"made_at"`
	Term   uint64    `json:"term"`
	Index  uint64    `json:"index"`
	// Waiting says that it ends in a restore that had not been agreed, and Earlier that it is from before one that has been.
	Waiting bool `json:"waiting,omitempty"`
	Earlier bool `json:"earlier,omitempty"`
}

func describeEnd(at time.Time, term, index uint64) string {
	return fmt.Sprintf("as of %s, up to log entry %d of term %d", words.Time(at), index, term)
}

func (c seenCopy) String() string {
	switch {
	case c.Name == folder.PeersName:
		return "the network's opening balances"
	case c.Waiting:
		return c.Name + ", which is in the middle of a restore, with all that other outposts have sent back"
	case c.Earlier:
		return c.Name + ", which is from before an earlier restore, so what only it has can't be kept"
	}
	return c.Name + ", " + describeEnd(c.MadeAt, c.Term, c.Index)
}

type restoreReport struct {
	// Backup names the copy that the restore begins with, unless that is the genesis.
	Backup  string     `json:"backup,omitempty"`
	Outpost string     `json:"outpost"`
	MadeAt  time.Time  `json:"made_at,omitzero"`
	Index   uint64     `json:"index"`
	Replica string     `json:"replica"`
	Others  []seenCopy `json:"other_copies,omitempty"`
	OldData string     `json:"old_data,omitempty"`
	Earlier []string   `json:"earlier_old_data,omitempty"`
	// ToCompare names the other copies that may have what the restore did not keep.
	ToCompare []string `json:"to_compare,omitempty"`
	restoredTokens

	source seenCopy
	// dir is the restored replica's folder.
	dir string
}

func newRestoreReport(r *folder.Replica, set *folder.Copies, choice copies.Choice) *restoreReport {
	report := &restoreReport{Outpost: r.Network.Name(r.Home), Replica: r.Name(), Earlier: r.OldData(), dir: r.Dir}
	// The vault keeps its earlier lineages for good, and the restores that left them behind have named them already. The genesis has no payments.
	late := slices.DeleteFunc(slices.Clone(choice.Earlier), func(name string) bool {
		return name == folder.PeersName || strings.HasPrefix(name, folder.VaultName+":")
	})
	report.ToCompare = slices.DeleteFunc(slices.Concat(set.GivenUp, late), func(name string) bool { return name == r.DataDir || slices.Contains(report.Earlier, name) })
	for _, c := range set.All {
		seen := seenCopy{c.Name, r.DateOf(c), c.Last().Term, c.Last().Index, c.Waiting, slices.Contains(choice.Earlier, c.Name)}
		switch {
		case c == choice.Copy:
			report.source = seen
		case c.Name != folder.PeersName:
			report.Others = append(report.Others, seen)
		}
	}
	if s := report.source; s.Name != folder.PeersName {
		report.Backup, report.MadeAt, report.Index = s.Name, s.MadeAt, s.Index
	}
	return report
}

// followSetAside names a folder that has now moved by its new path, and also the data that a replica had set aside within it, since no alarm does so any more.
func (report *restoreReport) followSetAside(from, to string) {
	for i, name := range report.ToCompare {
		if name == from && to != "" {
			report.ToCompare[i] = to
		}
	}
	for _, moved := range folder.SetAsideIn(to) {
		was := filepath.Join(from, filepath.Base(moved))
		report.ToCompare = append(slices.DeleteFunc(report.ToCompare, func(name string) bool { return name == was }), moved)
	}
}

func (report *restoreReport) others() (text string) {
	for _, c := range report.Others {
		text += fmt.Sprintf("It has also read %s.\n", c)
	}
	return text
}

func (c *restoreBackupCommand) Run(ctx context.Context, env *Env) error {
	if len(c.Copies) == 0 && !c.FromVault && !c.FromPeers {
		return usagef("give --from-vault, or name a backup, or give --from-peers")
	}
	if _, _, err := c.firstCommand(); err != nil { // a wrong flag is reported first
		return err
	}
	r, err := c.load(ctx, env)
	if err != nil {
		return err
	}
	report, err := c.restore(ctx, env, r)
	if err != nil {
		return err
	}
	return env.Print(report, func(w io.Writer) { c.write(w, r, report) })
}

// restore gives a stopped replica the data that its outpost starts again from.
func (c *restoreBackupCommand) restore(ctx context.Context, env *Env, r *folder.Replica) (*restoreReport, error) {
	command, operator, err := c.firstCommand()
	if err != nil {
		return nil, err
	}
	outpost := r.Network.Name(r.Home)
	if c.FromVault && !r.Network.Outposts[r.Home].HasVault() {
		return nil, fmt.Errorf("the network file gives %s no vault; name a backup, or give --from-peers", outpost)
	}
	set, choice, done, err := c.read(ctx, r)
	if err != nil {
		return nil, err
	}
	defer done()
	for _, name := range set.Unproven {
		fmt.Fprintf(env.Stderr, "An earlier release wrote %s, and nothing in it proves that it is that of %s. Only the folder that it came from says so.\n", name, outpost)
	}
	report := newRestoreReport(r, set, choice)
	command.KeepTokens = c.KeepTokens && report.Backup != "" // peers have no record of this outpost's tokens
	tokens := "Every token is ended, since one may have been revoked meanwhile, unless you give --keep-tokens."
	if command.KeepTokens {
		tokens = "A token that was revoked meanwhile may work again, unless --revoke names it."
	}
	if err := c.confirm(ctx, env, fmt.Sprintf(restoreQuestion, outpost, report.source, report.others(), tokens)); err != nil {
		return nil, err
	}
	operator.Home, command.DropUnissued = r.Home, command.KeepTokens
	if err := noteSigner(env, r, operator, command.Operator); err != nil {
		return nil, err
	}
	if report.OldData, err = set.Restore(ctx, choice, command); err != nil {
		return nil, c.advise(ctx, set, err)
	}
	report.followSetAside(r.DataDir, report.OldData)
	if report.restoredTokens, err = replaceOperatorToken(env, r, operator); err != nil {
		return nil, err
	}
	report.kept = command.KeepTokens
	return report, nil
}

// read reads every copy and chooses among them, which changes none. Unless it fails, the replica's folder is locked until done is called.
func (c *restoreBackupCommand) read(ctx context.Context, r *folder.Replica) (_ *folder.Copies, choice copies.Choice, done func(), err error) {
	outpost := r.Network.Name(r.Home)
	unlock, err := folder.Lock(r.Dir)
	if err != nil {
		return nil, choice, nil, fmt.Errorf("%w; stop every replica of %s first", err, outpost)
	}
	defer func() {
		if err != nil {
			unlock()
		}
	}()
	if name, err := servingReplica(ctx, r); err != nil {
		return nil, choice, nil, err
	} else if name != "" {
		return nil, choice, nil, fmt.Errorf("%s is serving with a majority, so %s needs no restore; start %s with an empty data folder, and it rejoins by itself", name, outpost, r.Name())
	}
	scratch, clean, err := r.RestoreScratch()
	if err != nil {
		return nil, choice, nil, err
	}
	set := r.NewCopies(ctx, scratch, c.Discard)
	set.LeavesVault = c.leavesVault
	if choice, err = c.choose(ctx, r, set); err != nil {
		clean()
		return nil, choice, nil, c.advise(ctx, set, err)
	}
	return set, choice, func() { clean(); unlock() }, nil
}

func (c *restoreBackupCommand) choose(ctx context.Context, r *folder.Replica, set *folder.Copies) (copies.Choice, error) {
	set.Count = func(data string) (counts []entry.Number, err error) {
		err = replica.Inspect(ctx, r, data, set.Scratch, func(l *ledger.Ledger) error {
			for o := range entry.Outpost(l.Summary().View.Streams()) {
				counts = append(counts, l.Count(o))
			}
			counts = entry.Fit(counts, entry.MaxOutposts) // copies from before a join have fewer streams
			return nil
		})
		return counts, err
	}
	if err := set.Gather(ctx, c.Copies); err != nil {
		return copies.Choice{}, err
	}
	for _, place := range c.otherVaults {
		if err := set.AddVaultAt(ctx, place); err != nil {
			return copies.Choice{}, err
		}
	}
	if c.FromPeers && !set.Discarded(folder.PeersName) {
		set.AddGenesis(folder.PeersName)
	}
	if unmatched := set.Unmatched(); unmatched != nil {
		return copies.Choice{}, usagef("--discard %s names no copy that this restore can see", unmatched[0])
	}
	choice, err := set.Choose(ctx)
	// A restore from the genesis ended none that could have been kept.
	if err == nil && c.KeepTokens && choice.EndsTokens && (choice.From == nil || choice.From.Index > 0) {
		err = tokensAreEnded(set, choice)
	}
	return choice, err
}

// tokensAreEnded advises giving up an unfinished restore only if the copy that it began with is there to take its place.
func tokensAreEnded(set *folder.Copies, choice copies.Choice) error {
	otherwise := "name the copy that that restore began with"
	if from := choice.From; from != nil && slices.ContainsFunc(set.All, func(c *copies.Copy) bool { return c.Own.Life == from.Life && c.Last().Index >= from.Index }) {
		otherwise = "give up that restore, with what other outposts have sent it, by adding " + discardFlags(set.Sharing(choice.Copy)...)
	}
	return fmt.Errorf("%s is in the middle of a restore that has ended every token, so none can be kept. Nothing was changed. Leave out --keep-tokens, or %s", choice.Name, otherwise)
}

func discardFlags(names ...string) string {
	var flags []string
	for _, name := range names {
		flags = append(flags, "--discard "+shellQuote(name))
	}
	return strings.Join(flags, " ")
}

// advise says how the operator can go on.
func (c *restoreBackupCommand) advise(ctx context.Context, set *folder.Copies, err error) error {
	tokens := ""
	if c.KeepTokens {
		tokens = "\nLeave out --keep-tokens then, or a token that was revoked only in what you give up works again"
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if conflict, ok := errors.AsType[*copies.Conflict](err); ok {
		return fmt.Errorf("%w. Nothing was changed. Give one side up, with one of these:\n  %s\n  %s\nOnce the restore has ended, `meridian backup compare` lists what only that side has%s",
			err, discardFlags(conflict.Sides[0]...), discardFlags(conflict.Sides[1]...), tokens)
	}
	if u, ok := errors.AsType[*copies.Unreadable](err); ok {
		flags := discardFlags(u.Name)
		if !c.FromPeers && set.LeavesNone(u.Name) {
			flags += " --from-peers"
			err = fmt.Errorf("%w. There is no other copy, so name a backup if you have one", err)
		}
		return fmt.Errorf("%w. Nothing was changed. If that may pass, try again. To go on without what only that has, add %s%s", err, flags, tokens)
	}
	if errors.Is(err, copies.ErrNoCopy) {
		return fmt.Errorf("%w; name a backup, or give --from-peers", err)
	}
	return err
}

func (c *restoreBackupCommand) write(w io.Writer, r *folder.Replica, report *restoreReport) {
	fmt.Fprintf(w, "Restored %s from %s.\n", r.Name(), report.source)
	if c.Yes { // or else the question has said it
		fmt.Fprint(w, report.others())
	}
	fmt.Fprintf(w, "Start %s, and the other replicas of %s with empty data folders.\n", r.Name(), report.Outpost)
	report.write(w, report.Outpost)
	fmt.Fprintln(w, "New accounts skip the numbers that lost ones may have had. Open one of those only for its old holder.")
	report.writeOldData(w)
}

// writeOldData names each copy that may have payments which the restore did not keep.
func (report *restoreReport) writeOldData(w io.Writer) {
	if report.OldData != "" {
		fmt.Fprintf(w, "Its old data is in %s. Once the restore has ended, list what only that has before you delete it:\n", report.OldData)
		fmt.Fprintf(w, "  meridian backup compare %s --dir %s\n", shellQuote(report.OldData), shellQuote(report.dir))
	}
	for _, old := range report.Earlier {
		fmt.Fprintf(w, "An earlier restore set %s aside. Compare that too.\n", old)
	}
	for _, name := range report.ToCompare {
		fmt.Fprintf(w, "What only %s has was not kept. Once the restore has ended, write its payments as a sheet to pay again:\n", name)
		fmt.Fprintf(w, "  meridian backup compare %s --dir %s --sheet FILE\n", shellQuote(name), shellQuote(report.dir))
	}
}

// firstCommand begins a life. The outpost of its operator's token is known only once the folder is loaded.
func (c *restoreBackupCommand) firstCommand() (restore ledger.Restore, operator token.Claims, _ error) {
	life := closing.NewLife(rand.Uint64())
	operator = folder.OperatorClaims(0, life)
	operator.ID = token.OfRestore(life)
	restore = ledger.Restore{Life: life, Rank: uint64(max(time.Now().UnixNano(), 0)), Moved: c.moved, Ruling: recovery.Ruling(c.CalledLost)}
	restore.Operator = &ledger.Token{ID: ledger.TokenID(operator.ID), Role: string(operator.Role), Label: token.RestoreLabel, Issued: time.Now(), Expires: operator.Expires}
	for _, text := range c.Revoke {
		id, err := token.ParseID(strings.TrimSpace(text))
		if err != nil {
			return restore, operator, usagef("--revoke: %w", err)
		}
		restore.Revoke = append(restore.Revoke, ledger.TokenID(id))
	}
	return restore, operator, nil
}
