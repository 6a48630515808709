//go:build long

package trial

import (
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab"
)

// promise names what a finding breaks.
type promise string

const (
	saved      promise = "saved"
	once       promise = "once"
	funded     promise = "funded"
	oneHistory promise = "one history"
	reads      promise = "reads"
	converges  promise = "converges"
)

// trial is one run against one network, and its record.
type trial struct {
	t     *testing.T
	lab   *lab.Lab
	sites []*site
	began time.Time
	// ctx ends when the network has had long enough to settle.
	ctx    context.Context
	giveUp context.CancelFunc
	run    string
	keys   atomic.Uint64
	// longTexts makes memos and names as long as they may be, and has accounts renamed.
	longTexts bool

	mu       sync.Mutex
	tally    map[string]int
	findings map[promise]int
	// atPosition and atEnd are what was seen, waiting to be held against the history.
	atPosition map[uint64][]func(*replay)
	atEnd      []func(*replay)
}

const poorAccounts, watchedAccounts = 6, 12

// site is an outpost, as its clients know it.
type site struct {
	home     entry.Outpost
	name     string
	leader   *client.Client
	replicas []replica
	// Every change to a watched account is modelled. The poor ones are among
	// them, and are kept near zero. The crowd carries the bulk of the load.
	watched, poor, crowd []entry.Account

	// The highest stream number and final position that any answer has shown.
	number, final atomic.Uint64
	latest        atomic.Pointer[write]
	// The highest advised time that a status has shown for all accounts, and that a balance has for each watched one.
	cleared   atomic.Uint64
	clearedOf [watchedAccounts]atomic.Uint64

	mu sync.Mutex
	// claims[i] explains the entry first+i. Those before first are older than the trial.
	first  uint64
	claims []claim
	kept   []*write
}

type replica struct {
	name string
	*client.Client
}

// claim is an accepted request, small enough to keep one for every payment.
type claim struct {
	fields uint64
	sent   time.Duration
}

// span is what a call must reflect at the least, and when it was made and answered.
type span struct {
	number, final uint64
	sent, ended   time.Duration
}

// fields is the part of an entry that its requester chose.
type fields struct {
	kind     entry.Kind
	from, to entry.Account
	amount   int64
	memo     string
}

var fieldSeed = maphash.MakeSeed()

func (f fields) sum() uint64 { return maphash.Comparable(fieldSeed, f) | 1 }

func newTrial(t *testing.T, l *lab.Lab) *trial {
	tr := &trial{
		t: t, lab: l, began: time.Now(), run: fmt.Sprintf("%x", time.Now().UnixMilli()),
		tally: map[string]int{}, findings: map[promise]int{}, atPosition: map[uint64][]func(*replay){},
	}
	tr.ctx, tr.giveUp = context.WithCancel(t.Context())
	t.Cleanup(tr.giveUp)
	for i, name := range l.Network.Names() {
		s := &site{home: entry.Outpost(i), name: name}
		config, err := l.ClientConfig(s.home)
		tr.must(err)
		// One attempt a call, since each attempt's answer is a promise of its own.
		config.MaxAttempts, config.NoBatching, config.Timeout = 1, true, 3*time.Second
		s.leader = tr.dial(config)
		for _, r := range l.ReplicasAt(s.home) {
			config.Addresses, config.Pinned = []string{r.API}, true
			s.replicas = append(s.replicas, replica{r.Name, tr.dial(config)})
		}
		tr.sites = append(tr.sites, s)
	}
	tr.findAccounts()
	for _, s := range tr.sites {
		// The first entry marks where the trial's part of the stream begins.
		tr.settle(tr.operation(s, fields{kind: entry.Deposit, to: s.watched[0], amount: 1}), s.leader)
	}
	return tr
}

func (tr *trial) dial(config client.Config) *client.Client {
	c, err := client.New(config)
	tr.must(err)
	tr.t.Cleanup(c.Close)
	return c
}

func (tr *trial) must(err error) {
	tr.t.Helper()
	if err != nil {
		tr.t.Fatal(err)
	}
}

// findAccounts shares out the accounts that the history begins with.
func (tr *trial) findAccounts() {
	for r, err := range tr.history(tr.sites[0].leader, 0) {
		tr.must(err)
		if r.kind != entry.Open {
			break
		}
		if s := tr.sites[r.to.Home()]; len(s.watched) < watchedAccounts {
			s.watched = append(s.watched, r.to)
		} else {
			s.crowd = append(s.crowd, r.to)
		}
	}
	for _, s := range tr.sites {
		if len(s.crowd) == 0 {
			tr.t.Fatalf("%s needs more than %d accounts", s.name, watchedAccounts)
		}
		s.poor = s.watched[:poorAccounts]
	}
}

func (tr *trial) now() time.Duration { return time.Since(tr.began) }

func (tr *trial) account(a entry.Account) string { return tr.lab.Network.FormatAccount(a) }

func (tr *trial) begin(s *site) span {
	return span{number: s.number.Load(), final: s.final.Load(), sent: tr.now()}
}

// advised is the least that an account has been advised of, or nil. With no restore, that is never taken back.
func (s *site) advised(account entry.Account) *timestamppb.Timestamp {
	i := slices.Index(s.watched, account)
	if i < 0 {
		return nil
	}
	return entry.Timestamp(entry.Stamp(max(s.cleared.Load(), s.clearedOf[i].Load())))
}

func raiseTime(highest *atomic.Uint64, to *timestamppb.Timestamp) {
	if to != nil {
		raise(highest, uint64(to.AsTime().UnixNano()))
	}
}

// end closes a call that was answered at a final position, which may never fall at an outpost.
func (tr *trial) end(s *site, call *span, final uint64) {
	call.ended = tr.now()
	tr.require(final >= call.final, oneHistory, "%s showed final position %d, and then %d", s.name, call.final, final)
	raise(&s.final, final)
}

func raise(highest *atomic.Uint64, to uint64) {
	for was := highest.Load(); was < to && !highest.CompareAndSwap(was, to); {
		was = highest.Load()
	}
}

// require reports the first few breaches of each promise, and counts the rest.
func (tr *trial) require(holds bool, p promise, format string, args ...any) bool {
	if holds {
		return true
	}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if tr.findings[p]++; tr.findings[p] <= 5 {
		tr.t.Errorf("%v: BROKEN (%s): %s", tr.now().Round(time.Millisecond), p, fmt.Sprintf(format, args...))
	}
	return false
}

func (tr *trial) count(what string, n int) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.tally[what] += n
}

// expectAt checks something once the replay has reached a position.
func (tr *trial) expectAt(position uint64, check func(*replay)) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.atPosition[position] = append(tr.atPosition[position], check)
}

// expect checks something once the whole history has been replayed.
func (tr *trial) expect(check func(*replay)) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.atEnd = append(tr.atEnd, check)
}

func (tr *trial) report() {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	var text strings.Builder
	for _, what := range slices.Sorted(maps.Keys(tr.tally)) {
		fmt.Fprintf(&text, "\n%10d %s", tr.tally[what], what)
	}
	tr.t.Logf("after %v, breaches: %v%s", tr.now().Round(time.Second), tr.findings, &text)
}

func pick[T any](choices []T) T { return choices[rand.IntN(len(choices))] }

// sleep reports whether ctx is still live after d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
