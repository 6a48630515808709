package bench

import (
	"fmt"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/audit"
	"meridian.example/meridian/internal/lab/check"
)

// The last balances of the busiest accounts are compared with the history, and
// so are those of an ever thinner sample of the rest.
const busiestChecked = 40

// drain waits until all that was acknowledged is final on every replica.
func (r *rig) drain() error {
	r.enter("drain", "waiting until every payment is final everywhere")
	end, _, err := r.awaitFinal(r.highestAcknowledged())
	if err != nil {
		return err
	}
	now := r.lab.Reread().Network
	return r.eachOutpost(func(home entry.Outpost) error {
		for _, p := range r.replicas[home] {
			if now.Outposts[home].Removed().Has(p.Slot) { // as by a takeover
				continue
			}
			if err := r.awaitReplica(p, end); err != nil {
				return err
			}
		}
		return nil
	})
}

// awaitReplica waits until a replica itself serves reads that reach a position.
func (r *rig) awaitReplica(p *watchedReplica, position entry.Position) error {
	return r.await(fmt.Sprintf("%s to serve position %d", p.Name, position), func() (bool, error) {
		response, err := p.client.GetHash(r.ctx, &api.GetHashRequest{})
		reached := err == nil && entry.Position(response.Position) >= position
		if reached {
			r.sawHash(p.Name, response.Position, response.Hash)
		}
		return reached, nil
	})
}

// verify exports every outpost's history, and has the checker judge the run.
func (r *rig) verify() error {
	r.enter("verify", "checking the %d histories", len(r.sites))
	r.stopProbes()
	histories := make([]check.History, len(r.sites))
	err := r.eachOutpost(func(home entry.Outpost) error {
		accounts := r.accountsAt(home)
		for rank := 0; rank < len(accounts); rank += 1 + rank/busiestChecked {
			if err := r.readBalanceAtHome(accounts[rank]); err != nil {
				return err
			}
		}
		return r.persist(func() (err error) {
			histories[home], err = audit.History(r.ctx, r.checker, r.network, home, r.clients[home])
			return err
		})
	})
	if err != nil {
		return err
	}
	start := time.Now()
	summaries, err := r.checker.Histories(r.ctx, histories)
	if err != nil {
		return err
	}
	last := summaries[0]
	for i, s := range summaries {
		if s.Length != last.Length {
			r.checker.Fail(check.RulePrefix, "the history of %s ends at %d, and that of %s at %d",
				r.network.Name(entry.Outpost(i)), s.Length, r.network.Name(0), last.Length)
		}
	}
	f := &r.report.Figures
	f.add("accounts", last.Accounts)
	f.add("payments", last.Payments)
	f.add("final_position", last.Length)
	f.add("final_hash", last.Hash.String())
	f.add("verify_s", time.Since(start).Seconds())
	return nil
}
