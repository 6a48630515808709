package bench

import (
	"math/rand/v2"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
)

// Wages are spread evenly over this range.
const leastWage, mostWage = 1000_00, 5000_00

// payroll turns other outposts' payments into one wage for each account of an outpost, in a random order.
type payroll struct {
	at    entry.Outpost
	wages []wage
	drawn atomic.Int64
}

type wage struct {
	to     entry.Account
	amount entry.Amount
}

func (r *rig) newPayroll(at entry.Outpost) *payroll {
	p, rng := &payroll{at: at}, rand.New(rand.NewPCG(r.options.Seed, uint64(at)))
	for _, account := range r.population.Accounts(at) {
		p.wages = append(p.wages, wage{account, entry.Amount(leastWage + rng.Int64N(mostWage-leastWage))})
	}
	return p
}

// rewrite makes a payment the next wage, if it can be one.
func (p *payroll) rewrite(payment *workload.Payment) {
	if payment.From.Home() == p.at || p.done() {
		return
	}
	if n := p.drawn.Add(1); n <= int64(len(p.wages)) {
		payment.To, payment.Amount = p.wages[n-1].to, p.wages[n-1].amount
	}
}

func (p *payroll) done() bool { return p.drawn.Load() >= int64(len(p.wages)) }
