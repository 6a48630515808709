package bench

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/trace"
)

// playFaults injects the trace's faults, and heals what they leave behind. An action on replicas can
// wait for an election, so each outpost's faults run independently.
func (p *replay) playFaults() error {
	sequences := map[string][]trace.Fault{}
	for _, f := range p.faults {
		owner, _, _ := strings.Cut(f.Target, "/")
		if onLinks(f.Action) {
			owner = ""
		}
		sequences[owner] = append(sequences[owner], f)
	}
	var players sync.WaitGroup
	var done atomic.Int64
	for _, sequence := range sequences {
		players.Go(func() {
			for _, f := range sequence {
				if !sleepUntil(p.ctx.Done(), p.due(f.At)) {
					return
				}
				if hit, err := p.fault(f.Action, f.Target, f.Value); err != nil {
					p.caveat("the fault at %d ms could not be done: %v", f.At.Milliseconds(), err)
				} else {
					done.Add(1)
					p.say("%s %s %s", f.Action, strings.Join(hit, " "), f.Value)
				}
			}
		})
	}
	players.Wait()
	p.report.Figures.add("faults", done.Load())
	if !sleepUntil(p.ctx.Done(), p.due(p.length)) {
		return p.err()
	}
	defer p.healed.Store(true)
	if len(p.faults) == 0 {
		return nil
	}
	return p.heal()
}

func onLinks(action string) bool {
	return slices.ContainsFunc(lab.Actions, func(a lab.Action) bool { return a.Name == action && a.OnLinks() })
}

// heal undoes every fault that a trace can leave on. It restarts only replicas
// that were killed, so that one that has crashed is still found out.
func (p *replay) heal() error {
	p.enter("heal", "the trace is over; undoing its faults")
	var cures []trace.Fault
	for _, replica := range slices.Concat(p.replicas...) {
		if replica.killed.Load() {
			cures = append(cures, trace.Fault{Action: "restart", Target: replica.Name})
		}
	}
	for _, name := range p.network.Names() {
		cures = append(cures,
			trace.Fault{Action: "resume", Target: name}, trace.Fault{Action: "rejoin", Target: name},
			trace.Fault{Action: "mend-vault", Target: name}, trace.Fault{Action: "free-disk", Target: name},
			trace.Fault{Action: "clock", Target: name, Value: "0"}, trace.Fault{Action: "distance", Target: name, Value: "0"})
	}
	for _, l := range p.network.Links {
		name := p.network.FormatLink(l.ID())
		cures = append(cures,
			trace.Fault{Action: "restore", Target: name},
			trace.Fault{Action: "delay", Target: name, Value: "0"}, trace.Fault{Action: "rate", Target: name, Value: "0"},
			trace.Fault{Action: "loss", Target: name, Value: fmt.Sprint(100 * l.Loss)},
			trace.Fault{Action: "corrupt", Target: name, Value: fmt.Sprint(100 * l.Corrupt)})
	}
	for _, cure := range cures {
		if _, err := p.fault(cure.Action, cure.Target, cure.Value); err != nil {
			return err
		}
	}
	return nil
}
