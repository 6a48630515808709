// Package status has what replicas and outposts say of themselves, and the forms in which that travels.
//
// A Member goes to the outpost's other replicas in heartbeats. An Outpost goes to the other outposts on
// the links, as part of a Peer. The package keeps no state: report fills these in, and outlook draws conclusions from them.
package status

import (
	"cmp"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/clock"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/vault"
)

// Member is one of the outpost's replicas, as it last described itself. Heartbeats carry it as JSON, which other releases read.
type Member struct {
	Slot network.Slot
	// Role is leader, follower, candidate, fetching, learner, waiting, rejoining or unreachable.
	Role string
	// Why says what a replica that doesn't vote is waiting for, and what an operator can do.
	Why                    string
	Version                string
	PID                    int
	Term, Commit, Applied  uint64
	RSSBytes               int64
	HistoryBytes, KeyBytes int64
	DiskFreeBytes          int64
	CertsExpire            time.Time
	CertsExpiring          bool
	ReadsFormat            byte
	// LogPaused says that it takes no entries, for lack of space.
	LogPaused bool `json:",omitempty"`
	// CertTrouble says why the certificate file can't be used, if it can't.
	CertTrouble string `json:",omitempty"`
	// StartTrouble says why the replica could not start again from its folder, if it could not.
	StartTrouble string `json:",omitempty"`
	// SetAside is the folder of any data that it has moved aside, since the others could not show that they have it all.
	SetAside string `json:",omitempty"`
	// GivenUp is the first of any sheets in its folder that list entries which another outpost's restore has dropped.
	GivenUp string `json:",omitempty"`
	// Unreached has a bit for each replica that this one hears, and whose API it can't connect to.
	Unreached uint64 `json:",omitempty"`
	// ReceiverSilent says that the outpost has a receiver, and that this replica doesn't hear it.
	ReceiverSilent bool `json:",omitempty"`
	// FinalPosition and AppliedAt, the outpost's clock, are as of the last step that it applied.
	FinalPosition entry.Position
	AppliedAt     entry.Time
	// Wall is the replica's own wall clock.
	Wall entry.Time
	// Clock is its view of the outpost's clock.
	Clock clock.Vote `json:",omitzero"`
	// Hearing is empty with no contact plan.
	Hearing Hearing `json:",omitzero"`
	// Standstill is the latest that it has counted or heard of.
	Standstill Standstill `json:",omitzero"`
	// Vault is how it finds the outpost's vault.
	Vault vault.Report `json:",omitzero"`
	Cold  Cold         `json:",omitzero"`
	// Keys is empty until some outpost rotates its keys.
	Keys KeyReport `json:",omitzero"`
	// CPU and Faults reach the others among the health figures.
	CPU    health.CPU    `json:"-"`
	Faults health.Faults `json:"-"`
	// WallAhead is how far Wall was ahead of this machine's clock when it was heard.
	WallAhead time.Duration `json:"-"`
}

// Cold is how far a replica is with the old files that it fetches while it serves, and that leave a bounded disk (R28).
type Cold struct {
	// Lacking is in bytes. Stuck is how long no other copy has given some of them, in wall time.
	Lacking int64
	Stuck   time.Duration `json:",omitempty"`
	// Kept is the bytes of its snapshot's files that belong on its disk, with a bounded disk's index of references, and Archived of those that have left.
	Kept, Archived int64 `json:",omitempty"`
}

// Members describes an outpost's replicas.
type Members = network.BySlot[Member]

// RoleUnreachable is the role of a replica that has not been heard lately.
const RoleUnreachable = "unreachable"

// Hearing says, by the outpost's clock, when any of its replicas last heard each link that leads to it.
// The replicas pool this in their heartbeats, since one that has restarted knows nothing of the time before.
type Hearing struct {
	// Since is when the first of them began to listen.
	Since entry.Time
	// Last is by the outpost at the link's far end, and is 0 if the link has not been heard.
	Last []entry.Time
}

// Unheard is for how long a link has been silent at now.
func (h Hearing) Unheard(from entry.Outpost, now entry.Time) time.Duration {
	return max(now.Sub(cmp.Or(h.Last[from], h.Since, now)), 0)
}

// Standstill is how long finality has stayed at a stamp while nothing explained that. The leader counts the time, and the
// replicas pool it in their heartbeats. So all raise the same alarm, and a failover or a restart doesn't clear it.
type Standstill struct {
	Through entry.Stamp
	For     time.Duration `json:",omitempty"`
	// Stalled means that this has been too long.
	Stalled bool `json:",omitempty"`
}

// KeyReport is what a replica tells the outpost's others about rotations.
type KeyReport struct {
	Sum uint64
	// Known is sent only while some replica has another sum.
	Known keyring.Known `json:",omitempty"`
}

// Reached reports whether another replica is heard that has no trouble connecting to a slot's API.
func Reached(members Members, slot network.Slot) bool {
	return members.Where(func(m Member) bool {
		return m.Slot != slot && m.Role != RoleUnreachable && m.Unreached&(1<<slot) == 0
	}) != 0
}

// Fetching picks those of the replicas that lack cold files which may still get them. The others lack only what the vault lists as lost.
func Fetching(members Members, lacking network.SlotSet) network.SlotSet {
	return lacking &^ members.Where(func(m Member) bool { return m.Vault.LacksOnlyLost })
}
