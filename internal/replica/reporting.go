package replica

import (
	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/replica/report"
	"meridian.example/meridian/internal/replica/status"
)

// Status is report.Reporter.Status.
func (r *Replica) Status() *api.Status { return r.reporter.Status() }

// Outposts is report.Reporter.Outposts.
func (r *Replica) Outposts() []status.Outpost { return r.reporter.Outposts() }

// Gaps is report.Reporter.Gaps.
func (r *Replica) Gaps(outposts []status.Outpost) outlook.Gaps { return r.reporter.Gaps(outposts) }

// Estimate is report.Reporter.Estimate.
func (r *Replica) Estimate(row ledger.Row, at entry.Outpost) outlook.Estimate {
	return r.reporter.Estimate(row, at)
}

// Roster describes the outposts as this replica knows them.
func (r *Replica) Roster() (*api.Roster, error) {
	if all := r.reporter.Roster(); all != nil {
		return all, nil
	}
	return nil, ErrUnavailable
}

// connectReporter gives the reporter the other parts, once they all exist.
func (r *Replica) connectReporter() {
	r.reporter.Config = report.Config{
		File: r.net, Atlas: r.place, Home: r.home, Slot: r.slot, OldestFormat: r.oldest,
		Ledger: reportedLedger{&r.state, r.announcer}, Links: &r.links, Members: r.gossip, Clock: r.time, Disks: r.space, Vault: &r.vault.watch,
		Group: &r.group, Monitor: r.monitor, Digests: r.digests, Keys: r.keys, Formats: r.formats, Contacts: &contactsWatch{place: r.place}, Restores: r.closer, Carried: r.carrying,
	}
}

// reportedLedger implements report.Ledger.
type reportedLedger struct {
	state     *state
	announcer *announcer
}

func (l reportedLedger) Current() *ledger.Ledger    { return l.state.ledger.Load() }
func (l reportedLedger) Announced() *ledger.Summary { return l.announcer.summary() }
func (l reportedLedger) Leading() bool              { return l.state.leading.Load() }
