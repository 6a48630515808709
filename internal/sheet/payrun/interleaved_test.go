package payrun

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/sheet"
)

// tangle runs commands of two runs side by side, each as if on a machine of its own. A seed decides what each one's
// sheet and flags are, whose call goes next, which calls are cut off or arrive late, and when the payer is frozen.
type tangle struct {
	t       *testing.T
	random  *rand.Rand
	net     *network.Network
	outpost Outpost
	freeze  func(bool)
	pass    func() // lets time pass
	payer   entry.Account
	name    string

	parked  chan struct{} // a command has reached a call, or its end
	waiting []*command
	late    []*api.PayBatchRequest
	keys    map[string]string // the run and reference of each
	paid    map[string]map[string]string
	story   []string
}

// fate is what becomes of a call.
type fate int

const (
	answered fate = iota
	repeated      // its first answer is lost
	cutOff        // the command ends, and a batch may arrive later
)

// command makes one call each time that it gets a turn.
type command struct {
	Outpost
	*tangle
	turn chan fate
	dead bool
}

func (c *command) wait() fate {
	if c.dead {
		return cutOff
	}
	c.waiting = append(c.waiting, c)
	c.parked <- struct{}{}
	fate := <-c.turn
	c.dead = fate == cutOff
	return fate
}

func (c *command) PayBatch(_ context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	if c.dead {
		return nil, errLost
	}
	switch c.wait() {
	case cutOff:
		c.late = append(c.late, r)
		return nil, errLost
	case repeated:
		_, _ = c.deliver(r)
	case answered:
	}
	return c.deliver(r)
}

func (c *command) LookUpKeys(ctx context.Context, r *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	if c.wait() == cutOff {
		return nil, errLost
	}
	return c.Outpost.LookUpKeys(ctx, r)
}

func (c *command) FindPayments(ctx context.Context, r *api.FindPaymentsRequest) (*api.FoundPayments, error) {
	if c.wait() == cutOff {
		return nil, errLost
	}
	return c.Outpost.FindPayments(ctx, r)
}

// deliver notes who has made each payment.
func (g *tangle) deliver(r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	response, err := g.outpost.PayBatch(g.t.Context(), r)
	for i, a := range response.GetAnswers() {
		if p := r.Payments[i]; a.Outcome == api.OutcomeAccepted {
			if g.paid[p.Memo] == nil {
				g.paid[p.Memo] = map[string]string{}
			}
			g.paid[p.Memo][a.Id] = g.keys[p.Key[:23]]
		}
	}
	return response, err
}

// start begins a command. A row is its reference and then its memo, and the memo ? has an unknown payee.
func (g *tangle) start(name string, atomic, retry bool, lines ...string) *command {
	c := &command{Outpost: g.outpost, tangle: g, turn: make(chan fate)}
	run := &Run{
		Name: g.name + name, Network: g.net, Atomic: atomic, RetryRefused: retry, Payers: &Payers{of: map[chainID]entry.Account{}},
		Outposts: map[entry.Outpost]Outpost{0: c}, MayPay: func(entry.Account) error { return nil },
	}
	var payments []sheet.Payment
	for _, line := range lines {
		p := sheet.Payment{Identity: line[:1], From: g.payer, To: entry.NewAccount(0, 9), Amount: 1, Memo: g.name + line[1:]}
		if line[1:] == "?" {
			p.To = entry.NewAccount(0, 999)
		}
		payments = append(payments, p)
	}
	rows := rig.Must(run.Prepare(payments))(g.t)
	for _, row := range rows {
		g.keys[row.Key()[:23]] = name + " " + row.Identity
	}
	run.Payers.set(rows)
	run.Payers.saved = len(run.Payers.log) // so that it needs no file
	g.story = append(g.story, fmt.Sprintf("%s %v atomic=%v retry=%v", name, lines, atomic, retry))
	go func() {
		_ = run.Pay(g.t.Context(), rows)
		g.parked <- struct{}{}
	}()
	<-g.parked
	return c
}

// advance gives a command some turns, or as many as it has left.
func (g *tangle) advance(c *command, turns int, last fate) {
	for ; turns > 0 && slices.Contains(g.waiting, c); turns-- {
		g.waiting = slices.DeleteFunc(g.waiting, func(other *command) bool { return other == c })
		if turns == 1 {
			c.turn <- last
		} else {
			c.turn <- answered
		}
		<-g.parked
	}
}

