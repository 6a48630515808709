package bench

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// join prepares a running network. Its accounts were funded for another seed,
// or have been spent from, so they get deposits.
func (r *rig) join(payments int64) error {
	if err := r.connect(); err != nil {
		return err
	}
	var shared int64
	for home := range r.outposts() {
		for _, replica := range r.replicas[home] {
			status, err := replica.client.GetStatus(r.ctx, &api.GetStatusRequest{})
			if err != nil {
				return fmt.Errorf("%s doesn't answer; start the whole network first: %w", replica.Name, err)
			}
			need := r.diskNeed(home, payments)
			if r.local() {
				shared += need
				need = shared
			}
			if err := checkRoom(replica.Name, need, status.Replica.GetDiskFreeBytes()); err != nil {
				return err
			}
		}
	}
	needs, err := r.unfunded()
	if err != nil {
		return err
	}
	r.say("depositing funds for %d accounts", len(needs))
	if err := r.depositAll(needs); err != nil {
		return err
	}
	for home, last := range r.highestAcknowledged() {
		r.checker.SoleClient(entry.Outpost(home), last+1)
		// The same seed must not give the keys of an earlier run again.
		r.sites[home].requests.Store(uint64(last) << 8)
	}
	return nil
}

// unfunded gives the workload's funds, without those that the genesis covers at an outpost that has written nothing since.
func (r *rig) unfunded() ([]network.Opening, error) {
	genesis, err := r.lab.Admin.Openings()
	if err != nil {
		return nil, err
	}
	opened, unused := make([]entry.Number, len(r.sites)), make([]bool, len(r.sites))
	for _, opening := range genesis {
		opened[opening.Account.Home()]++
	}
	for home := range r.outposts() {
		status, err := r.clients[home].GetStatus(r.ctx, &api.GetStatusRequest{})
		if err != nil {
			return nil, err
		}
		if int(home) >= len(status.Outposts) || int(home) >= len(status.Outposts[home].Streams) {
			return nil, fmt.Errorf("%s has not finished starting; `meridian status` shows why", r.lab.Network.Name(home))
		}
		unused[home] = entry.Number(status.Outposts[home].Streams[home].Held) == opened[home]
		r.sites[home].raise(opened[home])
	}
	return slices.DeleteFunc(r.population.Openings(), func(need network.Opening) bool {
		i, found := slices.BinarySearchFunc(genesis, need, func(a, b network.Opening) int { return cmp.Compare(a.Account, b.Account) })
		return found && unused[need.Account.Home()] && genesis[i].Balance >= need.Balance
	}), nil
}

// depositAll makes no more calls at once to an outpost than a load does, since their connections stay open.
func (r *rig) depositAll(openings []network.Opening) error {
	return r.eachOutpost(func(home entry.Outpost) error {
		deposits, failed := errgroup.WithContext(r.ctx)
		deposits.SetLimit(r.singleClientsEach())
		for _, opening := range openings {
			if opening.Account.Home() == home && failed.Err() == nil {
				deposits.Go(func() error { return r.deposit(opening) })
			}
		}
		return cmp.Or(deposits.Wait(), r.err())
	})
}

func (r *rig) deposit(funds network.Opening) error {
	home := funds.Account.Home()
	request := &api.CashRequest{Key: client.NewKey(), Account: r.names.of(funds.Account), AmountMinor: int64(funds.Balance)}
	return r.persist(func() error {
		message, err := r.clients[home].Deposit(r.ctx, request)
		if err != nil {
			return fmt.Errorf("deposit to %s: %w", request.Account, err)
		}
		answer, err := r.readAnswer(home, message)
		if err == nil && !answer.Accepted() {
			return fmt.Errorf("the deposit to %s was %v; the network needs the workload's accounts, as `meridian up` opens by default", request.Account, answer)
		}
		r.sites[home].raise(answer.Number)
		return err
	})
}
