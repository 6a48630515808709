package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
)

// DatedOptions sizes the scenario of dated payments.
type DatedOptions struct {
	// Mars has Wages accounts, and each is paid one wage. They fall due together, DueAfter into a blackout.
	Wages    int
	DueAfter time.Duration
}

const (
	usualWaiting = 10_000_000
	// largestDated is an amount that even the quietest payer can afford many times.
	largestDated = 50_00
	// leastWageRate is the payments a wall second that the wages' date allows for.
	leastWageRate = 50_000
	// Acknowledgements are timed for timedFor before the wages fall due, and for as long around that moment.
	timedFor = 6 * time.Second
)

type dated struct {
	*rig
	DatedOptions
	mars entry.Outpost
	due  entry.Time
	// lastWages has each outpost's last, which are released last.
	lastWages map[entry.Outpost]check.Receipt
}

// Dated leaves Options.Payments credits waiting on Mars for years. It then has a wage for each of Mars's accounts fall
// due in a blackout, and times their release and the acknowledgements beside it.
func Dated(ctx context.Context, o Options, sizes DatedOptions) (*Report, error) {
	o.setDefaults()
	o.Payments, o.sizes = cmp.Or(o.Payments, usualWaiting), map[entry.Outpost]int{}
	d := &dated{DatedOptions: sizes, lastWages: map[entry.Outpost]check.Receipt{}}
	return run(ctx, o, scenario{
		name: "dated",
		prepare: func(n *network.Network) (err error) {
			if d.mars, err = n.Outpost("mars"); err != nil {
				return fmt.Errorf("%w: this scenario needs an outpost named mars", ErrUsage)
			}
			o.sizes[d.mars] = d.Wages
			return nil
		},
		payments: func(n *network.Network) int64 {
			return o.Payments + 2*int64(d.Wages) + int64(o.Rate*n.Mission(2*timedFor).Seconds())
		},
		drive: func(r *rig) error {
			d.rig = r
			for _, phase := range []func() error{d.payFarAhead, d.payWages, d.release, d.spend, r.drain} {
				if err := phase(); err != nil {
					return err
				}
			}
			r.reportFootprint()
			return nil
		},
	})
}

// pay makes payments from one outpost, which must all be accepted.
func (d *dated) pay(rows []check.Receipt) error {
	home, request := rows[0].From.Home(), new(api.PayBatchRequest)
	for _, r := range rows {
		request.Payments = append(request.Payments, &api.Payment{
			Key: client.NewKey(), From: d.names.of(r.From), To: d.names.of(r.To), AmountMinor: int64(r.Amount),
		})
	}
	dated := request.WithDates(func(i int, p *api.DatedPayment) { p.ReleaseAt = entry.Timestamp(rows[i].Release) })
	var response *api.PayBatchResponse
	if err := d.persist(func() (err error) { response, err = d.clients[home].PayDatedBatch(d.ctx, dated); return err }); err != nil {
		return err
	}
	reach := check.Reach{Final: entry.Position(response.FinalPosition)}
	for i, message := range response.Answers {
		answer, err := d.readAnswer(home, message)
		if err != nil || !answer.Accepted() {
			return cmp.Or(err, fmt.Errorf("a payment from %s was %v", d.names.of(rows[i].From), answer))
		}
		rows[i].Number, reach.Cleared = answer.Number, max(reach.Cleared, answer.Cleared)
	}
	d.checker.Acknowledged(home, reach, rows...)
	d.sites[home].acknowledged(rows[len(rows)-1])
	d.accepted.Add(int64(len(rows)))
	return nil
}

// payMany has the workload's payers at each outpost in turn pay n accounts on Mars. payee gives the i-th, and its time.
// The result has the last payment of each outpost.
func (d *dated) payMany(n int, payee func(i int, rng *rand.Rand) (entry.Account, entry.Time)) (map[entry.Outpost]check.Receipt, error) {
	var senders errgroup.Group
	var mu sync.Mutex
	last := map[entry.Outpost]check.Receipt{}
	senders.SetLimit(2 * len(d.sites))
	for first := 0; first < n && d.err() == nil; first += capacityBatch {
		home := entry.Outpost(first / capacityBatch % len(d.sites))
		payers := d.population.Generator(home, d.sites[home].requests.Add(1))
		senders.Go(func() error {
			rows, rng := make([]check.Receipt, min(capacityBatch, n-first)), rand.New(rand.NewPCG(d.options.Seed, uint64(first)))
			for i := range rows {
				p := payers.Next()
				rows[i].From, rows[i].Amount = p.From, min(p.Amount, largestDated)
				rows[i].To, rows[i].Release = payee(first+i, rng)
			}
			err := d.pay(rows)
			mu.Lock()
			defer mu.Unlock()
			if r := rows[len(rows)-1]; r.Number > last[home].Number {
				last[home] = r
			}
			return err
		})
	}
	return last, cmp.Or(senders.Wait(), d.err())
}

