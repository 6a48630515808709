//go:build long

package cli_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/replica/vault/vaulttest"
)

var (
	stormSeed   = flag.Uint64("storm-seed", 1, "chooses the outposts that TestRestoreStorm destroys, and their blackouts")
	stormRounds = flag.Int("storm-rounds", 4, "how often it destroys some")
)

const fewestAnswers = 10

// answered is a request that an outpost has answered. check says how it fares now, if that is wrong.
type answered struct {
	at    time.Time
	check func(*client.Client) error
}

// restoreStorm keeps the outposts of a runbook's network busy, and remembers every answer.
type restoreStorm struct {
	*operator
	mu      sync.Mutex
	answers [3][]answered
	serial  int
	// rows is the size of a batch. Each outpost gets up to 50 batches a second.
	rows int
	// longTexts makes memos as long as they may be, and gives accounts such names. `verify` checks those at every outpost.
	longTexts bool
}

func (s *restoreStorm) text(short string) string {
	if !s.longTexts {
		return short
	}
	return workload.Longest(short)
}

func (s *restoreStorm) client(home entry.Outpost, token string) *client.Client {
	config, err := s.lab().ClientConfig(home)
	s.check(err)
	if config.Timeout = 2 * time.Minute; token != "" {
		config.Token = token
	}
	c, err := client.New(config)
	s.check(err)
	s.t.Cleanup(c.Close)
	return c
}

func (s *restoreStorm) note(home entry.Outpost, check func(*client.Client) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers[home] = append(s.answers[home], answered{time.Now(), check})
}

func (s *restoreStorm) key() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serial++
	return fmt.Sprint("storm-", s.serial)
}

func (s *restoreStorm) keysUsed() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.serial
}

// pay sends a batch, of which the last row is refused. Each row must get its first answer for ever.
func (s *restoreStorm) pay(ctx context.Context, c *client.Client, home entry.Outpost) {
	batch, from := &api.PayBatchRequest{}, outpostNames[home]+":1"
	for i := range s.rows {
		key := s.key()
		batch.Payments = append(batch.Payments, &api.Payment{Key: key, From: from, To: outpostNames[(int(home)+1+i%2)%3] + ":1", AmountMinor: 1 + int64(i/(s.rows-1))<<40, Memo: s.text(key)})
	}
	first, err := c.PayBatch(ctx, batch)
	if err != nil {
		return
	}
	s.note(home, func(c *client.Client) error {
		again, err := c.PayBatch(s.t.Context(), batch)
		for i, a := range again.GetAnswers() {
			if was := first.Answers[i]; !a.Replayed || a.Id != was.Id || a.Reason != was.Reason {
				return fmt.Errorf("%s got %v, and now gets %v", batch.Payments[i].Key, was, a)
			}
		}
		return err
	})
}

// guard freezes a new account, and revokes a token of it.
func (s *restoreStorm) guard(ctx context.Context, c *client.Client, home entry.Outpost) {
	opened, err := c.OpenAccount(ctx, &api.OpenAccountRequest{Key: s.key(), Name: s.key()})
	if err != nil {
		return
	}
	if s.longTexts {
		if _, err := c.RenameAccount(ctx, &api.RenameAccountRequest{Key: s.key(), Account: opened.Account, Name: s.text(opened.Account)}); err != nil {
			return
		}
	}
	balance := &api.GetBalanceRequest{Account: opened.Account}
	if _, err := c.Freeze(ctx, &api.FreezeRequest{Key: s.key(), Account: opened.Account}); err != nil {
		return
	}
	s.note(home, func(c *client.Client) error {
		if b, err := c.GetBalance(s.t.Context(), balance); err != nil || !b.Frozen {
			return fmt.Errorf("%s was frozen, and gives %v, %w", opened.Account, b, err)
		}
		return nil
	})
	var tokens [2]*api.IssueTokenResponse
	for i := range tokens {
		if tokens[i], err = c.IssueToken(ctx, &api.IssueTokenRequest{Key: s.key(), Account: opened.Account}); err != nil {
			return
		}
	}
	if _, err := c.RevokeToken(ctx, &api.RevokeTokenRequest{Id: tokens[0].Token.Id}); err != nil {
		return
	}
	s.note(home, func(*client.Client) error {
		if _, err := s.client(home, tokens[0].Secret).GetBalance(s.t.Context(), balance); client.Reason(err) != api.ReasonTokenRevoked {
			return fmt.Errorf("a revoked token of %s gives %w", opened.Account, err)
		}
		_, err := s.client(home, tokens[1].Secret).GetBalance(s.t.Context(), balance)
		return err
	})
}

