// Package service serves one replica's API: Connect, gRPC and gRPC-Web on one
// port, with health, metrics, profiles and the console beside them.
//
// Every call first passes its guard, which checks its token, role and size, and sheds overload before the body is
// read. Package admission holds the call to its token's share of the replica, and package front its connection to
// a bound. A read is then answered here, and a write is forwarded to the leader unless this replica leads.
//
// It guarantees that a read reflects everything that the outpost acknowledged before the
// read began, revocations included. A write that fails is reported as "unknown" unless it
// certainly had no effect. Package ledger chooses stamps and applies the rules of money.
//
// The caller starts a Node and passes it to Serve. For a planned stop, it has the node hand
// over leadership, then ends Serve's context, and closes the node once Serve has returned.
package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/grpcreflect/v2"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/node"
	"meridian.example/meridian/internal/replica/notary"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/rpc"
)

// Node is the replica that the server speaks for. *node.Node documents the methods.
type Node interface {
	Network() *network.Network
	Addresses() *network.Network
	Roster() (*api.Roster, error)
	Submit(context.Context, *ledger.Batch) (ledger.Receipt, error)
	Control(context.Context, ledger.Control) error
	AcceptClock(context.Context, ledger.Control) (entry.Time, error)
	Vouch(_ context.Context, discardVault bool) error
	TakeOver(context.Context, *api.TakeOverRequest) error
	CheckDisks() error
	CheckServes() error
	AwaitVault(context.Context) string
	Read(context.Context) (*ledger.Ledger, error)
	Inspect(context.Context) (*ledger.Ledger, error)
	Confirm(context.Context, *ledger.Ledger) error
	WithCold(ctx context.Context, read func() error) error
	Check(error) error
	Watches() *watch.Index
	revocations
	Debt(ledger.TokenID) time.Duration
	Overloaded() bool
	TakesPayments() error
	LogPaused() bool
	Standing() raftgroup.Status
	Spent(yield func(ledger.Stage, time.Duration) bool)
	Blocked() string
	SetUnreached(slot network.Slot, unreached bool)
	Leader() network.Slot
	Now() entry.Time
	TokenTime() time.Time
	TokenDisputed(expires time.Time) bool
	Estimate(row ledger.Row, at entry.Outpost) outlook.Estimate
	LackingContacts(contacts.Version) []entry.Outpost
	Status() *api.Status
	Summary() *ledger.Summary
	Notary() *notary.Notary
}

var _ Node = (*node.Node)(nil)

// Config is what Serve needs. Replica and Node are required.
type Config struct {
	Replica *folder.Replica
	Node    Node
	Log     *slog.Logger
	Version string
	// Console gets every path that the API doesn't use. It is open to all, so that
	// a browser can load it, except that paths under ConsoleOperatorPath need an
	// operator's token, and those under ConsoleSignedInPath any token.
	Console http.Handler
	// Listener, if set, is used in place of listening at the replica's API address.
	Listener net.Listener
	// Memory is the replica's budget, from which callers take their shares.
	Memory *memory.Budget
	// Moves, if set, brings the network again whenever its addresses have changed.
	Moves <-chan *network.Network
	// Reread, if set, has the replica take up its network file, and returns once it has.
	Reread func(context.Context) error
}

// ConsoleOperatorPath is where the console puts what only an operator may do.
const ConsoleOperatorPath = "/operator/"

// ConsoleSignedInPath is where the console puts what any token may see.
const ConsoleSignedInPath = "/signed-in/"

const (
	stopTimeout = 2 * time.Second
	gzipFrom    = 16 << 10
)

// local is the replica that is being served, which every part of the server may use.
type local struct {
	// node gives each command the act of its call. unwatched is for the commands that are no caller's.
	node, unwatched Node
	net             func() *network.Network // as the roster now has it
	home            entry.Outpost
	slot            network.Slot
	log             *slog.Logger
	stopping        <-chan struct{}
}

// handlers implements the API. Each group has only the parts that it needs.
type handlers struct {
	*payments
	*queries
	*tokenCalls
	*controls
	*dayCalls
	*statusCalls
	*receiptCalls
	*approvals
	*trailCalls
}

// service is the parts that stand between a request and its handler.
type service struct {
	*local
	verifier *verifier
	peers    *peers
	reading  *reading
	writing  *writing
	failures *failures
	audits   *auditLog
	health   *health
	shares   *admission.Shares
	metrics  *metrics
	handlers handlers
}