// payFarAhead scatters its times, by the second, over the four years after next month.
func (d *dated) payFarAhead() error {
	const month, seconds = 31 * 24 * time.Hour, 4 * 365 * 24 * 3600
	d.enter("waiting", "dating %s payments to Mars years ahead", grouped(uint64(d.options.Payments)))
	began, payees := time.Now(), d.population.Accounts(d.mars)
	first := d.missionTime(began).Reading().Add(month + d.DueAfter)
	_, err := d.payMany(int(d.options.Payments), func(_ int, rng *rand.Rand) (entry.Account, entry.Time) {
		return payees[rng.IntN(len(payees))], first.Add(time.Duration(rng.IntN(seconds)) * time.Second)
	})
	if err != nil {
		return err
	}
	d.report.Figures.add("waiting", d.options.Payments)
	d.report.Figures.add("dated_per_s", math.Round(float64(d.options.Payments)/time.Since(began).Seconds()))
	return d.drain()
}

func (d *dated) payWages() (err error) {
	var light time.Duration
	for _, l := range d.network.Links {
		light = max(light, l.Delay)
	}
	sending := 3*timedFor + time.Duration(d.Wages)*time.Second/leastWageRate
	d.due = d.missionTime(time.Now().Add(sending)).Reading().Add(light + d.DueAfter)
	d.enter("wages", "paying %s wages", grouped(uint64(d.Wages)))
	payees := d.population.Accounts(d.mars)
	if d.lastWages, err = d.payMany(len(payees), func(i int, _ *rand.Rand) (entry.Account, entry.Time) { return payees[i], d.due }); err != nil {
		return err
	}
	d.report.Figures.add("wages", len(payees))
	return d.drain()
}

// release darkens Mars, and runs the reference load before the wages fall due and as they do.
func (d *dated) release() error {
	if err := d.faults("blackout", d.network.Name(d.mars)); err != nil {
		return err
	}
	dark := d.due.Sub(d.missionTime(time.Now()))
	rest := d.network.Wall(dark) - timedFor - time.Second
	if rest < 0 {
		return fmt.Errorf("%w: the wages became final too late to time their release; raise --due-after", ErrUsage)
	}
	f := &d.report.Figures
	f.add("dark_before_due_s", dark.Seconds())
	d.slack += d.network.Wall(dark)
	d.enter("dark", "Mars is dark, and the wages are due in %v of mission time", dark.Round(time.Second))
	d.sleep(rest)
	for _, when := range []string{"before", "releasing"} {
		l := d.startLoad(traffic{rate: d.wallRate(), batch: cmp.Or(d.options.Batch, 1), clients: d.options.Clients, duration: timedFor})
		if err := l.wait(); err != nil {
			return err
		}
		f.add("ack_p99_"+when+"_ms", l.outposts[d.mars].latency.ms(99))
		f.add("ack_max_"+when+"_ms", l.outposts[d.mars].latency.ms(100))
	}
	return nil
}

// spend has the last wages spent in the dark, and then ends the blackout.
func (d *dated) spend() error {
	var latest time.Duration
	for home, wage := range d.lastWages {
		var found *api.GetPaymentResponse
		err := d.await("the wages to be released", func() (_ bool, err error) {
			found, err = d.clients[d.mars].GetPayment(d.ctx, &api.GetPaymentRequest{Id: d.id(home, wage.Number), Unreleased: true})
			return found.GetEntry().GetSpendableBy() != nil, err
		})
		if err != nil {
			return err
		}
		latest = max(latest, entry.TimeOf(found.Entry.SpendableBy.AsTime()).Sub(d.due))
		if err := d.spendAllOf(wage.To, wage.From); err != nil {
			return err
		}
	}
	d.report.Figures.add("released_s", latest.Seconds())
	return d.faults("restore", d.network.Name(d.mars))
}

// spendAllOf leaves it to the checker to see that the money had been released.
func (d *dated) spendAllOf(from, to entry.Account) error {
	b, err := d.clients[d.mars].GetBalance(d.ctx, &api.GetBalanceRequest{Account: d.names.of(from)})
	if err != nil {
		return err
	}
	return d.pay([]check.Receipt{{Fields: check.Fields{From: from, To: to, Amount: entry.Amount(b.GetAvailableMinor())}}})
}
