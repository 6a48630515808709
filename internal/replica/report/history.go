package report

import (
	"fmt"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// stuckFor is how long no copy must have given some old data for an alarm. A peer's restart takes less.
const stuckFor = 5 * time.Second

// historyAlarm speaks only while some replica is fetching the history (R28). At other times, a missing copy has an alarm of its own.
func historyAlarm(replicas status.Members, holders raftgroup.Holders, size int) string {
	if stuck := replicas.Where(func(m status.Member) bool { return m.Cold.Stuck >= stuckFor && !m.Vault.LacksOnlyLost }); stuck != 0 {
		return fmt.Sprintf("no other replica and no store gives replica %d the old data that it lacks, so requests that need that are turned away; "+
			"start the replicas that are down, or bring the vault or the archive back; if no copy is left, see docs/vault.md", stuck.First().Number())
	}
	if fetching := status.Fetching(replicas, holders.Filling); fetching != 0 && holders.Copies() < raftgroup.CopiesNeeded(size) {
		return fmt.Sprintf("the oldest history is known to be whole in only %d of the replicas and the vault, until replica %d has fetched it; "+
			"replace no replica, and keep the vault where it is", holders.Copies(), fetching.First().Number())
	}
	return ""
}

// describeHistory says who has all of the history.
func describeHistory(s *api.Status, replicas status.Members, holders raftgroup.Holders) {
	s.HistoryCopies, s.HistoryInVault = uint32(holders.Copies()), holders.Vault
	for _, r := range s.Replicas {
		slot := network.SlotNumbered(r.Number)
		cold := replicas.At(slot).Cold
		r.LackingBytes, r.KeptBytes, r.ArchivedBytes, r.HoldsHistory = cold.Lacking, cold.Kept, cold.Archived, holders.Replicas.Has(slot)
	}
}
