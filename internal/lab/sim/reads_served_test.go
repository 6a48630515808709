package sim

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring/keyringtest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/service"
)

// TestRandomExports is TestRandomReads for what users get: the API's answers, and the files that commands print.
func TestRandomExports(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	examineStorms(t, func(x *examination) {
		rare := x.rareRow()
		if rare == nil && x.chance.IntN(1+2*x.seen["examinations"]) != 0 { // commands are dear, and a storm ends with a long calm
			return
		}
		s, stop := x.serve()
		defer stop()
		if s.rare = rare; rare != nil {
			s.payment(rare)
			s.accountAnswers(rare.To)
		}
		x.draw(func(row *ledger.Row) {
			s.payment(row)
			s.accountAnswers([]entry.Account{row.From, row.To}[x.chance.IntN(2)])
		})
		s.accountList()
		s.flows()
		s.bookExports()
		s.historyExports()
		x.seen["examinations"]++
	})
}

// rareRow draws an entry whose money is in a state that few examinations have met, if there is one.
func (x *examination) rareRow() *ledger.Row {
	const enough = 4
	m := x.model
	for _, rare := range []struct {
		state string
		is    func(*ledger.Row) bool
	}{
		{"a cover", func(r *ledger.Row) bool { return r.Kind == entry.Cover }},
		{"a leaver", func(r *ledger.Row) bool { return m.leaving && m.unreleased(r) }},
		{"a gap", func(r *ledger.Row) bool { return !m.isUnbroken(r) && r.To.Home() == m.home }},
		{"a doubt", func(r *ledger.Row) bool { return r.Extras.InDoubt() }},
	} {
		if rows, count := m.where(rare.is).rows, "examinations of "+rare.state; len(rows) > 0 && x.seen[count] < enough {
			x.seen[count]++
			return rows[x.chance.IntN(len(rows))]
		}
	}
	return nil
}

// served is an examination through the real service, on loopback. The simulation stands still meanwhile.
type served struct {
	*examination
	node   *stillNode
	client *client.Client
	// flags point a command at the service.
	flags []string
	// rare, if set, is in every period.
	rare *ledger.Row
}

// servedPatience is long, since simulations get only the CPU that other tests leave.
const servedPatience = time.Hour

func (x *examination) serve() (_ *served, stop func()) {
	t, plan := x.t, x.at.Replica.Network().Clone()
	listener := rig.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
	address := listener.Addr().String()
	plan.Outposts[x.at.Home].Replicas = []network.Replica{{API: address}}
	own := &folder.Replica{Network: plan, Home: x.at.Home, Keys: keyringtest.Ring(plan, x.at.Home, nil), TLS: new(folder.TLS)}
	node := &stillNode{Node: new(rig.Script).Node(t, own), x: x}
	secret, _, err := token.NewAuthority(plan, own.Home, own.Keys).Issue(token.Claims{Role: token.Operator, Direct: true, Expires: time.Now().Add(servedPatience)})
	file := filepath.Join(t.TempDir(), "token")
	if err := errors.Join(err, os.WriteFile(file, []byte(secret), 0o600)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = service.Serve(ctx, service.Config{Replica: own, Node: node, Listener: listener}) }) // the calls would fail too
	c := rig.Must(client.New(client.Config{Addresses: []string{address}, Token: secret, Timeout: servedPatience}))(t)
	return &served{examination: x, node: node, client: c, flags: []string{"--api", address, "--token-file", file, "--timeout", servedPatience.String()}}, func() {
		c.Close()
		cancel()
		serving.Wait()
	}
}

// stillNode answers from the examined ledger.
type stillNode struct {
	service.Node
	x     *examination
	fault atomic.Pointer[diskError]
}

func (n *stillNode) Read(context.Context) (*ledger.Ledger, error) { return n.x.l, nil }
func (*stillNode) Confirm(context.Context, *ledger.Ledger) error  { return nil }
func (n *stillNode) Now() entry.Time                              { return n.x.model.now }

// WithCold can't wait for a file, since the simulation stands still.
func (*stillNode) WithCold(_ context.Context, read func() error) error { return read() }

func (n *stillNode) Estimate(row ledger.Row, at entry.Outpost) outlook.Estimate {
	return n.x.at.Replica.Estimate(row, at)
}

func (n *stillNode) Status() *api.Status {
	return &api.Status{Replica: new(api.ReplicaStatus), Clock: entry.Timestamp(n.Now())}
}

// Check keeps an injected fault for the examination, and gives the caller an error that it won't retry.
func (n *stillNode) Check(err error) error {
	if isAnswer(err) {
		return err
	}
	n.fault.Store(&diskError{err})
	return ledger.ErrNotFound
}

// answered requires that a call has worked, unless it was refused for a reason that the model allows.
func (s *served) answered(err error, mayBeRefused bool, reason string) bool {
	if fault := s.node.fault.Load(); fault != nil {
		panic(*fault)
	}
	refusal, _ := errors.AsType[*client.Error](err)
	s.Require(err == nil || mayBeRefused && refusal != nil && refusal.Reason == reason, "a call at %v gives %v", s.at, err)
	return err == nil
}

func (s *served) name(id entry.Account) string { return s.node.Network().FormatAccount(id) }

// mostExported keeps a run cheap.
const mostExported = 300

// period draws a short one, mostly among the newest entries. Commands refuse one that ends where it starts.
func (s *served) period(of *readModel) (p ledger.Period, before, within *readModel) {
	if s.rare != nil {
		from, to := *s.rare, *s.rare
		for row, by := range map[*ledger.Row]time.Duration{&from: -5 * time.Second, &to: 5 * time.Second} {
			row.Stamp, row.AcceptedAt = row.Stamp+entry.Stamp(by), row.AcceptedAt.Add(by)
		}
		return s.periodBetween([]*ledger.Row{&from, &to}, of)
	}
	for end := len(s.model.rows); p.Since == p.Until || end < len(s.model.rows) && p.Until == (ledger.Bound{}); {
		end = len(s.model.rows) - s.chance.IntN(2)*s.chance.IntN(len(s.model.rows))
		p, before, within = s.periodAmong(s.model.rows[max(end-mostExported, 0):end], of)
	}
	return p, before, within
}
