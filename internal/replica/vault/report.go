package vault

import (
	"cmp"
	"time"
)

// lasting is how long a failure must have lasted to be reported. A single request that fails is only tried again.
const lasting = 1500 * time.Millisecond

// hungAfter is how long a call must have taken to be reported. It lets an object of 4 MiB cross 7 Mbit/s.
const hungAfter = 5 * time.Second

// Report is what a replica tells the others of the vault. Its durations are in wall time.
type Report struct {
	// Lag is the age of the oldest command that a restore from the vault would lack. Only a leader knows it.
	Lag *time.Duration `json:",omitempty"`
	// Late says that a vault which was whole under this leader lags by more than is promised, now or again and again.
	Late bool `json:",omitempty"`
	// Trouble says why this replica can't use the vault, if it can't.
	Trouble string `json:",omitempty"`
	// Reaches says that it can read the vault's marker. Every replica does that, so a leader may be compared with
	// its followers by it.
	Reaches bool `json:",omitempty"`
	// Ticket is set until it has passed the check for old disks, and Waits once that check is all that keeps it from serving.
	Ticket uint64 `json:",omitempty"`
	Waits  bool   `json:",omitempty"`
	// Difference is why the outpost that it leads has halted. A replica that joins a halted outpost is sent no log, and learns of the halt only so.
	Difference string `json:",omitempty"`
	// Clears answers its peers' tickets.
	Clears *Clearance `json:",omitempty"`
	// Uploading says that it is sending a snapshot, and getting further.
	Uploading bool `json:",omitempty"`
	// LacksOnlyLost says that all the files that it is still fetching are ones that the vault lists part of as lost.
	LacksOnlyLost bool `json:",omitempty"`
	// Archive says why this replica can't use the archive, or that the leader is mending it. Stalled says why the leader's last files could not leave.
	Archive, Stalled string `json:",omitempty"`
	// Lost is a log entry that the vault has lost, and that has not been read back since. Only a leader knows of one.
	Lost uint64 `json:",omitempty"`
	// Vault identifies the one that it last found.
	Vault string `json:",omitempty"`
	// Undecided says why the vault would not let a building take over. Only a leader knows.
	Undecided string `json:",omitempty"`
}

// Report doesn't block, even if the store does.
func (k *Keeper) Report() (r Report) {
	v, now := k.Replica.View(), k.Runtime.Now()
	if v.Leading {
		r.Lag, r.Late = k.shipper.lateness.report(now)
	}
	_, looked := k.calls.longestWaits()
	r.Reaches = k.reached.Load() && looked <= hungAfter
	r.Ticket, r.Waits, r.Clears = k.ticket.Load(), !k.passed() && k.guard.waits.Load(), k.guard.clearance()
	if v.Leading {
		r.Difference = cmp.Or(v.State.Halt, k.guard.reason())
	}
	r.Uploading, r.Lost = k.uploader.uploading(now, r.Reaches), k.lost.Load()
	r.Vault, r.Undecided = k.identify(textOf(&k.making)), k.arbiter.report(now)
	r.LacksOnlyLost = k.uploader.lacksOnlyLost.Load()
	if err := k.hung(); err != nil {
		r.Trouble = err.Error()
	}
	for _, job := range []string{"upkeep", "files", shipperName} {
		if t, failing := k.troubles.Load(job); failing && now >= t.(trouble).since+lasting {
			r.Trouble = t.(trouble).text
		}
	}
	if k.archivist != nil {
		r.Archive, r.Stalled = k.archivist.report(now), textOf(&k.archivist.stalled)
	}
	return r
}
