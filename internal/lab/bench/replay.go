package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/trace"
	"meridian.example/meridian/internal/replica/folder"
)

const (
	// Payments in flight and balance readers, at each outpost.
	replayClients = 1024
	replayReaders = 6
	// The search for a linearization takes memory that grows with the square of an account's calls, so the
	// watched accounts are the busiest ones that stay under this limit.
	watchedAccounts = 200
	watchedPayments = 2000
)

// replay is one run of a trace.
type replay struct {
	*rig
	dir      string
	rows     int64
	length   time.Duration // mission time
	faults   []trace.Fault
	touches  map[entry.Account]int
	watched  map[entry.Account]bool
	attempts *check.Attempts
	gateways []*client.Client // by outpost; they gather concurrent payments into batches
	start    time.Time
	healed   atomic.Bool

	counting sync.Mutex
	outcomes map[string]int64
	latency  durations
}

// Replay runs the trace in dir against a fresh network, and checks every promise.
func Replay(ctx context.Context, o Options, dir string) (*Report, error) {
	p := &replay{dir: dir, touches: map[entry.Account]int{}, outcomes: map[string]int64{}, latency: newDurations()}
	return run(ctx, o, scenario{
		name:     "replay",
		prepare:  func(n *network.Network) error { return p.survey(ctx, n) },
		payments: func(*network.Network) int64 { return p.rows },
		openings: func(n *network.Network) iter.Seq2[network.Opening, error] { return trace.Openings(dir, n) },
		drive:    func(r *rig) error { p.rig = r; return p.drive() },
		judged: func(r *rig) {
			r.say("searching for linearizations of the calls on %d accounts", len(p.watched))
			r.report.Figures.add("linearized_accounts", len(p.watched))
			r.report.Figures.add("linearized_calls", r.checker.Linearizable(check.SearchSteps))
		},
	})
}

// survey reads the whole trace once, so that a bad row is found before anything starts.
// The payments come last, as they may take minutes.
func (p *replay) survey(ctx context.Context, n *network.Network) error {
	for f, err := range trace.Faults(p.dir) {
		if err != nil {
			return err
		}
		if err := lab.CheckFault(n, f.Action, f.Target, f.Value); err != nil {
			return fmt.Errorf("%s, at %d ms: %w", filepath.Join(p.dir, "faults.csv"), f.At.Milliseconds(), err)
		}
		p.faults, p.length = append(p.faults, f), max(p.length, f.At)
	}
	slices.SortStableFunc(p.faults, func(a, b trace.Fault) int { return cmp.Compare(a.At, b.At) })
	if _, err := folder.CollectOpenings(n, trace.Openings(p.dir, n)); err != nil {
		return err
	}
	for payment, err := range trace.Payments(p.dir, n) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		p.rows, p.length = p.rows+1, max(p.length, payment.At)
		p.touches[payment.From]++
		if to, err := n.ParseAccount(payment.To); err == nil {
			p.touches[to]++
		}
	}
	return nil
}

func (p *replay) watch() error {
	var candidates []network.Opening
	accounts := make([][]entry.Account, len(p.sites))
	p.accountsAt = func(home entry.Outpost) []entry.Account { return accounts[home] }
	for opening, err := range trace.Openings(p.dir, p.network) {
		if err != nil {
			return err
		}
		accounts[opening.Account.Home()] = append(accounts[opening.Account.Home()], opening.Account)
		if n := p.touches[opening.Account]; n > 0 && n <= watchedPayments {
			candidates = append(candidates, opening)
		}
	}
	slices.SortStableFunc(candidates, func(a, b network.Opening) int { return p.touches[b.Account] - p.touches[a.Account] })
	p.watched = map[entry.Account]bool{}
	for _, opening := range candidates[:min(len(candidates), watchedAccounts)] {
		p.watched[opening.Account] = true
		p.checker.Watch(opening.Account, opening.Balance)
	}
	if len(p.watched) == 0 && p.rows > 0 {
		p.caveat("linearizability is not checked: no open account has from 1 to %d payments", watchedPayments)
	}
	return nil
}

func (p *replay) drive() (err error) {
	if err := p.watch(); err != nil {
		return err
	}
	if p.attempts, err = p.checker.NewAttempts(p.lab.Dir(), p.rows); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.attempts.Close()) }()
	p.enter("load", "replaying %s payments and %d faults over %v of mission time", grouped(uint64(p.rows)), len(p.faults), p.length.Round(time.Second))
	var outposts sync.WaitGroup
	for home := range p.outposts() {
		c, err := p.newClient(home, func(c *client.Config) { c.NoBatching = false })
		if err != nil {
			return err
		}
		p.gateways = append(p.gateways, c)
	}
	p.start = time.Now()
	for home := range p.outposts() {
		outposts.Go(func() { p.abortOn(p.play(home)) })
	}
	p.abortOn(p.playFaults())
	outposts.Wait()
	if err := cmp.Or(p.err(), p.attempts.Settle()); err != nil {
		return err
	}
	f := &p.report.Figures
	f.add("rows", p.rows)
	var outcomes Figures
	for _, outcome := range slices.Sorted(maps.Keys(p.outcomes)) {
		outcomes.add(outcome, p.outcomes[outcome])
	}
	f.add("outcomes", outcomes)
	f.add("ack_p50_ms", p.latency.ms(50))
	f.add("ack_p99_ms", p.latency.ms(99))
	f.add("ack_max_ms", p.latency.ms(100))
	if err := p.drain(); err != nil {
		return err
	}
	f.add("max_rss_bytes", p.peakRSS())
	return nil
}

