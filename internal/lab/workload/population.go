// Package workload generates seeded payment traffic.
//
// A Population is the account holders and their habits. It never changes once
// built, so any number of Generators can share it, one for each goroutine.
package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// The size of the reference workload.
const (
	ReferenceAccounts = 60_000
	// PeakRate is payments a mission second, over all outposts.
	PeakRate = 400
	// ConjunctionPayments is two weeks at PeakRate.
	ConjunctionPayments = PeakRate * 14 * 24 * 60 * 60
)

// The habits of its account holders.
const (
	localShare    = 0.7
	regularShare  = 0.5
	regularPayees = 8
	medianAmount  = 2500
	amountSigma   = 1.5
	roundedShare  = 0.3
	roundedTo     = 500
	memoShare     = 0.1
	twiceShare    = 0.01

	leastBalance = 1000_00
	// With habits, an account's spending is not known in advance. So each is funded as if it made
	// every payment of its outpost, at this amount.
	habitAmount = 1e6
)

var referenceShares = [...]float64{35, 30, 15, 15, 5}

// Config describes a population. The zero value is the reference one.
type Config struct {
	Seed     uint64
	Accounts int // over all outposts; each gets at least two
	Outposts int // up to five have the reference shares, and more have equal ones
	// Shares, if set, are the outposts' relative sizes, all above zero.
	Shares []float64
	// Sizes replaces the number of accounts at some outposts. Their shares of the payments stay.
	Sizes map[entry.Outpost]int
	// Scattered spreads each outpost's accounts over all the numbers that it has.
	Scattered bool
	// Dormant is the share of accounts that neither pay nor are paid, unless there are Habits.
	Dormant float64
	// Payments is how many payments, over all outposts, the opening balances
	// must last for. The default is a full conjunction.
	Payments int64
	// Habits, if set, replace the reference payments, in equal shares.
	Habits []Habit
	// RandomMemos is the share of payments whose memo is replaced by RandomMemoBytes of random text.
	RandomMemos float64
}

// Population is the accounts of a network, how busy each is, and whom each pays.
type Population struct {
	config   Config
	outposts []community
}

// community is the account holders of one outpost. Slices are indexed by rank
// of use, which keeps the busy accounts together in the CPU's cache.
type community struct {
	share    float64
	accounts []entry.Account
	regulars [][regularPayees]entry.Account
	zipf     alias
	// spread is how many numbers there are for each account.
	spread uint32
	abroad alias // over the other outposts, by their shares
}

// NewPopulation builds the population that c describes.
func NewPopulation(c Config) *Population {
	if c.Accounts == 0 {
		c.Accounts = ReferenceAccounts
	}
	if c.Outposts == 0 {
		c.Outposts = len(referenceShares)
	}
	if c.Payments == 0 {
		c.Payments = ConjunctionPayments
	}
	p := &Population{config: c, outposts: make([]community, c.Outposts)}
	rng := rand.New(rand.NewPCG(c.Seed, 0))
	shares := c.shares()
	placed, placedShare := 0, 0.0
	for i, share := range shares {
		placedShare += share
		size := max(2, int(math.Round(placedShare*float64(c.Accounts)))-placed)
		placed += size
		p.outposts[i] = c.newCommunity(entry.Outpost(i), cmp.Or(c.Sizes[entry.Outpost(i)], size), shares, rng)
	}
	p.drawRegulars(rng)
	return p
}

// drawRegulars misses the cache at every draw once accounts are millions, so those beyond an outpost's first part are drawn side by side.
func (p *Population) drawRegulars(rng *rand.Rand) {
	const part = 1 << 18
	draw := func(home *community, first int, rng *rand.Rand) {
		for rank := first; rank < min(first+part, len(home.accounts)); rank++ {
			for j := range regularPayees {
				home.regulars[rank][j] = p.drawPayee(home.accounts[rank], rng)
			}
		}
	}
	var parts sync.WaitGroup
	for i := range p.outposts {
		home := &p.outposts[i]
		for first := part; first < len(home.accounts); first += part {
			parts.Go(func() { draw(home, first, rand.New(rand.NewPCG(p.config.Seed, uint64(first+i)))) })
		}
		draw(home, 0, rng)
	}
	parts.Wait()
}

