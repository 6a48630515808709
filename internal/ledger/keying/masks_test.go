package keying_test

import (
	"encoding/binary"
	"errors"
	"testing"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/formats"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

// The sheet of `backup compare` pays a lost request under its key, but without its payee's name.
func TestARetryWithAPayeeNameReplaysItsRowInTheSheet(t *testing.T) {
	for name, c := range map[string]struct {
		format formats.Format
		memo   string
		want   ledger.Reason
	}{"as written": {formats.V6, "", 0}, "edited": {formats.V6, "Other", ledger.KeyReused}, "in format 5": {formats.V5, "", ledger.KeyReused}} {
		t.Run(name, func(t *testing.T) {
			o := NewOutpost(t, Mars)
			o.Writes = c.format
			row := ledger.Request{Key: "lost", From: Account(Mars, 1), To: Account(Mars, 2), Amount: 5, AllowDuplicate: true}
			first := row
			first.PayeeName = o.BalanceOf(row.To).Name
			mask := binary.BigEndian.AppendUint64(nil, first.Fingerprint()^row.Fingerprint())
			row.Memo = c.memo
			sheet := &ledger.Batch{Atomic: true, Key: "sheet", Requests: []ledger.Request{row}, Masks: mask}
			paid := o.Submit(sheet)[0]
			Want(t, "the sheet's row", paid.Outcome, ledger.Accepted)
			retry := o.Request(first)
			Want(t, "the sender's retry", retry.Reason, c.want)
			Want(t, "its entry", retry.Number, paid.Number)
			paid.Replayed = true
			Want(t, "the sheet's retry", o.Submit(sheet)[0], paid)
			first.PayeeName = "Another"
			Want(t, "another name", o.Request(first).Reason, ledger.KeyReused)

			sheet.Masks = mask[1:]
			_, err := ledger.Prepare(sheet, Mars)
			Want(t, "a short mask is refused", errors.Is(err, request.ErrBadBatch), true)
		})
	}
}
