// Package client is the Go client of one Meridian outpost.
//
// It finds the leader from any replica's address, follows it through failovers,
// gathers concurrent payments into batches, and repeats a call that was not
// settled, with the same key, until its deadline.
//
// The caller's duties are to save each payment's key before paying, and to pay
// again with that same key, later, after an error that is Unsettled.
package client

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/service/rpc"
)

// DefaultTimeout is the deadline of a call whose context has none.
const DefaultTimeout = 10 * time.Second

// Config says how to reach an outpost. Only Addresses and Token are required.
type Config struct {
	// Addresses are replicas of one outpost, as host:port or as URLs. One is enough.
	Addresses []string
	Token     string
	// TLS is used for an https URL, and on any address but loopback. Nil trusts the system's roots.
	TLS *tls.Config
	// Timeout replaces DefaultTimeout. A call that asks to wait gets that time on top.
	Timeout time.Duration
	// MaxAttempts caps how often a call is sent. Zero means until its deadline.
	MaxAttempts int
	// NoBatching makes each Pay a request of its own. So does a token that names a person, since an approval is for one exact request.
	NoBatching bool
	// Pinned keeps the client to Addresses, in place of looking for the leader.
	// It suits a proxy, and calls about one replica such as GetStatus and Vouch.
	Pinned bool
	// OnAttempt is told of each attempt as it ends, from many goroutines at once.
	OnAttempt func(Attempt)
}

// Attempt is one request to one replica, and what came back.
type Attempt struct {
	Procedure  string // such as apiconnect.LedgerPayProcedure
	Address    string
	Start, End time.Time
	// Request and Response are messages of package api, valid only during
	// OnAttempt. Response is nil if Err is set.
	Request, Response proto.Message
	// Err is about this attempt alone.
	Err *Error
}

// InDoubt reports whether the attempt was a write that may have taken effect, though it
// got no answer. The call's answer can then be a replay of what the call itself did.
func (a Attempt) InDoubt() bool { return a.Err != nil && a.Err.Outcome == api.OutcomeUnknown }

// Client is safe for concurrent use, and is meant to be shared.
type Client struct {
	// LedgerClient has the calls of the API, each with failover and retries. Their
	// errors wrap *Error. Client has its own Pay, IssueToken, FollowHistory and FollowAccount.
	apiconnect.LedgerClient

	config   Config
	router   *router
	window   *window
	payments chan *pendingPayment
	ctx      context.Context // ends at Close
	stop     context.CancelFunc
	senders  sync.WaitGroup
}

// New makes a client, which connects when first used.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("client: give the address of at least one replica")
	}
	endpoints := make([]rpc.Endpoint, len(config.Addresses))
	for i, address := range config.Addresses {
		var err error
		if endpoints[i], err = rpc.ParseEndpoint(address); err != nil {
			return nil, fmt.Errorf("client: %w", err)
		}
		config.Pinned = config.Pinned || endpoints[i].Prefix != "" // only a proxy has a path
	}
	config.Token = strings.TrimSpace(config.Token)
	if strings.ContainsFunc(config.Token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errors.New("client: a token is one word of printable ASCII")
	}
	config.NoBatching = config.NoBatching || namesPerson(config.Token)
	if config.Timeout <= 0 {
		config.Timeout = DefaultTimeout
	}
	c := &Client{config: config, window: newWindow()}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.router = newRouter(c.ctx, config, endpoints)
	c.LedgerClient = apiconnect.NewLedgerClient(connect.NewClient(transport{c}))
	if !config.NoBatching {
		c.startSenders()
	}
	return c, nil
}

func namesPerson(token string) bool {
	var claims struct{ Person string }
	_, rest, _ := strings.Cut(token, ".")
	payload, _, _ := strings.Cut(rest, ".")
	text, err := base64.RawURLEncoding.DecodeString(payload)
	return err == nil && json.Unmarshal(text, &claims) == nil && claims.Person != ""
}

// Close releases the client's connections. Calls in progress make no further attempt.
func (c *Client) Close() {
	c.stop()
	c.senders.Wait()
	c.router.close()
}

// NewKey makes a key for a payment. Its keys rise with time, which outposts store fastest.
func NewKey() string { return uuid.Must(uuid.NewV7()).String() }
