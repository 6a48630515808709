package lab

import (
	"context"
	"fmt"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
)

const (
	leaderWord = "leader"
	// leaderWait is how long an outpost gets to show a leader.
	leaderWait = 10 * time.Second
	// askWait is how long one round of questions waits for a paused replica.
	askWait = 500 * time.Millisecond
	// ownTokenLife outlasts any benchmark.
	ownTokenLife = 7 * 24 * time.Hour
)

// ClientConfig reaches an outpost as its operator. Adjust it, then call client.New.
// Its token must never be stored or shown.
func (l *Lab) ClientConfig(home entry.Outpost) (client.Config, error) {
	text, err := l.Admin.DirectToken(home)
	if err != nil {
		return client.Config{}, err
	}
	trusting, err := client.LoadCA(l.Admin.CAPath())
	if err != nil {
		return client.Config{}, err
	}
	config := client.Config{Token: text, TLS: trusting}
	for _, r := range l.Network.Outposts[home].Present() {
		config.Addresses = append(config.Addresses, r.API)
	}
	return config, nil
}

// Client is an operator's client of an outpost. The caller closes it.
func (l *Lab) Client(home entry.Outpost) (*client.Client, error) {
	config, err := l.ClientConfig(home)
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// Pinned is an operator's client that tries each call once, at one replica. The caller closes it.
func (l *Lab) Pinned(r Replica) (*client.Client, error) {
	config, err := l.ownConfig(r.Home)
	if err != nil {
		return nil, err
	}
	config.Addresses, config.Pinned, config.MaxAttempts, config.NoBatching = []string{r.API}, true, 1, true
	return client.New(config)
}

// ownConfig has a token of its own, so that the network can still be started and watched after the
// operator's token is revoked.
func (l *Lab) ownConfig(home entry.Outpost) (client.Config, error) {
	config, err := l.ClientConfig(home)
	if err == nil {
		config.Token, err = l.Admin.IssueToken(token.Claims{Role: token.Operator, Home: home, Expires: time.Now().Add(ownTokenLife), Direct: true})
	}
	return config, err
}

func (l *Lab) ownClient(home entry.Outpost) (*client.Client, error) {
	config, err := l.ownConfig(home)
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// Status asks one replica what it knows.
func (l *Lab) Status(ctx context.Context, r Replica) (*api.Status, error) {
	c, err := l.Pinned(r)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.GetStatus(ctx, &api.GetStatusRequest{})
}

// Leader finds an outpost's leader, waiting out an election.
func (l *Lab) Leader(ctx context.Context, home entry.Outpost) (leader Replica, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, leaderWait, fmt.Errorf("%s has no leader; `meridian status` shows why", l.Network.Name(home)))
	defer cancel()
	err = poll(ctx, 20*time.Millisecond, func() (found bool, _ error) {
		leader, found = l.askLeader(ctx, home)
		return found, nil
	})
	return leader, err
}

// askLeader believes a replica that claims to be the leader only once a majority has answered with no
// later term, because a leader that is cut off may not know that it has been deposed.
func (l *Lab) askLeader(ctx context.Context, home entry.Outpost) (Replica, bool) {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	type answer struct {
		from Replica
		*api.Location
	}
	replicas := l.ReplicasAt(home)
	answers := make(chan answer, len(replicas))
	for _, r := range replicas {
		go func() { answers <- answer{r, l.locate(ctx, r)} }()
	}
	var claim answer
	heard, newest := 0, uint64(0)
	for range replicas {
		a := <-answers
		if a.Location == nil {
			continue
		}
		heard, newest = heard+1, max(newest, a.Term)
		if a.Leader == a.from.API && a.Term == newest {
			claim = a
		}
		if heard > len(replicas)/2 && claim.Location != nil && claim.Term == newest {
			return claim.from, true
		}
	}
	return Replica{}, false
}

// locate gives nil if the replica doesn't answer.
func (l *Lab) locate(ctx context.Context, r Replica) *api.Location {
	c, err := l.Pinned(r)
	if err != nil {
		return nil
	}
	defer c.Close()
	location, err := c.Locate(ctx, &api.LocateRequest{})
	if err != nil {
		return nil
	}
	return location
}

// AwaitServing returns once an outpost answers a read, which takes a leader
// that has committed an entry with a majority.
func (l *Lab) AwaitServing(ctx context.Context, home entry.Outpost) error {
	c, err := l.ownClient(home)
	if err != nil {
		return err
	}
	defer c.Close()
	if _, err := c.ListTokens(ctx, &api.ListTokensRequest{}); err != nil {
		return fmt.Errorf("%s is not serving: %w", l.Network.Name(home), err)
	}
	return nil
}