func (c *Config) shares() []float64 {
	shares := make([]float64, c.Outposts)
	for i := range shares {
		shares[i] = 1
	}
	if c.Outposts <= len(referenceShares) {
		copy(shares, referenceShares[:])
	}
	copy(shares, c.Shares)
	return normalize(shares)
}

func (c *Config) newCommunity(home entry.Outpost, size int, shares []float64, rng *rand.Rand) community {
	made := community{
		share:    shares[home],
		accounts: make([]entry.Account, size),
		regulars: make([][regularPayees]entry.Account, size),
		zipf:     newAlias(c.weights(size)),
		spread:   1,
	}
	if c.Scattered {
		made.spread = entry.MaxAccountNumber / uint32(size)
	}
	for rank, index := range rng.Perm(size) {
		made.accounts[rank] = entry.NewAccount(home, uint32(index)*made.spread+1)
		if made.spread > 1 {
			made.accounts[rank] += entry.Account(rng.Uint32N(made.spread))
		}
	}
	if len(shares) > 1 {
		others := append([]float64(nil), shares...)
		others[home] = 0
		made.abroad = newAlias(normalize(others))
	}
	return made
}

// weights gives the shares of the payments that so many accounts make, up to the first dormant one.
func (c *Config) weights(accounts int) []float64 {
	return zipfWeights(max(accounts-int(c.Dormant*float64(accounts)), min(accounts, 2)))
}

func zipfWeights(n int) []float64 {
	weights := make([]float64, n)
	for rank := range weights {
		weights[rank] = 1 / float64(rank+1)
	}
	return normalize(weights)
}

// drawCommunity draws the outpost of a payee.
func (p *Population) drawCommunity(payer entry.Account, rng *rand.Rand) *community {
	at := &p.outposts[payer.Home()]
	if at.abroad != nil && rng.Float64() >= localShare {
		at = &p.outposts[at.abroad.draw(rng)]
	}
	return at
}

func (p *Population) drawPayee(payer entry.Account, rng *rand.Rand) entry.Account {
	at := p.drawCommunity(payer, rng)
	for {
		if payee := at.accounts[at.zipf.draw(rng)]; payee != payer {
			return payee
		}
	}
}

// Outposts is the number of outposts.
func (p *Population) Outposts() int { return len(p.outposts) }

// Share is the fraction of all payments that are made at an outpost.
func (p *Population) Share(home entry.Outpost) float64 { return p.outposts[home].share }

// Accounts lists an outpost's accounts, busiest first. The caller must not change it.
func (p *Population) Accounts(home entry.Outpost) []entry.Account { return p.outposts[home].accounts }

// Index is an account's place among those of its outpost, in order of number.
func (p *Population) Index(a entry.Account) int {
	return int((a.Number() - 1) / p.outposts[a.Home()].spread)
}

// Openings funds every account, in order of account. Each gets half as much
// again as it is expected to spend, and no credit is counted on, because
// credits from other outposts can't be spent while one outpost is dark.
func (p *Population) Openings() []network.Opening {
	meanAmount := medianAmount * math.Exp(amountSigma*amountSigma/2)
	var all []network.Opening
	for i := range p.outposts {
		c := &p.outposts[i]
		openings := make([]network.Opening, len(c.accounts))
		weights := make([]float64, len(c.accounts))
		copy(weights, p.config.weights(len(c.accounts)))
		for rank, account := range c.accounts {
			spending := weights[rank] * c.share * float64(p.config.Payments) * meanAmount
			if len(p.config.Habits) > 0 {
				spending = min(c.share*float64(p.config.Payments)*habitAmount, float64(entry.MaxAmount)/4/float64(len(c.accounts)))
			}
			openings[p.Index(account)] = network.Opening{
				Account: account,
				Name:    fmt.Sprintf("Holder %d", account.Number()),
				Balance: leastBalance + entry.Amount(1.5*spending/leastBalance+1)*leastBalance,
			}
		}
		all = append(all, openings...)
	}
	return all
}
