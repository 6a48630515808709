package revoking_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/tokens"
)

func TestNoLabelSparesATokenFromARestore(t *testing.T) {
	for _, c := range []struct {
		name      string
		format    ledger.Format
		keep      bool
		ended     bool
		adminLife entry.Incarnation
	}{
		{"by default", ledger.NewestFormat, false, true, 7},
		{"if tokens are kept", ledger.NewestFormat, true, false, 7},
		{"if format 3 kept them", ledger.Format3, true, false, 0},
		{"but a log of format 2 replays as it did", ledger.Format2, false, false, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			e := NewOutpost(t, Earth)
			e.Writes = c.format
			Must(t, e.Control(ledger.Control{IssueToken: &ledger.Token{ID: 1, Role: "operator", Label: token.AdminLabel}}))
			Must(t, e.Control(ledger.Control{RevokeToken: 3}))
			Must(t, e.Control(ledger.Control{Restore: &ledger.Restore{Life: 7, KeepTokens: c.keep}}))
			e.Writes = ledger.NewestFormat
			e.UntilSnapshot()
			e.Crash()
			Want(t, "whether the labelled token has ended", e.Revoked(1) || e.EndedByRestore(1, 0), c.ended)
			Want(t, "the life that the admin folder's tokens need", e.AdminLife(), c.adminLife)
			Want(t, "whether the revocation is kept", e.Revoked(3), true)
		})
	}
}

func TestARestoreListsTheTokenThatItWrites(t *testing.T) {
	e := NewOutpost(t, Earth)
	Must(t, e.Control(ledger.Control{Restore: &ledger.Restore{Life: 7, Operator: &ledger.Token{ID: 5, Role: "operator"}}}))
	_, listed := e.Token(5)
	Want(t, "whether it is listed", listed, true)
}

func TestUsedLinksAndRevocationsMakeRoomOnceTheyHaveExpired(t *testing.T) {
	longtest.Slow(t)
	e := NewOutpost(t, Earth)
	e.Writes = ledger.Format4 // whose table can be full
	now, label := e.Clock.UTC(), strings.Repeat("x", 64<<10)
	issue := func(id ledger.TokenID, at time.Time, lasts time.Duration) error {
		return e.Control(ledger.Control{IssueToken: &ledger.Token{ID: id, Role: "holder", Label: label, Issued: at, Expires: at.Add(lasts)}})
	}
	Must(t, issue(3, now, 100*Day))
	for _, id := range []ledger.TokenID{2, 3, 5} { // a used link, its token, and one with no record
		Must(t, e.Control(ledger.Control{RevokeToken: id}))
	}
	for id := ledger.TokenID(1<<52 | 1); issue(id, now, Day) == nil; id += 1 << 52 {
		Must(t, e.Control(ledger.Control{RevokeToken: id - 1}))
		Must(t, e.Control(ledger.Control{RevokeToken: id}))
	}
	Want(t, "with only the wall clocks ahead", issue(7, now.Add(200*Day), Day) != nil, true)
	e.Tick(2 * Day)
	Must(t, issue(7, e.Clock.UTC(), Day))
	e.Writes = ledger.NewestFormat
	e.UntilSnapshot()
	e.Crash()
	Want(t, "the floor", e.TokenFloor(), entry.TimeOf(now.Add(2*Day)))
	var left []ledger.TokenID
	for token := range e.Tokens(0) {
		left = append(left, token.ID)
	}
	Want(t, "the records", fmt.Sprint(left), "[2 3 5 7]")
}

