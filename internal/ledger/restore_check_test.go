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

func TestOnlyAContradictionOfAnUncheckedBackupDropsItsEntries(t *testing.T) {
	const payments = 40
	const backup = accountsEach + payments
	// marsAfter is Mars once it has made the backup's payments of 1 each, and then these.
	marsAfter := func(amounts ...entry.Amount) *outpost {
		o := newOutpost(t, mars)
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
	sound, stray := marsAfter(2, 2, 2, 2), marsAfter(3, 3, 3, 3)
	unlike := piece(sound, backup, backup)
	unlike.Chain[0]++
	for name, c := range map[string]struct {
		pieces    []block.Piece
		held      entry.Number
		unchecked bool
	}{
		"a stray piece after one that extends the backup": {[]block.Piece{piece(sound, backup+1, backup+2), piece(stray, backup+2, backup+3)}, backup + 2, false},
		"two pieces behind a gap that differ":             {[]block.Piece{piece(sound, backup+2, backup+3), piece(stray, backup+3, backup+4)}, backup, true},
		"a piece that contradicts the backup":             {[]block.Piece{unlike}, backup - 16, true},
	} {
		t.Run(name, func(t *testing.T) {
			o := marsAfter()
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
