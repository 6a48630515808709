package tokens

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// A signed token outlives the disks, but its revocation and its account may not.
// So a token from before a restore works only while it has a record that isn't
// revoked, and a restore leaves such records only if the operator asks it to.
// The admin folder's tokens need no record, so they must name the AdminLife instead.

// Life names the latest restore, or is 0 if there was none.
func (ts *Table) Life() entry.Incarnation { return entry.Incarnation(ts.life.Load()) }

// AdminLife names the latest restore that ended every token, or is 0 if there was none.
func (ts *Table) AdminLife() entry.Incarnation { return entry.Incarnation(ts.adminLife.Load()) }

// SetLives sets Life and AdminLife.
func (ts *Table) SetLives(life, admin entry.Incarnation) {
	ts.adminLife.Store(uint64(admin))
	ts.life.Store(uint64(life))
}

// EndedByRestore reports whether a token that was issued in the given life has lost its record since.
func (ts *Table) EndedByRestore(id ID, issuedIn entry.Incarnation) bool {
	if life := ts.Life(); life == 0 || life == issuedIn {
		return false // a replica that lags may not have the record yet
	}
	return ts.find(id) == nil
}

// DropAll forgets every record but the revocations.
func (ts *Table) DropAll() { ts.drop(func(record) bool { return true }) }

// Oldest lists the tokens that pass a test, in order of issue.
func (ts *Table) Oldest(passes func(*Token) bool) (ids []ID) {
	type issue struct {
		at time.Time
		id ID
	}
	var all []issue
	for t := range ts.After(0) {
		if passes(&t) {
			all = append(all, issue{t.Issued, t.ID})
		}
	}
	slices.SortStableFunc(all, func(a, b issue) int { return a.at.Compare(b.at) })
	for _, each := range all {
		ids = append(ids, each.id)
	}
	return ids
}

// Drop forgets some records, unless they are revocations.
func (ts *Table) Drop(ids []ID) {
	ids = slices.Sorted(slices.Values(ids))
	ts.drop(func(r record) bool {
		_, found := slices.BinarySearch(ids, r.id())
		return found
	})
}

// EndHoldersOf ends the tokens of accounts whose openings are dropped, since
// a later incarnation may have given their numbers to others.
func (ts *Table) EndHoldersOf(accounts []entry.Account) {
	if len(accounts) == 0 {
		return
	}
	accounts = slices.Sorted(slices.Values(accounts))
	ts.dropHolders(func(a entry.Account) bool {
		_, found := slices.BinarySearch(accounts, a)
		return found
	})
}

func (ts *Table) dropHolders(of func(entry.Account) bool) {
	ts.drop(func(r record) bool {
		a := r.decode().Account
		return !a.None() && of(a)
	})
}
