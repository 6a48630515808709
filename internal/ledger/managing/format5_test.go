package managing_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// Each kind of entry is the first that a limited account makes on some day. Release e175e0c4 gave these digests.
func TestALimitedAccountsNewDayHasTheDigestOfFormat5(t *testing.T) {
	mars := NewOutpost(t, Mars)
	mars.Writes, mars.Founded = ledger.Format5, ledger.Format5
	mars.Crash()
	for _, day := range []struct {
		first  ledger.Request
		digest uint64
	}{
		{ledger.Request{Kind: entry.Limit, Amount: 100}, 0x50f589e2910773e3},
		{ledger.Request{Kind: entry.Freeze}, 0xf4d1dfcf88627b25},
		{ledger.Request{Kind: entry.Unfreeze}, 0xe0f9a3f3c250bc8b},
		{ledger.Request{To: heir, Amount: 7}, 0x40854284511914d1},
		{ledger.Request{Kind: entry.Limit, Memo: entry.NoLimit}, 0x5f6850a9d5351099},
		{ledger.Request{Kind: entry.Freeze}, 0xc5ed43ad25c8f08f},
	} {
		day.first.From = leaver
		Want(t, "the outcome", mars.Request(day.first).Outcome, ledger.Accepted)
		mars.Tick(Day)
		Want(t, "the digest after "+day.first.Kind.String(), mars.Digest(), day.digest)
	}
}
