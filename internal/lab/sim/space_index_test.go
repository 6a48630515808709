package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

func TestALowDiskStopsOnlyItsOwnIndexOfReferences(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	for range 20 { // the index begins after a mebibyte of details
		b := new(ledger.Batch)
		for range 1000 {
			row := w.Payment(w.RichAccount(Far), w.RichAccount(Far), 1)
			row.Details = &entry.Details{EndToEndID: fmt.Sprintf("%x%x", w.rand.Uint64(), w.rand.Uint64())}
			for range 8 {
				row.Details.Remittance += fmt.Sprintf("%x", w.rand.Uint64())
			}
			b.Requests = append(b.Requests, row)
		}
		w.payUnchecked(Far, b)
	}
	leader, short, _ := w.Roles(Far)
	short.diskFree = tight
	w.Await(5*time.Second, "the alarm", func() bool { return leader.Alarmed(status.AlarmDisk) && short.Alarmed(status.AlarmDisk) })
	for _, m := range []*Machine{leader, short} {
		worked, err := m.Replica.IndexReferences()
		w.Must(err)
		w.Require(worked == (m == leader), "the replica in slot %d has indexed: %t", m.Slot, worked)
	}
}
