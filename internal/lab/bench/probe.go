package bench

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/audit"
)

const (
	probeEvery = 50 * time.Millisecond
	// timedReads is how many balances and statements are timed at each outpost.
	timedReads    = 400
	statementRows = 50
)

// probePeriod lengthens a period beyond the reference network's outposts, so that the probes make as many
// calls in all. With 64 outposts they would otherwise make twice as many as the load.
func (r *rig) probePeriod(period time.Duration) time.Duration {
	const reference = 5
	return period * time.Duration(max(len(r.sites), reference)) / reference
}

// probeReads keeps reading back what home has just acknowledged, from each of
// its replicas in turn. A stale follower or a deposed leader would be caught here.
func (r *rig) probeReads(home entry.Outpost) {
	for slot := 0; r.rest(r.probePeriod(probeEvery)); slot = (slot + 1) % len(r.replicas[home]) {
		receipt := r.sites[home].latest.Load()
		if receipt == nil {
			continue
		}
		replica, floor := r.replicas[home][slot].client, r.checker.Floor(home)
		response, err := replica.GetPayment(r.ctx, &api.GetPaymentRequest{Id: r.id(home, receipt.Number), Unreleased: true})
		switch {
		case client.Reason(err) == api.ReasonNotFound:
			r.checker.Read(home, *receipt, nil)
		case err == nil:
			r.checker.Read(home, *receipt, new(audit.Fields(r.network, response.Entry)))
			r.sites[home].committed.Store(int64(stampOf(response.Entry.GetAcceptedAt())))
			r.checker.Reflected(home, floor, entry.Position(response.FinalPosition))
			_, _ = r.readBalance(replica, home, receipt.From) // a replica may be down on purpose
		}
	}
}

// readBalance reads a balance, and gives the checker what it showed.
func (r *rig) readBalance(c *client.Client, at entry.Outpost, account entry.Account) (*api.Balance, error) {
	floor := r.checker.Floor(at)
	balance, err := c.GetBalance(r.ctx, &api.GetBalanceRequest{Account: r.network.FormatAccount(account)})
	if err != nil {
		return nil, err
	}
	final := entry.Position(balance.FinalPosition)
	r.checker.Reflected(at, floor, final)
	r.checker.Cleared(at, stampOf(balance.ClearedThrough))
	r.checker.SawBalance(at, final, account, entry.Amount(balance.FinalMinor))
	return balance, nil
}

func (r *rig) readBalanceAtHome(account entry.Account) error {
	return r.persist(func() error {
		if _, err := r.readBalance(r.clients[account.Home()], account.Home(), account); err != nil {
			return fmt.Errorf("read the balance of %s: %w", r.network.FormatAccount(account), err)
		}
		return nil
	})
}

// timeReads times balances and statements at each outpost's leader, and reports
// the worst outpost. Half are of accounts drawn by use, and half evenly, since
// a quiet account's rows lie far apart.
func (r *rig) timeReads() error {
	var mu sync.Mutex
	var worstBalance, worstStatement float64
	err := r.eachOutpost(func(home entry.Outpost) error {
		balances, statements := newDurations(), newDurations()
		accounts := r.population.Accounts(home)
		byUse := r.population.Generator(home, r.sites[home].requests.Add(1))
		evenly := rand.New(rand.NewPCG(r.options.Seed, uint64(home)))
		for i := range timedReads {
			account := byUse.Next().From
			if i%2 == 0 {
				account = accounts[evenly.IntN(len(accounts))]
			}
			start := time.Now()
			if err := r.readBalanceAtHome(account); err != nil {
				return err
			}
			balances.add(time.Since(start), 1)
			start = time.Now()
			if err := r.persist(func() error {
				_, err := r.clients[home].GetStatement(r.ctx, &api.GetStatementRequest{Account: r.names.of(account), Limit: statementRows})
				return err
			}); err != nil {
				return fmt.Errorf("read the statement of %s: %w", r.names.of(account), err)
			}
			statements.add(time.Since(start), 1)
		}
		mu.Lock()
		defer mu.Unlock()
		worstBalance, worstStatement = max(worstBalance, balances.ms(99)), max(worstStatement, statements.ms(99))
		return nil
	})
	r.report.Figures.add("read_p99_ms", worstBalance)
	r.report.Figures.add("statement_p99_ms", worstStatement)
	return err
}
