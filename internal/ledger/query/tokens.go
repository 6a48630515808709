package query

import (
	"iter"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/tokens"
)

// Tokens gives the records of the tokens whose ids are above after, in order of id. It doesn't wait for Apply.
func (qs *Queries) Tokens(after tokens.ID) iter.Seq[tokens.Token] { return qs.tokens.After(after) }

// Token gives the record of one token, if there is one. It doesn't wait for Apply.
func (qs *Queries) Token(id tokens.ID) (tokens.Token, bool) { return qs.tokens.Get(id) }

// Revoked reports whether a token has been revoked. It doesn't wait for Apply.
func (qs *Queries) Revoked(id tokens.ID) bool { return qs.tokens.Revoked(id) }

// TokenLife names the latest restore, or is 0 if there was none. New tokens carry it. It doesn't wait for Apply.
func (qs *Queries) TokenLife() entry.Incarnation { return qs.tokens.Life() }

// AdminLife names the latest restore that ended the admin folder's tokens, or is 0 if there was none.
// Those must carry it. It doesn't wait for Apply.
func (qs *Queries) AdminLife() entry.Incarnation { return qs.tokens.AdminLife() }

// TokenFloor is a time before which every token counts as expired, whatever the clocks show, or 0. It doesn't wait for Apply.
func (qs *Queries) TokenFloor() entry.Time { return qs.tokens.Floor() }

// EndedByRestore reports whether a token that was issued in the given life has
// lost its record since. It doesn't wait for Apply.
func (qs *Queries) EndedByRestore(id tokens.ID, issuedIn entry.Incarnation) bool {
	return qs.tokens.EndedByRestore(id, issuedIn)
}

// TokensErr is set once a token's record could not be read. The answers about tokens since then mean nothing.
func (qs *Queries) TokensErr() error { return qs.tokens.Err() }

// FirstUnopened gives the first of some accounts that can't have a token because it is not open, or none.
func (qs *Queries) FirstUnopened(ids []entry.Account) entry.Account {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	for _, id := range ids {
		if qs.accounts.Known(id) == nil {
			return id
		}
	}
	return 0
}
