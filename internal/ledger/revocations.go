package ledger

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger/closing"
)

// A backup lacks later revocations, so a restore that keeps its tokens could bring a revoked one back. From
// Format4 on, each outpost therefore reports a tally of its revocations, and the others remember it. A closing
// hands the tallies back. If the backup and the operator's list don't account for them, every token is ended.
// So it is if the backup predates a closing whose restore may have ended any, since no report need have followed that.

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

func (s *revocationState) tokensInDoubt() bool { return s.Restored != nil && s.Restored.Kept }

// RevokedAt is the newest tally that was heard of an outpost's revocations.
func (s *Summary) RevokedAt(o entry.Outpost) token.Tally { return tallyOf(s.revokedAt, o) }

func tallyOf(all []token.Tally, o entry.Outpost) token.Tally {
	if int(o) >= len(all) {
		return token.Tally{}
	}
	return all[o]
}

// hearRevocations needs the lock.
func (s *recoveryState) hearRevocations(h *HeardRevocations) {
	if int(h.Outpost) < s.outposts && h.Adds(tallyOf(s.RevokedAt, h.Outpost)) {
		all := make([]token.Tally, s.outposts)
		copy(all, s.RevokedAt)
		all[h.Outpost], s.RevokedAt = h.Tally, all
	}
}

// revoke needs the lock.
func (rc *recoverer) revoke(id TokenID) {
	s, named := rc.state, token.ID(id)
	if rc.format.get() >= Format4 && named != named.OfLink() && !rc.tokens.Revoked(id) {
		if s.Revoked = s.Revoked.With(named); s.Restored != nil {
			restored := *s.Restored
			restored.Since, s.Restored = append(slices.Clip(restored.Since), named), &restored
		}
	}
	rc.tokens.Revoke(id)
}

// doubtTokens begins a restore's account of revocations. It needs the lock.
func (rc *recoverer) doubtTokens(r *Restore) {
	if s := rc.state; rc.format.get() >= Format4 {
		restored := restoredTokens{Backup: s.Revoked}
		if s.Restored != nil { // the backup was made during another restore
			restored = *s.Restored
		}
		restored.Kept = r.KeepTokens
		s.Restored, s.Revoked.Life = &restored, r.Life
	}
}

// keepsAll describes the backup's tokens if the restore has ended none so far, or else gives nil.
func (s *revocationState) keepsAll() *closing.Keeping {
	if r := s.Restored; r != nil && r.Kept && !r.Outdated && r.Since == nil {
		return &closing.Keeping{Revoked: r.Backup, Tokens: r.Tokens}
	}
	return nil
}

// keeps reports whether a token is the backup's, during a restore. It needs the lock.
func (rc *recoverer) keeps(id TokenID) bool {
	_, listed := rc.tokens.Get(id)
	return listed && token.ID(id) != token.OfRestore(rc.state.TokenLife)
}

// backupTokens lists the tokens that the backup has as working, oldest first.
func (rc *recoverer) backupTokens() []TokenID {
	s := rc.state
	return rc.tokens.Oldest(func(t *Token) bool {
		return token.ID(t.ID) != token.OfRestore(s.TokenLife) && (!t.Revoked || slices.Contains(s.Restored.Since, token.ID(t.ID)))
	})
}

func tallyOfIDs(ids []TokenID) (t token.Tally) {
	for _, id := range ids {
		t = t.With(token.ID(id))
	}
	return t
}

// countKept notes which tokens a restore keeps. It needs the lock.
func (rc *recoverer) countKept() {
	if s := rc.state; s.tokensInDoubt() {
		restored := *s.Restored
		restored.Tokens = tallyOfIDs(rc.backupTokens())
		s.Restored = &restored
	}
}

// followTokens follows a cut that opened another life than this one, which ended every token that its backup lacked.
// The times of issue only suggest which those are, and the tally must bear that out. It needs the lock.
func (rc *recoverer) followTokens(cut closing.Cut) {
	s := rc.state
	if s.Restored == nil || cut.Vacant() {
		return
	}
	ids := rc.backupTokens()
	if kept := cut.KeptTokens; kept != nil && kept.Count <= uint64(len(ids)) && tallyOfIDs(ids[:kept.Count]) == *kept {
		rc.tokens.Drop(ids[kept.Count:])
		rc.countKept()
		return
	}
	restored := *s.Restored
	restored.Outdated, s.Restored = true, &restored
}

// confirmTokens ends that account, given what the other outposts remember. It needs the lock.
func (rc *recoverer) confirmTokens(heard []token.Tally) {
	s, restored := rc.state, rc.state.Restored
	s.Restored = nil
	if restored == nil || restored.Kept && !restored.Outdated && restored.Backup.IncludesAll(heard, restored.Since) {
		return
	}
	// The others will now remember this life's tally instead, so no older backup may match it.
	s.Revoked = s.Revoked.With(token.ID(s.TokenLife))
	if !restored.Kept {
		return
	}
	own, listed := rc.tokens.Get(TokenID(token.OfRestore(s.TokenLife)))
	if rc.tokens.DropAll(); listed {
		rc.tokens.Put(&own)
	}
	rc.log.Warn("every token from the backup is ended after all, since another outpost knows of a revocation that the restore did not name, or of a later restore that ended tokens")
}