// Serve serves until ctx ends, and then gives calls in progress a moment to finish.
// It requires TLS unless the replica's API address is loopback.
func Serve(ctx context.Context, config Config) error {
	r := config.Replica
	s, err := newService(ctx, config)
	if err != nil {
		return err
	}
	listener := config.Listener
	if listener == nil {
		if listener, err = new(net.ListenConfig).Listen(ctx, "tcp", network.ListenAddress(r.Self().API)); err != nil {
			return fmt.Errorf("serving the API of %s: %w", r.Name(), err)
		}
	}
	server := &front.Server{Handler: allowReplicaOrigins(s.routes(config.Console)), Connections: s.shares.Connections(), Memory: config.Memory, Log: s.log}
	server.TLS, server.AlsoPlain = r.TLS.Server(), network.IsLoopback(r.Self().API)
	server.TLS.NextProtos = []string{"h2", "http/1.1"}
	go s.shares.Sweep(ctx, s.node, s.verifier.endedByRotation, s.log)
	go s.verifier.awaitCatchUp(ctx)
	r.ReserveForRecords()
	go s.handlers.deliverUnsent(r.Unsent())
	for slot := range network.Slot(network.MaxReplicas) {
		if slot != r.Slot {
			go s.peers.watchReach(ctx, slot)
		}
	}
	err = server.Serve(context.WithValue(ctx, serviceKey{}, s), listener, stopTimeout)
	for _, p := range s.peers.sites.Load().peers {
		p.close()
	}
	return err
}

func newService(ctx context.Context, config Config) (*service, error) {
	r := config.Replica
	files, err := openFileLimit()
	if err != nil {
		return nil, fmt.Errorf("read the limit on open files: %w", err)
	}
	here := &local{
		node: overseenNode{config.Node}, unwatched: config.Node, net: config.Node.Network, home: r.Home, slot: r.Slot, log: cmp.Or(config.Log, slog.New(slog.DiscardHandler)), stopping: ctx.Done(),
	}
	s := &service{local: here, peers: &peers{local: here}, audits: &auditLog{local: here}, shares: admission.New(config.Memory, files, r.Outpost().Listed().Count())}
	if sockets, few := s.shares.Sockets(); few {
		s.log.Info("the limit on open files allows fewer connections than usual", "open_files", files, "connections", sockets)
	}
	s.peers.move(r.Network, r.TLS)
	if config.Moves != nil {
		go s.peers.followMoves(ctx, config.Moves, r.TLS)
	}
	s.metrics = newMetrics(here, s.shares, config.Memory, config.Version)
	s.verifier = &verifier{local: here, peers: s.peers, tokens: token.NewAuthority(r.Network, r.Home, r.Keys)}
	s.failures, s.health = &failures{here, s.metrics}, &health{here, s.peers, s.shares}
	s.reading, s.writing = &reading{here, s.verifier, s.failures}, &writing{here, s.verifier, s.peers, s.audits, s.metrics}
	words := &wording{here}
	s.handlers = handlers{
		&payments{here, s.reading, s.writing, words, s.audits, s.metrics},
		&queries{here, s.reading, words},
		&tokenCalls{local: here, verifier: s.verifier, reading: s.reading, writing: s.writing, wording: words, auditLog: s.audits},
		&controls{here, s.reading, s.writing, s.audits, r, config.Reread},
		&dayCalls{here, s.reading, s.writing, words},
		&statusCalls{here, s.peers, s.shares, rand.Text()},
		&receiptCalls{here, s.reading},
		&approvals{here, s.verifier, s.reading, s.writing},
		&trailCalls{here, s.reading, s.peers, r},
	}
	return s, nil
}

func (s *service) routes(console http.Handler) http.Handler {
	calls := connect.NewServer(s.failures.explain, s.writing.forwardIfPaused, s.handlers.oversee, s.handlers.recordLocal)
	apiconnect.RegisterLedgerHandler(calls, s.handlers)
	grpcreflect.Register(calls)
	mux := http.NewServeMux()
	connecthttp.Mount(guardedMux{s, mux}, calls,
		connecthttp.WithCodecs(rpc.Codecs(admitRows)...),
		connecthttp.WithCompressMinBytes(gzipFrom),
		connecthttp.WithConditionalOptions(func(spec connect.Spec) []connecthttp.Option {
			return []connecthttp.Option{connecthttp.WithReadMaxBytes(rpc.MaxRequestBytes(spec.Procedure))}
		}))

	mux.Handle("GET /healthz", s.shares.WithoutToken(http.HandlerFunc(alive)))
	mux.Handle("GET /readyz", s.shares.WithoutToken(http.HandlerFunc(s.health.ready)))
	healthPath, health := s.health.healthHandler()
	mux.Handle(healthPath, s.shares.WithoutToken(health))
	mux.Handle(healthPath+"Watch", s.health.watching(health))
	mux.Handle("GET /metrics", s.shares.WithoutToken(s.metrics))

	forUpkeep := func(pattern string, h http.Handler) { mux.Handle(pattern, s.guarded(pattern, keeperRead, h)) }
	forUpkeep("/debug/pprof/", s.reading.confirmingToken(pprof.Index))
	forUpkeep("/debug/pprof/profile", s.reading.confirmingToken(pprof.Profile))
	forUpkeep("/debug/pprof/trace", s.reading.confirmingToken(pprof.Trace))
	if console != nil {
		mux.Handle(ConsoleOperatorPath, s.guarded(ConsoleOperatorPath, operatorRead, console))
		mux.Handle(ConsoleSignedInPath, s.guarded(ConsoleSignedInPath, accessOf(apiconnect.LedgerGetStatusProcedure), console))
		mux.Handle("/", s.shares.WithoutToken(console))
	}
	return mux
}

// openFileLimit is that of this process, which Go has raised as far as it may. Tests replace it.
var openFileLimit = func() (uint64, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return limit.Cur, err
}