// load keeps every outpost busy until stop is called.
func (s *restoreStorm) load() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var working sync.WaitGroup
	for home := range entry.Outpost(3) {
		c := s.client(home, "")
		repeat := func(pause time.Duration, act func(context.Context, *client.Client, entry.Outpost)) {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				act(ctx, c, home)
			}
		}
		working.Go(func() { repeat(20*time.Millisecond, s.pay) })
		working.Go(func() { repeat(300*time.Millisecond, s.guard) })
	}
	stop = func() {
		cancel()
		working.Wait()
	}
	s.t.Cleanup(stop)
	return stop
}

// round destroys outposts under load, and restores them from their vaults alone. It forgets the answers of their last second.
func (s *restoreStorm) round(dark bool, lost ...entry.Outpost) {
	stop := s.load()
	if dark {
		s.run("fault blackout "+outpostNames[lost[0]], 0, "")
	}
	// However slow the machine is, there must be enough answers to judge that are well over a second old.
	labtest.Await(s.t, "every outpost to answer", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return !slices.ContainsFunc(s.answers[:], func(answers []answered) bool { return len(answers) < fewestAnswers })
	})
	const busy = 2500 * time.Millisecond
	before := s.keysUsed()
	time.Sleep(busy)
	s.t.Logf("%.0f requests a second", float64(s.keysUsed()-before)/busy.Seconds())
	var safe [3]time.Time
	for _, home := range lost {
		safe[home] = time.Now().Add(-time.Second)
		s.run("fault kill "+outpostNames[home], 0, "")
	}
	stop()
	for _, home := range lost {
		s.answers[home] = slices.DeleteFunc(s.answers[home], func(a answered) bool { return a.at.After(safe[home]) })
		s.run("fault wipe "+outpostNames[home], 0, "")
		s.run("backup restore --from-vault --keep-tokens --yes --replica "+outpostNames[home]+"/1", 0, "from vault")
		s.run("fault restart "+outpostNames[home], 0, "")
	}
	s.run("fault restore "+outpostNames[lost[0]], 0, "")
	for _, name := range outpostNames {
		s.run("balance "+name+":1 --timeout 2m", 0, "")
	}
}

// judge requires every answer that was remembered to stand, and the outposts to agree.
func (s *restoreStorm) judge() {
	for home, answers := range s.answers {
		c := s.client(entry.Outpost(home), "")
		if len(answers) < fewestAnswers {
			s.t.Fatalf("%s gave only %d answers", outpostNames[home], len(answers))
		}
		for _, a := range answers {
			if err := a.check(c); err != nil {
				s.t.Fatalf("at %s, of %s: %v", outpostNames[home], a.at.Format(time.StampMilli), err)
			}
		}
	}
	s.run("verify --timeout 2m", 0, "")
}

func newRestoreStorm(t *testing.T, network string, env ...string) *restoreStorm {
	o := newOperator(t)
	o.env = env
	o.write("network.toml", network)
	o.write("accounts.csv", strings.Replace(runbookAccounts, "Mine,0", "Mine,100000.00", 1))
	o.run(upSmall+" --detach", 0, "")
	return &restoreStorm{operator: o, rows: 20}
}

func TestRestoreStorm(t *testing.T) { newRestoreStorm(t, threeOutposts).rounds() }

// The reference peak is 24,000 payments a wall second, at 60 times the speed.
func TestRestoreStormAtPeakLoad(t *testing.T) {
	s := newRestoreStorm(t, threeOutposts)
	s.rows = 250
	s.rounds()
}

func TestRestoreStormWithLongTexts(t *testing.T) {
	s := newRestoreStorm(t, threeOutposts)
	s.longTexts = true
	s.rounds()
}

func (s *restoreStorm) rounds() {
	random := rand.New(rand.NewPCG(*stormSeed, 0))
	for round := range *stormRounds {
		lost := []entry.Outpost{mars, 0, 2}
		if round > 1 {
			random.Shuffle(3, func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
		}
		s.round(round%2 == 0, lost[:1+round/2%3]...)
	}
	s.judge()
}

func TestRestoreFromAVaultInS3(t *testing.T) {
	network := strings.Replace(threeOutposts, `name = "mars"`, `name = "mars"`+"\n"+`vault = "s3://vaults/mars`+vaulttest.SeaweedFS(t)+`"`, 1)
	s := newRestoreStorm(t, network, "AWS_ACCESS_KEY_ID="+vaulttest.KeyID, "AWS_SECRET_ACCESS_KEY="+vaulttest.KeySecret)
	s.round(true, mars)
	s.judge()
}
