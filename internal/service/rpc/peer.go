package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/hosts"
	"meridian.example/meridian/internal/base/trust"
)

const (
	maxConns = 1024 // to one replica; further calls wait for one
	// Once shareFrom handshakes are under way, payments share a connection.
	// Once maxDials dials are under way, other calls wait for a connection that another has opened.
	shareFrom, maxDials = 2, 32
	// maxSharedBytes keeps a request that must wait for room at the replica from holding up the others.
	maxSharedBytes = 4 << 10
	// DialTimeout is for TCP and TLS together, unless a call allows more.
	DialTimeout = 2 * time.Second
	maxIdle     = time.Minute // shorter than the server's, which would close under a new call
	// A connection idle for longer than this is checked before use, since a call sent
	// to a replica that has died meanwhile would end as "unknown".
	trustIdle = 10 * time.Millisecond
)

// ReasonUntrusted is for a replica whose certificate is not accepted, or that has no TLS where it should. Trying again won't help.
const ReasonUntrusted = "untrusted"

// Peer makes unary calls to one replica, once each. It is safe for concurrent use.
//
// It speaks the Connect protocol over HTTP/1.1 on the caller's goroutine. With net/http's Transport, a call
// changes goroutine four times, which shows in the time to an acknowledgement (journal/net-http.md).
type Peer struct {
	Endpoint
	tls   *tls.Config // nil without TLS
	slots chan struct{}
	// dials has a place for each dial under way, and freed passes a connection to a call that waits for one.
	dials   chan struct{}
	freed   chan *conn
	sharing sharing
	// dialFor is DialTimeout, except in tests.
	dialFor time.Duration

	mu     sync.Mutex
	idle   []*conn // the most recently used last
	closed bool
}

// NewPeer connects when first used. A nil config trusts the system's roots.
func NewPeer(to Endpoint, config *tls.Config) *Peer {
	p := &Peer{Endpoint: to, slots: make(chan struct{}, maxConns), dials: make(chan struct{}, maxDials), freed: make(chan *conn), dialFor: DialTimeout}
	if to.TLS {
		if p.tls = config.Clone(); p.tls == nil {
			p.tls = new(tls.Config)
		}
		p.tls.NextProtos = []string{"http/1.1"}
		if p.tls.ServerName == "" {
			p.tls.ServerName, _, _ = net.SplitHostPort(to.Address)
		}
	}
	return p
}

// Another calls the same replica, and shares no connection with p.
func (p *Peer) Another() *Peer { return NewPeer(p.Endpoint, p.tls) }

// Call is one unary call. Response must be empty, and Token fit for a header.
type Call struct {
	Procedure         string
	Token             string
	Forwarded         bool
	Request, Response proto.Message
	// Deadline ends the call, as the context does.
	Deadline time.Time
	// DialFor, if it is more than DialTimeout, is how long a new connection may take.
	DialFor time.Duration
	// FirstLeaves, if set, is when the first of those for whom the call is made stops waiting.
	FirstLeaves time.Time
	// Stale, if set, is asked once there is a connection. If it reports true, nothing is sent and the call ends with NotSent.
	Stale func() bool
	// Abandon, if set, is asked every Patience while the call lasts, and ends it by giving a reason.
	Abandon  func() error
	Patience time.Duration
	// Silence, if set with Abandon, ends the call once no byte has been sent or received for that long.
	Silence time.Duration
	movedAt time.Time
}

// ErrOtherLeader is a reason to abandon a call.
var ErrOtherLeader = errors.New("another replica has the lead")

// NotSent ends a call whose request went stale while it waited for a connection.
var NotSent = Problemf(api.ReasonUnreachable, "the request was out of date before it had a connection")

func (call *Call) stale() bool { return call.Stale != nil && call.Stale() }

// ended reports why the call should not go on, if it shouldn't.
func (call *Call) ended(ctx context.Context) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case !time.Now().Before(call.Deadline):
		return context.DeadlineExceeded
	case call.Silence > 0 && time.Since(call.movedAt) >= call.Silence:
		return fmt.Errorf("nothing came or went for %v: %w", call.Silence, context.DeadlineExceeded)
	case call.Abandon != nil:
		return call.Abandon()
	}
	return nil
}

// nextCheck is when to ask ended again.
func (call *Call) nextCheck() time.Time {
	if next := time.Now().Add(call.Patience); call.Abandon != nil && next.Before(call.Deadline) {
		return next
	}
	return call.Deadline
}

