package ledger_test

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// A restart replays all that follows the last snapshot, and long memos are most of that work.
func TestLongMemosBringTheNextSnapshotForward(t *testing.T) {
	for memo, due := range map[string]bool{"rent": false, strings.Repeat("水", entry.MaxMemoRunes): true} {
		earth, batch := NewOutpost(t, Earth), &ledger.Batch{}
		for range 200 {
			batch.Requests = append(batch.Requests, ledger.Request{From: Account(Earth, 1), To: Account(Mars, 1), Amount: 1, Memo: memo, Key: earth.NewKey()})
		}
		earth.Submit(batch)
		earth.Tick(time.Second)
		Want(t, "whether there is a snapshot", earth.LastSnapshot != nil, due)
	}
}