// restoringSeeds is the first seed in which the outpost is restored from backups. Only a model can be.
const restoringSeeds = 3000

func (g *tangle) restore() {
	for _, id := range g.outpost.(*model).restore(g.random) {
		for memo, payments := range g.paid {
			if delete(payments, id); len(payments) == 0 {
				delete(g.paid, memo)
			}
		}
	}
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func (g *tangle) play(seed uint64) {
	g.random, g.name = rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("seed ", seed, "x")
	g.parked, g.keys, g.paid = make(chan struct{}), map[string]string{}, map[string]map[string]string{}
	const toTheEnd = 1000
	g.freeze(seed%4 > 0)
	for range 24 {
		switch n := g.random.IntN(16); {
		case n < 4 || len(g.waiting) == 0:
			lines := pick(g.random, []string{"rA"}, []string{"rA"}, []string{"rA"}, []string{"rA", "sA"}, []string{"sA"}, []string{"rB"}, []string{"rA", "tB"}, []string{"rA", "u?"})
			c := g.start(pick(g.random, "ann", "ann", "bob"), g.random.IntN(3) == 0, g.random.IntN(3) > 0, lines...)
			g.advance(c, g.random.IntN(12), answered)
		case n < 13:
			g.advance(pick(g.random, g.waiting...), pick(g.random, 1, 1, 2, 3, 5, toTheEnd), pick(g.random, answered, answered, answered, answered, repeated, cutOff))
		case n == 13:
			g.freeze(g.random.IntN(2) == 0)
		case n == 14 && len(g.late) > 0:
			_, _ = g.deliver(pick(g.random, g.late...))
		case g.random.IntN(3) == 0:
			g.pass()
		case seed >= restoringSeeds:
			g.restore()
		}
	}
	// Whatever is still held up goes on only after a third run has had its chance.
	g.freeze(false)
	g.advance(g.start("cy", false, false, "rA"), toTheEnd, answered)
	for len(g.waiting) > 0 {
		g.advance(pick(g.random, g.waiting...), toTheEnd, answered)
	}
	for _, r := range g.late {
		_, _ = g.deliver(r)
	}
	// Nor may the runs keep each other from paying. If both hold the payment, the first to be repeated makes way.
	for _, name := range []string{"ann", "bob", "cy", "ann", "bob"} {
		if g.paid[g.name+"A"] == nil {
			g.advance(g.start(name, false, true, "rA", "sA"), toTheEnd, answered)
		}
	}
	g.check()
}

func (g *tangle) check() {
	// A run that has paid the reference r as B can't make the payment A.
	if len(g.paid) == 0 {
		g.t.Fatalf("%s: nothing was paid, by %q", g.name, g.story)
	}
	var references []string
	for memo, payments := range g.paid {
		runs := map[string]bool{}
		for _, by := range payments {
			if slices.Contains(references, by) {
				g.t.Fatalf("%s: %s was paid twice, by %q", g.name, by, g.story)
			}
			references, runs[strings.Fields(by)[0]] = append(references, by), true
		}
		if len(runs) > 1 {
			g.t.Fatalf("%s was paid by two runs: %v, by %q", memo, payments, g.story)
		}
	}
}

func TestInterleavedCommandsPayNoRowTwice(t *testing.T) {
	longtest.Slow(t)
	n := rig.Start(t, rig.Options{Outposts: 1, Node: rig.Real})
	payer := entry.NewAccount(0, 1)
	t.Run("at a real outpost", func(t *testing.T) {
		operator := n.Client(0, 0, client.Config{})
		freeze := func(on bool) {
			(&clerk{t: t, net: n.Network, clients: []*client.Client{operator}}).freeze(payer, on)
		}
		for seed := range uint64(12) {
			(&tangle{t: t, net: n.Network, outpost: operator, freeze: freeze, pass: func() {}, payer: payer}).play(seed)
		}
	})
	t.Run("at a model of one", func(t *testing.T) {
		for seed := range uint64(restoringSeeds + 1500) {
			m := newModel(n.Network)
			// Two periods can end, and every payment stays recent.
			steps := []time.Duration{time.Second, reservationPeriod}
			pass := func() {
				if len(steps) > 0 {
					m.now, steps = m.now.Add(steps[0]), steps[1:]
				}
			}
			(&tangle{t: t, net: n.Network, outpost: m, freeze: func(on bool) { m.frozen = on }, pass: pass, payer: payer}).play(seed)
		}
	})
}