func TestFormat5TakesOverAMillionTokensAndForgetsThoseThatHaveExpired(t *testing.T) {
	e := NewOutpost(t, Earth)
	now := e.Clock.UTC()
	issue := func(id ledger.TokenID, at time.Time, lasts time.Duration) {
		Must(t, e.Control(ledger.Control{IssueToken: &ledger.Token{ID: id, Role: "holder", Issued: at, Expires: at.Add(lasts)}}))
	}
	e.Writes = ledger.Format4
	issue(3, now, 100*Day)
	issue(9, now, Day)
	Must(t, e.Control(ledger.Control{RevokeToken: 3}))
	e.Writes = ledger.Format5
	for _, id := range []ledger.TokenID{2, 5, 8, 9} { // two used links, a token with no record, and one that will expire
		Must(t, e.Control(ledger.Control{RevokeToken: id}))
	}
	var million tokens.Batch
	for n := range ledger.TokenID(tokens.Max) {
		million = million.With(&ledger.Token{ID: (n+1)<<40 | 1, Issued: now, Expires: now.Add(Day)})
	}
	Must(t, e.Control(ledger.Control{IssueTokens: million}))
	e.UntilSnapshot()
	e.Crash()
	_, found := e.Token(tokens.Max<<40 | 1)
	Want(t, "whether the last token and the revocations are kept", found && e.Revoked(3) && e.Revoked(8), true)

	e.Tick(2 * Day)
	issue(7, now.Add(200*Day), Day) // the wall clocks alone can't raise the floor
	e.Crash()
	Want(t, "whether the floor is two days on", e.TokenFloor().UTC().Sub(now).Round(Day), 2*Day)
	var left []ledger.TokenID
	for token := range e.Tokens(0) {
		left = append(left, token.ID)
	}
	Want(t, "the records", fmt.Sprint(left), "[2 3 5 7]")
}

func TestATokenThatEndedWithItsIssuerStaysEnded(t *testing.T) {
	longtest.Slow(t)
	e := NewOutpost(t, Earth)
	now := e.Clock.UTC()
	const stolen, replaced, listed = 3, 5, 7
	for _, bank := range []ledger.TokenID{stolen, replaced, listed} {
		Must(t, e.Control(ledger.Control{IssueToken: &ledger.Token{ID: bank, Role: "bank", Issued: now, Expires: now.Add(Day)}}))
		Must(t, e.Control(ledger.Control{IssueToken: &ledger.Token{ID: 10 + bank, Role: "holder", Issuer: bank, Issued: now, Expires: now.Add(100 * Day)}}))
	}
	Must(t, e.Control(ledger.Control{RevokeToken: stolen}))
	Must(t, e.Control(ledger.Control{RevokeToken: replaced, KeepIssued: true}))
	var million tokens.Batch
	for n := range ledger.TokenID(tokens.Max) {
		million = million.With(&ledger.Token{ID: (n+1)<<40 | 1, Issued: now, Expires: now.Add(Day)})
	}
	Must(t, e.Control(ledger.Control{IssueTokens: million}))
	e.Tick(2 * Day)
	Must(t, e.Control(ledger.Control{IssueToken: &ledger.Token{ID: 99, Role: "holder", Issued: e.Clock.UTC()}}))
	_, found := e.Token(listed)
	Want(t, "whether an expired token is still on record", found, false)
	Must(t, e.Control(ledger.Control{Restore: &ledger.Restore{Life: 7, KeepTokens: true, Revoke: []ledger.TokenID{listed}}}))
	Want(t, "which holders' tokens have ended", [3]bool{e.Revoked(10 + stolen), e.Revoked(10 + replaced), e.Revoked(10 + listed)}, [3]bool{true, false, true})
}

func TestARestoreEndsWhatANamedTokenIssuedThoughTheBackupSparedIt(t *testing.T) {
	e := NewOutpost(t, Earth)
	Must(t, e.Control(ledger.Control{IssueToken: &ledger.Token{ID: 3, Role: "bank"}}))
	Must(t, e.Control(ledger.Control{IssueToken: &ledger.Token{ID: 5, Role: "holder", Issuer: 3}}))
	Must(t, e.Control(ledger.Control{RevokeToken: 3, KeepIssued: true}))
	Must(t, e.Control(ledger.Control{Restore: &ledger.Restore{Life: 7, KeepTokens: true, Revoke: []ledger.TokenID{3}}}))
	Want(t, "whether the holder's token has ended", e.Revoked(5), true)
}
