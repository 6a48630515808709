package workload

import (
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

var memoWords = [8]string{"invoice", "order", "rent", "wages", "refund", "supplies", "freight", "ticket"}

// Payment is one request of the workload, without its key.
type Payment struct {
	From, To entry.Account
	Amount   entry.Amount
	Memo     string
	Twice    bool // the client sends it again, with the same key
}

// Generator makes the payments of one outpost. It is not safe for concurrent use.
type Generator struct {
	population *Population
	home       *community
	rng        *rand.Rand
	habits     *habits // nil for the reference workload
}

// Generator starts a sequence of payments at home. It depends only on the
// population's seed, home and worker, and is independent of every other.
func (p *Population) Generator(home entry.Outpost, worker uint64) *Generator {
	g := &Generator{
		population: p,
		home:       &p.outposts[home],
		rng:        scrambled(p.config.Seed, (worker+1)*entry.MaxOutposts+uint64(home)),
	}
	if len(p.config.Habits) > 0 {
		g.habits = newHabits(g)
	}
	return g
}

// scrambled seeds a source of random numbers. PCG's nearby seeds give related sequences, so they
// are scrambled first.
func scrambled(seed1, seed2 uint64) *rand.Rand {
	scrambler := rand.NewPCG(seed1, seed2)
	return rand.New(rand.NewPCG(scrambler.Uint64(), scrambler.Uint64()))
}

// Next draws a payment.
func (g *Generator) Next() Payment {
	p := g.next()
	if share := g.population.config.RandomMemos; share > 0 && g.rng.Float64() < share {
		p.Memo = g.randomMemo()
	}
	return p
}

// RandomMemoBytes is the length of a random memo. It is 125 characters of four bytes, each of which
// has 20 random bits.
const RandomMemoBytes = 500

func (g *Generator) randomMemo() string {
	var memo strings.Builder
	for memo.Grow(RandomMemoBytes); memo.Len() < RandomMemoBytes; {
		memo.WriteRune(1<<16 + rune(g.rng.Uint32()>>12))
	}
	return memo.String()
}

func (g *Generator) next() Payment {
	if g.habits != nil {
		p := g.habits.next()
		p.Twice = g.rng.Float64() < twiceShare
		return p
	}
	rank := g.home.zipf.draw(g.rng)
	p := Payment{From: g.home.accounts[rank], Amount: g.amount()}
	if g.rng.Float64() < regularShare {
		p.To = g.home.regulars[rank][g.rng.IntN(regularPayees)]
	} else {
		p.To = g.population.drawPayee(p.From, g.rng)
	}
	if g.rng.Float64() < memoShare {
		p.Memo = g.memo()
	}
	p.Twice = g.rng.Float64() < twiceShare
	return p
}

// Gap draws the time to the next Poisson arrival, at rate arrivals a second.
func (g *Generator) Gap(rate float64) time.Duration {
	return time.Duration(g.rng.ExpFloat64() / rate * float64(time.Second))
}

func (g *Generator) amount() entry.Amount {
	amount := medianAmount * math.Exp(amountSigma*g.rng.NormFloat64())
	if g.rng.Float64() < roundedShare {
		return max(1, entry.Amount(amount/roundedTo+0.5)) * roundedTo
	}
	return max(1, entry.Amount(amount+0.5))
}

func (g *Generator) memo() string {
	memo := append(make([]byte, 0, 16), memoWords[g.rng.IntN(len(memoWords))]...)
	memo = append(memo, ' ')
	for range 6 {
		memo = append(memo, byte('0'+g.rng.IntN(10)))
	}
	return string(memo)
}

// Stream returns the first n entries of the reference Source at home.
func (p *Population) Stream(home entry.Outpost, n int, start entry.Time, rate float64) []entry.Entry {
	return p.Source(Reference, home, start, rate).Append(make([]entry.Entry, 0, n), n)
}