func (p *replay) due(at time.Duration) time.Time { return p.start.Add(p.network.Wall(at)) }

// play sends one outpost's rows. Each outpost reads the file for itself, so
// that one that is down holds no other up.
func (p *replay) play(home entry.Outpost) error {
	rows, reads := make(chan trace.Payment), make(chan entry.Account)
	var payers, readers sync.WaitGroup
	defer func() {
		close(rows)
		payers.Wait()
		close(reads)
		readers.Wait()
	}()
	for range replayClients {
		payers.Go(func() {
			for row := range rows {
				p.abortOn(p.pay(row, reads))
			}
		})
	}
	for range replayReaders {
		readers.Go(func() {
			for account := range reads {
				p.read(account)
			}
		})
	}
	for row, err := range trace.Payments(p.dir, p.network) {
		if err != nil {
			return err
		}
		if row.From.Home() == home {
			if !sleepUntil(p.ctx.Done(), p.due(row.At)) {
				break
			}
			rows <- row
		}
	}
	return nil
}

func (p *replay) pay(row trace.Payment, reads chan<- entry.Account) error {
	home := row.From.Home()
	to, _ := p.network.ParseAccount(row.To) // the outpost will refuse what isn't one
	// Reads beside and just after a payment are those most likely to show a fault.
	askForReads := func() {
		for _, account := range []entry.Account{row.From, to} {
			if account.Home() == home && p.watched[account] {
				select {
				case reads <- account:
				default:
				}
			}
		}
	}
	attempt := check.Attempt{
		Key: row.Key, Fields: check.Fields{From: row.From, To: to, Amount: row.Amount, Memo: row.Memo},
		Called: int64(time.Since(p.start)), Floor: p.checker.Floor(home),
	}
	askForReads()
	request := &api.Payment{Key: row.Key, From: p.network.FormatAccount(row.From), To: row.To, AmountMinor: int64(row.Amount), Memo: row.Memo}
	var message *api.Answer
	err := p.persist(func() (err error) {
		// An outage lasts as long as the trace says, so patience starts to run out only after that.
		for message, err = p.gateways[home].Pay(p.ctx, request); client.Unsettled(err) && !p.healed.Load() && p.err() == nil; {
			message, err = p.gateways[home].Pay(p.ctx, request)
		}
		return err
	})
	attempt.Returned = int64(time.Since(p.start))
	switch reason := client.Reason(err); {
	case err == nil:
	case reason == "" || client.Unsettled(err):
		return fmt.Errorf("pay with the key %s at %s: %w", row.Key, p.network.Name(home), err)
	default:
		p.count(reason, row)
		if attempt.Reason = reason; reason != api.ReasonKeyReused {
			return nil
		}
		if failed, ok := errors.AsType[*client.Error](err); ok && failed.FirstAnswer != nil {
			first := failed.FirstAnswer
			if attempt.First, err = p.readAnswer(home, &api.Answer{Outcome: first.Outcome, Id: first.Id, Reason: first.Reason}); err != nil {
				return err
			}
		}
		return p.attempts.Add(&attempt)
	}
	if attempt.Answer, err = p.readAnswer(home, message); err != nil {
		return err
	}
	p.checker.Reflected(home, attempt.Floor, attempt.Final)
	p.count(cmp.Or(attempt.Reason, api.OutcomeAccepted), row)
	if attempt.Accepted() {
		p.sites[home].acknowledged(check.Receipt{Number: attempt.Number, Fields: attempt.Fields})
		p.accepted.Add(1)
	}
	askForReads()
	return p.attempts.Add(&attempt)
}

func (p *replay) count(outcome string, row trace.Payment) {
	p.counting.Lock()
	defer p.counting.Unlock()
	p.outcomes[outcome]++
	p.latency.add(time.Since(p.due(row.At)), 1)
}

// read asks any replica, whatever state it is in. One that answers must be right.
func (p *replay) read(account entry.Account) {
	replicas := p.replicas[account.Home()]
	called := int64(time.Since(p.start))
	if balance, err := p.readBalance(replicas[rand.IntN(len(replicas))].client, account.Home(), account); err == nil {
		read := balanceRead(balance)
		read.Called, read.Returned = called, int64(time.Since(p.start))
		p.checker.ReadBalance(account, read)
	}
}
