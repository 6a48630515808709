package ledger

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
)

// A signed token outlives the disks, but its revocation and its account may not.
// So a token from before a restore works only while it has a record that isn't
// revoked, and a restore leaves such records only if the operator asks it to.

// TokenLife names the latest restore, or is 0 if there was none. New tokens carry it. It takes no lock.
func (l *Ledger) TokenLife() entry.Incarnation { return entry.Incarnation(l.tokenLife.Load()) }

// EndedByRestore reports whether a token that was issued in the given life has
// lost its record since. It takes no lock.
func (l *Ledger) EndedByRestore(id TokenID, issuedIn entry.Incarnation) bool {
	if life := l.TokenLife(); life == 0 || life == issuedIn {
		return false // a replica that lags may not have the record yet
	}
	record, _ := l.state.Tokens.bucket(id).Load().find(id)
	return record == nil
}

// restoreTokens ends the tokens that a restore doesn't keep. It needs the lock.
func (l *Ledger) restoreTokens(r *Restore) {
	s := &l.state
	s.TokenLife = r.Life
	l.tokenLife.Store(uint64(r.Life))
	if r.KeepTokens {
		return
	}
	// Holders are many, and a revoked record would take up its place for ever.
	s.dropHolders(func(entry.Account) bool { return true })
	for t := range s.Tokens.after(0) {
		if !t.Revoked && t.Label != token.AdminLabel {
			s.revoke(t.ID)
		}
	}
}

// dropHoldersOf ends the tokens of accounts whose openings are dropped, since
// a later incarnation may have given their numbers to others.
func (s *state) dropHoldersOf(accounts []entry.Account) {
	if len(accounts) == 0 {
		return
	}
	accounts = slices.Sorted(slices.Values(accounts))
	s.dropHolders(func(a entry.Account) bool {
		_, found := slices.BinarySearch(accounts, a)
		return found
	})
}

func (s *state) dropHolders(of func(entry.Account) bool) {
	for i := range s.Tokens.buckets {
		s.Tokens.drop(i, func(r tokenRecord) bool {
			a := r.decode().Account
			return !a.None() && of(a)
		})
	}
}