// Do makes a call. It returns the leader's address if the replica forwarded the call there.
func (p *Peer) Do(ctx context.Context, call *Call) (leader string, problem *Problem) {
	message := call.Request.(generated)
	size := message.SizeVT()
	if size > MaxRequestBytes(call.Procedure) {
		return "", TooLarge(call.Procedure)
	}
	buf := getBuffer()
	defer putBuffer(buf)
	var err error
	if *buf, err = appendSized(appendHTTP1((*buf)[:0], p.Endpoint, call, size), message, size); err != nil {
		return "", Problemf(api.ReasonMalformed, "%v", err)
	}
	if call.movedAt = time.Now(); size <= maxSharedBytes && paysOnly(call) && p.crowded() {
		body := bytes.Clone((*buf)[len(*buf)-size:]) // net/http may still be reading it after an early answer
		if leader, problem, settled := p.doShared(ctx, call, body); settled {
			return leader, problem
		}
	}
	c, err := p.acquire(ctx, call)
	if err != nil {
		return "", p.notReached(err)
	}
	if call.stale() {
		p.release(c, true)
		return "", NotSent
	}
	r, err := c.exchange(ctx, call, *buf)
	p.release(c, err == nil && !r.last)
	return p.outcome(call, &r, err)
}

// crowded reports whether a payment would wait for a handshake. Only then does it share a connection, which a token that waits for room can hold up.
func (p *Peer) crowded() bool {
	return p.tls != nil && (len(p.slots) == maxConns || len(p.dials) >= shareFrom && !p.hasIdle())
}

// doShared makes a call on the shared connection. It reports false, having had no effect, if that can't take the call.
func (p *Peer) doShared(ctx context.Context, call *Call, body []byte) (leader string, problem *Problem, settled bool) {
	c := p.sharing.join(p.Address, p.tls, max(p.dialFor, call.DialFor))
	if c == nil {
		return "", nil, false
	}
	var failure error
	defer func() { p.sharing.leave(c, failure != nil && ctx.Err() == nil) }()
	if err := p.awaitShared(ctx, call, c); err != nil {
		if IsClosed(c.dialed) {
			failure = c.err
		}
		return "", p.notReached(err), !errors.Is(err, errNoSharing)
	}
	if call.stale() {
		return "", NotSent, true
	}
	if failure = c.conn.Reserve(); failure != nil {
		return "", nil, false
	}
	r, failure := c.exchange(ctx, p.Endpoint, call, body)
	leader, problem = p.outcome(call, &r, failure)
	return leader, problem, true
}

// awaitShared waits for a connection to open, unless the call can have one of its own first.
func (p *Peer) awaitShared(ctx context.Context, call *Call, c *shared) error {
	if IsClosed(c.dialed) {
		return c.err
	} else if p.hasIdle() {
		return errNoSharing
	}
	watched, stop := call.watch(ctx)
	defer stop()
	select {
	case own := <-p.freed:
		p.keep(own)
		return errNoSharing
	case <-c.dialed:
		return c.err
	case <-watched.Done():
		return context.Cause(watched)
	}
}

func (p *Peer) hasIdle() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.idle) > 0
}

// notReached explains why a call got no connection.
func (p *Peer) notReached(err error) *Problem {
	if _, ok := errors.AsType[x509.HostnameError](err); ok {
		return Problemf(ReasonUntrusted, "%s: %v; call the replica by its address in the network file", p.Address, err)
	} else if errors.Is(err, trust.ErrEnded) {
		return Problemf(ReasonUntrusted, "%s: %v", p.Address, err)
	} else if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return Problemf(ReasonUntrusted, "%s: %v; give the network's CA certificate", p.Address, err)
	} else if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return Problemf(ReasonUntrusted, "%s does not speak TLS; for a replica on loopback, leave out https://", p.Address)
	}
	return Problemf(api.ReasonUnreachable, "%s: %v", p.Address, err)
}

// outcome is that of a call that may have been sent.
func (p *Peer) outcome(call *Call, r *response, err error) (leader string, _ *Problem) {
	if err != nil {
		return "", Problemf(api.ReasonUnknown, "no answer from %s: %v", p.Address, err)
	}
	return r.leader, correctUnknownCall(call.Procedure, r.decode(call.Response))
}

