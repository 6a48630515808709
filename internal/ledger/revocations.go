package ledger

import (
	"errors"
	"log/slog"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/tokens"
)

// A backup lacks later revocations, so a restore that keeps its tokens could bring a revoked one back. From
// Format4 on, each outpost therefore reports a tally of its revocations, and the others remember it. A closing
// hands the tallies back. If the backup and the operator's list don't account for them, every token is ended.
// So it is if the backup predates a closing whose restore may have ended any, since no report need have followed that.

// tokenKeeper issues and revokes tokens, and decides which of them outlast a restore. Its methods need the ledger's lock.
type tokenKeeper struct {
	*tokenLives
	*revocationState
	outposts int
	log      *slog.Logger
	format   *currentFormat
	table    *tokens.Table
}

// newTokenKeeper keeps a table, with the state that lives and tallies point to.
func newTokenKeeper(table *tokens.Table, lives *tokenLives, tallies *revocationState, outposts int, format *currentFormat, log *slog.Logger) *tokenKeeper {
	return &tokenKeeper{lives, tallies, outposts, log, format, table}
}

// tokenLives is the replicated state that ends tokens which have no record.
type tokenLives struct {
	// TokenLife is the Life of the latest restore. Giving up a branch begins another life, and leaves this as it is.
	TokenLife entry.Incarnation `json:",omitempty"`
	// AdminLife is the Life of the latest restore that ended the admin folder's tokens. Every one does, from Format4 on.
	AdminLife entry.Incarnation `json:",omitempty"`
	// TokenFloor is the expiry before which revocations have been forgotten. A restore leaves it as the backup has it.
	TokenFloor entry.Time `json:",omitempty"`
}

// revocationState is the replicated state of those tallies.
type revocationState struct {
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

// HeardRevocations is another outpost's tally.
type HeardRevocations struct {
	Outpost entry.Outpost
	token.Tally
}

// errTokensInDoubt keeps a token that may turn out to be revoked from doing what would outlast it.
var errTokensInDoubt = errors.New("until the other outposts have confirmed the tokens that this restore keeps, none can be issued, and only the one that the restore wrote can give commands")

// tokensInDoubt reports whether a restore keeps tokens that the other outposts have yet to confirm.
func (k *tokenKeeper) tokensInDoubt() bool { return k.Restored != nil && k.Restored.Kept }

// tallyOf picks one outpost's tally from a list that may be nil.
func tallyOf(all []token.Tally, o entry.Outpost) token.Tally {
	if int(o) >= len(all) {
		return token.Tally{}
	}
	return all[o]
}

// hearRevocations remembers another outpost's tally, if it adds to the last.
func (k *tokenKeeper) hearRevocations(h *HeardRevocations) {
	if int(h.Outpost) < k.outposts && h.Adds(tallyOf(k.RevokedAt, h.Outpost)) {
		all := make([]token.Tally, k.outposts)
		copy(all, k.RevokedAt)
		all[h.Outpost], k.RevokedAt = h.Tally, all
	}
}

// revoke ends a token, and counts it in the tally.
func (k *tokenKeeper) revoke(id TokenID) {
	named := token.ID(id)
	if k.format.get() >= Format4 && named != named.OfLink() && !k.table.Revoked(id) {
		if k.Revoked = k.Revoked.With(named); k.Restored != nil {
			restored := *k.Restored
			restored.Since, k.Restored = append(slices.Clip(restored.Since), named), &restored
		}
	}
	k.table.Revoke(id)
}

// doubtTokens begins a restore's account of revocations.
func (k *tokenKeeper) doubtTokens(life entry.Incarnation, keep bool) {
	if k.format.get() >= Format4 {
		restored := restoredTokens{Backup: k.Revoked}
		if k.Restored != nil { // the backup was made during another restore
			restored = *k.Restored
		}
		restored.Kept = keep
		k.Restored, k.Revoked.Life = &restored, life
	}
}

// keepsAll describes the backup's tokens if the restore has ended none so far, or else gives nil.
func (k *tokenKeeper) keepsAll() *closing.Keeping {
	if r := k.Restored; r != nil && r.Kept && !r.Outdated && r.Since == nil {
		return &closing.Keeping{Revoked: r.Backup, Tokens: r.Tokens}
	}
	return nil
}

// keeps reports whether a token is the backup's, during a restore.
func (k *tokenKeeper) keeps(id TokenID) bool {
	_, listed := k.table.Get(id)
	return listed && token.ID(id) != token.OfRestore(k.TokenLife)
}

// backupTokens lists the tokens that the backup has as working, oldest first.
func (k *tokenKeeper) backupTokens() []TokenID {
	return k.table.Oldest(func(t *Token) bool {
		return token.ID(t.ID) != token.OfRestore(k.TokenLife) && (!t.Revoked || slices.Contains(k.Restored.Since, token.ID(t.ID)))
	})
}

func tallyOfIDs(ids []TokenID) (t token.Tally) {
	for _, id := range ids {
		t = t.With(token.ID(id))
	}
	return t
}

// countKept notes which tokens a restore keeps.
func (k *tokenKeeper) countKept() {
	if k.tokensInDoubt() {
		restored := *k.Restored
		restored.Tokens = tallyOfIDs(k.backupTokens())
		k.Restored = &restored
	}
}

// followTokens follows a cut that opened another life than this one, which ended every token that its backup lacked.
// The times of issue only suggest which those are, and the tally must bear that out.
func (k *tokenKeeper) followTokens(cut closing.Cut) {
	if k.Restored == nil || cut.Vacant() {
		return
	}
	ids := k.backupTokens()
	if kept := cut.KeptTokens; kept != nil && kept.Count <= uint64(len(ids)) && tallyOfIDs(ids[:kept.Count]) == *kept {
		k.table.Drop(ids[kept.Count:])
		k.countKept()
		return
	}
	restored := *k.Restored
	restored.Outdated, k.Restored = true, &restored
}

// confirmTokens ends that account, given what the other outposts remember.
func (k *tokenKeeper) confirmTokens(heard []token.Tally) {
	restored := k.Restored
	k.Restored = nil
	if restored == nil || restored.Kept && !restored.Outdated && restored.Backup.IncludesAll(heard, restored.Since) {
		return
	}
	// The others will now remember this life's tally instead, so no older backup may match it.
	k.Revoked = k.Revoked.With(token.ID(k.TokenLife))
	if !restored.Kept {
		return
	}
	own, listed := k.table.Get(TokenID(token.OfRestore(k.TokenLife)))
	if k.table.DropAll(); listed {
		k.table.Put(&own)
	}
	k.log.Warn("every token from the backup is ended after all, since another outpost knows of a revocation that the restore did not name, or of a later restore that ended tokens")
}

// restoreTokens ends the tokens that a restore can't know to be unrevoked.
func (k *tokenKeeper) restoreTokens(life entry.Incarnation, keep bool, operator *Token) {
	k.TokenLife = life
	switch {
	case keep && k.format.get() < Format4:
	case keep: // the backup says nothing of the tokens that have no record
		k.AdminLife = life
	case k.format.get() < Format3:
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

// issueToken records a token. From Format4 on, a full table first forgets all that has expired, by the
// wall clocks and by the outpost's clock too, which no leap moves.
func (k *tokenKeeper) issueToken(t *Token, now entry.Time) error {
	if k.format.get() >= Format4 && k.table.Full(true) {
		k.TokenFloor = max(k.TokenFloor, min(entry.TimeOf(t.Issued), now))
		k.table.ForgetBefore(k.TokenFloor)
	}
	return k.table.Issue(t, k.format.get() >= Format2)
}
