package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/service/rpc"
)

// Once a command has run for probeEvery, it starts to probe its outposts. A probe may take
// probePatience, which is longer than an election, so that a failover is not reported as an outage.
const (
	probeEvery    = 500 * time.Millisecond
	probePatience = 2 * time.Second
)

// reportOutages says on standard error when an outpost stops answering, and when it answers again,
// until the command ends. It makes calls of its own, because a long poll of a paused replica looks
// just like one that has nothing to report.
func (env *Env) reportOutages(ctx context.Context, outpost string, config client.Config) {
	name := cmp.Or(outpost, config.Addresses[0])
	if env.probes[name] != nil {
		return
	}
	config.NoBatching, config.Timeout = true, probePatience
	probe, err := client.New(config)
	if err != nil {
		return // the command's own client has the same fault
	}
	ctx, env.probes[name] = context.WithCancel(context.WithoutCancel(ctx))
	env.probing.Go(func() {
		defer probe.Close()
		for wasDown := false; rpc.Pause(ctx, probeEvery); {
			_, err := probe.ListConjunctions(ctx, &api.ListConjunctionsRequest{})
			reason := client.Reason(err)
			down := client.Unsettled(err) && reason != api.ReasonOverloaded && reason != api.ReasonRateLimited
			switch {
			case ctx.Err() != nil || down == wasDown:
			case down:
				env.notef("%s is not answering (%v). Still trying.%s", name, err, env.stoppedAdvice())
			default:
				env.notef("%s answers again.", name)
			}
			wasDown = down
		}
	})
}

// notef tells the person at the terminal something while a command goes on.
func (env *Env) notef(format string, args ...any) {
	erase := ""
	if isTerminal(env.Stderr) {
		erase = "\r\x1b[K" // a progress bar may be on the line
	}
	fmt.Fprintf(env.Stderr, "%s%s\n", erase, words.PrintableLines(fmt.Sprintf(format, args...)))
}
