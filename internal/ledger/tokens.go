package ledger

import (
	"iter"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/tokens"
)

// TokenID names a token.
type TokenID = tokens.ID

// Token is what the ledger remembers of a token that was issued or revoked.
type Token = tokens.Token

// Tokens gives the records of the tokens whose ids are above after, in order of id. It takes no lock.
func (qs *Queries) Tokens(after TokenID) iter.Seq[Token] { return qs.tokens.After(after) }

// Token gives the record of one token, if there is one. It takes no lock.
func (qs *Queries) Token(id TokenID) (Token, bool) { return qs.tokens.Get(id) }

// Revoked reports whether a token has been revoked. It takes no lock.
func (qs *Queries) Revoked(id TokenID) bool { return qs.tokens.Revoked(id) }

// TokenLife names the latest restore, or is 0 if there was none. New tokens carry it. It takes no lock.
func (qs *Queries) TokenLife() entry.Incarnation { return qs.tokens.Life() }

// AdminLife names the latest restore that ended the admin folder's tokens, or is 0 if there was none.
// Those must carry it. It takes no lock.
func (qs *Queries) AdminLife() entry.Incarnation { return qs.tokens.AdminLife() }

// restoreTokens ends the tokens that a restore can't know to be unrevoked. It needs the lock.
func (rc *recoverer) restoreTokens(r *Restore) {
	s := rc.state
	s.TokenLife = r.Life
	switch {
	case r.KeepTokens && rc.format.get() < Format4:
	case r.KeepTokens: // the backup says nothing of the tokens that have no record
		s.AdminLife = r.Life
	case rc.format.get() < Format3:
		rc.tokens.EndAllAsFormat2()
	default:
		s.AdminLife = r.Life
		rc.tokens.DropAll()
	}
	rc.tokens.SetLives(s.TokenLife, s.AdminLife)
	if r.Operator != nil {
		rc.tokens.Put(r.Operator)
	}
}

// issueToken records a token. From Format4 on, a full table first forgets all that has expired, by the
// wall clocks and by the outpost's clock too, which no leap moves. It needs the lock.
func (l *Ledger) issueToken(t *Token) error {
	if l.format.get() >= Format4 && l.tokens.Full(true) {
		l.recovery.TokenFloor = max(l.recovery.TokenFloor, min(entry.TimeOf(t.Issued), l.order.Reading))
		l.tokens.ForgetBefore(l.recovery.TokenFloor)
	}
	return l.tokens.Issue(t, l.format.get() >= Format2)
}

// TokenFloor is a time before which every token counts as expired, whatever the clocks show, or 0. It takes no lock.
func (qs *Queries) TokenFloor() entry.Time { return qs.tokens.Floor() }

// EndedByRestore reports whether a token that was issued in the given life has
// lost its record since. It takes no lock.
func (qs *Queries) EndedByRestore(id TokenID, issuedIn entry.Incarnation) bool {
	return qs.tokens.EndedByRestore(id, issuedIn)
}
