//go:build long

package trial

import (
	"bytes"
	"crypto/sha256"
	"sync"
	"time"

	"meridian.example/meridian/api"
)

// finish gives a healed network the time to settle, and then the verdict.
func (tr *trial) finish(stopLoad func(), patience time.Duration) {
	defer tr.report()
	limit := time.AfterFunc(patience, tr.giveUp)
	stopLoad()
	var total uint64
	for _, s := range tr.sites {
		total += s.number.Load()
	}
	tr.eachReplica(func(s *site, at replica) {
		for tr.readHash(s, at) < total {
			if tr.readStatus(at); !sleep(tr.ctx, 100*time.Millisecond) {
				tr.require(false, converges, "%s does not show all %d entries as final; its outpost has shown %d", at.name, total, s.final.Load())
				return
			}
		}
		for _, account := range s.watched {
			tr.readBalance(s, at, account)
		}
	})
	if !limit.Stop() {
		tr.require(false, converges, "the network did not settle in %v", patience)
		return
	}
	defer time.AfterFunc(patience, tr.giveUp).Stop()
	tr.judge(total)
}

func (tr *trial) eachReplica(do func(*site, replica)) {
	var all sync.WaitGroup
	for _, s := range tr.sites {
		for _, at := range s.replicas {
			all.Go(func() { do(s, at) })
		}
	}
	all.Wait()
}

// judge replays the history, and holds the whole record against it.
func (tr *trial) judge(total uint64) {
	r := newReplay(tr)
	for e, err := range tr.history(tr.sites[0].leader, 0) {
		tr.must(err)
		r.apply(e.record, e.bytes)
		for _, check := range tr.atPosition[r.position] {
			check(r)
		}
		delete(tr.atPosition, r.position)
	}
	tr.count("checked: final entries", int(r.position))
	tr.require(r.position == total, saved, "the history has %d entries, and %d were acknowledged", r.position, total)
	tr.require(len(tr.atPosition) == 0, oneHistory, "%d positions were shown that the history doesn't reach", len(tr.atPosition))
	for _, check := range tr.atEnd {
		check(r)
	}
	want := r.hash.Sum(nil)
	tr.eachReplica(func(s *site, at replica) {
		// A hash is replicated state, so it doesn't show that the entries are still there.
		sum := sha256.New()
		for page, err := range tr.pages(at.Client, r.position) {
			tr.require(err == nil, converges, "%s gives no history: %v", at.name, err)
			sum.Write(page)
		}
		tr.require(bytes.Equal(sum.Sum(nil), want), oneHistory, "the history at %s is another", at.name)
		for range 100 {
			account := pick(pick(tr.sites).crowd)
			got, _, ok := read(tr, s, at, "closing balance", func() (*api.Balance, error) {
				return at.GetBalance(tr.ctx, &api.GetBalanceRequest{Account: tr.account(account)})
			})
			balance := r.balances[account]
			tr.require(!ok || got.FinalMinor == balance && got.PendingInMinor == "0" && got.PendingOutMinor == "0" &&
				(account.Home() != s.home || got.GetAvailableMinor() == balance), reads, "%s closes with {%v}, and the history gives %d", at.name, got, balance)
		}
	})
}
