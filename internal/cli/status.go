package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/hosts"
	"meridian.example/meridian/internal/service/rpc"
)

type statusCommand struct {
	At      string        `placeholder:"OUTPOST" help:"Ask only this outpost, and show its news of the others."`
	Watch   bool          `help:"Show it again every second, until Ctrl-C. With --json, one object a line."`
	Timeout time.Duration `default:"2s" help:"How long to wait for a replica."`
}

func (*statusCommand) Help() string {
	return `Asks every replica that it can reach. An outpost that doesn't answer is shown from the others' news of it, with the age of that news. Times are mission time.

Examples:

	meridian status --watch
	meridian status --at earth-1 --json`
}

func (c *statusCommand) Run(ctx context.Context, env *Env) error {
	for {
		report, err := c.gather(ctx, env)
		if c.Watch && errors.Is(ctx.Err(), context.Canceled) {
			return nil
		}
		if err != nil {
			return err
		}
		err = env.Print(report, func(w io.Writer) {
			// The screen is drawn in one write, so that a terminal doesn't flicker.
			var page bytes.Buffer
			if c.Watch && isTerminal(w) {
				page.WriteString("\x1b[H\x1b[2J")
			}
			report.write(&page)
			_, _ = page.WriteTo(w) // Print reports a failure
		})
		if err != nil {
			return err
		}
		if !c.Watch {
			return report.verdict()
		}
		if !rpc.Pause(ctx, time.Second) {
			return nil
		}
	}
}

func (r *statusReport) verdict() error {
	if slices.ContainsFunc(r.Outposts, func(o outpostReport) bool { return o.Reached }) {
		return nil
	}
	return &exitError{exitUnsettled, errors.New("no replica answers")}
}

// replicaAnswer is what came of asking one address.
type replicaAnswer struct {
	status *api.Status
	err    error
}

// refused reports whether the replica was reached, and turned the call down.
func (a *replicaAnswer) refused() bool {
	_, called := errors.AsType[*client.Error](a.err)
	return called && !client.Unsettled(a.err)
}

func (c *statusCommand) gather(ctx context.Context, env *Env) (*statusReport, error) {
	n, err := env.Network(ctx)
	if err != nil {
		return nil, err
	}
	outposts, err := env.usable(ctx)
	if err != nil {
		return nil, err
	}
	if c.At != "" {
		outposts = []string{c.At}
	}
	answers := map[string]*replicaAnswer{}
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, name := range outposts {
		config, err := env.ClientConfig(ctx, name)
		if err != nil {
			return nil, err
		}
		// Only the leader knows the links, and --api may have named another replica.
		home, _ := n.Outpost(name)
		addresses := slices.Clone(config.Addresses)
		for _, r := range n.Outposts[home].Present() {
			// Replicas behind a TLS proxy may have no TLS themselves, and their addresses may be another machine's loopback.
			if given, _ := rpc.ParseEndpoint(addresses[0]); !given.TLS || rpc.EndpointAt(r.API).TLS {
				addresses = append(addresses, r.API)
			}
		}
		for _, address := range addresses {
			if bare := bareAddress(address); answers[bare] == nil {
				answer := &replicaAnswer{}
				answers[bare] = answer
				asking.Go(func() { answer.status, answer.err = c.ask(ctx, config, address) })
			}
		}
	}
	asking.Wait()
	if err := onlyRefusals(answers); err != nil {
		return nil, err
	}
	for _, a := range answers {
		n = withOutpostsOf(n, a.status.GetLocation())
	}
	report := newStatusReport(n, answers)
	if l, err := env.Lab(); err == nil && l.Network.ID == n.ID {
		ctx, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		report.addLocal(ctx, l)
		report.alarmForTokens(l.Admin)
	}
	for i := range report.Outposts {
		report.Outposts[i].alarmForSick()
	}
	return report, nil
}

func (c *statusCommand) ask(ctx context.Context, config client.Config, address string) (*api.Status, error) {
	hosts.AwaitFirst(ctx, bareAddress(address))
	config.Addresses, config.Pinned, config.MaxAttempts, config.NoBatching, config.Timeout = []string{address}, true, 1, true, c.Timeout
	replica, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer replica.Close()
	return replica.GetStatus(ctx, &api.GetStatusRequest{})
}

// onlyRefusals returns the reason for a refusal, such as an expired token, if no replica answered and
// at least one refused. A table of unreachable replicas would hide that reason.
func onlyRefusals(answers map[string]*replicaAnswer) (refusal error) {
	for address, a := range answers {
		if a.err == nil {
			return nil
		}
		if a.refused() {
			refusal = fmt.Errorf("%s: %w", address, a.err)
		}
	}
	return refusal
}
