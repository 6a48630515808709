package report

import (
	"fmt"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
)

// archiveAlarm says why no files leave a bounded disk, or that those which have left are short of a copy (R28).
func archiveAlarm(site *network.Outpost, replicas status.Members, vaultAlarmed bool) string {
	archived, troubled := anyArchived(replicas), archiveTroubles(replicas)
	stalled := replicas.Where(func(m status.Member) bool { return m.Vault.Stalled != "" })
	overfull := replicas.Where(func(m status.Member) bool { return vault.Overfull(m.Cold.Kept, site.Disk) })
	switch {
	case archived && site.Archive == "":
		return "old files have left the disks, but the network file names no archive, so the vault may have their only copy; name the archive again"
	case troubled != 0:
		return fmt.Sprintf("no more files leave the disks, and the vault must stay where it is; replica %d says: %s", troubled.First().Number(), replicas.At(troubled.First()).Vault.Archive)
	case vaultAlarmed && archived:
		return "no more files leave the disks until the vault is well, and the archive may have the only copy of those that have left"
	case stalled != 0:
		return "no more files leave the disks: " + replicas.At(stalled.First()).Vault.Stalled
	case overfull != 0:
		return fmt.Sprintf("replica %d keeps %d MiB of files, which leaves too little of its bound of %d MiB for the rest; "+
			"if that doesn't fall, they are too recent to leave, or are random keys, so raise the bound", overfull.First().Number(), replicas.At(overfull.First()).Cold.Kept>>20, site.Disk>>20)
	}
	return ""
}

// describeArchive lowers the history's copies to the stores that have the archived files, and that every replica can use.
func describeArchive(s *api.Status, site *network.Outpost, replicas status.Members, alarms []status.Alarm) {
	if s.DiskBoundBytes = site.Disk; !anyArchived(replicas) {
		return
	}
	var copies uint32
	if site.HasVault() && !slices.ContainsFunc(alarms, func(a status.Alarm) bool { return a.Kind == status.AlarmVault }) {
		copies++
	}
	if s.HistoryInArchive = site.Archive != "" && archiveTroubles(replicas) == 0; s.HistoryInArchive {
		copies++
	}
	s.HistoryCopies = min(s.HistoryCopies, copies)
}

func anyArchived(replicas status.Members) bool {
	return replicas.Where(func(m status.Member) bool { return m.Cold.Archived > 0 }) != 0
}

func archiveTroubles(replicas status.Members) network.SlotSet {
	return replicas.Where(func(m status.Member) bool { return m.Vault.Archive != "" })
}
