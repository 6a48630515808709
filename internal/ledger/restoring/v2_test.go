package restoring_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/storage/block"
)

func TestOnlyFormat2DropsTheEntriesOfAContradictedBackup(t *testing.T) {
	const payments = 40
	const backup = AccountsEach + payments
	// marsAfter is Mars once it has made the backup's payments of 1 each, and then these.
	marsAfter := func(format ledger.Format, amounts ...entry.Amount) *Outpost {
		o := NewOutpost(t, Mars)
		o.Writes = format
		for _, amount := range append(slices.Repeat([]entry.Amount{1}, payments), amounts...) {
			o.Pay(Account(Mars, 1), Account(Earth, 1), amount)
		}
		o.Tick(time.Second)
		return o
	}
	piece := func(from *Outpost, first, last entry.Number) block.Piece {
		p, err := from.Summary().View.Piece(Mars, first, last, true)
		Must(t, err)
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
			o.T = t
			Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
			o.Step(ledger.Step{Pieces: c.pieces})
			Want(t, "the entries held", o.Summary().View.Count(Mars), c.held)
			Want(t, "whether the backup is still unchecked", o.Summary().Unchecked[Mars], c.unchecked)
			_, err := o.PaymentByKey(Account(Mars, 1), fmt.Sprint("key-", payments))
			Want(t, "whether the backup's last key is kept", err == nil, c.held >= backup)
			o.Crash()
		})
	}
}

// The digests are those that the release of format 2 comes to. Each covers all that went before.
func TestFormat2sRepairsReplayAsTheyDid(t *testing.T) {
	o := NewOutpost(t, Mars)
	o.Writes = ledger.Format2
	for range 400 {
		o.Pay(Account(Mars, 1), Account(Earth, 1), 1)
	}
	o.Tick(time.Second)
	unlike, err := o.Summary().View.Piece(Mars, 400, 400, true)
	Must(t, err)
	unlike.Chain[0]++
	cut := &closing.Closing{ID: 9, Cuts: []closing.Cut{{Stream: Mars, Count: 100, Opens: 5}}, Needs: make([]closing.Prefix, 3)}
	move := func(m closing.Move) func() { return func() { Must(t, o.Control(ledger.Control{Move: &m})) } }
	for _, step := range []struct {
		what   string
		do     func()
		held   entry.Number
		digest uint64
	}{
		{"a restore", func() { Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}})) }, 404, 0x6f5cf4a1b9e44e98},
		{"a piece that doesn't fit", func() { o.Step(ledger.Step{Pieces: []block.Piece{unlike}}) }, 384, 0xe6131c2c49afaf00},
		{"a doubt", move(closing.Move{Doubt: &closing.Evidence{Stream: Mars, Count: 380, Chain: []byte{0, 0, 0}}}), 124, 0xffb3a13f3056d631},
		{"another life's closing", move(closing.Move{Learn: cut}), 100, 0xbff8a66cceaabfab},
		{"giving that up", move(closing.Move{LastClosing: cut.ID, Forget: 11}), 100, 0x77a69c37d0d14fed},
	} {
		step.do()
		Want(t, "the entries held after "+step.what, o.Summary().View.Count(Mars), step.held)
		Want(t, "the digest after "+step.what, o.Digest(), step.digest)
	}
}
