package cli

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/service/rpc"
)

// Once a command has run for probeEvery, it starts to probe its outposts. A probe may fail for
// probePatience, which is longer than an election, so that a failover is not reported as an outage.
// Silence is allowed for roundTripsAllowed more, which is enough to connect and ask, and for
// longestSilence if nothing has shown yet how far away the outpost is.
const (
	probeEvery        = 500 * time.Millisecond
	probePatience     = 2 * time.Second
	roundTripsAllowed = 5
	longestSilence    = 30 * time.Second
)

// roundTrip is the shortest time in which an outpost has answered this command, or 0 if it has not.
type roundTrip struct{ atomic.Int64 }

func (env *Env) roundTripTo(name string) *roundTrip {
	r, _ := env.roundTrips.LoadOrStore(name, new(roundTrip))
	return r.(*roundTrip)
}

func (r *roundTrip) note(a client.Attempt) {
	if took, least := int64(a.End.Sub(a.Start)), r.Load(); (a.Err == nil || a.Err.Outcome == api.OutcomeInvalid) && (least == 0 || took < least) {
		r.Store(took)
	}
}

// allowedSilence is how long the outpost may say nothing before it is said not to answer.
func (r *roundTrip) allowedSilence() time.Duration {
	if least := time.Duration(r.Load()); least > 0 {
		return min(probePatience+roundTripsAllowed*least, longestSilence)
	}
	return longestSilence
}

func outpostName(outpost string, config client.Config) string {
	return cmp.Or(outpost, config.Addresses[0])
}

// reportOutages says on standard error when an outpost stops answering, and when it answers again,
// until the command ends. It makes calls of its own, because a long poll of a paused replica looks
// just like one that has nothing to report.
func (env *Env) reportOutages(ctx context.Context, outpost string, config client.Config) {
	name := outpostName(outpost, config)
	if env.probes[name] != nil {
		return
	}
	trip := env.roundTripTo(name)
	var began time.Time
	var giveUp context.CancelFunc
	config.NoBatching, config.OnAttempt = true, func(a client.Attempt) {
		// An attempt that ran out of time may only have been far away. One that failed sooner was not.
		if trip.note(a); a.Err != nil && a.End.Sub(a.Start) < probePatience && a.End.Sub(began) > probePatience {
			giveUp()
		}
	}
	probe, err := client.New(config)
	if err != nil {
		return // the command's own client has the same fault
	}
	ctx, env.probes[name] = context.WithCancel(context.WithoutCancel(ctx))
	env.probing.Go(func() {
		defer probe.Close()
		for wasDown := false; rpc.Pause(ctx, probeEvery); {
			var probing context.Context
			began = time.Now()
			probing, giveUp = context.WithTimeout(ctx, trip.allowedSilence())
			_, err := probe.ListConjunctions(probing, &api.ListConjunctionsRequest{})
			giveUp()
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
