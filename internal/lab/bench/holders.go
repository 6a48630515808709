package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/xdiag"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	usualHolders, holdersPhase = 10_000, 10 * time.Second
	// holdersSettle is how long the number of waiting holders must stand still before the replica counts as full.
	holdersSettle = 2 * time.Second
	// Holders that lose their connections come back within reconnectSpread. At one instant, they would hold up the payers in this same process.
	reconnectSpread = 500 * time.Millisecond
	// reconnectBytes is three times what a holder allocates to come back over TLS.
	reconnectBytes = 256 << 10
)

// Holders times payments and news at one outpost, while so many holders wait for news, each with a token and a connection.
// They wait at a follower, and all go to the leader when that is killed.
func Holders(ctx context.Context, o Options, count int, secure bool) (*Report, error) {
	o.setDefaults()
	count, o.Duration = cmp.Or(count, usualHolders), cmp.Or(o.Duration, holdersPhase)
	if o.Speed, o.Accounts = cmp.Or(o.Speed, 1), cmp.Or(o.Accounts, 2*count); o.Network == nil {
		o.Outposts = cmp.Or(o.Outposts, 1)
	}
	return run(ctx, o, scenario{
		name: "holders",
		prepare: func(n *network.Network) error {
			if len(n.Outposts) != 1 || len(n.Outposts[0].Replicas) < 3 || o.Accounts < count {
				return fmt.Errorf("%w: holders needs one outpost of at least three replicas, and an account for each holder", ErrUsage)
			}
			for i := 0; secure && o.Attach == "" && i < len(n.Outposts[0].Replicas); i++ {
				n.Outposts[0].Replicas[i].API = lab.SecureLoopback
			}
			return nil
		},
		payments: func(n *network.Network) int64 { return int64(4 * o.Rate * n.Mission(o.Duration).Seconds()) },
		drive:    func(r *rig) error { return (&crowd{rig: r, size: count}).drive() },
	})
}

// crowd is the holders of one run.
type crowd struct {
	*rig
	size   int
	config client.Config
	// at is the address that they call.
	at atomic.Pointer[string]

	mu sync.Mutex
	// heard has the time at which each payment's payee first saw it, by its id. refusedAt has each holder, and when it was last turned away.
	heard     map[string]time.Time
	refusedAt map[entry.Account]time.Time
	refusals  durations
}

func (c *crowd) drive() (err error) {
	c.heard, c.refusedAt, c.refusals = map[string]time.Time{}, map[entry.Account]time.Time{}, newDurations()
	if c.config, err = c.lab.ClientConfig(0); err != nil {
		return err
	}
	leader, err := c.lab.Leader(c.ctx, 0)
	if err != nil {
		return err
	}
	follower := slices.DeleteFunc(c.lab.ReplicasAt(0), func(r lab.Replica) bool { return r.Name == leader.Name })[0]
	lasting := func() { c.sleep(c.options.Duration) }
	rpc.ExpectConnections(2 * c.size)
	c.timeQuiet("alone", leader)
	c.timeLoad("alone", lasting)

	c.enter("connect", "connecting %s holders to %s", grouped(uint64(c.size)), follower.Name)
	c.at.Store(&follower.API)
	var holders sync.WaitGroup
	defer holders.Wait()
	waiting, leave := context.WithCancel(c.ctx)
	defer leave()
	for _, account := range c.accountsAt(0)[:c.size] {
		holders.Go(func() { c.abortOn(c.follow(waiting, account)) })
	}
	f := &c.report.Figures
	held, _ := c.awaitHouse(follower)
	f.add("held_at_follower", held)
	c.timeLoad("at_follower", lasting)

	collect := postponeCollection(c.size * reconnectBytes)
	c.timeLoad("reconnecting", func() {
		defer c.diag()()
		c.at.Store(&leader.API)
		c.abortOn(c.faults("kill", follower.Name))
		held, took := c.awaitHouse(leader)
		f.add("held_at_leader", held)
		f.add("reconnect_s", took.Seconds())
	})
	collect()
	c.timeQuiet("at_leader", leader)
	c.mu.Lock()
	c.refusals = newDurations() // so far they have included the crowd's handshakes
	c.mu.Unlock()
	c.timeLoad("at_leader", lasting)

	leave()
	if holders.Wait(); c.refusals.micros.TotalCount() > 0 {
		f.add("refusal_p99_ms", c.refusals.ms(99))
	}
	if err := cmp.Or(c.faults("restart", follower.Name), c.drain()); err != nil {
		return err
	}
	f.add("max_rss_bytes", c.peakRSS())
	return nil
}

// postponeCollection keeps this process from collecting its garbage until it has so many bytes more, or collect is called.
// A collection amid the holders' handshakes holds up the payers beside them for over 100 ms, which would count as the ledger's (journal/single-payments.md).
func postponeCollection(bytes int) (collect func()) {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	limit := debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(memory.Sys-memory.HeapIdle)+int64(bytes)))
	percent := debug.SetGCPercent(-1)
	return func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
		runtime.GC()
	}
}

// timeQuiet reports a replica's use of the processor with no load.
func (c *crowd) timeQuiet(phase string, of lab.Replica) {
	if xdiag.On("h") {
		return
	}
	const used = "process_cpu_seconds_total"
	c.sleep(settleFor)
	before := c.metric(of, used)
	c.sleep(holdersSettle)
	c.report.Figures.add("quiet_cores_"+phase, (c.metric(of, used)-before)/holdersSettle.Seconds())
}

