//go:build long

package cli_test

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/cli"
)

// A till that follows the shop's guide ends with each credit that the ledger has, once.
func TestAFeedTakesBackWhatARestoreUndid(t *testing.T) {
	o := newRunbook(t)
	o.run("account open mars:2 --name Bakery", 0, "")
	o.awaitHealth(openings + 1)
	o.backUpMars("monday")
	o.run("fault blackout mars", 0, "")

	type row struct {
		ID, State, Outpost, Memo string
		Number                   uint64
		Change                   int64 `json:"change_minor,string"`
	}
	counted := map[string]row{}
	file, err := os.Create(o.path("credits.jsonl"))
	o.check(err)
	defer file.Close()
	// followUntil runs the till until it has printed a row that ends the wait, and saved its cursor.
	followUntil := func(last func(row) bool) {
		t.Helper()
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		done := false
		out := &till{File: file, onSync: func() {
			if done {
				stop()
			}
		}, onWrite: func(text string) error {
			for line := range strings.Lines(text) {
				var r row
				o.check(json.Unmarshal([]byte(line), &r))
				if r.State == "taken_back" {
					maps.DeleteFunc(counted, func(_ string, old row) bool { return old.Outpost == r.Outpost && old.Number >= r.Number })
				} else if r.Change > 0 {
					counted[r.ID] = r
				}
				done = done || last(r)
			}
			return nil
		}}
		cli.Run(ctx, strings.Fields("statement mars:2 --follow --json --cursor-file "+o.path("till.cursor")+" --dir "+o.path(".meridian")), nil, out, io.Discard)
		if !done {
			t.Fatalf("the feed ended early, with %v", counted)
		}
	}
	o.run("pay mars:1 mars:2 1.00 --memo Order --key order", 0, "")
	followUntil(func(r row) bool { return r.Memo == "Order" })

	o.restoreMars("monday")
	o.awaitHealth(openings + 1)
	followUntil(func(r row) bool { return r.State == "taken_back" }) // with no new entry to carry it
	o.run("pay mars:1 mars:2 1.00 --memo Order --key order", 0, "")
	followUntil(func(r row) bool { return r.State == "final" && r.Memo == "Order" })
	if ids := slices.Collect(maps.Keys(counted)); len(ids) != 1 || !strings.Contains(ids[0], ".") {
		t.Errorf("the till has counted %v, want the order under its new id alone", ids)
	}
}
