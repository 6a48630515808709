package replica

import (
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/replica/clock"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/vault"
)

// MemberStatus is one of the outpost's replicas, as it last described itself. Heartbeats carry it as JSON, which other releases read.
type MemberStatus struct {
	Slot network.Slot
	// Role is leader, follower, candidate, learner, waiting, rejoining or unreachable.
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
	// Keys is empty until some outpost rotates its keys.
	Keys KeyReport `json:",omitzero"`
	// CPU and Faults reach the others among the health figures.
	CPU    health.CPU    `json:"-"`
	Faults health.Faults `json:"-"`
	// wallAhead is how far Wall was ahead of this machine's clock when it was heard.
	wallAhead time.Duration
}

// OutpostStatus is the newest status that an outpost has announced on its links.
type OutpostStatus struct {
	// Roster, LastClosing and Frozen are from its part in closings, and say whether it holds a join for good (R22).
	Roster      closing.Roster
	LastClosing uint64
	Frozen      bool

	// Heard is false if no status has arrived yet.
	Heard bool
	// Clock is the outpost's clock when the status left it, and Age is the mission time since.
	Clock entry.Time
	Age   time.Duration
	// Arrived is this outpost's clock when the status came.
	Arrived entry.Time

	Leader        network.Slot // -1 if there is none
	Roles         []string
	Version       string
	FinalPosition entry.Position
	FinalHash     entry.Hash
	Frontier      entry.Stamp
	// FinalThrough is a stamp up to which all is final there, or 0. It crosses links from format 4 on.
	FinalThrough entry.Stamp
	// Cleared is a stamp up to which advices have made all its accounts' credits spendable, or 0 (R15).
	Cleared entry.Stamp
	// OnArrival is by stream: a stamp up to which its credits have cleared on arrival (R21). It is nil unless they do, which needs format 5 everywhere.
	OnArrival []entry.Stamp
	// Advices is the newest that it has written for each outpost. It doesn't cross links.
	Advices [][]advice.Chunk
	// HeldBackBy is the outpost whose watermark is the frontier, or this one if it can't finalize at all.
	HeldBackBy entry.Outpost
	// Held and Watermarks give, for each stream, the entries held without a gap and the usable watermark.
	Held       []entry.Number
	Watermarks []entry.Stamp
	// Behind says, for each stream, whether the outpost lacks entries that are overdue. It doesn't cross links.
	Behind []bool
	Lead   time.Duration
	Plans  []ledger.Plan
	Alarms []Alarm
	// DiskDays is the mission days until the fullest disk fills, or -1 if it isn't growing.
	DiskDays    float64
	CertsExpire time.Time
	// ReadsFormat is the newest link format that all its replicas are known to read.
	ReadsFormat byte
	// VaultLag is the wall age of the oldest command that its vault lacks, or nil if it ships to none. It doesn't cross links.
	VaultLag *time.Duration
	// Restorations lists what each restore from backup cost. It doesn't cross links.
	Restorations []ledger.Restoration
}

// Pending is how many entries the outpost holds that are not final there.
func (o *OutpostStatus) Pending() uint64 {
	var held uint64
	for _, n := range o.Held {
		held += uint64(n)
	}
	return held - uint64(o.FinalPosition)
}

// AlarmKind names what is wrong.
type AlarmKind string

// The kinds of alarm.
const (
	AlarmFork         AlarmKind = "fork"
	AlarmClock        AlarmKind = "clock"
	AlarmDisk         AlarmKind = "disk"
	AlarmNoMajority   AlarmKind = "no_majority"
	AlarmCertificates AlarmKind = "certificates"
	AlarmRecovering   AlarmKind = "recovering"
	AlarmClosing      AlarmKind = "awaiting_restore"
	AlarmDiverged     AlarmKind = "diverged"
	AlarmUpgrade      AlarmKind = "upgrade_needed"
	AlarmCovered      AlarmKind = "covered"
	AlarmUnclaimed    AlarmKind = "unclaimed"
	AlarmReceiver     AlarmKind = "receiver"
	AlarmSlowReplica  AlarmKind = "slow_replica"
	AlarmContacts     AlarmKind = "contact_plan"
	AlarmOverload     AlarmKind = "overload"
	AlarmStalled      AlarmKind = "stalled"
	AlarmVault        AlarmKind = "vault"
	AlarmUnforwarded  AlarmKind = "unforwarded"
	AlarmSetAside     AlarmKind = "set_aside"
)

// AlarmKinds lists every kind. Links carry a kind as its index here, so new ones go last.
var AlarmKinds = []AlarmKind{AlarmFork, AlarmClock, AlarmDisk, AlarmNoMajority, AlarmCertificates, AlarmRecovering, AlarmClosing, AlarmDiverged, AlarmUpgrade, AlarmUnclaimed, AlarmReceiver, AlarmSlowReplica, AlarmCovered, AlarmContacts, AlarmStalled, AlarmOverload, AlarmVault, AlarmUnforwarded, AlarmSetAside}

// Alarm is something that needs an operator. Only the kind crosses links.
type Alarm struct {
	Kind   AlarmKind
	Detail string
}
