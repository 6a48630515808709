package revoking

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/tokens"
)

// A backup lacks later revocations, so a restore that keeps its tokens could bring a revoked one back. From
// Format4 on, each outpost therefore reports a tally of its revocations, and the others remember it. A closing
// hands the tallies back. If the backup and the operator's list don't account for them, every token is ended.
// So it is if the backup predates a closing whose restore may have ended any, since no report need have followed that.

// Keeper issues and revokes tokens, and decides which of them outlast a restore. Its methods need the ledger's lock.
type Keeper struct {
	*Lives
	*Tallies
	outposts int
	log      *slog.Logger
	format   *formats.Current
	table    *tokens.Table
}

// NewKeeper keeps a table, with the state that lives and tallies point to.
func NewKeeper(table *tokens.Table, lives *Lives, tallies *Tallies, outposts int, format *formats.Current, log *slog.Logger) *Keeper {
	return &Keeper{lives, tallies, outposts, log, format, table}
}

// Lives is the replicated state that ends tokens which have no record.
type Lives struct {
	// TokenLife is the Life of the latest restore. Giving up a branch begins another life, and leaves this as it is.
	TokenLife entry.Incarnation `json:",omitempty"`
	// AdminLife is the Life of the latest restore that ended the admin folder's tokens. Every one does, from Format4 on.
	AdminLife entry.Incarnation `json:",omitempty"`
	// TokenFloor is the expiry before which revocations have been forgotten. A restore leaves it as the backup has it.
	TokenFloor entry.Time `json:",omitempty"`
	// TokensSinceFloor counts those that have been issued since the floor was last raised, from Format5 on.
	TokensSinceFloor int    `json:",omitempty"`
	Former           Former `json:",omitzero"`
}

// Tallies is the replicated state of those tallies.
type Tallies struct {
	// Revoked is the outpost's own. It leaves out used sign-in links, which no operator could list.
	Revoked token.Tally `json:",omitzero"`
	// RevokedAt is by outpost, or nil: the newest that was heard.
	RevokedAt []token.Tally `json:",omitempty"`
	// Restored lasts from a restore until its closing.
	Restored *restoredTokens `json:",omitempty"`
}

// restoredTokens is the backup's tally, the revocations that have been added since, and whether its tokens were kept.
type restoredTokens struct {
	Backup token.Tally
	Since  []token.ID `json:",omitempty"`
	Kept   bool       `json:",omitempty"`
	// Tokens stands for those that it keeps.
	Tokens token.Tally `json:",omitzero"`
	// Outdated means that another restore since the backup may have ended some.
	Outdated bool `json:",omitempty"`
}

// Heard is another outpost's tally.
type Heard struct {
	Outpost entry.Outpost
	token.Tally
}

// ErrInDoubt keeps a token that may turn out to be revoked from doing what would outlast it.
var ErrInDoubt = errors.New("until the other outposts have confirmed the tokens that this restore keeps, none can be issued, and only the one that the restore wrote can give commands")

// InDoubt reports whether a restore keeps tokens that the other outposts have yet to confirm.
func (k *Keeper) InDoubt() bool { return k.Restored != nil && k.Restored.Kept }

// TallyOf picks one outpost's tally from a list that may be nil.
func TallyOf(all []token.Tally, o entry.Outpost) token.Tally {
	if int(o) >= len(all) {
		return token.Tally{}
	}
	return all[o]
}

// Hear remembers another outpost's tally, if it adds to the last.
func (k *Keeper) Hear(h *Heard) {
	if int(h.Outpost) < k.outposts && h.Adds(TallyOf(k.RevokedAt, h.Outpost)) {
		all := make([]token.Tally, k.outposts)
		copy(all, k.RevokedAt)
		all[h.Outpost], k.RevokedAt = h.Tally, all
	}
}

// Revoke ends a token, and counts it in the tally. From Format6 on, the tokens that a bank's has issued end with it, unless keepIssued is set.
// Ending those later counts again, so that no backup from between the two passes for complete.
func (k *Keeper) Revoke(id tokens.ID, keepIssued bool) {
	named := token.ID(id)
	was, _ := k.table.Get(id)
	mayHaveIssued := was.Role == string(token.Bank) || was.Role == "" && named != named.OfLink() // an expired token's record may be gone
	endsIssued := k.format.Get() >= formats.V6 && mayHaveIssued && !keepIssued && !was.EndsIssued
	if k.format.Get() >= formats.V4 && named != named.OfLink() && (!was.Revoked || endsIssued) {
		if k.Revoked = k.Revoked.With(named); k.Restored != nil {
			restored := *k.Restored
			restored.Since, k.Restored = append(slices.Clip(restored.Since), named), &restored
		}
	}
	if !endsIssued {
		k.table.Revoke(id)
		return
	}
	was.ID, was.Revoked, was.EndsIssued = id, true, true
	k.table.Put(&was)
}

// Doubt begins a restore's account of revocations.
func (k *Keeper) Doubt(life entry.Incarnation, keep bool) {
	if k.format.Get() >= formats.V4 {
		restored := restoredTokens{Backup: k.Revoked}
		if k.Restored != nil { // the backup was made during another restore
			restored = *k.Restored
		}
		restored.Kept = keep
		k.Restored, k.Revoked.Life = &restored, life
	}
}

