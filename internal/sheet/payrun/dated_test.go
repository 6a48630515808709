package payrun

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet"
)

func TestARowIsTheSameOnceItsExecutionDateHasCome(t *testing.T) {
	due := time.Date(2031, 3, 31, 0, 0, 0, 0, time.UTC)
	row := &Row{Payment: sheet.Payment{PastRelease: ledger.ReleaseAt(entry.TimeOf(due))}}
	for paidFor, same := range map[*timestamppb.Timestamp]bool{nil: true, timestamppb.New(due): true, timestamppb.New(due.AddDate(0, 1, 0)): false} {
		if difference := otherRelease(row, &api.Entry{ReleaseAt: paidFor}); (difference == "") != same {
			t.Errorf("paid for %v: %q", paidFor, difference)
		}
	}
}

func TestARefusalStandsOnceItsExecutionDateHasCome(t *testing.T) {
	seat := office(t)
	for desk, atomic := range []bool{false, true} {
		k := seat(t, uint32(desk), 0)
		now := rig.Must(k.clients[0].GetStatus(t.Context(), &api.GetStatusRequest{}))(t).Clock.AsTime()
		k.rows = k.rows[:2]
		for i := range k.rows {
			k.rows[i].From, k.rows[i].Release = k.accounts[1], ledger.ReleaseAt(entry.TimeOf(now.AddDate(1+i, 0, 0)))
		}
		expect := func(retry bool, want Status) {
			t.Helper()
			for _, row := range k.pay(atomic, retry, false) {
				if row.Status != want {
					t.Errorf("atomic %v: %s is %v (%s), want %v", atomic, row.Identity, row.Status, row.Reason, want)
				}
			}
		}
		k.freeze(k.accounts[1], true)
		expect(false, Refused)
		k.freeze(k.accounts[1], false)
		for i := range k.rows {
			k.rows[i].Release, k.rows[i].PastRelease = 0, k.rows[i].Release
			expect(false, Refused)
		}
		expect(true, New)
		expect(false, Replayed)
	}
}

func TestAWaitIsTheSameThoughARestoreMadeItsPaymentLater(t *testing.T) {
	d := newDesk(t)
	d.moreColumns = ",release_at"
	d.expect("new", "one", "remade,a:1,a:9,1.00,Wage,+3d")
	now := rig.Must(d.operator().GetStatus(t.Context(), &api.GetStatusRequest{}))(t).Clock.AsTime()
	lost := d.withKeys()
	lost.moreColumns += ",release_at"
	lost.expect("new", "lost", "r,a:1,a:9,2.00,Wage,run:0:"+d.keyOf("lost", 0)+","+now.Add(60*time.Hour).Format(time.RFC3339))

	later := d.through(meddler{afterLookUp: func(_ *api.LookUpKeysRequest, response *api.LookUpKeysResponse) {
		for _, result := range response.Results {
			if e := result.Entry; e != nil {
				e.AcceptedAt = timestamppb.New(e.AcceptedAt.AsTime().Add(time.Hour))
			}
		}
	}})
	later.outposts[0], later.moreColumns = reborn{later.outposts[0]}, d.moreColumns
	later.expect("replayed replayed", "one", "remade,a:1,a:9,1.00,Wage,+3d", "lost,a:1,a:9,2.00,Wage,+3d")
	later.expect("key_reused key_reused", "one", "remade,a:1,a:9,1.00,Wage,+4d", "lost,a:1,a:9,2.00,Wage,")
}

func TestAWaitIsTheSameThoughItWasOverBeforeItsLostRowWasPaid(t *testing.T) {
	d := newDesk(t)
	again := Row{Payment: sheet.Payment{From: entry.NewAccount(0, 1), To: entry.NewAccount(0, 9), Amount: 1_00, Memo: "Wage"}}
	first := again
	first.Release = ledger.ReleaseAfter(72 * time.Hour)
	d.withKeys().expect("new", "lost", "r,a:1,a:9,1.00,Wage,"+sheet.WithMask("run:0:"+d.keyOf("r", 0), first.fingerprint()^again.fingerprint()))
	d.outposts[0], d.moreColumns = reborn{d.outposts[0]}, ",release_at"
	d.expect("replayed", "one", "r,a:1,a:9,1.00,Wage,+3d")
	d.expect("key_reused", "one", "r,a:1,a:9,1.00,Wage,+4d")
}
