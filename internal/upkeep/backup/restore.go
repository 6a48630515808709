package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/upkeep/operator"
	"meridian.example/meridian/internal/upkeep/probe"
)

// Restore is an order to start an outpost again from its copies. Its fields are the flags of `meridian backup restore`, whose names its errors use.
type Restore struct {
	// Copies are backups and data folders. Discard names those to go on without.
	Copies, Discard                  []string
	FromVault, FromPeers, KeepTokens bool
	// Revoke has the ids of tokens.
	Revoke     []string
	CalledLost recovery.Ruling
	// AdminDir is where an admin folder may be, to get the new operator's token.
	AdminDir string

	// Moved says that the restore is part of a move.
	Moved bool
	// LeavesVault says that a move gives the outpost another vault.
	LeavesVault bool
	// OtherVaults has the places of vaults that the network file doesn't name.
	OtherVaults []string
}

// Check finds the mistakes that need no folder to be read.
func (c *Restore) Check() error {
	if len(c.Copies) == 0 && !c.FromVault && !c.FromPeers {
		return operator.Usagef("give --from-vault, or name a backup, or give --from-peers")
	}
	_, _, err := c.firstCommand()
	return err
}

const restoreQuestion = `This starts %s again from %s.
%sOf what it did after that, the entries that reached another outpost come back without their keys. The rest is lost.
%s No outpost makes anything new final until all of them have agreed where the old stream ends.
Restore %[1]s?`

// Run gives a stopped replica the data that its outpost starts again from.
func (c *Restore) Run(ctx context.Context, person operator.Person, r *folder.Replica) (*Report, error) {
	command, claims, err := c.firstCommand()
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
		person.Notef("An earlier release wrote %s, and nothing in it proves that it is that of %s. Only the folder that it came from says so.", name, outpost)
	}
	if n := len(choice.Lacking); n > 0 {
		person.Notef("No copy has all of %d old files, such as %s. The requests that need what is missing will be turned away. Name any other copy that may have it.", n, choice.Lacking[0])
	}
	report := newReport(r, set, choice)
	command.KeepTokens = c.KeepTokens && report.Backup != "" // peers have no record of this outpost's tokens
	tokens := "Every token is ended, since one may have been revoked meanwhile, unless you give --keep-tokens."
	if command.KeepTokens {
		tokens = "A token that was revoked meanwhile may work again, unless --revoke names it."
	}
	if err := person.Confirm(ctx, fmt.Sprintf(restoreQuestion, outpost, report.Source, report.OthersRead(), tokens)); err != nil {
		return nil, err
	}
	claims.Home, command.DropUnissued = r.Home, command.KeepTokens
	if err := noteSigner(c.AdminDir, r, claims, command.Operator); err != nil {
		return nil, err
	}
	if report.OldData, err = set.Restore(ctx, choice, command); err != nil {
		return nil, c.advise(ctx, r, set, err)
	}
	report.FollowSetAside(r.DataDir, report.OldData)
	if report.Tokens, err = replaceOperatorToken(c.AdminDir, r, claims); err != nil {
		return nil, err
	}
	report.Kept = command.KeepTokens
	return report, nil
}

// read reads every copy and chooses among them, which changes none. Unless it fails, the replica's folder is locked until done is called.
func (c *Restore) read(ctx context.Context, r *folder.Replica) (_ *folder.Copies, choice copies.Choice, done func(), err error) {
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
	if name, err := probe.Serving(ctx, r); err != nil {
		return nil, choice, nil, err
	} else if name != "" {
		return nil, choice, nil, fmt.Errorf("%s is serving with a majority, so %s needs no restore; start %s with an empty data folder, and it rejoins by itself", name, outpost, r.Name())
	}
	scratch, clean, err := r.RestoreScratch()
	if err != nil {
		return nil, choice, nil, err
	}
	set := r.NewCopies(ctx, scratch, c.Discard)
	set.LeavesVault, set.LeavesCold = c.LeavesVault, true
	if choice, err = c.choose(ctx, r, set); err != nil {
		clean()
		return nil, choice, nil, c.advise(ctx, r, set, err)
	}
	return set, choice, func() { clean(); unlock() }, nil
}

func (c *Restore) choose(ctx context.Context, r *folder.Replica, set *folder.Copies) (copies.Choice, error) {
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
	for _, place := range c.OtherVaults {
		if err := set.AddVaultAt(ctx, place); err != nil {
			return copies.Choice{}, err
		}
	}
	if err := set.CheckAnswered(); err != nil {
		return copies.Choice{}, err
	}
	if c.FromPeers && !set.Discarded(folder.PeersName) {
		set.AddGenesis(folder.PeersName)
	}
	if unmatched := set.Unmatched(); unmatched != nil {
		return copies.Choice{}, operator.Usagef("--discard %s names no copy that this restore can see", unmatched[0])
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
		flags = append(flags, "--discard "+words.ShellQuote(name))
	}
	return strings.Join(flags, " ")
}

// advise says how the operator can go on.
func (c *Restore) advise(ctx context.Context, r *folder.Replica, set *folder.Copies, err error) error {
	tokens := ""
	if c.KeepTokens {
		tokens = "\nLeave out --keep-tokens then, or a token that was revoked only in what you give up works again"
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if errors.Is(err, vault.ErrMayPass) {
		return fmt.Errorf("%w. Nothing was changed. That may pass, so try again once the store answers. If it is gone for good, see docs/restore.md", err)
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
		lost := "All that only that copy has is then lost"
		if instead := u.Instead; instead != nil {
			lost = fmt.Sprintf("The restore then starts from %s. All after that is lost", describe(r, instead))
		}
		return fmt.Errorf("%w. Nothing was changed. Mend that if you can. To go on without what only that has, add %s\n%s, but for entries that reached another outpost, which come back without their keys%s",
			err, flags, lost, tokens)
	}
	if errors.Is(err, copies.ErrNoCopy) {
		return fmt.Errorf("%w; name a backup, or give --from-peers", err)
	}
	return err
}

// firstCommand begins a life. The outpost of its operator's token is known only once the folder is loaded.
func (c *Restore) firstCommand() (restore ledger.Restore, claims token.Claims, _ error) {
	life := closing.NewLife(rand.Uint64())
	claims = folder.OperatorClaims(0, life)
	claims.ID = token.OfRestore(life)
	restore = ledger.Restore{Life: life, Rank: uint64(max(time.Now().UnixNano(), 0)), Moved: c.Moved, Ruling: c.CalledLost}
	restore.Operator = &ledger.Token{ID: ledger.TokenID(claims.ID), Role: string(claims.Role), Label: token.RestoreLabel, Issued: time.Now(), Expires: claims.Expires}
	for _, text := range c.Revoke {
		id, err := token.ParseID(strings.TrimSpace(text))
		if err != nil {
			return restore, claims, operator.Usagef("--revoke: %w", err)
		}
		restore.Revoke = append(restore.Revoke, ledger.TokenID(id))
	}
	return restore, claims, nil
}
