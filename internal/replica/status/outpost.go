package status

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/signers"
)

// Outpost is the newest status that an outpost has announced on its links.
type Outpost struct {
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
	// AwaitedSince is set in place of all else until a status has arrived: this outpost's clock when the replica began to listen.
	AwaitedSince entry.Time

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
	// Currency is empty until the outpost has one, and every outpost reads format 7.
	Currency network.Currency
	// Signers is zero until some outpost has changed its keys or joined, and every outpost reads format 7.
	Signers signers.News
	// ReadsFormat is the newest link format that all its replicas are known to read.
	ReadsFormat byte
	// VaultLag is the wall age of the oldest command that its vault lacks, or nil if it ships to none. It doesn't cross links.
	VaultLag *time.Duration
	// Restorations lists what each restore from backup cost. It doesn't cross links.
	Restorations []ledger.Restoration
}

// Pending is how many entries the outpost holds that are not final there.
func (o *Outpost) Pending() uint64 {
	var held uint64
	for _, n := range o.Held {
		held += uint64(n)
	}
	return held - uint64(o.FinalPosition)
}

// Fit makes the lists by stream those of a roster of so many slots.
func (o *Outpost) Fit(slots int) {
	o.Held, o.Watermarks, o.OnArrival = entry.Fit(o.Held, slots), entry.Fit(o.Watermarks, slots), entry.Fit(o.OnArrival, slots)
}

// HasMadeFinal reports whether the status shows that an entry is in its outpost's final history.
func (o *Outpost) HasMadeFinal(row *ledger.Row) bool {
	otherHistory := func(a Alarm) bool { return a.Kind == AlarmFork || a.Kind == AlarmRecovering }
	return o.FinalThrough >= row.Stamp || row.Position != 0 && o.FinalPosition >= row.Position && !slices.ContainsFunc(o.Alarms, otherHistory)
}

// WaitsFor is the stream that holds back finality at the outpost home, and the stamp that it has to pass.
// That is the outpost's own if it has all that it needs.
func (o *Outpost) WaitsFor(home entry.Outpost) (entry.Outpost, entry.Stamp) {
	if lowest := o.Watermarks[o.HeldBackBy]; lowest <= o.FinalThrough {
		return o.HeldBackBy, lowest
	}
	return home, o.FinalThrough
}
