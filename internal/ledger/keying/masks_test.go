package keying_test

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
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
			sheet := &ledger.Batch{Atomic: true, AnyPayer: true, Key: "sheet", Requests: []ledger.Request{row}, Masks: mask}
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

func TestAHoldersMaskCountsOnlyForARowThatPaysTheWholeRequest(t *testing.T) {
	for name, c := range map[string]struct {
		change func(row, first *ledger.Request, in dates)
		format formats.Format
		want   ledger.Reason
	}{
		"a name":        {},
		"in format 6":   {format: formats.V6, want: ledger.KeyReused},
		"a cent":        {want: ledger.KeyReused, change: func(row, _ *ledger.Request, _ dates) { row.Amount = 1 }},
		"another payee": {want: ledger.KeyReused, change: func(row, _ *ledger.Request, _ dates) { row.To = Account(Mars, 3) }},
		"another memo":  {want: ledger.KeyReused, change: func(row, _ *ledger.Request, _ dates) { row.Memo = "Other" }},
		"a wait": {change: func(row, first *ledger.Request, in dates) {
			row.Release, first.Release = in(Day), ledger.ReleaseAfter(Day)
		}},
		"a wait that is over":     {change: func(_, first *ledger.Request, _ dates) { first.Release = ledger.ReleaseAfter(Day) }},
		"a time that has passed":  {change: func(_, first *ledger.Request, in dates) { first.Release = in(-Day) }},
		"dated, but not at first": {want: ledger.KeyReused, change: func(row, _ *ledger.Request, in dates) { row.Release = in(Day) }},
		"a later time":            {want: ledger.KeyReused, change: func(row, first *ledger.Request, in dates) { row.Release, first.Release = in(2*Day), in(Day) }},
		"beyond the wait": {want: ledger.KeyReused, change: func(row, first *ledger.Request, in dates) {
			row.Release, first.Release = in(2*Day), ledger.ReleaseAfter(Day)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			o := NewFoundedOutposts(t)[Mars]
			if c.format != 0 {
				o.Founded, o.Writes = c.format, c.format
				o.Crash()
			}
			row := ledger.Request{Key: "lost", From: Account(Mars, 1), To: Account(Mars, 2), Amount: 5}
			first := row
			if first.PayeeName = o.BalanceOf(row.To).Name; c.change != nil {
				c.change(&row, &first, func(d time.Duration) ledger.ReleaseTime { return ledger.ReleaseAt(o.Clock.Add(d)) })
			}
			sheet := &ledger.Batch{Atomic: true, Key: "sheet", Requests: []ledger.Request{row}, Masks: binary.BigEndian.AppendUint64(nil, first.Fingerprint()^row.Fingerprint())}
			paid := o.Submit(sheet)[0]
			Want(t, "the sheet's row", paid.Outcome, ledger.Accepted)
			o.Crash()
			retry := o.Request(first)
			Want(t, "the sender's retry", retry.Reason, c.want)
			Want(t, "its entry", retry.Number, paid.Number)
			Want(t, "the sheet's retry", o.Submit(sheet)[0].Replayed, true)
			first.PayeeName = "Another"
			Want(t, "another name", o.Request(first).Reason, ledger.KeyReused)
		})
	}
}

// The sheet of `backup compare` takes its masks from look-ups, which show no holder's claim.
func TestKnownIssueARowThatIsLostAgainLosesAHoldersMask(t *testing.T) {
	lostAgain, restored := NewFoundedOutposts(t)[Mars], NewFoundedOutposts(t)[Mars]
	row := ledger.Request{Key: "lost", From: Account(Mars, 1), To: Account(Mars, 2), Amount: 5}
	first := row
	first.PayeeName = restored.BalanceOf(row.To).Name
	paySheet := func(o *Outpost, fingerprint uint64) ledger.Answer {
		return o.Submit(&ledger.Batch{Atomic: true, Key: "sheet", Requests: []ledger.Request{row}, Masks: binary.BigEndian.AppendUint64(nil, fingerprint^row.Fingerprint())})[0]
	}
	paySheet(lostAgain, first.Fingerprint())
	shown, err := lostAgain.KeyReader().Find(row.From, row.Key)
	Must(t, err)
	paid, retry := paySheet(restored, shown.Fingerprint), restored.Request(first)
	Want(t, "the entry that the retry names", retry.Number, paid.Number)
	knowntest.ExpectFailure(t, retry.Replayed, "the retry gets %v", retry.Reason)
}

// dates gives the time that lies so long after now.
type dates = func(time.Duration) ledger.ReleaseTime