// paysOnly reports whether a call is of payments, whose answers are as small as they are. Call.Silence can't be judged
// on the shared connection, so it carries no call that may have a long answer.
func paysOnly(call *Call) bool {
	switch call.Procedure {
	case apiconnect.LedgerPayProcedure, apiconnect.LedgerPayBatchProcedure, apiconnect.LedgerPayDatedProcedure, apiconnect.LedgerPayDatedBatchProcedure:
		return true
	}
	return false
}

func (p *Peer) acquire(ctx context.Context, call *Call) (*conn, error) {
	select {
	case p.slots <- struct{}{}:
	default:
		if err := p.awaitSlot(ctx, call); err != nil {
			return nil, err
		}
	}
	for c := p.take(); c != nil; c = p.take() {
		if idle := time.Since(c.usedAt); idle < trustIdle || idle < maxIdle && c.open() {
			return c, nil
		}
		c.close()
	}
	c, err := p.connect(ctx, call)
	if err != nil {
		<-p.slots
	}
	return c, err
}

// watch gives a context that ends with the call, and says why. A call that waits on it keeps its place in a channel's queue.
// If it left the queue to ask ended, later calls would overtake it again and again.
func (call *Call) watch(parent context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	watched := *call
	timer := time.AfterFunc(time.Until(call.nextCheck()), func() {
		err := watched.ended(ctx)
		for err == nil && Pause(ctx, time.Until(watched.nextCheck())) {
			err = watched.ended(ctx)
		}
		cancel(err)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// connect dials in its turn, unless another call is done with its connection first.
func (p *Peer) connect(ctx context.Context, call *Call) (*conn, error) {
	ctx, stop := call.watch(ctx) // also for the dial: a paused replica accepts connections, but never finishes a TLS handshake
	defer stop()
	select {
	case c := <-p.freed:
		return c, nil
	case p.dials <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	// A handshake can wait seconds behind a crowd's, so the call still takes a connection that is freed. The new one is then for later calls.
	dialing, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	dialed, failed, limits := make(chan *conn), make(chan error, 1), *call
	go func() {
		defer giveUp()
		c, err := p.dial(dialing, &limits)
		if <-p.dials; err != nil {
			failed <- err
			return
		}
		select {
		case dialed <- c:
		case <-ctx.Done():
			p.handOn(c)
		}
	}()
	select {
	case c := <-dialed:
		return c, nil
	case c := <-p.freed:
		return c, nil
	case err := <-failed:
		return nil, err
	case <-ctx.Done():
		giveUp()
		return nil, context.Cause(ctx)
	}
}

func (p *Peer) awaitSlot(ctx context.Context, call *Call) error {
	ctx, stop := call.watch(ctx)
	defer stop()
	select {
	case p.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *Peer) dial(ctx context.Context, call *Call) (*conn, error) {
	ctx, cancel := context.WithDeadline(ctx, call.Deadline)
	defer cancel()
	if err := hosts.Await(ctx, p.Address); err != nil {
		return nil, err
	}
	ctx, cancel = context.WithTimeout(ctx, max(p.dialFor, call.DialFor))
	defer cancel()
	raw, err := hosts.DialContext(ctx, "tcp", p.Address)
	if err != nil {
		return nil, err
	}
	c := newConn(raw.(*net.TCPConn))
	if p.tls == nil {
		return c, nil
	}
	if err := c.secure(ctx, p.tls); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (p *Peer) take() *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return nil
	}
	c := p.idle[last]
	p.idle = p.idle[:last]
	return c
}

func (p *Peer) release(c *conn, reusable bool) {
	if reusable {
		p.handOn(c)
	} else {
		c.close()
	}
	<-p.slots
}

// handOn gives a connection to a call that waits for one, or else keeps it.
func (p *Peer) handOn(c *conn) {
	c.usedAt = time.Now()
	select {
	case p.freed <- c:
	default:
		p.keep(c)
	}
}

func (p *Peer) keep(c *conn) {
	now := c.usedAt
	p.mu.Lock()
	if !p.closed {
		p.idle, c = append(p.idle, c), nil
		if oldest := p.idle[0]; now.Sub(oldest.usedAt) > maxIdle {
			p.idle, c = p.idle[1:], oldest // left over from a burst
		}
	}
	p.mu.Unlock()
	if c != nil {
		c.close()
	}
}

// DropIdle closes the connections that no call is using.
func (p *Peer) DropIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		c.close()
	}
	p.idle = nil
}

// Close drops idle connections now, and the others as their calls end.
func (p *Peer) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.DropIdle()
}
