package trace

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/workload"
)

const (
	// poorShare of accounts start with almost nothing, so that payments are
	// refused, race for a balance, and wait for credits to become final.
	poorShare = 0.4
	// reusedShare of retries change the amount, which is an error.
	reusedShare  = 0.1
	longestRetry = 2 * time.Minute
)

// Recipe describes a random trace. Its times are mission time.
type Recipe struct {
	Network  *network.Network
	Seed     uint64
	Accounts int
	Rate     float64 // payments a second
	Length   time.Duration
	// FaultEvery is the mean calm between two faults of one outpost; 0 for no faults.
	FaultEvery time.Duration
	// Habits, if set, replace the reference payments. Every account then starts with what it will spend.
	Habits []workload.Habit
}

// Write makes the trace's files in dir. The same recipe gives the same files.
func (r Recipe) Write(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	population := workload.NewPopulation(workload.Config{
		Seed: r.Seed, Accounts: r.Accounts, Outposts: len(r.Network.Outposts), Payments: int64(r.Rate*r.Length.Seconds()) + 1,
		Habits: r.Habits,
	})
	rng := rand.New(rand.NewPCG(r.Seed, 1))
	spending := r.spending(population)
	err := accountsTable.write(dir, func(yield func([]string) bool) {
		for _, o := range population.Openings() {
			if spending != nil {
				o.Balance = spending[o.Account]
			} else if rng.Float64() < poorShare {
				o.Balance = entry.Amount(rng.IntN(100_00))
			}
			if !yield([]string{r.Network.FormatAccount(o.Account), fmt.Sprint(o.Balance)}) {
				return
			}
		}
	})
	if err == nil {
		err = paymentsTable.write(dir, func(yield func([]string) bool) {
			r.payments(population, rng, func(p Payment) bool {
				return yield([]string{formatTime(p.At), p.Key, r.Network.FormatAccount(p.From), p.To, fmt.Sprint(p.Amount), p.Memo})
			})
		})
	}
	if err == nil && r.FaultEvery > 0 {
		err = faultsTable.write(dir, func(yield func([]string) bool) {
			for _, f := range r.faults(rng) {
				if !yield([]string{formatTime(f.At), f.Action, f.Target, f.Value}) {
					return
				}
			}
		})
	}
	return err
}

// spending is enough for all that each account will pay, or nil if there are no habits.
func (r Recipe) spending(population *workload.Population) map[entry.Account]entry.Amount {
	if len(r.Habits) == 0 {
		return nil
	}
	spending := map[entry.Account]entry.Amount{}
	// These random numbers decide only when a retry comes, and whether its amount is one higher.
	r.payments(population, rand.New(rand.NewPCG(r.Seed, 2)), func(p Payment) bool {
		spending[p.From] += p.Amount
		return true
	})
	return spending
}

func formatTime(d time.Duration) string { return strconv.FormatInt(d.Milliseconds(), 10) }

// payments merges the outposts' arrivals and the retries by time.
func (r Recipe) payments(population *workload.Population, rng *rand.Rand, yield func(Payment) bool) {
	type upcoming struct {
		Payment
		generator *workload.Generator // nil for a retry
	}
	var queue []upcoming
	push := func(u upcoming) {
		i, _ := slices.BinarySearchFunc(queue, u.At+1, func(u upcoming, at time.Duration) int { return cmp.Compare(u.At, at) })
		queue = slices.Insert(queue, i, u)
	}
	draw := func(g *workload.Generator, home entry.Outpost, after time.Duration) {
		at := after + g.Gap(r.Rate*population.Share(home))
		if at >= r.Length {
			return
		}
		next := g.Next()
		key := string(g.AppendKey(nil, workload.OrderedKeys, time.UnixMilli(at.Milliseconds())))
		p := Payment{at, key, next.From, r.Network.FormatAccount(next.To), next.Amount, next.Memo}
		push(upcoming{p, g})
		if next.Twice {
			// Half of the retries race their original.
			p.At += time.Duration(rng.IntN(2)) * time.Duration(rng.Int64N(int64(longestRetry)))
			if rng.Float64() < reusedShare {
				p.Amount++
			}
			push(upcoming{Payment: p})
		}
	}
	for home := range entry.Outpost(population.Outposts()) {
		draw(population.Generator(home, 0), home, 0)
	}
	for len(queue) > 0 {
		u := queue[0]
		queue = queue[1:]
		if !yield(u.Payment) {
			return
		}
		if u.generator != nil {
			draw(u.generator, u.From.Home(), u.At)
		}
	}
}
