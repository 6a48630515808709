package workload

import (
	"math"
	"math/rand/v2"

	"meridian.example/meridian/internal/base/entry"
)

// Habit is a kind of traffic that repeats itself as real payments do.
type Habit string

// The habits.
const (
	// Shops has customers who return to a few shops and buy from their price lists.
	Shops Habit = "shops"
	// Invoices has firms that pay their suppliers in runs, quoting invoice numbers that count up.
	Invoices Habit = "invoices"
	// Wages has employers who pay the same staff in the same order, mostly the same amounts.
	Wages Habit = "wages"
	// Machines has meters that are read in turn and pay a tariff for what they used.
	Machines Habit = "machines"
	// Friends has people who pay each other round amounts, with free text.
	Friends Habit = "friends"
)

// Habits lists them all.
var Habits = []Habit{Shops, Invoices, Wages, Machines, Friends}

var habitRuns = map[Habit]func(*habits) []Payment{
	Shops: (*habits).purchase, Invoices: (*habits).paymentRun, Wages: (*habits).payroll,
	Machines: (*habits).meterRound, Friends: (*habits).gift,
}

// customs are the parameters of the habits. Each seed draws its own, so that a codec which is
// tuned on some seeds meets different traffic on others.
type customs struct {
	switching  float64 // the chance that the next payment is of a freshly drawn habit
	loyalty    float64 // the chance that a payee is one of the payer's usual ones
	usual      int     // how many usual payees a payer has
	catalogue  int     // the most prices that a payee has
	standing   float64 // the share of pairs whose amount doesn't change
	staff      int     // the most people on a payroll, and meters in a round
	absence    float64 // the chance that one of them is left out of a run
	vocabulary int     // words in free text
}

func drawCustoms(seed uint64) customs {
	rng := traits(seed, 0, 0)
	between := func(low, high float64) float64 { return low * math.Pow(high/low, rng.Float64()) }
	return customs{
		switching: between(0.02, 0.5), loyalty: between(0.6, 0.95), usual: int(between(3, 20)),
		catalogue: int(between(8, 200)), standing: between(0.2, 0.8), staff: int(between(30, 600)),
		absence: between(0.01, 0.15), vocabulary: int(between(300, 5000)),
	}
}

// trait names a lasting fact about an account or a pair.
type trait uint64

const (
	usualPayee trait = iota + 1
	priceList
	price
	memoStyle
	standingAmount
	staffList
	spelling
)

// traits gives the same random numbers whenever it is asked about the same subject, so lasting
// facts need no memory.
func traits(seed uint64, t trait, subject uint64) *rand.Rand {
	return scrambled(seed+uint64(t)<<56, subject)
}

func pair(a entry.Account, b uint32) uint64 { return uint64(a)<<32 | uint64(b) }

// habits makes one generator's payments. Each habit makes a run of payments at a time, and the
// runs of different habits interleave.
type habits struct {
	*Generator
	customs
	waiting [][]Payment // the rest of each habit's run
	current int
	counts  map[counter]int
}

// counter names a number that only rises, such as a payee's invoice number.
type counter struct {
	habit   Habit
	account entry.Account
}

func newHabits(g *Generator) *habits {
	c := &g.population.config
	return &habits{
		Generator: g, customs: drawCustoms(c.Seed),
		waiting: make([][]Payment, len(c.Habits)), counts: map[counter]int{},
	}
}

func (h *habits) next() Payment {
	if h.rng.Float64() < h.switching {
		h.current = h.rng.IntN(len(h.waiting))
	}
	run := &h.waiting[h.current]
	for len(*run) == 0 {
		*run = habitRuns[h.population.config.Habits[h.current]](h)
	}
	p := (*run)[0]
	*run = (*run)[1:]
	if p.To == p.From {
		p.To = h.population.drawPayee(p.From, h.rng)
	}
	return p
}

func (h *habits) traits(t trait, subject uint64) *rand.Rand {
	return traits(h.population.config.Seed, t, subject)
}

// advance raises a counter and returns it.
func (h *habits) advance(habit Habit, account entry.Account, by int) int {
	h.counts[counter{habit, account}] += by
	return h.counts[counter{habit, account}]
}

// skewed draws from 0 to n-1, with a chance that falls about as 1/(i+1).
func skewed(rng *rand.Rand, n int) int {
	return min(n-1, int(math.Pow(float64(n+1), rng.Float64()))-1)
}

// person draws one of the outpost's accounts. People differ less in how busy they are than firms do.
func (h *habits) person() entry.Account {
	u := h.rng.Float64()
	return h.home.accounts[int(u*u*float64(len(h.home.accounts)))]
}

// firm draws a business, which is one of the busiest twentieth of an outpost's accounts.
func firm(rng *rand.Rand, at *community) entry.Account {
	return at.accounts[skewed(rng, max(2, len(at.accounts)/20))]
}

// someone draws any account, with equal chances.
func someone(rng *rand.Rand, at *community) entry.Account {
	return at.accounts[rng.IntN(len(at.accounts))]
}

// payee draws one of the payer's usual payees, or now and then a stranger.
func (h *habits) payee(payer entry.Account, draw func(*rand.Rand, *community) entry.Account) entry.Account {
	rng := h.rng
	if rng.Float64() < h.loyalty {
		rng = h.traits(usualPayee, pair(payer, uint32(skewed(rng, h.usual))))
	}
	return draw(rng, h.population.drawCommunity(payer, rng))
}

// logNormal draws an amount of at least 1.
func logNormal(rng *rand.Rand, median, sigma float64) entry.Amount {
	return 1 + entry.Amount(median*math.Exp(sigma*rng.NormFloat64()))
}
