package status

import "slices"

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
	AlarmGivenUp      AlarmKind = "given_up"
	AlarmCurrency     AlarmKind = "currency"
	AlarmHistory      AlarmKind = "history"
	AlarmArchive      AlarmKind = "archive"
	AlarmBuildings    AlarmKind = "buildings"
	AlarmCarried      AlarmKind = "carried"
)

// AlarmKinds lists every kind. Links carry a kind as its index here, so new ones go last.
var AlarmKinds = []AlarmKind{AlarmFork, AlarmClock, AlarmDisk, AlarmNoMajority, AlarmCertificates, AlarmRecovering, AlarmClosing, AlarmDiverged, AlarmUpgrade, AlarmUnclaimed, AlarmReceiver, AlarmSlowReplica, AlarmCovered, AlarmContacts, AlarmStalled, AlarmOverload, AlarmVault, AlarmUnforwarded, AlarmSetAside, AlarmGivenUp, AlarmCurrency, AlarmBuildings, AlarmHistory, AlarmCarried, AlarmArchive}

// Alarm is something that needs an operator. Only the kind crosses links.
type Alarm struct {
	Kind   AlarmKind
	Detail string
}

// StopsFinality reports whether the outpost can make nothing final because of a trouble of its own.
func StopsFinality(a Alarm) bool {
	return slices.Contains([]AlarmKind{AlarmNoMajority, AlarmRecovering, AlarmFork, AlarmDiverged, AlarmUpgrade}, a.Kind)
}

// HoldsUpFinality is StopsFinality, or a wait for another outpost's restore.
func HoldsUpFinality(a Alarm) bool { return StopsFinality(a) || a.Kind == AlarmClosing }
