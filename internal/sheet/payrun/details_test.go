package payrun

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet"
)

const uetr, otherUETR = "8a562c67-ca16-48ba-b074-65581be6f011", "1b562c67-ca16-48ba-b074-65581be6f011"

// detailed reads rows that go on with a UETR, an end-to-end id and remittance text.
func (d *desk) detailed() *desk {
	with := *d
	with.moreColumns = ",uetr,end_to_end_id,remittance"
	return &with
}

func TestARowsTextIsItsMemoOrElseItsRemittance(t *testing.T) {
	d := newDesk(t).detailed()
	d.expect("new new", "march", "r1,a:1,b:2,1.00,,"+uetr+",inv-1,Seeds 7", "r2,a:1,b:3,1.00,Rent,,inv-2,March")
	d.expect("replayed replayed", "march", "r1,a:1,b:2,1.00,,"+otherUETR+",INV-1,seeds 7", "r2,a:1,b:3,1.00,Rent,,,")
	for _, edited := range []string{"r1,a:1,b:2,1.00,,,inv-1,Seeds 8", "r1,a:1,b:2,1.00,,,inv-9,Seeds 7", "r2,a:1,b:3,1.00,Rent,,inv-2,April"} {
		d.expect("key_reused", "march", edited)
	}
	for _, repeat := range []string{"x1,a:1,b:2,1.00,,,inv-9,SEEDS 07", "x1,a:1,b:2,1.00,Seeds 7,,,", "x2,a:1,b:3,1.00,Rent,,inv-9,April"} {
		d.expect("possible_duplicate", "renamed", repeat)
	}
	d.expect("new", "april", "r1,a:1,b:2,1.00,,,inv-1,Seeds 8")
}

// The previous release sent a pain.001 file's text as the memo, as a sheet without the columns does.
func TestARunThatBeganWithMemosPaysEachRowOnce(t *testing.T) {
	for name, atomic := range map[string]bool{"single": false, "atomic": true} {
		t.Run(name, func(t *testing.T) {
			old := newDesk(t)
			old.atomic = atomic
			now := old.detailed()
			old.expect("new", "march", "r1,a:1,a:2,1.00,Seeds")
			now.expect("replayed new", "march", "r1,a:1,a:2,1.00,,"+uetr+",r1,Seeds", "r2,a:1,a:2,2.00,,,r2,Soil")
			now.expect("possible_duplicate", "renamed", "r1,a:1,a:2,1.00,,"+uetr+",r1,Seeds")

			old.freeze(true)
			old.expect("frozen", "april", "r1,a:1,a:2,3.00,Water")
			old.freeze(false)
			now.expect(map[bool]string{false: "frozen", true: "batch_refused"}[atomic], "april", "r1,a:1,a:2,3.00,,,r1,Water")
			now.retry = true
			now.expect("new", "april", "r1,a:1,a:2,3.00,,,r1,Water")
		})
	}
}

func TestARowWithTextMeetsTheReservationOfItsMemo(t *testing.T) {
	old := newDesk(t)
	cutOff, arrive := old.interrupted()
	cutOff.expect("unsettled", "march", "r1,a:1,a:2,1.00,Seeds")
	old.detailed().expect("possible_duplicate", "renamed", "r1,a:1,a:2,1.00,,,r1,Seeds")
	arrive()
	old.detailed().expect("replayed", "march", "r1,a:1,a:2,1.00,,,r1,Seeds")
}

// bereft is an outpost that has lost all details. Its search finds a payment whatever the text.
type bereft struct{ Outpost }

func (o bereft) FindPayments(ctx context.Context, r *api.FindPaymentsRequest) (*api.FoundPayments, error) {
	like := &api.FindPaymentsRequest_Like{From: "earth-1:1", To: "earth-1:2", AmountMinor: 100}
	found, err := o.Outpost.FindPayments(ctx, &api.FindPaymentsRequest{Outpost: r.Outpost, Within: r.Within, Like: like})
	for _, e := range found.GetEntries() {
		e.Details, e.EndToEndId, e.Remittance = api.DetailsLost, "", ""
	}
	return found, err
}

