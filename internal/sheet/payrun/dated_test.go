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
