package bench

import (
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab/check"
)

const (
	// creditsBefore is how long before a link's return the credits that are timed were accepted, at the latest.
	creditsBefore = 30 * time.Minute
	// watchedPayees is about how many accounts stand for all. Each is from its own part of the
	// account numbers, so that the slowest chunk of an advice counts.
	watchedPayees = 64
	creditsPoll   = 100 * time.Millisecond
	// spenders is how many of them spend all that they have, as soon as some of it has cleared ahead.
	spenders = 3
)

// payees times how soon an outpost's accounts can spend what they were paid while it was dark.
type payees struct {
	rig *rig
	at  entry.Outpost

	mu    sync.Mutex
	first map[uint32]firstCredit // by part of the account numbers
	// spent counts the payments of money that had cleared ahead. Only await changes these two.
	spent      int
	firstSpent time.Time
}

type firstCredit struct {
	account entry.Account
	due     time.Time
}

func (r *rig) newPayees(at entry.Outpost) *payees {
	return &payees{rig: r, at: at, first: map[uint32]firstCredit{}}
}

func (p *payees) offer(due time.Time, r *check.Receipt) {
	if r.To.Home() != p.at || r.From.Home() == p.at || r.Number%16 != 0 { // a sample spares the lock
		return
	}
	part := uint32(p.rig.population.Index(r.To)) / uint32(len(p.rig.population.Accounts(p.at))/watchedPayees+1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, ok := p.first[part]; !ok {
		p.first[part] = firstCredit{r.To, due}
	}
}

// await returns once each watched account can spend every credit that was accepted by a time, which
// it shows by an advice or by the outpost's frontier. It gives the zero time if none was paid by then.
func (p *payees) await(acceptedBy time.Time) (done time.Time, err error) {
	r := p.rig
	p.mu.Lock()
	waiting := slices.DeleteFunc(slices.Collect(maps.Values(p.first)), func(c firstCredit) bool { return c.due.After(acceptedBy) })
	p.mu.Unlock()
	var lead time.Duration
	for o, outpost := range r.network.Outposts {
		if entry.Outpost(o) != p.at {
			lead = max(lead, outpost.Lead)
		}
	}
	for stamp := entry.Stamp(r.missionTime(acceptedBy).Add(lead)); len(waiting) > 0 && err == nil && r.sleep(creditsPoll); done = time.Now() {
		if status, failed := r.clients[p.at].GetStatus(r.ctx, &api.GetStatusRequest{}); failed == nil && stampOf(status.Outposts[p.at].Frontier) >= stamp {
			return time.Now(), nil
		}
		var cleared []*api.Balance
		waiting = slices.DeleteFunc(waiting, func(c firstCredit) bool {
			b, failed := r.readBalance(r.clients[p.at], p.at, c.account) // an outage shows as a wait
			if failed != nil || stampOf(b.ClearedThrough) < stamp {
				return false
			}
			r.checker.SawAhead(c.account, balanceRead(b))
			cleared = append(cleared, b)
			return true
		})
		for _, b := range cleared {
			if err == nil && p.spent < spenders && b.ClearedAheadMinor > 0 {
				err = p.spendAll(b)
			}
		}
	}
	return done, err
}

// spendAll pays all that an account has to another outpost. The load may get there first.
func (p *payees) spendAll(b *api.Balance) error {
	r := p.rig
	from, err := r.network.ParseAccount(b.Account)
	if err != nil {
		return err
	}
	fields := check.Fields{From: from, To: r.population.Accounts((p.at + 1) % entry.Outpost(len(r.sites)))[0], Amount: entry.Amount(b.GetAvailableMinor())}
	if answer, err := r.pay(fields); err != nil || !answer.Accepted() {
		return err
	}
	if p.spent++; p.spent == 1 {
		p.firstSpent = time.Now()
		r.say("%s spends %s, of which %s has cleared ahead of its entries, while %s has %s payments still to come", b.Account,
			words.Amount(fields.Amount), words.Amount(b.ClearedAheadMinor), r.network.Name(p.at), grouped(r.backlog(r.progressOf(p.at))))
	}
	return nil
}

// balanceRead puts a balance in the checker's terms, but for the times of its call.
func balanceRead(b *api.Balance) check.BalanceRead {
	spent, _ := strconv.ParseInt(b.SpentAheadMinor, 10, 64) // 0 if there is none
	return check.BalanceRead{
		Available: entry.Amount(b.GetAvailableMinor()), Final: entry.Position(b.FinalPosition),
		Ahead: entry.Amount(b.ClearedAheadMinor + spent), Cleared: stampOf(b.ClearedThrough),
	}
}

// watchSpendable times a new payment until its payee can spend it, beyond the time that it and all watermarks need to arrive.
func (l *liveLane) watchSpendable(due time.Time, home entry.Outpost, number entry.Number, payee entry.Account) {
	r, request := l.rig, &api.GetPaymentRequest{Id: l.rig.id(home, number)}
	var stamp entry.Stamp
	l.poll(due.Add(r.network.Wall(r.truth.finalityFloors(l.paths, home, r.missionTime(due))[l.at])), &l.spendable, func() bool {
		if stamp == 0 {
			paid, _ := r.clients[home].GetPayment(r.ctx, request) // an outage shows as a wait
			stamp = stampOf(paid.GetEntry().GetStamp())
		}
		if b, err := r.readBalance(r.clients[l.at], l.at, payee); err == nil && stamp != 0 && stampOf(b.ClearedThrough) >= stamp {
			return true
		}
		there, _ := r.clients[l.at].GetPayment(r.ctx, request)
		return there.GetState() == api.StateFinal
	})
}
