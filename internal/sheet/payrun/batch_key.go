package payrun

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// batchKeyStem is the key of a run's atomic batch, up to the number of its attempt.
// Of a row's details only its text counts, so a batch that the previous release sent has the same key.
func batchKeyStem(payments []*api.Payment, date func(i int) ledger.ReleaseTime) string {
	digest := sha256.New()
	for i, p := range payments {
		fmt.Fprintf(digest, "%s %s %s %d %q %q\n", p.Key, p.From, p.To, p.AmountMinor, cmp.Or(p.Memo, p.Remittance), p.PayeeName)
		if release := date(i); release != 0 {
			fmt.Fprintln(digest, int64(release))
		}
	}
	return fmt.Sprintf("%x.", digest.Sum(nil)[:16])
}

// IsOwnBatch reports whether a batch's key is one that a sheet of lost payments makes, to pay an entry under a row's key.
func IsOwnBatch(n *network.Network, batchKey, rowKey string, e *entry.Entry, details entry.Details) bool {
	var release ledger.ReleaseTime
	if at := e.ReleaseAt(); at != 0 {
		release = ledger.ReleaseAt(at)
	}
	row := &api.Payment{Key: rowKey, From: n.FormatAccount(e.From), To: n.FormatAccount(e.To), AmountMinor: int64(e.Amount), Memo: e.Memo, Remittance: details.Remittance}
	return strings.HasPrefix(batchKey, batchKeyStem([]*api.Payment{row}, func(int) ledger.ReleaseTime { return release }))
}
