package ledger_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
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
		{"if tokens are kept", ledger.NewestFormat, true, false, 0},
		{"but a log of format 2 replays as it did", ledger.Format2, false, false, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			e := newOutpost(t, earth)
			e.format = c.format
			must(t, e.control(ledger.Control{IssueToken: &ledger.Token{ID: 1, Role: "operator", Label: token.AdminLabel}}))
			must(t, e.control(ledger.Control{RevokeToken: 3}))
			must(t, e.control(ledger.Control{Restore: &ledger.Restore{Life: 7, KeepTokens: c.keep}}))
			e.untilSnapshot()
			e.crash()
			want(t, "whether the labelled token has ended", e.Revoked(1) || e.EndedByRestore(1, 0), c.ended)
			want(t, "the life that the admin folder's tokens need", e.AdminLife(), c.adminLife)
			want(t, "whether the revocation is kept", e.Revoked(3), true)
		})
	}
}