// timeLoad runs the load during meanwhile, and reports how long payments took to be acknowledged, and to be seen by payees who were never turned away.
func (c *crowd) timeLoad(phase string, meanwhile func()) {
	type payment struct {
		due    time.Time
		number entry.Number
		payee  entry.Account
	}
	var paid []payment
	var worst [25]time.Duration
	t0 := time.Now()
	defer func() {
		if phase == "reconnecting" {
			fmt.Print("LINE")
			for _, w := range worst {
				fmt.Print(" ", w.Milliseconds())
			}
			fmt.Println()
		}
	}()
	c.enter(phase, "sending %s payments a second: %s", grouped(uint64(c.wallRate())), phase)
	l := c.startLoad(traffic{rate: c.wallRate(), batch: cmp.Or(c.options.Batch, 1), clients: c.options.Clients, accepted: func(due time.Time, r *check.Receipt) {
		took := time.Since(due)
		c.mu.Lock()
		defer c.mu.Unlock()
		if i := due.Sub(t0) / (100 * time.Millisecond); i >= 0 && i < 25 {
			worst[i] = max(worst[i], took)
		}
		paid = append(paid, payment{due, r.Number, r.To})
	}})
	meanwhile()
	c.abortOn(l.stop())
	c.report.Figures.add("ack_p99_"+phase+"_ms", l.total().latency.ms(99))
	news := newDurations()
	for _, p := range paid {
		c.abortOn(c.await("the payee of "+c.id(0, p.number)+" to hear of it", func() (bool, error) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if refused, follows := c.refusedAt[p.payee]; !follows || refused.After(l.began.Add(-holdersSettle)) {
				return true, nil
			}
			at, heard := c.heard[c.id(0, p.number)]
			if heard {
				news.add(at.Sub(p.due), 1)
			}
			return heard, nil
		}))
	}
	if news.micros.TotalCount() > 0 {
		c.report.Figures.add("news_p99_"+phase+"_ms", news.ms(99))
	}
}

// follow is one holder, who asks as the Go client does.
func (c *crowd) follow(ctx context.Context, account entry.Account) error {
	secret, err := c.lab.Admin.IssueToken(token.Claims{Role: token.Holder, Account: account, Expires: time.Now().Add(24 * time.Hour)})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx) // so that the holders' calls share no lock
	defer cancel()
	var peer *rpc.Peer
	request := &api.AccountFeedRequest{Account: c.names.of(account)}
	for ctx.Err() == nil {
		if at := *c.at.Load(); peer == nil || peer.Address != at {
			peer = rpc.NewPeer(rpc.EndpointAt(at), c.config.TLS)
			defer peer.Close()
		}
		page, asked := new(api.AccountFeedPage), time.Now()
		_, problem := peer.Do(ctx, &rpc.Call{Procedure: apiconnect.LedgerGetAccountFeedProcedure, Token: secret, Request: request, Response: page, Deadline: asked.Add(2 * api.MaxWait), DialFor: api.MaxWait})
		if c.note(account, page, problem, asked); problem == nil {
			request.Cursor, request.Wait = page.Cursor, durationpb.New(api.MaxWait)
		} else {
			rpc.Pause(ctx, problem.RetryAfter+rand.N(reconnectSpread))
		}
	}
	return nil
}

func (c *crowd) note(account entry.Account, page *api.AccountFeedPage, problem *rpc.Problem, asked time.Time) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if problem != nil && problem.RetryAfter > 0 {
		c.refusedAt[account] = now
		c.refusals.add(now.Sub(asked), 1)
	} else if _, known := c.refusedAt[account]; !known && problem == nil {
		c.refusedAt[account] = time.Time{}
	}
	for _, e := range page.Entries {
		if _, seen := c.heard[e.Id]; !seen && e.To == c.names.of(account) {
			c.heard[e.Id] = now
		}
	}
}

// awaitHouse waits until a replica holds nearly all the holders, or takes no more. Some are always between two calls.
func (c *crowd) awaitHouse(at lab.Replica) (held int, took time.Duration) {
	for began := time.Now(); held < c.size-c.size/1000 && time.Since(began) < cmp.Or(took, time.Minute)+holdersSettle && c.sleep(awaitPoll); {
		if now := int(c.metric(at, "meridian_held_calls")); now > held {
			held, took = now, time.Since(began)
		}
	}
	return held, took
}

// metric gives 0 if the replica doesn't answer.
func (r *rig) metric(of lab.Replica, name string) float64 { return r.scrape(of).value(name) }

// metricsPage is a replica's metrics as text, or nil if it did not answer.
type metricsPage []byte

func (r *rig) scrape(of lab.Replica) metricsPage {
	config, err := r.lab.ClientConfig(of.Home)
	if err != nil {
		return nil
	}
	request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, network.Origin(of.API)+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := (&http.Transport{TLSClientConfig: config.TLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return text
}

// value is that of the first series whose name begins with a regular expression, or 0.
func (p metricsPage) value(name string) (value float64) {
	if match := regexp.MustCompile(`(?m)^` + name + `\S* (\S+)$`).FindSubmatch(p); match != nil {
		value, _ = strconv.ParseFloat(string(match[1]), 64)
	}
	return value
}