// KeepsAll describes the backup's tokens if the restore has ended none so far, or else gives nil.
func (k *Keeper) KeepsAll() *closing.Keeping {
	if r := k.Restored; r != nil && r.Kept && !r.Outdated && r.Since == nil {
		return &closing.Keeping{Revoked: r.Backup, Tokens: r.Tokens}
	}
	return nil
}

// Keeps reports whether a token is the backup's, during a restore.
func (k *Keeper) Keeps(id tokens.ID) bool {
	_, listed := k.table.Get(id)
	return listed && token.ID(id) != token.OfRestore(k.TokenLife)
}

// worksInBackup reports whether the backup has a token as working.
func (k *Keeper) worksInBackup(t *tokens.Token) bool {
	return token.ID(t.ID) != token.OfRestore(k.TokenLife) && (!t.Revoked || slices.Contains(k.Restored.Since, token.ID(t.ID)))
}

func tallyOfIDs(ids []tokens.ID) (t token.Tally) {
	for _, id := range ids {
		t = t.With(token.ID(id))
	}
	return t
}

// CountKept notes which tokens a restore keeps.
func (k *Keeper) CountKept() {
	if k.InDoubt() {
		restored := *k.Restored
		restored.Tokens = token.Tally{}
		for t := range k.table.After(0) {
			if k.worksInBackup(&t) {
				restored.Tokens = restored.Tokens.With(token.ID(t.ID))
			}
		}
		k.Restored = &restored
	}
}

// Follow follows a cut that opened another life than this one, which ended every token that its backup lacked.
// The times of issue only suggest which those are, and the tally must bear that out.
func (k *Keeper) Follow(cut closing.Cut) {
	if k.Restored == nil || cut.Vacant() {
		return
	}
	ids := k.table.Oldest(k.worksInBackup)
	if kept := cut.KeptTokens; kept != nil && kept.Count <= uint64(len(ids)) && tallyOfIDs(ids[:kept.Count]) == *kept {
		k.table.Drop(ids[kept.Count:])
		k.CountKept()
		return
	}
	restored := *k.Restored
	restored.Outdated, k.Restored = true, &restored
}

// Confirm ends that account, given what the other outposts remember.
func (k *Keeper) Confirm(heard []token.Tally) {
	restored := k.Restored
	k.Restored = nil
	for _, t := range heard {
		k.Revoked = k.Revoked.WithSwitches(max(t.Switches(), k.Revoked.Switches()))
	}
	if restored == nil || restored.Kept && !restored.Outdated && restored.Backup.IncludesAll(heard, restored.Since) {
		return
	}
	// The others will now remember this life's tally instead, so no older backup may match it.
	k.Revoked = k.Revoked.With(token.ID(k.TokenLife))
	if !restored.Kept {
		return
	}
	own, listed := k.table.Get(tokens.ID(token.OfRestore(k.TokenLife)))
	if k.table.DropAll(); listed {
		k.table.Put(&own)
	}
	k.log.Warn("every token from the backup is ended after all, since another outpost knows of a revocation that the restore did not name, or of a later restore that ended tokens")
}

// Restore ends the tokens that a restore can't know to be unrevoked.
func (k *Keeper) Restore(life entry.Incarnation, keep bool, operator *tokens.Token) {
	k.TokenLife = life
	switch {
	case keep && k.format.Get() < formats.V4:
	case keep: // the backup says nothing of the tokens that have no record
		k.AdminLife = life
	case k.format.Get() < formats.V3:
		k.table.EndAllAsFormat2()
	default:
		k.AdminLife = life
		k.table.DropAll()
	}
	k.table.SetLives(k.TokenLife, k.AdminLife)
	if operator != nil {
		k.table.Put(operator)
	}
}

// Issue records a token.
func (k *Keeper) Issue(t *tokens.Token, now entry.Time) error {
	if k.format.Get() >= formats.V5 {
		return k.IssueAll(tokens.Batch{}.With(t), now)
	}
	if k.format.Get() >= formats.V4 && k.table.Full(true) {
		k.forgetExpired(t.Issued, now)
	}
	return k.table.Issue(t, k.format.Get() >= formats.V2)
}

// IssueAll records a batch of tokens, from Format5 on. The table then has no limit, and forgets what has expired after every million.
func (k *Keeper) IssueAll(b tokens.Batch, now entry.Time) error {
	if k.TokensSinceFloor >= tokens.Max {
		k.forgetExpired(b.Issued(), now)
	}
	issued, err := k.table.IssueAll(b)
	k.TokensSinceFloor += issued
	return err
}

// forgetExpired forgets all that has expired, by the wall clocks and by the outpost's clock too, which no leap moves.
func (k *Keeper) forgetExpired(wall time.Time, now entry.Time) {
	k.TokenFloor, k.TokensSinceFloor = max(k.TokenFloor, min(entry.TimeOf(wall), now)), 0
	k.table.ForgetBefore(k.TokenFloor)
}

// Widen follows a roster that has grown.
func (k *Keeper) Widen(outposts int) { k.outposts = outposts }