func TestLostTextMatchesAnyRow(t *testing.T) {
	d := newDesk(t).detailed()
	d.expect("new", "march", "r1,a:1,a:2,1.00,,,r1,Seeds")
	d.outposts[0] = bereft{d.outposts[0]}
	d.expect("possible_duplicate", "renamed", "r1,a:1,a:2,1.00,,,r1,Soil")
	d.expect("new", "april", "r1,a:1,a:2,2.00,,,r1,Soil")
}

// With all its texts at their longest, a full batch is larger than a call may be.
func TestASheetOfTheLongestRowsIsPaid(t *testing.T) {
	longtest.Slow(t)
	d, text := newDesk(t), strings.Repeat("𠮷", entry.MaxMemoRunes)
	d.moreColumns = ",remittance,end_to_end_id,payee_name"
	rows := make([]string, api.MaxBatch)
	for i := range rows {
		rows[i] = fmt.Sprintf("r%d,a:1,a:2,%d.00,%s,%s,%s,%s", i, i+1, text, text, text[:4*entry.MaxEndToEndIDRunes], text)
	}
	if got := d.pay("march", rows...); strings.Count(got, ledger.PayeeNameMismatch.String()) != len(rows) {
		t.Errorf("the rows are %.60s: %v", got, d.stuck)
	}

	payments := make([]sheet.Payment, api.MaxBatch)
	for i := range payments {
		payments[i] = sheet.Payment{Memo: text, PayeeName: text}
	}
	atomic := &Run{Atomic: true, MayPay: func(entry.Account) error { return nil }}
	if _, err := atomic.Prepare(payments); err != nil {
		t.Errorf("the longest rows of the previous release: %v", err)
	}
	for i := range payments {
		payments[i].Details = &entry.Details{Remittance: text}
	}
	if _, err := atomic.Prepare(payments); err == nil || !strings.Contains(err.Error(), "leave out --atomic") {
		t.Errorf("an atomic run that no call can take: %v", err)
	}
}

func TestARowWithAnotherIDIsToldWhyItLooksLikeARepeat(t *testing.T) {
	d := newDesk(t).detailed()
	d.expect("new", "march", "r1,a:1,a:2,1.00,,,inv-1,")
	d.expect("possible_duplicate", "april", "r2,a:1,a:2,1.00,,,inv-2,")
	if got := d.rows[0].Message; strings.Contains(got, "same memo") || !strings.Contains(got, "end-to-end id") {
		t.Errorf("the message is %q", got)
	}
}

// An outpost that lists another's lost entries has no details to write.
func TestAGivenUpRowIsStoppedByItsSendersRetryWhateverItsText(t *testing.T) {
	d := newDesk(t).detailed()
	d.expect("new new", "the sender's", "r1,a:1,a:2,1.00,,,inv-1,Seeds", "r2,a:1,a:2,2.00,Rent,,,March")
	d.expect("possible_duplicate", "given up", "lost-earth-1-7,a:1,a:2,1.00,,,,")
	d.expect("new", "given up", "lost-earth-1-8,a:1,a:2,2.00,,,,")
	d.expect("new", "another", "r3,a:1,a:2,1.00,,,,")
}

func TestANewUETRIsNoEditOfARefusedRow(t *testing.T) {
	plain := newDesk(t)
	d := plain.detailed()
	plain.freeze(true)
	d.expect("frozen frozen", "march", "r1,a:1,a:2,3.00,,"+uetr+",r1,Water", "r2,a:1,a:2,4.00,,,r2,Air")
	plain.freeze(false)
	again := []string{"r1,a:1,a:2,3.00,," + otherUETR + ",r1,Water", "r2,a:1,a:2,4.50,,,r2,Air"}
	d.expect("frozen new", "march", again...)
	d.retry = true
	d.expect("new replayed", "march", again...)
}

func TestKnownIssueARefusedRowIsPaidOnceItsFileHasNoUETRs(t *testing.T) {
	plain := newDesk(t)
	d := plain.detailed()
	plain.freeze(true)
	d.expect("frozen", "march", "r1,a:1,a:2,3.00,,"+uetr+",r1,Water")
	plain.freeze(false)
	got := d.pay("march", "r1,a:1,a:2,3.00,,,r1,Water")
	knowntest.ExpectFailure(t, got == "frozen", "with no --retry-refused, the row is %s", got)
}
