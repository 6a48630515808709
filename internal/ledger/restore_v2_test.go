package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/storage/block"
)

func TestOnlyFormat2DropsTheEntriesOfAContradictedBackup(t *testing.T) {
	const payments = 40
	const backup = accountsEach + payments
	// marsAfter is Mars once it has made the backup's payments of 1 each, and then these.
	marsAfter := func(format ledger.Format, amounts ...entry.Amount) *outpost {
		o := newOutpost(t, mars)
		o.format = format
		for _, amount := range append(slices.Repeat([]entry.Amount{1}, payments), amounts...) {
			o.pay(account(mars, 1), account(earth, 1), amount)
		}
		o.tick(time.Second)
		return o
	}
	piece := func(from *outpost, first, last entry.Number) block.Piece {
		p, err := from.Summary().View.Piece(mars, first, last, true)
		must(t, err)
		return p
	}
	sound, stray := marsAfter(ledger.Format2, 2, 2, 2, 2), marsAfter(ledger.Format2, 3, 3, 3, 3)
	unlike := piece(sound, backup, backup)
	unlike.Chain[0]++
	for name, c := range map[string]struct {
		format    ledger.Format
		pieces    []block.Piece
		held      entry.Number
		unchecked bool
	}{
		"a stray piece after one that extends the backup": {ledger.Format2, []block.Piece{piece(sound, backup+1, backup+2), piece(stray, backup+2, backup+3)}, backup + 2, false},
		"two pieces behind a gap that differ":             {ledger.Format2, []block.Piece{piece(sound, backup+2, backup+3), piece(stray, backup+3, backup+4)}, backup, true},
		"a piece that contradicts the backup":             {ledger.Format2, []block.Piece{unlike}, backup - 16, true},
		"the same in format 3":                            {ledger.Format3, []block.Piece{unlike}, backup, true},
	} {
		t.Run(name, func(t *testing.T) {
			o := marsAfter(c.format)
			o.t = t
			must(t, o.control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
			o.step(ledger.Step{Pieces: c.pieces})
			want(t, "the entries held", o.Summary().View.Count(mars), c.held)
			want(t, "whether the backup is still unchecked", o.Summary().Unchecked[mars], c.unchecked)
			_, err := o.PaymentByKey(account(mars, 1), fmt.Sprint("key-", payments))
			want(t, "whether the backup's last key is kept", err == nil, c.held >= backup)
			o.crash()
		})
	}
}
